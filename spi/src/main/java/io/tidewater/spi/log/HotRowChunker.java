package io.tidewater.spi.log;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;

/**
 * Cuts hot rows into steps by what they take once decoded. Neither a count of rows nor a batch's own bytes bounds that: a
 * batch leaves out its null columns, may have millions of narrow rows, and may have all its text in a few of them.
 */
public final class HotRowChunker {
    /** @param sizeBytes as {@link #cut} counts them */
    public record Step(List<HotBatch> batches, int rowCount, long sizeBytes) {}

    private HotRowChunker() {}

    /**
     * The same rows in the same order, in steps of at most {@code maxBytes}. A row that is larger is a step of its own. Steps
     * are made as they are asked for, so the batches must stay readable until then.
     *
     * @param columns those that the reader decodes. Each counts its width and a byte in every row, null or not, and its text
     * @param extraRowBytes what else the reader keeps for each row
     */
    public static Iterable<Step> cut(List<HotBatch> batches, List<Column> columns, long extraRowBytes, long maxBytes) {
        long rowBytes = extraRowBytes
                + columns.stream().mapToLong(HotRowChunker::cellBytes).sum();
        BitSet textFields = new BitSet();
        columns.forEach(column -> textFields.set(column.fieldId(), isText(column)));
        return () -> new Cutter(
                batches.iterator(), textFields, Math.max(1, rowBytes), Math.min(maxBytes, Integer.MAX_VALUE));
    }

    private static boolean isText(Column column) {
        return column.type().hasVariableLength();
    }

    private static int cellBytes(Column column) {
        return 1 + (isText(column) ? Integer.BYTES : column.type().widthBytes());
    }

    private static final class Cutter implements Iterator<Step> {
        private final Iterator<HotBatch> batches;
        private final BitSet textFields;
        private final long rowBytes;
        private final long maxBytes;
        private final List<ColumnVector> texts = new ArrayList<>();

        /** Its rows from {@code nextRow} on are in no step yet. */
        private HotBatch current = new HotBatch(0, 0, ColumnBatch.of(new byte[0]), 0, 0);

        private int nextRow;

        Cutter(Iterator<HotBatch> batches, BitSet textFields, long rowBytes, long maxBytes) {
            this.batches = batches;
            this.textFields = textFields;
            this.rowBytes = rowBytes;
            this.maxBytes = maxBytes;
        }

        @Override
        public boolean hasNext() {
            while (nextRow == current.toRow() && batches.hasNext()) {
                current = batches.next();
                nextRow = current.fromRow();
                texts.clear();
                ColumnBatch batch = current.batch();
                for (int index = 0, count = textFields.isEmpty() ? 0 : batch.columnCount(); index < count; index++) {
                    int fieldId = batch.fieldId(index);
                    if (textFields.get(fieldId) && batch.column(index).type().hasVariableLength()) {
                        texts.add(batch.column(index));
                    }
                }
            }
            return nextRow < current.toRow();
        }

        @Override
        public Step next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            List<HotBatch> taken = new ArrayList<>();
            int rows = 0;
            long bytes = 0;
            while (hasNext()) {
                int toRow = Math.max(endWithin(maxBytes - bytes), taken.isEmpty() ? nextRow + 1 : nextRow);
                if (toRow == nextRow) {
                    break;
                }
                taken.add(current.withRows(nextRow, toRow));
                rows += toRow - nextRow;
                bytes += bytesUpTo(toRow);
                nextRow = toRow;
            }
            return new Step(taken, rows, bytes);
        }

        private int endWithin(long room) {
            int fits = nextRow;
            for (int beyond = current.toRow() + 1, tried = current.toRow(); fits + 1 < beyond; ) {
                if (bytesUpTo(tried) <= room) {
                    fits = tried;
                } else {
                    beyond = tried;
                }
                tried = (fits + beyond) >>> 1;
            }
            return fits;
        }

        private long bytesUpTo(int toRow) {
            long bytes = rowBytes * (toRow - nextRow);
            for (ColumnVector text : texts) {
                bytes += text.intAt(toRow) - text.intAt(nextRow);
            }
            return bytes;
        }
    }
}
