package io.tidewater.spi.log;

import java.util.ArrayList;
import java.util.List;

/**
 * One generation of a producer. It wrote the batches from its first sequence up to that of the next tenure, and those
 * before all tenures are of generation 0.
 *
 * @param holder who made the generation's fence, or 0 if that is not known
 * @param mixed whether earlier generations, which are no longer told apart, wrote some of its batches
 */
public record Tenure(int generation, int holder, long firstSequence, boolean mixed) {
    public static final Tenure FIRST = new Tenure(0, 0, 0, false);

    /** One for each remembered batch, one for all before them, and one that has written nothing yet. */
    private static final int REMEMBERED = ProducerState.REMEMBERED_BATCHES + 2;

    /** All that is known of a producer which was stored with its latest generation alone, as before format 4. */
    public static List<Tenure> upTo(int generation) {
        return generation == 0 ? List.of() : List.of(new Tenure(generation, 0, 0, true));
    }

    /** The later ones may begin in the middle of a tenure, or repeat some of the earlier ones. */
    public static List<Tenure> join(List<Tenure> earlier, List<Tenure> later) {
        int known = earlier.isEmpty() ? 0 : earlier.getLast().generation;
        if (later.isEmpty() || later.getLast().generation <= known) {
            return earlier;
        }
        List<Tenure> joined = new ArrayList<>(earlier);
        for (Tenure next : later) {
            if (next.generation > known) {
                joined.removeIf(tenure -> tenure.firstSequence >= next.firstSequence);
                joined.add(next);
            }
        }
        while (joined.size() > REMEMBERED) {
            long firstSequence = joined.removeFirst().firstSequence;
            joined.set(0, new Tenure(joined.getFirst().generation, 0, firstSequence, true));
        }
        return List.copyOf(joined);
    }
}
