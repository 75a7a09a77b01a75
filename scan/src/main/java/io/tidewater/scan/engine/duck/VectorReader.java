package io.tidewater.scan.engine.duck;

import static io.tidewater.core.batch.ColumnBatch.INT;
import static io.tidewater.core.batch.ColumnBatch.LONG;
import static io.tidewater.core.batch.ColumnBatch.SHORT;
import static io.tidewater.scan.engine.duck.Duck.MEMORY;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.Results;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Copies DuckDB's chunks into batches. One thread uses it. */
final class VectorReader {
    static final int MAX_INLINE_BYTES = 12;

    /** A chunk of long text or many columns is split at this size, so that every batch fits in a message. */
    private static final int SPLIT_BYTES = 4 << 20;

    private static final int MAX_ROW_BYTES = ColumnBatch.MAX_WRITE_BYTES;

    /** A JSON string, or one of the words that DuckDB writes for numbers which JSON lacks. */
    private static final Pattern STRING_OR_NOT_FINITE =
            Pattern.compile("\"[^\"\\\\]*+(?:\\\\.[^\"\\\\]*+)*+\"|(NaN|-?Infinity)");

    private final List<ResultColumn> columns;
    private final LongConsumer onDropped;
    private BatchBuilder builder;
    private final int fixedRowBytes;

    /** {@code onDropped} hears how many bytes have become garbage. */
    VectorReader(List<ResultColumn> columns, LongConsumer onDropped) {
        this.onDropped = onDropped;
        this.columns = columns;
        this.builder = new BatchBuilder(Results.carriersOf(columns));
        this.fixedRowBytes = columns.stream()
                .mapToInt(column -> Math.max(Integer.BYTES, column.carrier().widthBytes()))
                .sum();
    }

    void read(long chunk, Consumer<ColumnBatch> batches) {
        int rows = rowsIn(chunk);
        for (int from = 0; from < rows; ) {
            from = readBatch(chunk, from, rows, batches);
        }
    }

    static int rowsIn(long chunk) {
        return (int) Duck.DATA_CHUNK_GET_SIZE.call(chunk);
    }

    /** Gives the one batch that starts at this row, and returns the row after it. */
    int readBatch(long chunk, int from, int rows, Consumer<ColumnBatch> batches) {
        long[] data = new long[columns.size()];
        long[] validity = new long[columns.size()];
        for (int column = 0; column < data.length; column++) {
            long vector = Duck.DATA_CHUNK_GET_VECTOR.call(chunk, column);
            data[column] = Duck.VECTOR_GET_DATA.call(vector);
            validity[column] = Duck.VECTOR_GET_VALIDITY.call(vector);
        }
        int to = endOfBatch(data, validity, from, rows);
        for (int column = 0; column < data.length; column++) {
            copy(column, data[column], validity[column], from, to);
        }
        onDropped.accept(send(batches));
        return to;
    }

    /** Returns the bytes that it has dropped. */
    private int send(Consumer<ColumnBatch> batches) {
        ColumnBatch batch = builder.build();
        if (batch.sizeBytes() > 2 * SPLIT_BYTES) {
            builder = new BatchBuilder(Results.carriersOf(columns));
            onDropped.accept(batch.sizeBytes());
        }
        batches.accept(batch);
        return batch.sizeBytes();
    }

    private int endOfBatch(long[] data, long[] validity, int from, int rows) {
        int[] variable = IntStream.range(0, data.length)
                .filter(column -> columns.get(column).carrier().hasVariableLength())
                .toArray();
        if (variable.length == 0) {
            return Math.min(rows, from + Math.ceilDiv(SPLIT_BYTES, fixedRowBytes));
        }
        long batchBytes = 0;
        for (int row = from; row < rows; row++) {
            long rowBytes = 0;
            for (int column : variable) {
                rowBytes += isNull(validity[column], row) ? 0 : lengthOf(data[column] + 16L * row);
            }
            if (rowBytes > MAX_ROW_BYTES) {
                throw new TidewaterException(
                        ErrorCode.TOO_LARGE,
                        String.format(
                                Locale.ROOT,
                                "A row of the result takes %,d bytes and the limit is %,d",
                                rowBytes,
                                MAX_ROW_BYTES));
            }
            batchBytes += fixedRowBytes + rowBytes;
            if (batchBytes >= SPLIT_BYTES) {
                return row + 1;
            }
        }
        return rows;
    }

    private void copy(int column, long data, long validity, int from, int to) {
        ColumnBuilder out = builder.column(column);
        ColumnType type = out.column().type();
        int width = DuckTypes.vectorWidthBytes(type);
        boolean sameLayout = width == type.widthBytes() && type.kind() != ColumnType.Kind.UUID;
        for (int row = from; row < to; ) {
            long value = data + (long) width * row;
            int end = row + 1;
            if (isNull(validity, row)) {
                out.addNull();
            } else if (sameLayout) {
                end = validity == 0 ? to : end;
                while (end < to && !isNull(validity, end)) {
                    end++;
                }
                out.addValues(MEMORY, value, end - row);
            } else if (type.kind() == ColumnType.Kind.UUID) {
                out.addInt128(MEMORY.get(LONG, value + 8) ^ Long.MIN_VALUE, MEMORY.get(LONG, value));
            } else if (type.kind() == ColumnType.Kind.DECIMAL) {
                out.addLong(width == 2 ? MEMORY.get(SHORT, value) : MEMORY.get(INT, value));
            } else if (columns.get(column).json()) {
                out.addText(strictJson(bytesOf(value)));
            } else {
                out.addBytes(bytesOf(value));
            }
            row = end;
        }
    }

    private static String strictJson(MemorySegment bytes) {
        String json = new String(bytes.toArray(ValueLayout.JAVA_BYTE), UTF_8);
        return json.contains("NaN") || json.contains("Infinity")
                ? STRING_OR_NOT_FINITE
                        .matcher(json)
                        .replaceAll(
                                found -> found.group(1) == null ? Matcher.quoteReplacement(found.group()) : "\"$1\"")
                : json;
    }

    static MemorySegment bytesOf(long string) {
        long length = lengthOf(string);
        return MEMORY.asSlice(length <= MAX_INLINE_BYTES ? string + 4 : MEMORY.get(LONG, string + 8), length);
    }

    private static long lengthOf(long string) {
        return Integer.toUnsignedLong(MEMORY.get(INT, string));
    }

    private static boolean isNull(long validity, int row) {
        return validity != 0 && (MEMORY.get(LONG, validity + 8L * (row >>> 6)) >>> row & 1) == 0;
    }
}
