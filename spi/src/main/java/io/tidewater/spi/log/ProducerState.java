package io.tidewater.spi.log;

import java.util.Arrays;
import java.util.List;

/**
 * What a partition remembers of one producer.
 *
 * @param batches three numbers for each remembered batch, oldest first: its last position, rows and checksum. They end
 *     at sequence {@code nextSequence - 1}
 * @param tenures oldest first. The last is that of {@code generation}. Generation 0 may have none
 * @param bookmark that of the latest batch that had one, or empty
 */
public record ProducerState(
        String producer, int generation, long nextSequence, long[] batches, List<Tenure> tenures, String bookmark) {
    public static final int REMEMBERED_BATCHES = 32;

    /** A producer of which it is not known which generation wrote what. */
    public ProducerState(String producer, int generation, long nextSequence, long[] batches) {
        this(producer, generation, nextSequence, batches, Tenure.upTo(generation), "");
    }

    /** This state with a later change, whose batches may be only those written since. */
    public ProducerState followedBy(ProducerState later) {
        int unseen = later.batches.length / 3 - (int) Math.min(later.nextSequence - nextSequence, Integer.MAX_VALUE);
        int keptEnd = unseen < 0 ? 0 : Math.max(0, batches.length - 3 * unseen);
        int keptStart = Math.max(0, Math.min(keptEnd, keptEnd + later.batches.length - 3 * REMEMBERED_BATCHES));
        long[] joined = Arrays.copyOfRange(batches, keptStart, keptEnd + later.batches.length);
        System.arraycopy(later.batches, 0, joined, keptEnd - keptStart, later.batches.length);
        return new ProducerState(
                producer,
                later.generation,
                later.nextSequence,
                joined,
                Tenure.join(tenures, later.tenures),
                later.bookmark.isEmpty() ? bookmark : later.bookmark);
    }
}
