package io.tidewater.query.sql.plan;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;

/** Keeps the most recently used values. They are computed outside its lock, so two threads may both compute one. */
final class Recent<K, V> {
    private final Map<K, V> values;

    Recent(int capacity) {
        values = Collections.synchronizedMap(new LinkedHashMap<>(16, 0.75f, true) {
            @Override
            protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
                return size() > capacity;
            }
        });
    }

    V get(K key, Supplier<V> compute) {
        V value = values.get(key);
        if (value == null) {
            value = compute.get();
            values.put(key, value);
        }
        return value;
    }
}
