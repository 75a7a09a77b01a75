package io.tidewater.control.plan;

import static java.util.Objects.requireNonNull;

import io.tidewater.control.state.StateDraft;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Evens out measured load. A busy node trades one of its partitions for a quieter one of the same table with a
 * neighbouring window. Every window keeps its number of partitions, so {@link TargetPlacement} has no reason to undo a trade.
 */
final class PartitionTrades {
    /** A node trades only when it has this many times its neighbour's load, so that noise moves nothing. */
    private static final double MIN_RATIO = 1.25;
    /** A move pauses a partition, which a smaller difference is not worth. */
    private static final long MIN_DIFFERENCE_ROWS_PER_SECOND = 5_000;

    /** Two partitions that should take each other's homes. */
    record Trade(StateDraft.Table table, int busy, List<String> busyHome, int quiet, List<String> quietHome) {}

    private final StateDraft draft;
    private final Map<String, LeaderLoad> loads;

    private PartitionTrades(StateDraft draft, Map<String, LeaderLoad> loads) {
        this.draft = draft;
        this.loads = loads;
    }

    /** At most one trade for each node. Every partition must be at home. */
    static List<Trade> choose(StateDraft draft, List<List<String>> windows, Map<String, LeaderLoad> loads) {
        PartitionTrades swaps = new PartitionTrades(draft, loads);
        List<List<String>> byLoad = windows.stream()
                .filter(window -> loads.containsKey(window.getFirst()))
                .sorted(Comparator.comparingLong(window -> swaps.loadOf(window).rowsPerSecond()))
                .toList();
        Map<String, List<List<String>>> windowsOfNode = new HashMap<>();
        byLoad.forEach(window -> window.forEach(nodeId ->
                windowsOfNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(window)));
        Set<String> trading = new HashSet<>();
        List<Trade> chosen = new ArrayList<>();
        for (List<String> from : byLoad.reversed()) {
            // A window that shares two nodes is one step away.
            from.stream()
                    .flatMap(nodeId -> windowsOfNode.getOrDefault(nodeId, List.of()).stream())
                    .filter(to -> to.stream().filter(from::contains).count() >= 2)
                    .filter(to -> !trading.contains(from.getFirst()) && !trading.contains(to.getFirst()))
                    .sorted(Comparator.comparingLong(to -> swaps.loadOf(to).rowsPerSecond()))
                    .flatMap(to -> swaps.best(from, to).stream())
                    .findFirst()
                    .ifPresent(trade -> {
                        chosen.add(trade);
                        trading.add(trade.busyHome().getFirst());
                        trading.add(trade.quietHome().getFirst());
                    });
        }
        return chosen;
    }

    /** The trade that leaves the two closest together, if it closes at least a fifth of the difference. */
    private Optional<Trade> best(List<String> from, List<String> to) {
        long difference = loadOf(from).rowsPerSecond() - loadOf(to).rowsPerSecond();
        if (difference < MIN_DIFFERENCE_ROWS_PER_SECOND
                || loadOf(from).rowsPerSecond() < MIN_RATIO * loadOf(to).rowsPerSecond()) {
            return Optional.empty();
        }
        Optional<Trade> best = Optional.empty();
        long closest = difference * 4 / 5;
        Map<Long, Optional<Integer>> quietest = new HashMap<>();
        for (LeaderLoad.Busy busy : loadOf(from).busiest()) {
            StateDraft.Table table = draft.tables().get(busy.tableId());
            if (table == null || !table.get(busy.partition()).leader().equals(from.getFirst())) {
                continue;
            }
            Optional<Integer> quiet = quietest.computeIfAbsent(
                    busy.tableId(),
                    tableId -> IntStream.range(0, table.size())
                            .filter(partition -> table.get(partition).leader().equals(to.getFirst()))
                            .boxed()
                            .min(Comparator.comparingLong(
                                    partition -> loadOf(to).atMost(tableId, partition))));
            if (quiet.isPresent()) {
                long left = Math.abs(
                        difference - 2 * (busy.rowsPerSecond() - loadOf(to).atMost(busy.tableId(), quiet.get())));
                if (left < closest) {
                    closest = left;
                    best = Optional.of(new Trade(table, busy.partition(), from, quiet.get(), to));
                }
            }
        }
        return best;
    }

    private LeaderLoad loadOf(List<String> window) {
        return requireNonNull(loads.get(window.getFirst()));
    }
}
