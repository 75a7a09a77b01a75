package io.tidewater.log.replica;

import io.tidewater.core.Position;
import io.tidewater.spi.log.LogMark;
import java.util.ArrayList;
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

    static LogSummary of(RecordIndex index, long committed) {
        List<LogMark> ends = new ArrayList<>(2);
        for (long number = index.lastNumber(); number >= committed; ) {
            LogMark end = index.mark(number);
            ends.add(end);
            long epochStart = Position.of(Position.epoch(end.position()), 0);
            number = epochStart <= index.base().position() ? -1 : index.lastThroughPosition(epochStart - 1);
        }
        return new LogSummary(committed, ends);
    }

    public boolean hasLog() {
        return !epochEnds.isEmpty();
    }

    public LogMark last() {
        return hasLog() ? epochEnds.getFirst() : LogMark.START;
    }

    public int lastEpoch() {
        return Position.epoch(last().position());
    }

    /** See {@link Replica#sharedWith}. */
    long lastSharedWith(RecordIndex index) {
        for (LogMark end : epochEnds) {
            int epoch = Position.epoch(end.position());
            long ownEnd = index.lastThroughPosition(Position.of(epoch, 0xFFFF_FFFFL));
            if (Position.epoch(index.position(ownEnd)) == epoch) {
                long shared = Math.min(ownEnd, end.recordNumber());
                // Logs part below a commit only after more disks were lost than a quorum can bear.
                return shared < index.base().recordNumber() || shared < committed ? -1 : shared;
            }
        }
        return -1;
    }
}
