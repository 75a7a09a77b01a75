package io.tidewater.scan.engine.duck;

import io.tidewater.scan.engine.QueryErrors;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Numbers that stand for Java objects in native code. None is used twice, so a stale one finds nothing. */
final class Handles<T> {
    private final Map<Long, T> held = new ConcurrentHashMap<>();
    private final AtomicLong last = new AtomicLong();

    long hold(T value) {
        long handle = last.incrementAndGet();
        held.put(handle, value);
        return handle;
    }

    T get(long handle) {
        T value = held.get(handle);
        if (value == null) {
            throw QueryErrors.cancelled();
        }
        return value;
    }

    void release(long handle) {
        held.remove(handle);
    }
}
