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
     * @return whether the entries are to be added
     */
    boolean advance(Span span, long[] through, BitSet proved) {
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
            // Entries can end within a batch. Only a proof from there on closes the partition.
            if (through[index] > positions[partition]) {
                positions[partition] = through[index];
                open.set(partition);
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
