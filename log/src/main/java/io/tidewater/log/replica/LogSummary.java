package io.tidewater.log.replica;

import io.tidewater.core.Position;
import io.tidewater.spi.log.LogMark;
import java.util.Comparator;
import java.util.List;

/**
 * Enough about a log for another replica to find, in one round trip, where the two part.
 *
 * @param committed the highest record number that it knows to be committed
 * @param epochEnds its last mark in each epoch, newest first, back to the committed record. Empty if there is no log
 */
public record LogSummary(long committed, List<LogMark> epochEnds) {
    public static final LogSummary NO_LOG = new LogSummary(0, List.of());

    /** The order in which recovery takes the highest. */
    public static final Comparator<LogSummary> ORDER = Comparator.comparing(LogSummary::hasLog)
            .thenComparingInt(summary -> Position.epoch(summary.last().position()))
            .thenComparingLong(summary -> summary.last().recordNumber());

    public boolean hasLog() {
        return !epochEnds.isEmpty();
    }

    public LogMark last() {
        return hasLog() ? epochEnds.getFirst() : LogMark.START;
    }
}
