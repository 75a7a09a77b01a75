package io.tidewater.derived.build;

import io.tidewater.core.PositionRanges;
import io.tidewater.core.wire.Method;
import io.tidewater.derived.store.StageId;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Ranges that a former leader has in unsaved pieces. It serves and saves them, so the new leader need not make them again.
 * A loan only ever spares work: the manifest refuses whichever piece comes second, and a read gives each range to one node.
 */
public record Loan(String holder, PositionRanges ranges) {
    /** @param epochs by partition, those that the asking node knows of the partitions that it asks about */
    public record Inquiry(StageId stage, String asker, Map<Integer, Integer> epochs) {}

    public record Answer(List<Loan> loans) {}

    /** Whoever answers makes no more pieces of those partitions in earlier epochs. */
    public static final Method<Inquiry, Answer> ASK =
            Method.of(602, "ask for loans", Method.Lane.BULK, Inquiry.class, Answer.class);

    /** The parts of these loans that are left after a change to their ranges. */
    static List<Loan> narrow(List<Loan> loans, UnaryOperator<PositionRanges> change) {
        return loans.stream()
                .map(loan -> new Loan(loan.holder, change.apply(loan.ranges)))
                .filter(loan -> !loan.ranges.isEmpty())
                .toList();
    }
}
