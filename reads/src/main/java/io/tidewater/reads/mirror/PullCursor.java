package io.tidewater.reads.mirror;

import io.tidewater.reads.mirror.PullProtocol.Span;
import java.util.BitSet;

/**
 * The position up to which a mirror has each partition's entries, and which of those positions are not yet proved to be
 * fresh. One thread owns it.
 */
final class PullCursor {
    /** By partition. */
    final long[] positions;

    final BitSet open = new BitSet();
    private boolean moved;

    PullCursor(long[] positions) {
        this.positions = positions;
    }

    /**
     * Moves over some entries, unless that would double or skip a row in any partition.
     *
     * @param proved indexes into the span
     * @param isTorn whether the entries may end within a batch
     * @return whether the entries are to be added
     */
    boolean advance(Span span, long[] through, BitSet proved, boolean isTorn) {
        int[] partitions = span.partitions();
        for (int index = 0; index < partitions.length; index++) {
            if (through[index] > span.after()[index] && positions[partitions[index]] != span.after()[index]) {
                return false;
            }
        }
        for (int index = 0; index < partitions.length; index++) {
            int partition = partitions[index];
            if (positions[partition] != span.after()[index]) {
                continue;
            }
            // Within a batch, only a proof from there on closes the partition. Whole batches leave it as fresh as it
            // was, or
            // a round whose leaders are slow would open partitions as quickly as it closes them.
            if (through[index] > positions[partition]) {
                positions[partition] = through[index];
                open.set(partition, isTorn || open.get(partition));
                moved = true;
            }
            if (proved.get(index)) {
                open.clear(partition);
            }
        }
        return true;
    }

    /** Whether any position has changed since this was last asked. */
    boolean takeMoved() {
        boolean was = moved;
        moved = false;
        return was;
    }
}
