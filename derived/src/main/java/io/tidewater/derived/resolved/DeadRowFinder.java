package io.tidewater.derived.resolved;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.spi.table.AddedRanks;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Finds the rows that are replaced or deleted between two boundaries, by comparing each new row with the current winner
 * of its primary key. One thread uses it.
 */
final class DeadRowFinder {
    /** Each of them once. */
    final PackedRows dead = new PackedRows();
    /** Every row that has met another of its key, or came hidden. These are enough to find the deaths up to any cut in between. */
    final PackedRows contested = new PackedRows();

    private final PositionSet.Builder positions = new PositionSet.Builder();
    private final boolean keepsContested;
    private TimeRange times = TimeRange.NONE;

    /** @param keepsContested false if no cut in between will be asked for */
    DeadRowFinder(boolean keepsContested) {
        this.keepsContested = keepsContested;
    }

    /** Takes a row that lies beyond the first boundary. Those that {@linkplain PackedRows#floats float} must come last. */
    void add(WinnerIndex winners, PackedRows rows, int row, long hash, AddedRanks ranks) {
        int slot = winners.find(rows, row, hash);
        int winner = winners.rowAt(slot);
        int order = winner == WinnerIndex.ABSENT ? 1 : rows.compareRank(row, winners.rows, winner, ranks);
        if (winner != WinnerIndex.ABSENT && order != 0) {
            contest(winners.rows, winner);
            contest(rows, row);
            // A hidden winner has died already.
            if (order > 0 && !winners.rows.isHidden(winner)) {
                kill(winners.rows, winner);
            }
        } else if (rows.isHidden(row)) {
            contest(rows, row);
        }
        if (order < 0 || (order > 0 && rows.isHidden(row))) {
            kill(rows, row);
        }
        if (order > 0) {
            winners.put(slot, rows, row, hash);
        }
    }

    /** @param all for each of their keys, its winner at {@code before} and its rows from there to {@code through}, among any others */
    void addAll(List<PackedRows> all, long[] before, long[] through, AddedRanks ranks) {
        WinnerIndex winners = new WinnerIndex(TimeRange.ALL);
        withFloatingLast(all, ranks, (rows, row) -> {
            if (rows.isWithin(row, before)) {
                winners.offer(rows, row, rows.hash(row), ranks);
            }
        });
        withFloatingLast(all, ranks, (rows, row) -> {
            if (!rows.isWithin(row, before) && rows.isWithin(row, through)) {
                add(winners, rows, row, rows.hash(row), ranks);
            }
        });
    }

    private static void withFloatingLast(List<PackedRows> all, AddedRanks ranks, ObjIntConsumer<PackedRows> action) {
        for (boolean floats : ranks.canFloat() ? List.of(false, true) : List.of(false)) {
            for (PackedRows rows : all) {
                for (int row = 0; row < rows.end; row += rows.length(row)) {
                    if (rows.floats(row, ranks) == floats) {
                        action.accept(rows, row);
                    }
                }
            }
        }
    }

    PositionSet positions() {
        return positions.build();
    }

    TimeRange times() {
        return times;
    }

    private void contest(PackedRows rows, int row) {
        if (keepsContested) {
            contested.add(rows, row);
        }
    }

    private void kill(PackedRows rows, int row) {
        if (positions.add(rows.partition(row), rows.position(row))) {
            dead.add(rows, row);
            times = times.with(rows.time(row));
        }
    }
}
