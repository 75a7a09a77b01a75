package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.Values;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Loads the columns of some hot rows, which may be only a few of each batch. One thread uses it. */
final class HotLoader implements Slice.Loader {
    /** So many batches are read ahead at a time. */
    private static final int AHEAD = 32;

    private static final int LINE_BYTES = 64;
    private static final int SAMPLE_ROWS = 4_096;
    private static final int MAX_SAMPLED_BYTES = 512;

    /** Beyond this, the processor sees a stream and reads ahead by itself. */
    private static final int AHEAD_BYTES = 8 * LINE_BYTES;

    /**
     * Those rows of a batch that are in one of the {@link KeyRanges}.
     *
     * @param ranges that of each of its rows, or null if all are in this one
     */
    record Part(HotBatch rows, byte @Nullable [] ranges, int range, int count) {
        static Part whole(HotBatch rows) {
            return new Part(rows, null, 0, rows.rowCount());
        }
    }

    private final FileColumns columns;
    private final HotBatch[] batches;

    /** By batch, where its rows start in {@link #picks}. One that is taken whole has none there. */
    private final int[] starts;

    private final int[] picks;
    private final long[] aheadFrom = new long[AHEAD];
    private final long[] aheadTo = new long[AHEAD];
    private int likelyIndex;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
    private int readAhead;

    HotLoader(List<Part> parts, FileColumns columns) {
        this.columns = columns;
        batches = parts.stream().map(Part::rows).toArray(HotBatch[]::new);
        starts = new int[batches.length + 1];
        picks = new int
                [1
                        + parts.stream()
                                .mapToInt(part -> part.ranges() == null ? 0 : part.count())
                                .sum()];
        for (int at = 0; at < batches.length; at++) {
            Part part = parts.get(at);
            byte[] ranges = part.ranges();
            starts[at + 1] = ranges == null
                    ? starts[at]
                    : pick(ranges, part.range(), part.rows().fromRow(), starts[at]);
        }
    }

    static HotLoader ofWhole(List<HotBatch> batches, FileColumns columns) {
        return new HotLoader(batches.stream().map(Part::whole).toList(), columns);
    }

    /** A column's values in a few thousand rows, drawn at random. Long ones are left out. */
    static Values sample(List<HotBatch> batches, Column column) {
        Values values = new Values(false).reset(column.type());
        long rowCount = batches.stream().mapToLong(HotBatch::rowCount).sum();
        SplittableRandom random = new SplittableRandom(rowCount);
        long meanGap = Math.ceilDiv(rowCount, SAMPLE_ROWS);
        long next = 0;
        for (HotBatch rows : batches) {
            for (; next < rows.rowCount(); next += random.nextLong(1, 2 * meanGap)) {
                int row = rows.fromRow() + (int) next;
                int index = column.type().widthBytes() == 0 ? rows.batch().indexOf(column.fieldId()) : -1;
                if (index < 0 || rows.batch().column(index).sliceAt(row).byteSize() <= MAX_SAMPLED_BYTES) {
                    values.add(column.fieldId(), rows.withRows(row, row + 1));
                }
            }
            next -= rows.rowCount();
        }
        return values;
    }

    /** Without a branch, which would be guessed wrong for many rows. */
    private int pick(byte[] ranges, int range, int fromRow, int start) {
        int end = start;
        for (int row = 0; row < ranges.length; row++) {
            picks[end] = fromRow + row;
            end += ((ranges[row] ^ range) - 1) >>> 31;
        }
        return end;
    }

    /** Each batch is one part. */
    @Override
    public void load(int fieldId, Values into, Runnable afterPart) {
        boolean isDropped = columns.dropped().get(fieldId);
        for (int at = 0; at < batches.length; at++) {
            if (at % AHEAD == 0 && fieldId >= Column.FIRST_USER_FIELD_ID) {
                readAhead(fieldId, at, Math.min(batches.length, at + AHEAD));
            }
            HotBatch rows = batches[at];
            int picked = starts[at + 1] - starts[at];
            if (isDropped && !holdsValidValues(rows, fieldId, into)) {
                into.addNulls(picked == 0 ? rows.rowCount() : picked);
            } else if (picked == 0) {
                into.add(fieldId, rows);
            } else {
                into.add(fieldId, rows, picks, starts[at], picked);
            }
            afterPart.run();
        }
    }

    /**
     * A small batch costs two waits for memory in a row, for its header and then for its values. In loops as short as these, the
     * processor waits for many batches at once.
     */
    private void readAhead(int fieldId, int from, int to) {
        int sum = 0;
        for (int at = from; at < to; at++) {
            ColumnBatch batch = batches[at].batch();
            sum += likelyIndex < batch.columnCount() ? batch.fieldId(likelyIndex) : 0;
        }
        for (int at = from; at < to; at++) {
            ColumnBatch batch = batches[at].batch();
            if (at == from) {
                likelyIndex = Math.max(0, batch.indexOf(fieldId));
            }
            aheadTo[at - from] = 0;
            if (likelyIndex < batch.columnCount() && batch.fieldId(likelyIndex) == fieldId) {
                ColumnVector column = batch.column(likelyIndex);
                long valueBytes = (long) Math.max(Integer.BYTES, column.type().widthBytes()) * column.rowCount();
                aheadFrom[at - from] = column.bodyOffset();
                aheadTo[at - from] = Math.min(
                        Math.min(column.bodyOffset() + AHEAD_BYTES, batch.sizeBytes()),
                        column.valuesOffset() + valueBytes);
            }
        }
        for (int at = from; at < to; at++) {
            MemorySegment bytes = batches[at].batch().bytes();
            long end = aheadTo[at - from];
            for (long offset = aheadFrom[at - from]; offset < end; offset += LINE_BYTES) {
                sum += bytes.get(ValueLayout.JAVA_BYTE, offset);
            }
            sum += bytes.get(ValueLayout.JAVA_BYTE, Math.max(0, end - 1));
        }
        readAhead = sum;
    }

    /**
     * Releases before 0.4.0 logged anything in a column that had been dropped. No cut has both such a batch and that column, so
     * nobody can miss the values.
     */
    private static boolean holdsValidValues(HotBatch rows, int fieldId, Values wanted) {
        int index = rows.batch().indexOf(fieldId);
        return index >= 0 && BatchCheck.fits(rows.batch().column(index), new Column(fieldId, "", wanted.type, true));
    }
}
