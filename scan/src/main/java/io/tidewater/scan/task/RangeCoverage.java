package io.tidewater.scan.task;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.scan.engine.QueryErrors;
import java.util.List;

/** Checks that the parts of a scan cover its ranges with no gap and no overlap. Any thread may call. */
public final class RangeCoverage {
    private PositionRanges unread;

    public RangeCoverage(PositionRanges wanted) {
        unread = wanted;
    }

    public synchronized PositionRanges unread() {
        return unread;
    }

    /** Adds ranges that have not been wanted before, for a reader that learns its cut in parts. */
    public synchronized void expect(PositionRanges ranges) {
        unread = unread.plus(ranges);
    }

    /** Records ranges whose rows have all been read. */
    public synchronized void cover(PositionRanges ranges) {
        PositionRanges surplus = ranges.minus(unread);
        if (!surplus.isEmpty()) {
            throw new TidewaterException(
                    ErrorCode.INTERNAL, "Rows in %s were read twice, or lie outside the cut".formatted(surplus));
        }
        unread = unread.minus(ranges);
    }

    /** The same for the answers of many nodes. They are joined first, as each would cost a pass over all that is unread. */
    public void coverAll(List<PositionRanges> answers) {
        try {
            cover(sumOf(answers));
        } catch (IllegalStateException e) {
            throw new TidewaterException(ErrorCode.INTERNAL, "Some rows were read twice: " + e.getMessage(), e);
        }
    }

    private static PositionRanges sumOf(List<PositionRanges> parts) {
        int half = parts.size() / 2;
        return switch (parts.size()) {
            case 0 -> PositionRanges.EMPTY;
            case 1 -> parts.getFirst();
            default -> sumOf(parts.subList(0, half)).plus(sumOf(parts.subList(half, parts.size())));
        };
    }

    /** A result may end only after this has passed. */
    public synchronized void checkWhole() {
        if (!unread.isEmpty()) {
            throw QueryErrors.of(
                    ErrorCode.UNAVAILABLE,
                    "Partition %s cannot be read now: no node or file has the rows in %s"
                            .formatted(unread.partition(0), unread));
        }
    }
}
