package io.tidewater.server;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Adds a carrier while virtual threads wait for one and no carrier runs. A virtual thread keeps its carrier if it blocks while a class
 * is loaded or initialised. What it waits for may be another virtual thread, and a small machine has only one or two carriers. See
 * {@code journal/bugs/pinned-carriers-hung-a-node.md}.
 */
final class SpareCarriers {
    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Blocked carriers use less between two reviews, although they wake now and then. */
    private static final long BLOCKED_NANOS = REVIEW_NANOS / 500;

    private static final long NOT_WAITING = -1;
    private static final int MAX_SPARES = 64;

    private static boolean isStarted;

    private final VirtualThreadSchedulerMXBean scheduler =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final int usual = scheduler.getParallelism();
    private long ranNanos = NOT_WAITING;

    /** A process needs one, however many nodes it runs. */
    static synchronized void start() {
        if (!isStarted) {
            isStarted = true;
            SpareCarriers spares = new SpareCarriers();
            Thread.ofPlatform().name("carriers").daemon().start(() -> {
                while (true) {
                    LockSupport.parkNanos(REVIEW_NANOS);
                    spares.review();
                }
            });
        }
    }

    private void review() {
        int carriers = scheduler.getParallelism();
        if (scheduler.getQueuedVirtualThreadCount() <= 0) {
            ranNanos = NOT_WAITING;
            if (carriers > usual && scheduler.getMountedVirtualThreadCount() < usual) {
                scheduler.setParallelism(usual);
            }
            return;
        }
        long before = ranNanos;
        ranNanos = carriersRanNanos();
        if (before != NOT_WAITING && ranNanos - before < BLOCKED_NANOS && carriers < usual + MAX_SPARES) {
            scheduler.setParallelism(carriers + 1);
            // The scheduler makes a carrier only when it is given a task.
            Thread.startVirtualThread(() -> {});
        }
    }

    private long carriersRanNanos() {
        return Arrays.stream(threads.getThreadInfo(threads.getAllThreadIds()))
                .filter(Objects::nonNull)
                .filter(thread -> thread.getThreadName().startsWith("ForkJoinPool-"))
                .mapToLong(thread -> Math.max(0, threads.getThreadCpuTime(thread.getThreadId())))
                .sum();
    }
}
