package io.tidewater.spi.log;

import java.util.ArrayList;
import java.util.List;

/**
 * One generation of a producer, within one incarnation of the cluster. It wrote the batches from its first sequence up to that
 * of the next tenure, and those before all tenures are of generation 0.
 *
 * @param incarnation 0 in {@link #FIRST}, and if it was stored by a release that did not note it
 * @param holder who made the generation's fence, or 0 if that is not known
 * @param mixed whether earlier tenures, which are not told apart here, wrote some of its batches
 */
public record Tenure(int generation, long incarnation, int holder, long firstSequence, boolean mixed) {
    public static final Tenure FIRST = new Tenure(0, 0, 0, 0, false);

    /** A leader archives a producer's closed tenures once there are so many. */
    public static final int PER_PAGE = 32;

    /** Well above a page, since a producer of release 0.4.0 can have 34, and an upgrade can split one. */
    private static final int REMEMBERED = PER_PAGE + 8;

    /** All that is known of a producer which was stored with its latest generation alone, as before format 4. */
    public static List<Tenure> upTo(int generation) {
        return generation == 0 ? List.of() : List.of(new Tenure(generation, 0, 0, 0, true));
    }

    /** The later ones may begin in the middle of a tenure, or repeat some of the earlier ones. */
    public static List<Tenure> join(List<Tenure> earlier, List<Tenure> later) {
        Tenure known = earlier.isEmpty() ? FIRST : earlier.getLast();
        if (later.isEmpty() || !known.precedes(later.getLast())) {
            return earlier;
        }
        List<Tenure> joined = new ArrayList<>(earlier);
        for (Tenure next : later) {
            if (known.precedes(next)) {
                int holder = next.generation == known.generation ? known.holder : next.holder;
                known = new Tenure(next.generation, next.incarnation, holder, next.firstSequence, next.mixed);
                joined.removeIf(tenure -> tenure.firstSequence >= next.firstSequence);
                joined.add(known);
            }
        }
        while (joined.size() > REMEMBERED) {
            long firstSequence = joined.removeFirst().firstSequence;
            Tenure second = joined.getFirst();
            joined.set(0, new Tenure(second.generation, second.incarnation, 0, firstSequence, true));
        }
        return List.copyOf(joined);
    }

    /** Whether a record with this generation, in this incarnation, begins another tenure. Along a log neither falls. */
    public boolean precedes(int laterGeneration, long laterIncarnation) {
        return laterGeneration != generation ? laterGeneration > generation : laterIncarnation > incarnation;
    }

    private boolean precedes(Tenure other) {
        return precedes(other.generation, other.incarnation);
    }
}
