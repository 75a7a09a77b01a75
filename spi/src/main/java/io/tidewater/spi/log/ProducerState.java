package io.tidewater.spi.log;

import java.util.Arrays;

/**
 * What a partition remembers of one producer.
 *
 * @param batches three numbers for each remembered batch, oldest first: its last position, rows and checksum. They end
 *     at sequence {@code nextSequence - 1}
 */
public record ProducerState(String producer, int generation, long nextSequence, long[] batches) {
    public static final int REMEMBERED_BATCHES = 32;

    /** This state with a later change, whose batches may be only those written since. */
    public ProducerState followedBy(ProducerState later) {
        int unseen = later.batches.length / 3 - (int) Math.min(later.nextSequence - nextSequence, Integer.MAX_VALUE);
        int keptEnd = unseen < 0 ? 0 : Math.max(0, batches.length - 3 * unseen);
        int keptStart = Math.max(0, Math.min(keptEnd, keptEnd + later.batches.length - 3 * REMEMBERED_BATCHES));
        long[] joined = Arrays.copyOfRange(batches, keptStart, keptEnd + later.batches.length);
        System.arraycopy(later.batches, 0, joined, keptEnd - keptStart, later.batches.length);
        return new ProducerState(producer, later.generation, later.nextSequence, joined);
    }
}
