package io.tidewater.spi.node;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;

/** The JVM's heap as it really is. Nothing is sized by it, since {@link MemoryPlan} could not count that. */
interface Heap {
    Heap OF_JVM = new Heap() {
        @Override
        public long freeBytes() {
            Runtime runtime = Runtime.getRuntime();
            return runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory();
        }

        @Override
        public double survivingFraction() {
            // Only the old generation has such a threshold.
            return ManagementFactory.getMemoryPoolMXBeans().stream()
                            .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
                            .mapToDouble(pool -> Math.min(
                                    pool.getCollectionUsage().getUsed(),
                                    pool.getUsage().getUsed()))
                            .sum()
                    / Runtime.getRuntime().maxMemory();
        }

        @Override
        public void collectGarbage() {
            System.gc();
        }
    };

    /** Garbage counts as used. */
    long freeBytes();

    /** How much of it the last collection of old objects has left in use. */
    double survivingFraction();

    void collectGarbage();
}
