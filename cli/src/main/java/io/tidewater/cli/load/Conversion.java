package io.tidewater.cli.load;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.protocol.WrittenBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import io.tidewater.server.format.RowAssembler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Turns a file's rows into batches, as the survey decided. */
record Conversion(Schema schema, List<Survey.Reading> readings, LoadOptions options) {
    /** Fails with an {@link UncheckedIOException} that names a row, if a write would refuse the chunk. Returns its size. */
    int rehearse(List<Row> chunk) {
        try {
            BatchCheck.verify(toBatch(chunk), schema);
            return chunk.size();
        } catch (TidewaterException e) {
            if (chunk.size() > 1) {
                rehearse(chunk.subList(0, chunk.size() / 2));
                rehearse(chunk.subList(chunk.size() / 2, chunk.size()));
            }
            String problem = chunk.size() > 1
                    ? "%s to %d: these rows and their nulls are too large for one write"
                            .formatted(chunk.getFirst().place(), chunk.getLast().number())
                    : chunk.getFirst().place() + ", "
                            + String.valueOf(e.getMessage()).replaceFirst("^Row 1, ", "");
            throw new UncheckedIOException(problem, new IOException(problem, e));
        }
    }

    ColumnBatch toBatch(List<Row> chunk) {
        RowAssembler rows = new RowAssembler(filled());
        List<ColumnBuilder> targets =
                readings.stream().map(reading -> rows.column(reading.name())).toList();
        for (Row row : chunk) {
            for (int column = 0; column < readings.size(); column++) {
                Survey.Reading reading = readings.get(column);
                String field = row.value(reading.index());
                Records.Form form = row.form(reading.index());
                if (field != null && !Trial.isNull(field, form, reading.type(), options)) {
                    String text = Objects.requireNonNullElse(
                            Trial.standard(field, form, reading.type(), reading.convention()), field);
                    rows.beginValue(targets.get(column));
                    rows.addText(targets.get(column), text.toCharArray(), 0, text.length());
                }
            }
            rows.endRow();
        }
        return rows.finish();
    }

    /** Whether a run that read the file in this way made the batch of this chunk, under any schema that the table has had. */
    boolean made(WrittenBatch written, List<Row> chunk) {
        return written.schemas().reversed().stream()
                .flatMap(earlier -> under(earlier).stream())
                .distinct()
                .anyMatch(conversion -> {
                    try {
                        return written.matches(conversion.toBatch(chunk));
                    } catch (TidewaterException _) {
                        return false;
                    }
                });
    }

    /** Empty if that schema lacks one of the file's columns. Equal ones make equal batches. */
    private Optional<Conversion> under(Schema earlier) {
        List<Survey.Reading> adapted = new ArrayList<>();
        for (Survey.Reading reading : readings) {
            int fieldId = schema.find(reading.name()).orElseThrow().fieldId();
            Optional<Column> column = earlier.find(reading.name())
                    .or(() -> earlier.columns().stream()
                            .filter(one -> one.fieldId() == fieldId)
                            .findAny());
            if (column.isEmpty()) {
                return Optional.empty();
            }
            adapted.add(new Survey.Reading(
                    reading.index(), column.get().name(), column.get().type(), reading.convention()));
        }
        List<Column> columns =
                new Conversion(earlier, adapted, options).filled().columns();
        return Optional.of(new Conversion(new Schema(1, columns, schema.lastFieldId()), adapted, options));
    }

    /** Only the file's columns, since a table's others would count toward the size of a write. */
    private Schema filled() {
        Set<String> names = readings.stream().map(Survey.Reading::name).collect(Collectors.toSet());
        List<Column> columns = schema.columns().stream()
                .filter(column -> names.isEmpty() || names.contains(column.name()))
                .toList();
        return new Schema(schema.version(), columns, schema.lastFieldId());
    }
}
