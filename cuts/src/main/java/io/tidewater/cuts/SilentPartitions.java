package io.tidewater.cuts;

import io.tidewater.core.Deadline;
import io.tidewater.core.protocol.Laggard;
import io.tidewater.cuts.route.LeaderRound;
import io.tidewater.cuts.route.LeaderRouter;
import io.tidewater.spi.cluster.TablePlacement;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which partitions of one table failed to answer this node the last time, and since when. A call that can do without
 * them waits for them only briefly, so that one frozen partition does not slow every such call.
 */
final class SilentPartitions {
    private static final long GRACE_MILLIS = 20;

    private final Map<Integer, Long> sinceNanos = new ConcurrentHashMap<>();

    /** Asks about the partitions, and completes with those that gave no answer. */
    CompletableFuture<List<Integer>> ask(
            LeaderRouter router,
            long tableId,
            List<Integer> partitions,
            Deadline patience,
            LeaderRound<Integer> round) {
        LeaderRound<Integer> noting = round.then((asked, answer) -> answer.thenApply(rest -> {
            // An answer that comes after the grace still ends the silence.
            if (!sinceNanos.isEmpty()) {
                Set<Integer> unanswered = new HashSet<>(rest);
                asked.stream()
                        .filter(partition -> !unanswered.contains(partition))
                        .forEach(sinceNanos::remove);
            }
            return rest;
        }));
        Map<Boolean, List<Integer>> bySilence =
                partitions.stream().collect(Collectors.partitioningBy(sinceNanos::containsKey));
        List<Integer> silent = bySilence.getOrDefault(true, List.of());
        long startNanos = System.nanoTime();
        // A leader that says that it still cannot answer for a silent partition is not asked again.
        Set<Integer> stillSilent = ConcurrentHashMap.newKeySet();
        LeaderRound<Integer> once = noting.then((asked, answer) -> answer.handle((rest, failure) -> {
            stillSilent.addAll(failure == null ? rest : asked);
            return List.of();
        }));
        return router.askInRounds(
                        tableId, bySilence.getOrDefault(false, List.of()), Integer::intValue, patience, noting)
                .thenCombine(
                        router.askInRounds(
                                tableId, silent, Integer::intValue, patience.atMostMillis(GRACE_MILLIS), once),
                        (fresh, unheard) -> {
                            fresh.forEach(partition -> sinceNanos.putIfAbsent(partition, startNanos));
                            return Stream.of(fresh, unheard, stillSilent)
                                    .flatMap(Collection::stream)
                                    .distinct()
                                    .toList();
                        });
    }

    Laggard laggard(TablePlacement table, int partition) {
        long now = System.nanoTime();
        return new Laggard(
                table.definition().name(),
                partition,
                TimeUnit.NANOSECONDS.toMillis(now - sinceNanos.getOrDefault(partition, now)),
                "its leader %s does not answer, or cannot prove that it leads".formatted(table.leader(partition)));
    }
}
