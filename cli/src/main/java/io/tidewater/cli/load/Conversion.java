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
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns a file's rows into batches, as the survey decided.
 *
 * @param spellsNumbers whether Parquet's numbers go through their text, as they did before release 0.4.0
 */
record Conversion(Schema schema, List<Survey.Reading> readings, LoadOptions options, boolean spellsNumbers) {
    private static final int DIGITS_OF_A_REAL = 7;

    Conversion(Schema schema, List<Survey.Reading> readings, LoadOptions options) {
        this(schema, readings, options, false);
    }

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
                    add(rows, targets.get(column), field, form, reading);
                }
            }
            rows.endRow();
        }
        return rows.finish();
    }

    private void add(RowAssembler rows, ColumnBuilder target, String field, Records.Form form, Survey.Reading reading) {
        rows.beginValue(target);
        Number number = spellsNumbers ? null : typedNumber(field, form);
        if (number == null || !Convention.of(reading.type()).contains(Convention.POINT)) {
            String text = Objects.requireNonNullElse(
                    Trial.standard(field, form, reading.type(), reading.convention()), field);
            rows.addText(target, text.toCharArray(), 0, text.length());
            return;
        }
        try {
            target.add(number);
        } catch (IllegalArgumentException e) {
            throw rows.invalidValue(target, String.valueOf(e.getMessage()));
        }
    }

    /** A typed number whose last digits could change on the way through text, or else null. */
    private static @Nullable Number typedNumber(String field, Records.Form form) {
        if (form == Records.Form.WHOLE) {
            return field.length() > DIGITS_OF_A_REAL ? new BigInteger(field) : null;
        }
        if ((form != Records.Form.REAL && form != Records.Form.DOUBLE)
                || !Character.isDigit(field.charAt(field.length() - 1))) {
            return null;
        }
        if (form == Records.Form.REAL) {
            return Float.valueOf(field);
        }
        return Double.valueOf(field);
    }

    Optional<ColumnBatch> tryBatch(List<Row> chunk) {
        try {
            return Optional.of(toBatch(chunk));
        } catch (TidewaterException _) {
            return Optional.empty();
        }
    }

    /** The ways of reading the file like this by which a release before 0.4.0 may have made the batch of this chunk. */
    List<Conversion> makersOf(WrittenBatch written, List<Row> chunk) {
        return underEach(written.schemas()).stream()
                .map(one -> new Conversion(one.schema, one.readings, options, true))
                .filter(one -> one.tryBatch(chunk).filter(written::matches).isPresent())
                .toList();
    }

    /** Some may be from before the table gained one of the file's columns. */
    List<Conversion> underEach(List<Schema> schemas) {
        return schemas.stream()
                .map(this::under)
                .filter(one -> readings.isEmpty() || !one.readings.isEmpty())
                .distinct()
                .toList();
    }

    /** It leaves out the file's columns that this schema lacks. Equal ones make equal batches. */
    Conversion under(Schema earlier) {
        List<Survey.Reading> adapted = new ArrayList<>();
        for (Survey.Reading reading : readings) {
            int fieldId = schema.find(reading.name()).orElseThrow().fieldId();
            Optional<Column> column = earlier.find(reading.name())
                    .or(() -> earlier.columns().stream()
                            .filter(one -> one.fieldId() == fieldId)
                            .findAny());
            column.ifPresent(found ->
                    adapted.add(new Survey.Reading(reading.index(), found.name(), found.type(), reading.convention())));
        }
        List<Column> columns =
                new Conversion(earlier, adapted, options).filled().columns();
        return new Conversion(new Schema(1, columns, schema.lastFieldId()), adapted, options);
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
