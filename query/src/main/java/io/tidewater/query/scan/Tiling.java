package io.tidewater.query.scan;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.query.engine.DuckErrors;

/** Checks that the parts of a scan cover its ranges with no gap and no overlap. Any thread may call. */
final class Tiling {
    private PositionRanges unread;

    Tiling(PositionRanges wanted) {
        unread = wanted;
    }

    synchronized PositionRanges unread() {
        return unread;
    }

    /** Records ranges whose rows have all been read. */
    synchronized void cover(PositionRanges ranges) {
        PositionRanges surplus = ranges.minus(unread);
        if (!surplus.isEmpty()) {
            throw new TidewaterException(
                    ErrorCode.INTERNAL, "Rows in %s were read twice, or lie outside the cut".formatted(surplus));
        }
        unread = unread.minus(ranges);
    }

    /** A result may end only after this has passed. */
    synchronized void checkWhole() {
        if (!unread.isEmpty()) {
            throw DuckErrors.failure(
                    ErrorCode.UNAVAILABLE,
                    "Partition %d cannot be read now: no node or file has the rows in %s"
                            .formatted(unread.partition(0), unread));
        }
    }
}
