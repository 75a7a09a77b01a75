package io.tidewater.spi.testing;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** All that a thread allocates is a ceiling on the heap that it holds, and does not depend on the collector. */
public final class Allocations {
    public interface Work<E extends Exception> {
        void run() throws E;
    }

    private Allocations() {}

    public static <E extends Exception> long bytesOf(Work<E> work) throws E {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        work.run();
        return threads.getCurrentThreadAllocatedBytes() - before;
    }
}
