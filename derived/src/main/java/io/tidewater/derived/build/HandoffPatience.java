package io.tidewater.derived.build;

import io.tidewater.core.PositionRanges;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * When a leader gives up on a former one that still runs, and makes its rows again. That is dear: a piece cannot be divided, so the
 * other node then loses the rows of its other partitions too. It is not thread-safe.
 */
final class HandoffPatience {
    /** A node that is silent for this long, and is not taken for down, is of no use to reads either. */
    static final long SILENCE_MILLIS = 10_000;

    private record Unsaved(PositionRanges ranges, long sinceMillis) {}

    private final long saveMillis;
    private final Map<String, Long> silentSince = new HashMap<>();
    private final Map<String, Unsaved> byHolder = new HashMap<>();

    /** @param saveMillis a holder that saves nothing for this long may be waiting for this node */
    HandoffPatience(long saveMillis) {
        this.saveMillis = saveMillis;
    }

    /** Of the nodes that have not answered in this round, those that are still waited for. */
    Set<String> awaited(Set<String> silent, long nowMillis) {
        silentSince.keySet().retainAll(silent);
        silent.forEach(node -> silentSince.putIfAbsent(node, nowMillis));
        return silent.stream()
                .filter(node -> nowMillis - silentSince.getOrDefault(node, nowMillis) < SILENCE_MILLIS)
                .collect(Collectors.toSet());
    }

    /** @param durable null while nothing can be saved */
    List<Handoff> withoutOverdue(List<Handoff> heard, long @Nullable [] durable, long nowMillis) {
        Map<String, PositionRanges> able = heard.stream()
                .filter(handoff -> durable != null && handoff.ranges().liesWithin(durable))
                .collect(Collectors.toMap(
                        Handoff::holder, Handoff::ranges, (some, more) -> some.plus(more.minus(some))));
        byHolder.entrySet()
                .removeIf(known ->
                        !able.getOrDefault(known.getKey(), PositionRanges.EMPTY).encloses(known.getValue().ranges));
        able.forEach((holder, ranges) -> byHolder.putIfAbsent(holder, new Unsaved(ranges, nowMillis)));
        return heard.stream()
                .filter(handoff -> {
                    Unsaved unsaved = byHolder.get(handoff.holder());
                    return unsaved == null || nowMillis - unsaved.sinceMillis <= saveMillis;
                })
                .toList();
    }
}
