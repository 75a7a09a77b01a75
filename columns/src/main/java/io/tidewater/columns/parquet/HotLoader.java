package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import java.util.List;

/** Loads the columns of some hot rows. One thread uses it. */
final class HotLoader implements Slice.Loader {
    /** So many batches are read ahead at a time. */
    private static final int AHEAD = 32;

    /** Beyond this, the processor sees a stream and reads ahead by itself. */
    private static final int AHEAD_BYTES = 512;

    private final FileColumns columns;
    private final HotBatch[] batches;

    private final long[] spans = new long[AHEAD];
    private int likelyIndex;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
    private int readAhead;

    HotLoader(List<HotBatch> batches, FileColumns columns) {
        this.columns = columns;
        this.batches = batches.toArray(HotBatch[]::new);
    }

    /** Each batch is one part. */
    @Override
    public void load(int fieldId, ColumnValues into, Runnable afterPart) {
        boolean isDropped = columns.dropped().get(fieldId);
        for (int at = 0; at < batches.length; at++) {
            if (at % AHEAD == 0 && fieldId >= Column.FIRST_USER_FIELD_ID) {
                readAhead(fieldId, at, Math.min(batches.length, at + AHEAD));
            }
            HotBatch rows = batches[at];
            if (isDropped && !holdsValidValues(rows, fieldId, into)) {
                into.addNulls(rows.rowCount());
            } else {
                into.add(fieldId, rows);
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
            boolean isThere = likelyIndex < batch.columnCount() && batch.fieldId(likelyIndex) == fieldId;
            spans[at - from] = isThere ? batch.spanOf(likelyIndex, AHEAD_BYTES) : ColumnBatch.NO_SPAN;
        }
        for (int at = from; at < to; at++) {
            sum += batches[at].batch().touchSpan(spans[at - from]);
        }
        readAhead = sum;
    }

    /**
     * Releases before 0.4.0 logged anything in a column that had been dropped. No cut has both such a batch and that column, so
     * nobody can miss the values.
     */
    private static boolean holdsValidValues(HotBatch rows, int fieldId, ColumnValues wanted) {
        int index = rows.batch().indexOf(fieldId);
        return index >= 0 && BatchCheck.fits(rows.batch().column(index), new Column(fieldId, "", wanted.type, true));
    }
}
