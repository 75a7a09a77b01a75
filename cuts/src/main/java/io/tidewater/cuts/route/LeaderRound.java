package io.tidewater.cuts.route;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** One attempt at each of several leaders. It must be safe to repeat, and an abandoned one may still complete. */
public interface LeaderRound<T> {
    /** Each leader's future completes with the items that it could not answer for. */
    Map<String, CompletableFuture<List<T>>> ask(Map<String, List<T>> itemsByLeader);

    /** This round with a further step for each leader, which is also given the items that it was asked about. */
    default LeaderRound<T> then(BiFunction<List<T>, CompletableFuture<List<T>>, CompletableFuture<List<T>>> step) {
        return asked -> each(ask(asked), (leader, rest) -> step.apply(asked.getOrDefault(leader, List.of()), rest));
    }

    static <A, B> Map<String, B> each(Map<String, A> byLeader, BiFunction<String, A, B> change) {
        Map<String, B> changed = HashMap.newHashMap(byLeader.size());
        byLeader.forEach((leader, value) -> changed.put(leader, change.apply(leader, value)));
        return changed;
    }
}
