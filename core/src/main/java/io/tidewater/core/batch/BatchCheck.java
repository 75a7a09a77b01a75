package io.tidewater.core.batch;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import java.lang.foreign.ValueLayout;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;

/** The gate that every batch passes before it is sequenced. What it lets through, every later stage can read. */
public final class BatchCheck {
    /** Years 1 to 9999, which every Iceberg reader can represent. */
    public static final long FIRST_DAY = LocalDate.of(1, 1, 1).toEpochDay();

    public static final long END_DAY = LocalDate.of(10_000, 1, 1).toEpochDay();
    private static final long MICROS_PER_DAY = 86_400_000_000L;

    private BatchCheck() {}

    /**
     * Fails with a message that names the cause, unless the batch is well formed and its rows fit the schema. Columns
     * that the table has since dropped or widened are left to {@link AlteredColumns}, since a retry may have them.
     */
    public static void verify(ColumnBatch batch, Schema schema) {
        verify(batch, schema, false);
    }

    private static void verify(ColumnBatch batch, Schema schema, boolean mayBePacked) {
        if (batch.sizeBytes() > ColumnBatch.MAX_WRITE_BYTES) {
            throw new TidewaterException(
                    ErrorCode.TOO_LARGE,
                    String.format(
                            Locale.ROOT,
                            "The batch takes %,d bytes and the limit is %,d; split it",
                            batch.sizeBytes(),
                            ColumnBatch.MAX_WRITE_BYTES));
        }
        try {
            verifyColumns(batch, schema, mayBePacked);
        } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
            throw new TidewaterException(ErrorCode.INVALID_REQUEST, "The batch is damaged: " + e.getMessage(), e);
        }
    }

    /** Like {@link #verify(ColumnBatch, Schema)} under the newest of a table's schemas, and checks dropped columns too. */
    public static void verify(ColumnBatch batch, List<Schema> versions) {
        verify(batch, versions, false);
    }

    /** @param mayBePacked whether it goes straight to a log that may hold packed batches */
    public static void verify(ColumnBatch batch, List<Schema> versions, boolean mayBePacked) {
        Schema newest = versions.getLast();
        verify(batch, newest, mayBePacked);
        if (newest.columns().size() > newest.lastFieldId() - Column.FIRST_USER_FIELD_ID) {
            return;
        }
        BitSet present = new BitSet();
        newest.columns().forEach(column -> present.set(column.fieldId()));
        for (int index = 0; index < batch.columnCount(); index++) {
            int fieldId = batch.fieldId(index);
            if (!present.get(fieldId)) {
                Column last = Column.lastIn(versions, fieldId).orElseThrow(() -> unknownField(fieldId));
                verifyValues(batch.column(index), new Column(fieldId, last.name() + " (dropped)", last.type(), true));
            }
        }
    }

    /** Whether a column of a well-formed batch would pass as this one. */
    public static boolean fits(ColumnVector vector, Column column) {
        try {
            verifyValues(vector, column);
            return true;
        } catch (TidewaterException _) {
            return false;
        }
    }

    private static TidewaterException unknownField(int fieldId) {
        return new TidewaterException(ErrorCode.INVALID_ROW, "The table has no column with field ID " + fieldId);
    }

    /** The error for one bad value. {@code row} counts from 0, and the message from 1. */
    public static TidewaterException invalidValue(long row, Column column, String cause) {
        return new TidewaterException(
                ErrorCode.INVALID_ROW, "Row %s, column %s: %s".formatted(row + 1, column.name(), cause));
    }

    private static void verifyColumns(ColumnBatch batch, Schema schema, boolean mayBePacked) {
        require(
                batch.bytes().get(ValueLayout.JAVA_BYTE, 0) == ColumnBatch.VERSION || (mayBePacked && batch.isPacked()),
                "its layout version is unknown");
        if (batch.rowCount() <= 0 || batch.columnCount() == 0) {
            throw new TidewaterException(ErrorCode.INVALID_REQUEST, "The batch has no rows");
        }
        ColumnVector[] byField = new ColumnVector[schema.lastFieldId() + 1];
        long end = ColumnBatch.entry(batch.columnCount());
        for (int index = 0; index < batch.columnCount(); index++) {
            int fieldId = batch.fieldId(index);
            if (fieldId < Column.FIRST_USER_FIELD_ID || fieldId > schema.lastFieldId()) {
                throw unknownField(fieldId);
            }
            require(byField[fieldId] == null, "it has a column twice");
            byField[fieldId] = batch.column(index);
            require(byField[fieldId].bodyOffset() >= end, "its columns overlap");
            end = endOffset(byField[fieldId]);
            require(end <= batch.sizeBytes(), "a column runs past its end");
        }
        if (batch.isPacked()) {
            PackedCheck.verify(batch, end);
        }
        for (Column column : schema.columns()) {
            ColumnVector vector = byField[column.fieldId()];
            if (vector != null) {
                verifyValues(vector, column);
            } else if (!column.nullable()) {
                throw invalidValue(0, column, "a value is required");
            }
        }
    }

    static long endOffset(ColumnVector vector) {
        if (vector.isPacked() || !vector.type().hasVariableLength()) {
            return vector.endOffset();
        }
        require(vector.intAt(0) == 0, "its text offsets do not start at 0");
        for (int row = 0; row < vector.rowCount(); row++) {
            require(vector.intAt(row) <= vector.intAt(row + 1), "its text offsets go backward");
        }
        return vector.endOffset();
    }

    private static void verifyValues(ColumnVector vector, Column column) {
        if (!vector.type().fitsIn(column.type())) {
            throw invalidValue(0, column, "a %s is not a %s".formatted(vector.type(), column.type()));
        }
        int rows = vector.rowCount();
        for (int row = 0; vector.hasNulls() && !column.nullable() && row < rows; row++) {
            if (vector.isNull(row)) {
                throw invalidValue(row, column, "a value is required");
            }
        }
        switch (vector.type().kind()) {
            case TIMESTAMP, TIMESTAMPTZ -> {
                Packing packing = vector.packing();
                boolean isBounded = packing != null && isTime(packing.least()) && isTime(packing.greatest());
                for (int row = 0; !isBounded && row < rows; row++) {
                    if (!isTime(vector.longAt(row))) {
                        throw invalidValue(row, column, "the time is outside the years 1 to 9999");
                    }
                }
            }
            case DATE ->
                verifyEach(
                        vector,
                        column,
                        "the date is outside the years 1 to 9999",
                        row -> vector.intAt(row) >= FIRST_DAY && vector.intAt(row) < END_DAY);
            case BOOLEAN ->
                verifyEach(
                        vector,
                        column,
                        "a BOOLEAN is 0 or 1",
                        row -> (vector.bytes().get(ValueLayout.JAVA_BYTE, vector.valuesOffset() + row) & ~1) == 0);
            case DECIMAL -> verifyEach(vector, column, "the value has too many digits", withinPrecision(vector));
            case TEXT -> {
                int row = Utf8.firstInvalidRow(vector);
                if (row >= 0) {
                    throw invalidValue(row, column, "the text is not UTF-8");
                }
                verifyLengths(vector, column);
                JsonSyntax.verify(vector, column);
            }
            case INTEGER, BIGINT, REAL, DOUBLE, BLOB, UUID -> {}
        }
    }

    private static boolean isTime(long micros) {
        return micros >= FIRST_DAY * MICROS_PER_DAY && micros < END_DAY * MICROS_PER_DAY;
    }

    /** The cause of refusing text that is longer than the column allows. */
    public static String tooLongFor(Column column) {
        return "the text is too long for " + column.declaredType();
    }

    private static void verifyLengths(ColumnVector text, Column column) {
        Integer maxLength = column.maxLength();
        long data = text.dataOffset();
        for (int row = 0; maxLength != null && row < text.rowCount(); row++) {
            if (Utf8.isLongerThan(maxLength, text.bytes(), data + text.intAt(row), data + text.intAt(row + 1))
                    && !text.isNull(row)) {
                throw invalidValue(row, column, tooLongFor(column));
            }
        }
    }

    private static IntPredicate withinPrecision(ColumnVector vector) {
        BigInteger largest = BigInteger.TEN.pow(vector.type().precision()).subtract(BigInteger.ONE);
        long largestLow = largest.longValue();
        if (vector.type().widthBytes() == Long.BYTES) {
            return row -> vector.longAt(row) >= -largestLow && vector.longAt(row) <= largestLow;
        }
        long largestHigh = largest.shiftRight(Long.SIZE).longValue();
        return row -> {
            long low = vector.longAt(2 * row);
            long high = vector.longAt(2 * row + 1);
            if (high < 0) {
                high = low == 0 ? -high : ~high;
                low = -low;
            }
            int byHigh = Long.compareUnsigned(high, largestHigh);
            return byHigh < 0 || (byHigh == 0 && Long.compareUnsigned(low, largestLow) <= 0);
        };
    }

    private static void verifyEach(ColumnVector vector, Column column, String cause, IntPredicate valid) {
        for (int row = 0; row < vector.rowCount(); row++) {
            if (!valid.test(row)) {
                throw invalidValue(row, column, cause);
            }
        }
    }

    static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
