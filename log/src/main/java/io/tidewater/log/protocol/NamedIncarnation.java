package io.tidewater.log.protocol;

import io.tidewater.core.Token;
import io.tidewater.spi.cluster.History;

/**
 * The incarnation that a client's write attempts named, as this cluster judges it. Two clusters that are restored from
 * one copy of the store get the same incarnation number. So a restored cluster gives clients its number with a tag:
 * some bits of its {@link History}'s ID.
 *
 * @param number 0 if the client named none
 * @param isOver whether it is not the present one, so that none of those attempts can land any more
 * @param isForeign whether it is another cluster's, which is no ancestor of this one
 * @param isAncestor whether this cluster is known to have gone on from it. Releases up to 0.4.0 kept no ancestors
 */
record NamedIncarnation(long number, boolean isOver, boolean isForeign, boolean isAncestor) {
    private static final int NUMBER_BITS = 32;

    /** The whole stays below 2^53, which every reader of JSON keeps exact. */
    private static final long TAGS = (1 << 21) - 1;

    /** The tagged number that clients are given, and send back. */
    static long nameOf(long incarnation, History history) {
        return history.ancestors().isEmpty() ? incarnation : tagOf(history.id()) << NUMBER_BITS | incarnation;
    }

    static NamedIncarnation parse(long name, long present, History history) {
        long number = name & ((1L << NUMBER_BITS) - 1);
        if (name == 0 || name == nameOf(present, history)) {
            return new NamedIncarnation(number, false, false, false);
        }
        long tag = name >>> NUMBER_BITS;
        boolean mayBeAncestors = number < present
                && (tag == 0
                        || history.ancestors().stream()
                                .anyMatch(
                                        ancestor -> ancestor.id() == Token.NO_HISTORY || tagOf(ancestor.id()) == tag));
        boolean isAncestor = tag == 0
                ? number + history.ancestors().size() == present
                : history.ancestors().stream().anyMatch(ancestor -> tagOf(ancestor.id()) == tag);
        return new NamedIncarnation(number, true, !mayBeAncestors, mayBeAncestors && isAncestor);
    }

    /** Whether it is this cluster's incarnation of that number. */
    boolean is(long incarnation) {
        return incarnation == number && !isForeign;
    }

    /** Whether that incarnation of this cluster began too late to have taken any attempt of the client's batch. */
    boolean isReplacedBy(long incarnation) {
        return number != 0 && incarnation >= number && !is(incarnation);
    }

    private static long tagOf(long historyId) {
        return 1 + Math.floorMod(historyId, TAGS);
    }
}
