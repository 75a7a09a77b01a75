package io.tidewater.cli.load;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.protocol.WrittenBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns a file's rows into batches, as the survey decided.
 *
 * @param spellsNumbers whether Parquet's numbers go through their text, as they did before release 0.4.0
 */
record Conversion(Schema schema, List<Survey.Reading> readings, LoadOptions options, boolean spellsNumbers) {
    private static final int DIGITS_OF_A_REAL = 7;
    private static final Pattern IN_ROW = Pattern.compile("(?s)Row (\\p{Nd}+)(, .*)");

    /** Both count microseconds in UTC. */
    private static final List<ColumnType> TIMES = List.of(ColumnType.TIMESTAMP, ColumnType.TIMESTAMPTZ);

    Conversion(Schema schema, List<Survey.Reading> readings, LoadOptions options) {
        this(schema, readings, options, false);
    }

    /** Fails with an {@link UncheckedIOException} that names a row, if a write would refuse the chunk. */
    DryRun.Made rehearse(Chunk chunk) {
        try {
            ColumnBatch batch = toBatch(chunk);
            BatchCheck.verify(batch, schema);
            return new DryRun.Made(this, batch);
        } catch (TidewaterException e) {
            Matcher inRow = IN_ROW.matcher(String.valueOf(e.getMessage()));
            String problem = inRow.matches()
                    ? chunk.row(Integer.parseInt(inRow.group(1)) - 1).place() + inRow.group(2)
                    : "%s to %s: %s"
                            .formatted(
                                    chunk.row(0).place(),
                                    chunk.row(chunk.size() - 1).number(),
                                    e.code() == ErrorCode.TOO_LARGE
                                            ? "the last of these rows, or all with their nulls, are too large for one write"
                                            : e.getMessage());
            throw new UncheckedIOException(problem, new IOException(problem, e));
        }
    }

    boolean makesSameBatches(Conversion other) {
        return readings.equals(other.readings)
                && filled().columns().equals(other.filled().columns());
    }

    ColumnBatch toBatch(Chunk chunk) {
        RowAssembler rows = new RowAssembler(filled());
        List<Survey.Reading> texts = new ArrayList<>();
        for (Survey.Reading reading : readings) {
            ColumnVector vector = chunk.vectors().get(reading.index());
            if (vector == null) {
                texts.add(reading);
            } else {
                copy(vector, rows.column(reading.name()));
            }
        }
        if (texts.isEmpty()) {
            rows.endRows(chunk.size());
        }
        ColumnBuilder[] targets =
                texts.stream().map(reading -> rows.column(reading.name())).toArray(ColumnBuilder[]::new);
        while (rows.rowCount() < chunk.size()) {
            FileRow row = chunk.row(rows.rowCount());
            for (int column = 0; column < targets.length; column++) {
                Survey.Reading reading = texts.get(column);
                String field = row.value(reading.index());
                RecordReader.Form form = row.form(reading.index());
                if (field != null
                        && !TypeTrial.isNull(field, form, reading.type(), options)
                        && !TypeTrial.isNullInJson(field, form, targets[column].column())) {
                    add(rows, targets[column], field, form, reading);
                }
            }
            rows.endRow();
        }
        return rows.finish();
    }

    private static void copy(ColumnVector vector, ColumnBuilder target) {
        ColumnType type = target.column().type();
        if (vector.type().equals(type) || (TIMES.contains(vector.type()) && TIMES.contains(type))) {
            target.addRows(vector.as(type), 0, vector.rowCount());
            return;
        }
        for (int row = 0; row < vector.rowCount(); row++) {
            try {
                target.add(vector.valueAt(row));
            } catch (IllegalArgumentException e) {
                throw BatchCheck.invalidValue(row, target.column(), String.valueOf(e.getMessage()));
            }
        }
    }

    private void add(
            RowAssembler rows, ColumnBuilder target, String field, RecordReader.Form form, Survey.Reading reading) {
        rows.beginValue(target);
        Number number = spellsNumbers ? null : typedNumber(field, form);
        if (number == null || !Convention.of(reading.type()).contains(Convention.POINT)) {
            String text = Objects.requireNonNullElse(
                    TypeTrial.standard(field, form, reading.type(), reading.convention()), field);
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
    private static @Nullable Number typedNumber(String field, RecordReader.Form form) {
        if (form == RecordReader.Form.WHOLE) {
            return field.length() > DIGITS_OF_A_REAL ? new BigInteger(field) : null;
        }
        if ((form != RecordReader.Form.REAL && form != RecordReader.Form.DOUBLE)
                || !Character.isDigit(field.charAt(field.length() - 1))) {
            return null;
        }
        if (form == RecordReader.Form.REAL) {
            return Float.valueOf(field);
        }
        return Double.valueOf(field);
    }

    Optional<ColumnBatch> tryBatch(Chunk chunk) {
        try {
            return Optional.of(toBatch(chunk));
        } catch (TidewaterException _) {
            return Optional.empty();
        }
    }

    /** The ways of reading the file like this by which a release before 0.4.0 may have made the batch of this chunk. */
    List<Conversion> makersOf(WrittenBatch written, Chunk chunk) {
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
