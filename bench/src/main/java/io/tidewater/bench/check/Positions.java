package io.tidewater.bench.check;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;

/** The highest position seen in each partition. Any thread may call. */
final class Positions {
    private final AtomicLongArray highest;

    Positions(int partitions) {
        highest = new AtomicLongArray(partitions);
    }

    /** Returns the highest before this one. */
    long raise(int partition, long position) {
        return highest.getAndAccumulate(partition, position, Math::max);
    }

    long[] snapshot() {
        long[] copy = new long[highest.length()];
        Arrays.setAll(copy, highest::get);
        return copy;
    }
}
