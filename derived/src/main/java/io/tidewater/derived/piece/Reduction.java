package io.tidewater.derived.piece;

import io.tidewater.core.batch.ColumnBatch;
import java.util.ArrayList;
import java.util.List;

/** Turns the rows that a node has selected into those that it sends, a page at a time. One thread at a time uses it. */
public interface Reduction {
    /** How many rows it likes to get at once. */
    default int batchRows() {
        return PieceWriter.BLOCK_ROWS;
    }

    void add(ColumnBatch selected);

    /** About how much {@link #take} would give. */
    long sizeBytes();

    /** What stands for exactly the rows that were added since the last call. */
    List<ColumnBatch> take();

    /** Sends the rows themselves. */
    final class None implements Reduction {
        private List<ColumnBatch> batches = new ArrayList<>();
        private long sizeBytes;

        @Override
        public void add(ColumnBatch selected) {
            batches.add(selected);
            sizeBytes += selected.sizeBytes();
        }

        @Override
        public long sizeBytes() {
            return sizeBytes;
        }

        @Override
        public List<ColumnBatch> take() {
            List<ColumnBatch> taken = batches;
            batches = new ArrayList<>();
            sizeBytes = 0;
            return taken;
        }
    }
}
