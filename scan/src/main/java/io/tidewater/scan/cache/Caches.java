package io.tidewater.scan.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Weigher;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/** Makes bounded caches that do their upkeep on their callers' threads. */
public final class Caches {
    private Caches() {}

    public static <K, V> Cache<K, V> ofCount(int maxCount) {
        return Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumSize(maxCount)
                .build();
    }

    /** For values of which most are small. A large one counts as many. */
    public static <K, V> Cache<K, V> ofCount(int maxCount, ToIntFunction<V> countsAs) {
        return Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maxCount)
                .<K, V>weigher((_, value) -> countsAs.applyAsInt(value))
                .build();
    }

    /**
     * The collector empties it when the heap is short.
     *
     * @param weightBytes of a key and its value together
     */
    public static <K, V> Cache<K, V> ofBytes(long maxBytes, Duration maxIdle, Weigher<K, V> weightBytes) {
        return Caffeine.newBuilder()
                .executor(Runnable::run)
                .softValues()
                .expireAfterAccess(maxIdle)
                .maximumWeight(maxBytes)
                .weigher(weightBytes)
                .build();
    }

    /** Two threads may both compute a value. {@link Cache#get} would instead make one wait, whatever its deadline. */
    public static <K, V> V getOrCompute(Cache<K, V> cache, K key, Supplier<V> compute) {
        V value = cache.getIfPresent(key);
        if (value == null) {
            value = compute.get();
            cache.put(key, value);
        }
        return value;
    }
}
