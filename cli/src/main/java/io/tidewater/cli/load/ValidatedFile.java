package io.tidewater.cli.load;

import io.tidewater.core.schema.Schema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.commons.io.function.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * A file that has been read to its end, and of which a write would take every row.
 *
 * @param notes what the user should know of how it is read
 */
record ValidatedFile(
        FileVersion version, Survey.Findings findings, DryRun dryRun, List<String> notes, boolean hasFolderColumns) {
    Path path() {
        return version.path();
    }

    /**
     * Makes the passes over a file that write nothing. Each fails with an {@link UncheckedIOException} that names the file.
     *
     * @param schema null if the table is yet to be made
     * @param keptBytes how much of a file's batches may stay in memory
     */
    record Checker(@Nullable Schema schema, LoadOptions options, long keptBytes, Consumer<String> progress) {
        /** For a file whose values a new table must hold, but which is not its first. */
        List<LaterColumn> surveyLater(Path file) {
            return read(file, records -> survey(file, records, null).asLaterColumns(file));
        }

        ValidatedFile check(FileVersion version, List<LaterColumn> later) {
            Path file = version.path();
            return read(file, records -> {
                DryRun first = new DryRun(keptBytes);
                Survey survey = survey(file, records, first);
                Survey.Findings findings = survey.findings(later);
                if (schema == null && findings.readings().isEmpty()) {
                    throw new IOException("it has no columns to make a table from");
                }
                List<String> notes = new ArrayList<>(survey.losses(findings));
                records.passedOver().ifPresent(lines -> notes.add("not taken for rows: " + lines));
                Conversion conversion = findings.conversion(schema, options);
                DryRun dryRun = first.covers(conversion) ? first : rehearse(file, conversion);
                return new ValidatedFile(version, findings, dryRun, notes, records.folderColumnCount() > 0);
            });
        }

        private Survey survey(Path file, RecordReader records, @Nullable DryRun dryRun) throws IOException {
            return Survey.of(
                    records,
                    schema,
                    options,
                    dryRun,
                    rows -> progress.accept(String.format(Locale.ROOT, "%s: checked %,d rows", file, rows)));
        }

        private DryRun rehearse(Path file, Conversion conversion) throws IOException {
            DryRun dryRun = new DryRun(keptBytes);
            AtomicLong rows = new AtomicLong();
            try (RecordReader records = RecordReader.open(file, options, schema)) {
                Chunks.of(records).gather(Chunks.mapping(conversion::rehearse)).forEachOrdered(made -> {
                    dryRun.add(made);
                    progress.accept(String.format(
                            Locale.ROOT,
                            "%s: converted %,d rows",
                            file,
                            rows.addAndGet(made.batch().rowCount())));
                });
            }
            return dryRun;
        }

        private <T> T read(Path file, IOFunction<RecordReader, T> pass) {
            try (RecordReader records = RecordReader.open(file, options, schema)) {
                return pass.apply(records);
            } catch (IOException | UncheckedIOException e) {
                String cause = Objects.requireNonNullElse(e.getMessage(), "it ends too soon");
                throw new UncheckedIOException(
                        new IOException("%s: %s. Nothing of this file was written".formatted(file, cause), e));
            }
        }
    }
}
