package io.tidewater.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.management.ThreadMXBean;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has Linux back all of G1's heap with memory, once the node is busy enough to use it anyway. Otherwise the collector is the first to
 * touch the pages that it copies objects to, and on a virtual machine that can take 2 ms for each megabyte, within a pause. The JVM's
 * own option for this would make every node slow to start and large when idle. See journal/other-shapes.md.
 */
public final class HeapToucher {
    private static final Logger LOG = LoggerFactory.getLogger(HeapToucher.class);

    private static final Pattern G1_RANGE =
            Pattern.compile("garbage-first heap.*\\[0x(\\p{XDigit}+), *0x(\\p{XDigit}+)\\)");

    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Allocated in one period. */
    private static final long BUSY_BYTES = 64 << 20;

    /** A huge page. The process can map no memory during a step. */
    private static final long STEP_BYTES = 2 << 20;

    /** So it takes half a core at most. */
    private static final int RESTS_PER_WORK = 1;

    /** It changes no byte. It fails where the heap has not grown yet, and before Linux 5.14. */
    private static final int MADV_POPULATE_WRITE = 23;

    /** Addresses. */
    record Range(long from, long to) {}

    private HeapToucher() {}

    /** For a process that runs one node. */
    public static void start() {
        if (System.getProperty("os.name").equals("Linux")) {
            Thread.ofPlatform().name("heap-toucher").daemon().start(HeapToucher::run);
        }
    }

    private static void run() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long touchedBytes = 0;
        while (true) {
            long beforeBytes = threads.getTotalThreadAllocatedBytes();
            LockSupport.parkNanos(PERIOD_NANOS);
            long allocatedBytes = threads.getTotalThreadAllocatedBytes();
            long heapBytes = Runtime.getRuntime().totalMemory();
            if (heapBytes > touchedBytes
                    && allocatedBytes - beforeBytes >= BUSY_BYTES
                    && allocatedBytes >= heapBytes / 2) {
                Optional<Range> heap = findHeap();
                if (heap.isEmpty()) {
                    return;
                }
                touch(heap.get());
                touchedBytes = heapBytes;
            }
        }
    }

    /** Empty under another collector. */
    static Optional<Range> findHeap() {
        try {
            Object report = ManagementFactory.getPlatformMBeanServer()
                    .invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "gcHeapInfo", null, null);
            return G1_RANGE.matcher(report.toString())
                    .results()
                    .map(found -> new Range(Long.parseLong(found.group(1), 16), Long.parseLong(found.group(2), 16)))
                    .findFirst();
        } catch (JMException e) {
            LOG.debug("The JVM does not say where its heap is", e);
            return Optional.empty();
        }
    }

    /** From the low end, where G1 puts old objects. */
    static void touch(Range range) {
        Linker linker = Linker.nativeLinker();
        MethodHandle advise = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        for (long at = range.from(); at < range.to(); at += STEP_BYTES) {
            long startNanos = System.nanoTime();
            try {
                int _ = (int) advise.invokeExact(at, Math.min(STEP_BYTES, range.to() - at), MADV_POPULATE_WRITE);
            } catch (Throwable e) {
                throw new IllegalStateException("Cannot call madvise", e);
            }
            LockSupport.parkNanos(RESTS_PER_WORK * (System.nanoTime() - startNanos));
        }
    }
}
