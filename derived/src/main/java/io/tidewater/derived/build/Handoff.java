package io.tidewater.derived.build;

import io.tidewater.core.PositionRanges;
import io.tidewater.core.wire.Method;
import io.tidewater.derived.store.StageId;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Ranges of a partition that its former leader still has in unsaved pieces, after the leadership has moved. That node
 * goes on to serve and save them, so the new leader need not build them again. A handoff only ever saves work: the
 * manifest refuses whichever piece comes second, and a read gives each range to one node.
 */
public record Handoff(String holder, PositionRanges ranges) {
    /** @param epochs by partition, those that the asking node knows of the partitions that it asks about */
    public record Inquiry(StageId stage, String asker, Map<Integer, Integer> epochs) {}

    public record Answer(List<Handoff> loans) {}

    /** Whoever answers makes no more pieces of those partitions in earlier epochs. */
    public static final Method<Inquiry, Answer> ASK = Method.of(
                    602, "ask for loans", Method.Lane.BULK, Inquiry.class, Answer.class)
            .withDetours();

    /** The parts of these handoffs that are left after a change to their ranges. */
    static List<Handoff> narrow(List<Handoff> handoffs, UnaryOperator<PositionRanges> change) {
        return handoffs.stream()
                .map(handoff -> new Handoff(handoff.holder, change.apply(handoff.ranges)))
                .filter(handoff -> !handoff.ranges.isEmpty())
                .toList();
    }
}
