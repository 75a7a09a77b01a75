package io.tidewater.control.plan;

import io.tidewater.control.state.StateDraft;
import io.tidewater.core.PartitionId;
import io.tidewater.spi.cluster.Assignment;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * Gives each partition that is too light for {@link Homes} a window. Every window gets an equal share of each table, which is the
 * best guess for a load that has not come yet, and the remainders of all tables are shared out too. Partitions choose in order of
 * how little would have to move, so a placement that is already even is left alone.
 */
final class TargetPlacement {
    /** Two points for each replica that is already in the window, and one if its head already leads. */
    private static final int PERFECT_FIT = 2 * Ring.REPLICAS + 1;

    private static final int NONE = Windows.NONE;

    /** Under a load, a window keeps this part of its share more before any is copied away. */
    private static final double SLACK = 0.5;

    /** The claims on windows by one table. */
    private final class Claims {
        final StateDraft.Table table;
        final int[] homes;
        final int[] counts = new int[windows.size()];
        final int share;
        int remainder;

        Claims(StateDraft.Table table) {
            this.table = table;
            homes = new int[table.size()];
            Arrays.fill(homes, NONE);
            share = table.size() / windows.size();
            remainder = table.size() % windows.size();
        }

        PartitionId idOf(int partition) {
            return new PartitionId(table.definition().id(), partition);
        }

        boolean hasRoom(int window, int extrasAllowed) {
            return counts[window] < share
                    || (counts[window] == share && remainder > 0 && extras[window] < extrasAllowed);
        }

        void claim(int partition, int window) {
            homes[partition] = window;
            if (counts[window]++ == share) {
                remainder--;
                extras[window]++;
            }
        }
    }

    private final Windows windows;
    private final Map<PartitionId, Scales.Item> weighed;
    private final int[] extras;
    private final List<Claims> claims;

    TargetPlacement(
            Collection<StateDraft.Table> tables,
            Windows windows,
            Map<PartitionId, Scales.Item> weighed,
            boolean isLoaded) {
        this.windows = windows;
        extras = new int[windows.size()];
        this.weighed = weighed;
        claims = tables.stream().map(Claims::new).toList();
        int fairExtras =
                Math.ceilDiv(claims.stream().mapToInt(table -> table.remainder).sum(), windows.size());
        claims.forEach(this::claimWeighed);
        // The second pass places the last few, whose only open windows already have their share of remainders.
        for (int extrasAllowed : new int[] {fairExtras, Integer.MAX_VALUE}) {
            for (int fit = PERFECT_FIT; fit >= 0; fit--) {
                for (Claims table : claims) {
                    claimAll(table, fit, extrasAllowed);
                    if (isLoaded && fit == PERFECT_FIT - 1) {
                        keepSurplus(table);
                    }
                }
            }
        }
    }

    /** The window for a partition of the table at this index. */
    List<String> of(int tableIndex, int partition) {
        Claims table = claims.get(tableIndex);
        Scales.Item item = weighed.get(table.idOf(partition));
        return item == null ? windows.get(table.homes[partition]) : item.home;
    }

    /** They count toward a window's share, and may pass it. */
    private void claimWeighed(Claims table) {
        for (int partition = 0; partition < table.homes.length; partition++) {
            Scales.Item item = weighed.get(table.idOf(partition));
            int window = item == null ? NONE : windows.indexOf(item.home);
            if (window != NONE) {
                table.claim(partition, window);
            }
        }
    }

    private void keepSurplus(Claims table) {
        int[] kept = new int[windows.size()];
        for (int partition = 0; partition < table.homes.length; partition++) {
            Assignment assignment = table.table.get(partition);
            int window = table.homes[partition] == NONE
                    ? windows.indexOf(Windows.ledBy(assignment.leader(), assignment.replicas()))
                    : NONE;
            if (window != NONE && kept[window]++ <= SLACK * table.share) {
                table.claim(partition, window);
            }
        }
    }

    private void claimAll(Claims table, int fit, int extrasAllowed) {
        int firstOpen = 0;
        for (int partition = 0; partition < table.homes.length; partition++) {
            if (table.homes[partition] != NONE) {
                continue;
            }
            if (fit > 0) {
                claimNearby(table, partition, fit, extrasAllowed);
                continue;
            }
            while (firstOpen < windows.size() && !table.hasRoom(firstOpen, extrasAllowed)) {
                firstOpen++;
            }
            if (firstOpen < windows.size()) {
                table.claim(partition, firstOpen);
            }
        }
    }

    private void claimNearby(Claims table, int partition, int fit, int extrasAllowed) {
        Assignment assignment = table.table.get(partition);
        for (String replica : assignment.replicas()) {
            for (int window : windows.with(replica)) {
                if (table.hasRoom(window, extrasAllowed) && fit(assignment, windows.get(window)) == fit) {
                    table.claim(partition, window);
                    return;
                }
            }
        }
    }

    private static int fit(Assignment assignment, List<String> window) {
        int fit = window.getFirst().equals(assignment.leader()) ? 1 : 0;
        for (String nodeId : window) {
            fit += assignment.replicas().contains(nodeId) ? 2 : 0;
        }
        return fit;
    }
}
