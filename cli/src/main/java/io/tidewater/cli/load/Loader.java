package io.tidewater.cli.load;

import io.tidewater.client.Producer;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.client.TokenSet;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.core.schema.Schema;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.function.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * Loads files into one table. Each file is a producer, named after the file's name and content, and is cut into batches
 * by its own text alone. A second run therefore finds how many batches are written, checks that they are the
 * ones that it would have sent, and goes on from there.
 */
public final class Loader {
    private static final long PROGRESS_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final TidewaterClient client;
    private final String tableName;
    private final LoadOptions options;
    private final PrintWriter out;
    private final PrintWriter progress;
    private final TokenSet loaded = new TokenSet();
    private long progressNanos = System.nanoTime();

    public Loader(
            TidewaterClient client, String tableName, LoadOptions options, PrintWriter out, PrintWriter progress) {
        this.client = client;
        this.tableName = tableName;
        this.options = options;
        this.out = out;
        this.progress = progress;
    }

    public void load(List<Path> files) throws IOException {
        for (Path file : files) {
            if (!Files.isRegularFile(file)) {
                throw new IOException(file + " is not a file");
            }
        }
        for (int index = 0; index < files.size(); index++) {
            load(files.get(index), files.subList(index + 1, files.size()));
        }
        if (options.level() == Level.DURABLE) {
            Deadline.afterMillis(Long.MAX_VALUE)
                    .await(client.whenReached(Level.DURABLE.label(), List.of(loaded.token()), Duration.ofMinutes(10)));
            out.println("All rows are durable.");
        }
    }

    private void load(Path file, List<Path> later) throws IOException {
        Optional<Table> existing = findTable();
        Schema schema = existing.map(Table::schema).orElse(null);
        Survey survey = survey(file, schema);
        List<Survey.Later> others = new ArrayList<>();
        for (Path other : schema == null ? later : List.<Path>of()) {
            others.add(new Survey.Later(other, survey(other, null)));
        }
        Survey.Findings findings = check(file, schema, records -> {
            Survey.Findings found = survey.findings(others);
            if (schema == null && found.readings().isEmpty()) {
                throw new IOException("it has no columns to make a table from");
            }
            Conversion conversion =
                    new Conversion(schema == null ? found.asSchema() : schema, found.readings(), options);
            AtomicLong rows = new AtomicLong();
            Chunks.of(records)
                    .gather(Chunks.mapping(conversion::rehearse))
                    .forEach(count -> report("%s: converted %,d rows".formatted(file, rows.addAndGet(count))));
            return found;
        });
        Table table = existing.isPresent() ? existing.get() : createTable(findings);
        try (Records records = Records.open(file, options, schema);
                Producer producer = producerOf(file, records, table)) {
            if (!Earlier.isComparable(producer)) {
                throw new IOException(file
                        + " was loaded before, wholly or in part, by a release before 0.4.0, and is too long to compare with what that wrote."
                        + " Nothing was added. Leave it out, or remove its rows and load it under another name");
            }
            long skipped = send(file, records, findings, table, producer);
            loaded.add(flush(file, table, producer));
            String earlier = "; an earlier run had loaded %,d".formatted(skipped);
            out.printf("%s: loaded %,d rows%s%n", file, findings.rowCount() - skipped, skipped == 0 ? "" : earlier);
            survey.losses(findings).forEach(loss -> out.printf("%s: %s%n", file, loss));
            records.passedOver().ifPresent(lines -> out.printf("%s: not taken for rows: %s%n", file, lines));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        } catch (CompletionException e) {
            throw TidewaterException.from(e);
        }
    }

    private Survey survey(Path file, @Nullable Schema schema) throws IOException {
        return check(
                file,
                schema,
                records -> Survey.of(
                        records, schema, options, rows -> report("%s: checked %,d rows".formatted(file, rows))));
    }

    /** A pass over a file that writes nothing. */
    private <T> T check(Path file, @Nullable Schema schema, IOFunction<Records, T> pass) throws IOException {
        try (Records records = Records.open(file, options, schema)) {
            return pass.apply(records);
        } catch (IOException | UncheckedIOException e) {
            String cause = Objects.requireNonNullElse(e.getMessage(), "it ends too soon");
            throw new IOException("%s: %s. Nothing of this file was written".formatted(file, cause), e);
        }
    }

    /** A token for all of the file's rows, also if an earlier run wrote the last of them. */
    private static Token flush(Path file, Table table, Producer producer) throws IOException {
        Token sent = producer.flush().join();
        if (!sent.marks().isEmpty() || producer.nextSequence() == 0) {
            return sent;
        }
        Token earlier =
                table.status(producer.id(), producer.nextSequence() - 1).join().token();
        if (earlier == null) {
            throw new IOException(file + ": a restore has just lost rows of an earlier run; load it again");
        }
        return earlier;
    }

    /** Files that differ only in their {@code column=value} folders hold different rows. Releases before 0.3.0 ignored those. */
    private static Producer producerOf(Path file, Records records, Table table) throws IOException {
        List<String> folders = FolderRecords.foldersOf(file);
        Producer plain = table.producer(producerId(file, List.of()));
        if (folders.isEmpty() || (plain.nextSequence() > 0 && records.folderColumnCount() == 0)) {
            return plain;
        }
        try (plain) {
            if (plain.nextSequence() > 0) {
                throw new IOException(
                        "%s was loaded before without the values of its folders; to load it a second time, rename it"
                                .formatted(file));
            }
        }
        return table.producer(producerId(file, folders));
    }

    /** Returns how many rows were already there. */
    private long send(Path file, Records records, Survey.Findings findings, Table table, Producer producer) {
        Conversion conversion = new Conversion(table.schema(), findings.readings(), options);
        Earlier earlier = Earlier.compare(records, conversion, findings.rowCount(), table, producer);
        long skipped = earlier.rows();
        if (!earlier.isSame() && !wasReadWithLostColumns(file, skipped, findings.rowCount(), table, producer)) {
            throw readOtherwise(file);
        }
        AtomicLong sent = new AtomicLong(skipped);
        AtomicReference<Trail> trail = new AtomicReference<>(earlier.trail());
        Chunks.of(records).gather(Chunks.mapping(conversion::toBatch)).forEachOrdered(batch -> {
            requireUnchanged(file, sent.addAndGet(batch.rowCount()) <= findings.rowCount());
            producer.send(
                    batch,
                    trail.updateAndGet(before -> before.followedBy(batch)).bookmark());
            report("%s: sent %,d of %,d rows".formatted(file, sent.get(), findings.rowCount()));
        });
        requireUnchanged(file, sent.get() == findings.rowCount());
        return skipped;
    }

    /** Whether earlier runs wrote these first rows of the file, with columns that have been dropped or renamed since. */
    private boolean wasReadWithLostColumns(Path file, long rows, long rowCount, Table table, Producer producer) {
        List<Schema> schemas =
                Earlier.recall(table, producer, producer.nextSequence() - 1).schemas();
        for (int index = schemas.size() - 2; index >= 0; index--) {
            if (lostColumns(schemas.get(index), schemas.get(index + 1)).isEmpty()) {
                continue;
            }
            Schema before = new Schema(
                    1, schemas.get(index).columns(), schemas.getLast().lastFieldId());
            LoadOptions then = options.keeping(lostColumns(before, table.schema()));
            try (Records surveyed = Records.open(file, then, before);
                    Records compared = Records.open(file, then, before)) {
                Survey.Findings found =
                        Survey.of(surveyed, before, then, _ -> {}).findings(List.of());
                Conversion conversion = new Conversion(before, found.readings(), then);
                Earlier earlier = Earlier.compare(compared, conversion, rowCount, table, producer);
                if (found.rowCount() == rowCount && earlier.isSame() && earlier.rows() == rows) {
                    return true;
                }
            } catch (IOException | UncheckedIOException _) {
                // No run can have loaded the file under this schema.
            }
        }
        return false;
    }

    private static List<String> lostColumns(Schema before, Schema after) {
        return before.columns().stream()
                .map(Column::name)
                .filter(name -> after.find(name).isEmpty())
                .toList();
    }

    /** To go on from a count of batches would then double or skip rows. */
    private static UncheckedIOException readOtherwise(Path file) {
        return new UncheckedIOException(
                new IOException(
                        file
                                + " was loaded before, wholly or in part, by a release or with options that read it otherwise. Nothing was added"));
    }

    private static void requireUnchanged(Path file, boolean unchanged) {
        if (!unchanged) {
            throw new UncheckedIOException(new IOException(file + " changed while it was being loaded"));
        }
    }

    private Optional<Table> findTable() {
        try {
            return Optional.of(client.table(tableName));
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            if (!options.create()) {
                throw new TidewaterException(e.code(), e.getMessage() + ". Add --create to make it from the file", e);
            }
            return Optional.empty();
        }
    }

    private Table createTable(Survey.Findings findings) {
        String statement = findings.readings().stream()
                .map(reading -> Identifiers.quote(reading.name()) + " " + reading.type())
                .collect(Collectors.joining(", ", "CREATE TABLE " + Identifiers.quote(tableName) + " (", ")"));
        client.query(statement).close();
        out.println(statement);
        return client.table(tableName);
    }

    private void report(String line) {
        if (System.nanoTime() - progressNanos >= PROGRESS_NANOS) {
            progressNanos = System.nanoTime();
            progress.println(line);
        }
    }

    static String producerId(Path file, List<String> folders) throws IOException {
        MessageDigest digest = DigestUtils.getSha256Digest();
        folders.forEach(folder -> DigestUtils.updateDigest(digest, folder + "/"));
        DigestUtils.updateDigest(digest, file.getFileName().toString().replaceFirst("(?i)\\.gz$", "") + "/");
        try (InputStream content = Records.bytesOf(file)) {
            return "load-1-" + HexFormat.of().formatHex(DigestUtils.digest(digest, content), 0, 16);
        }
    }
}
