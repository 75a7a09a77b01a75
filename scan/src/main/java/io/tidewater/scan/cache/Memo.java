package io.tidewater.scan.cache;

import com.github.benmanes.caffeine.cache.Cache;
import io.tidewater.core.Deadline;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/** A bounded cache of values that take long to compute, so that callers who want the same one at once share the work. */
public final class Memo<K, V> {
    private final Droppable<Cache<K, V>> values;
    private final Map<K, CompletableFuture<Void>> underWay = new ConcurrentHashMap<>();

    public Memo(int maxCount) {
        values = new Droppable<>(() -> Caches.ofCount(maxCount));
    }

    /** A large value counts as many. */
    public Memo(int maxCount, ToIntFunction<V> countsAs) {
        values = new Droppable<>(() -> Caches.ofCount(maxCount, countsAs));
    }

    /** A failure is not shared, since it may come from one caller's deadline or arguments. The others then try for themselves. */
    public V get(K key, Deadline deadline, Supplier<V> compute) {
        V known = values.get().getIfPresent(key);
        if (known != null) {
            return known;
        }
        CompletableFuture<Void> mine = new CompletableFuture<>();
        CompletableFuture<Void> other = underWay.putIfAbsent(key, mine);
        try {
            if (other != null) {
                deadline.await(other);
            }
            V value = values.get().getIfPresent(key);
            if (value == null) {
                value = compute.get();
                values.get().put(key, value);
            }
            return value;
        } finally {
            underWay.remove(key, mine);
            mine.complete(null);
        }
    }
}
