package io.tidewater.check.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** The newest of many things, and a bounded, even sample of all of them. */
final class Sample<T> {
    private static final int CAPACITY = 1_000;

    private final SplittableRandom random = new SplittableRandom(0);
    private final List<T> kept = new ArrayList<>();
    private Optional<T> newest = Optional.empty();
    private long seen;

    synchronized void add(T item) {
        newest = Optional.of(item);
        long slot = random.nextLong(++seen);
        if (kept.size() < CAPACITY) {
            kept.add(item);
        } else if (slot < CAPACITY) {
            kept.set((int) slot, item);
        }
    }

    /** The newest, two times in three. */
    synchronized Optional<T> pick() {
        return kept.isEmpty() || random.nextInt(3) > 0 ? newest : Optional.of(kept.get(random.nextInt(kept.size())));
    }
}
