package io.tidewater.spi.table;

import io.tidewater.core.Position;
import io.tidewater.core.Since;
import io.tidewater.core.Token;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The positions that a table's edits have given to rows. They lie in one more partition, which has no log. As in a log, none has the index 0.
 * But an epoch is used up before the next begins, unless a restore makes them leap, so all gaps are known here.
 *
 * @param through the last one, or the start of the epoch to which they have leapt
 * @param lastTime no row has a later value in the time column, in the unit of that column
 * @param historyId of the history that gave the last one
 * @param leaps oldest first
 * @param floatsAfter the rows beyond it {@linkplain AddedRanks float}. Null if none does
 */
@Since(Edit.LEVEL)
public record AddedRows(
        long through,
        long lastTime,
        long historyId,
        List<Leap> leaps,
        @Since(AddedRanks.LEVEL) @Nullable Long floatsAfter) {
    public static final AddedRows NONE =
            new AddedRows(Position.NONE, Long.MIN_VALUE, Token.NO_HISTORY, List.of(), null);

    private static final long ROWS_PER_EPOCH = 0xFFFF_FFFFL;

    /** No row lies in {@code (from, to]}. */
    public record Leap(long from, long to) {}

    /** The position of the row that comes so many after this one. */
    public static long advance(long position, long rows) {
        long before = ordinalOf(position) + rows - 1;
        return rows == 0
                ? position
                : Position.of(Math.toIntExact(before / ROWS_PER_EPOCH), before % ROWS_PER_EPOCH + 1);
    }

    /** How many rows can have consecutive positions from this one on. */
    public static long roomFrom(long position) {
        return ROWS_PER_EPOCH - Position.index(position) + 1;
    }

    private static long ordinalOf(long position) {
        return Position.epoch(position) * ROWS_PER_EPOCH + Position.index(position);
    }

    /**
     * Where the next rows go on. A restore may have lost some, so they leap as far as the logs' epochs have. The epochs that they have
     * used up come on top, or a large table would still be ahead of its logs.
     *
     * @param isRestored whether the table is older than the history
     * @param logEpoch that of any of the table's partitions now
     */
    public AddedRows resumedIn(long history, boolean isRestored, int logEpoch) {
        if (through == Position.NONE ? !isRestored : historyId == history) {
            return new AddedRows(through, lastTime, history, leaps, floatsAfter);
        }
        long epoch = Math.max(Position.epoch(through) + 1, logEpoch + count(Position.NONE, through) / ROWS_PER_EPOCH);
        long start = Position.of(Math.toIntExact(epoch), 0);
        return new AddedRows(
                start,
                lastTime,
                history,
                Stream.concat(leaps.stream(), Stream.of(new Leap(through, start)))
                        .toList(),
                floatsAfter);
    }

    /** The same, but that all later rows float. */
    public AddedRows floating() {
        return floatsAfter != null ? this : new AddedRows(through, lastTime, historyId, leaps, through);
    }

    public AddedRows plus(long rows, long theirLastTime) {
        return new AddedRows(advance(through, rows), Math.max(lastTime, theirLastTime), historyId, leaps, floatsAfter);
    }

    /** Whether a row has this position, or it is {@link Position#NONE}. */
    public boolean has(long position) {
        return position <= through && leaps.stream().noneMatch(leap -> leap.from < position && position <= leap.to);
    }

    /** How many rows lie in {@code (after, last]}. */
    public long count(long after, long last) {
        long end = Math.min(last, through);
        return between(after, end)
                - leaps.stream()
                        .mapToLong(leap -> between(Math.max(after, leap.from), Math.min(end, leap.to)))
                        .sum();
    }

    private static long between(long after, long last) {
        return Math.max(0, ordinalOf(last) - ordinalOf(after));
    }
}
