package io.tidewater.derived.build;

import io.tidewater.core.Position;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * The watermark of a view or index, which must never fall inside a batch. By partition, it is the furthest position
 * that the pieces have reached and that is known to end a batch. Pieces may end anywhere, and files do not tell where
 * batches did. Replicated positions and start records do.
 *
 * <p>A new leader needs nothing of its predecessor's: it has no watermark until it has passed all the rows that
 * it recovered. It does no I/O and is not thread-safe.
 */
final class BatchAlignedWatermark {
    /**
     * Beyond this many, each new end replaces the newest. The oldest stay, so the watermark of a stage that is always
     * behind still rises.
     */
    private static final int MAX_ENDS_AHEAD = 512;

    private final long[] positions;
    private final List<Deque<Long>> endsAhead;
    private boolean isFrozen;

    /** @param before the watermark of the stage that this one rebuilds, or zeros */
    BatchAlignedWatermark(long[] before) {
        this.positions = before.clone();
        this.endsAhead = Stream.<Deque<Long>>generate(() -> new ArrayDeque<>(1))
                .limit(before.length)
                .toList();
    }

    long[] positions() {
        return positions.clone();
    }

    /** @param replicated by partition, or -1 */
    void noteEnds(long[] replicated) {
        for (int partition = 0; partition < Math.min(positions.length, replicated.length); partition++) {
            Deque<Long> ends = endsAhead.get(partition);
            if (replicated[partition] > (ends.isEmpty() ? positions[partition] : ends.getLast())) {
                if (ends.size() == MAX_ENDS_AHEAD) {
                    ends.removeLast();
                }
                ends.add(replicated[partition]);
            }
        }
    }

    void freeze() {
        isFrozen = true;
    }

    /** Returns whether the watermark has risen. */
    boolean advanceTo(long[] reached) {
        if (isFrozen) {
            return false;
        }
        boolean hasRisen = false;
        for (int partition = 0; partition < positions.length; partition++) {
            long whole = Position.of(Position.epoch(reached[partition]), 0);
            Deque<Long> ends = endsAhead.get(partition);
            while (!ends.isEmpty() && ends.getFirst() <= reached[partition]) {
                whole = Math.max(whole, ends.removeFirst());
            }
            if (whole > positions[partition]) {
                positions[partition] = whole;
                hasRisen = true;
            }
        }
        return hasRisen;
    }
}
