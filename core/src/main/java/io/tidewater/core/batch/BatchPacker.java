package io.tidewater.core.batch;

import io.tidewater.core.schema.ColumnType;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Makes version 2 of a batch, in which numbers take only the bits that they differ by. See journal/packed-batches.md.
 *
 * <p>It passes over the rows twice, a block at a time: first to find each column's {@link Packing}, and then to write. So it
 * allocates little but its result, and nothing large for a batch that would not shrink.
 */
public final class BatchPacker {
    /** The feature level from which logs may hold packed batches. */
    public static final int LEVEL = 7;

    /** With fewer rows, the columns' heads eat most of the gain. */
    public static final int MIN_ROWS = 32;

    /**
     * A batch is padded so that it shrinks by no more than this. Admission, pins and seals go by the log's bytes, and would
     * otherwise let any number of constant rows through.
     */
    public static final int MAX_RATIO = 8;

    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final ColumnBatch batch;
    private final ColumnSurvey survey;
    private byte[] out = new byte[0];

    /** Where the next bits go. */
    private int at;

    private int usedBits;

    private BatchPacker(ColumnBatch batch) {
        this.batch = batch;
        this.survey = new ColumnSurvey(batch.rowCount());
    }

    /**
     * The same rows in fewer bytes, or the batch itself if packing would save less than an eighth.
     *
     * @param batch has passed {@link BatchCheck}
     */
    public static ColumnBatch pack(ColumnBatch batch) {
        return batch.rowCount() < MIN_ROWS || batch.isPacked() || !hasEnoughNumbers(batch)
                ? batch
                : new BatchPacker(batch).pack();
    }

    /** The same for a client. The result ends with the checksum of the batch, by which a retry in either form is known. */
    public static ColumnBatch packToSend(ColumnBatch batch) {
        ColumnBatch packed = pack(batch);
        if (packed.isPacked()) {
            packed.bytes()
                    .set(
                            ColumnBatch.INT,
                            packed.sizeBytes() - Integer.BYTES,
                            BatchIdentity.of(batch).checksum());
        }
        return packed;
    }

    private static boolean hasEnoughNumbers(ColumnBatch batch) {
        long rowBytes = 0;
        for (int index = 0; index < batch.columnCount(); index++) {
            ColumnType type = batch.column(index).type();
            rowBytes += ColumnSurvey.suits(type) ? type.widthBytes() : 0;
        }
        return rowBytes * batch.rowCount() >= batch.sizeBytes() / 4;
    }

    private ColumnBatch pack() {
        int columns = batch.columnCount();
        @Nullable Packing[] packings = new Packing[columns];
        // The last value, too, is read and written as part of a whole word.
        long size = ColumnBatch.entry(columns) + Long.BYTES;
        for (int index = 0; index < columns; index++) {
            ColumnVector column = batch.column(index);
            Packing packing = survey.packingOf(column);
            long rawBytes = column.endOffset() - column.valuesOffset();
            long packedBytes = packing == null
                    ? rawBytes
                    : PackedValues.sizeBytes(column.type().kind(), packing.width(), column.rowCount());
            packings[index] = packedBytes < rawBytes ? packing : null;
            size += column.valuesOffset() - column.bodyOffset() + Math.min(packedBytes, rawBytes);
        }
        if (size > batch.sizeBytes() - batch.sizeBytes() / 8) {
            return batch;
        }
        out = new byte[(int) Math.max(size, Math.ceilDiv(batch.sizeBytes(), MAX_RATIO))];
        copy(0, ColumnBatch.entry(columns));
        out[0] = ColumnBatch.PACKED_VERSION;
        for (int index = 0; index < columns; index++) {
            write(batch.column(index), packings[index], (int) ColumnBatch.entry(index));
        }
        return ColumnBatch.of(out);
    }

    private void write(ColumnVector column, @Nullable Packing packing, int entry) {
        out[entry + 5] = (byte) ((column.hasNulls() ? 1 : 0) | (packing == null ? 0 : packing.width() + 1) << 1);
        INT.set(out, entry + 8, at);
        copy(column.bodyOffset(), packing == null ? column.endOffset() : column.valuesOffset());
        if (packing == null) {
            return;
        }
        ColumnType.Kind kind = column.type().kind();
        if (Packing.isFloat(kind)) {
            out[entry + 7] = (byte) packing.exponent();
        }
        LONG.set(out, at, packing.least());
        if (Packing.hasStep(kind)) {
            LONG.set(out, at + Long.BYTES, packing.step());
        }
        at += PackedValues.headBytes(kind);
        int width = packing.width();
        LONG.set(out, at, packing.span());
        at += width >>> 3;
        usedBits = width & 7;
        for (int from = 0; width > 0 && from < column.rowCount(); from += ColumnSurvey.BLOCK_ROWS) {
            int count = Math.min(ColumnSurvey.BLOCK_ROWS, column.rowCount() - from);
            writeBits(survey.distances(column, packing, from, count), count, width);
        }
        at += usedBits == 0 ? 0 : 1;
    }

    private void writeBits(long[] values, int count, int width) {
        byte[] bytes = out;
        int next = at;
        int bits = usedBits;
        long word = bytes[next] & 0xFF;
        int row = 0;
        for (; 2 * width <= Packing.MAX_WIDTH && row < count - 1; row += 2) {
            word |= (values[row] | values[row + 1] << width) << bits;
            bits += 2 * width;
            LONG.set(bytes, next, word);
            next += bits >>> 3;
            word >>>= bits & ~7;
            bits &= 7;
        }
        for (; row < count; row++) {
            word |= values[row] << bits;
            bits += width;
            LONG.set(bytes, next, word);
            next += bits >>> 3;
            word >>>= bits & ~7;
            bits &= 7;
        }
        at = next;
        usedBits = bits;
    }

    private void copy(long from, long to) {
        MemorySegment.copy(batch.bytes(), ValueLayout.JAVA_BYTE, from, out, at, (int) (to - from));
        at += (int) (to - from);
    }
}
