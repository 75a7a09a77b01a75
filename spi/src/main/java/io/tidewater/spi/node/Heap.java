package io.tidewater.spi.node;

/** The JVM's heap as it really is. Nothing is sized by it, since {@link MemoryPlan} could not count that. */
interface Heap {
    Heap OF_JVM = new Heap() {
        @Override
        public long freeBytes() {
            Runtime runtime = Runtime.getRuntime();
            return runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory();
        }

        @Override
        public void collectGarbage() {
            System.gc();
        }
    };

    /** Garbage counts as used. */
    long freeBytes();

    void collectGarbage();
}
