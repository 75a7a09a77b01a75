package io.tidewater.scan.cache;

import java.lang.ref.SoftReference;
import java.util.function.Supplier;

/**
 * Holds a cache whose entries cannot be weighed in bytes, such as trees of SQL. The collector drops all of it, keys too, before the
 * heap runs out, and it then starts empty. So callers must not keep it. Any thread may call.
 */
public final class Droppable<T> {
    private final Supplier<T> empty;
    private volatile SoftReference<T> current;

    public Droppable(Supplier<T> empty) {
        this.empty = empty;
        current = new SoftReference<>(empty.get());
    }

    public T get() {
        T cache = current.get();
        if (cache == null) {
            cache = empty.get();
            current = new SoftReference<>(cache);
        }
        return cache;
    }
}
