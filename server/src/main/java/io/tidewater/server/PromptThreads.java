package io.tidewater.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.tidewater.spi.node.Settings;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the threads that a write passes through real-time priority, for as long as they mostly sleep.
 *
 * <p>A write wakes a dozen threads in turn, and Linux may leave any of them waiting a whole tick behind a seal or the
 * compiler. A thread that is busy gains nothing from priority and would starve the rest, so it loses it.
 */
public final class PromptThreads {
    private static final Logger LOG = LoggerFactory.getLogger(PromptThreads.class);

    private static final Path THREADS = Path.of("/proc/self/task");
    private static final Pattern ON_WRITE_PATH = Pattern.compile("(log-sync|(log|native)-\\d[-\\d]*)\\s*");
    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int REVIEWS_PER_SEARCH = 20;

    // Shares of the time spent running or waiting to run. With the waiting, threads that crowd each other count as
    // busy.
    private static final double PROMOTE_BELOW = 0.5;
    private static final double DEMOTE_ABOVE = 0.6;

    private static final int SCHED_OTHER = 0;
    private static final int SCHED_RR = 2;
    private static final int SCHED_RESET_ON_FORK = 0x4000_0000;
    private static final int CALLING_THREAD = 0;
    private static final int WRITE_PRIORITY = 1;
    private static final int REVIEWER_PRIORITY = 2;

    private record Sample(long busyNanos, long atNanos) {
        double busyShareSince(Sample earlier) {
            return (double) (busyNanos - earlier.busyNanos) / (atNanos - earlier.atNanos);
        }
    }

    private final Map<Path, Sample> watched = new HashMap<>();
    private final Set<Path> promoted = new HashSet<>();
    private final MethodHandle setScheduler = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("sched_setscheduler"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));

    private PromptThreads() {}

    /** For a process that runs one node. On one core, a real-time thread could spin waiting for one that it keeps from running. */
    public static void start(Map<String, String> given) {
        Settings settings = new Settings(given);
        if (settings.get(NodeSettings.REAL_TIME)
                && new NodeSettings(settings).cores() > 1
                && Files.isDirectory(THREADS)) {
            Thread.ofPlatform().name("priorities").daemon().start(() -> new PromptThreads().run());
        }
    }

    private void run() {
        if (!setPriority(CALLING_THREAD, REVIEWER_PRIORITY)) {
            LOG.info(
                    "This process may not use real-time priority, so the slowest writes take a few milliseconds longer");
            return;
        }
        for (long reviews = 0; ; reviews++) {
            if (reviews % REVIEWS_PER_SEARCH == 0) {
                search();
            }
            LockSupport.parkNanos(REVIEW_NANOS);
            List.copyOf(watched.keySet()).forEach(this::review);
        }
    }

    private void search() {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS)) {
            threads.forEach(this::consider);
        } catch (IOException e) {
            LOG.debug("Cannot list this process's threads", e);
        }
    }

    private void consider(Path thread) {
        try {
            if (!watched.containsKey(thread)
                    && ON_WRITE_PATH
                            .matcher(Files.readString(thread.resolve("comm")))
                            .matches()) {
                watched.put(thread, sample(thread));
            }
        } catch (IOException _) {
            // The thread has ended since it was listed.
        }
    }

    private void review(Path thread) {
        try {
            Sample now = sample(thread);
            double busyShare = now.busyShareSince(Objects.requireNonNull(watched.put(thread, now)));
            int threadId = Integer.parseInt(thread.getFileName().toString());
            if (busyShare < PROMOTE_BELOW && promoted.add(thread)) {
                setPriority(threadId, WRITE_PRIORITY);
            } else if (busyShare > DEMOTE_ABOVE && promoted.remove(thread)) {
                setPriority(threadId, 0);
            }
        } catch (IOException ended) {
            watched.remove(thread);
            promoted.remove(thread);
        }
    }

    private static Sample sample(Path thread) throws IOException {
        String[] nanos = Files.readString(thread.resolve("schedstat")).split(" ", -1);
        return new Sample(Long.parseLong(nanos[0]) + Long.parseLong(nanos[1]), System.nanoTime());
    }

    /** Priority 0 is the ordinary policy. Threads that this one starts do not inherit its priority. */
    private boolean setPriority(int threadId, int priority) {
        int policy = (priority == 0 ? SCHED_OTHER : SCHED_RR) | SCHED_RESET_ON_FORK;
        try (Arena arena = Arena.ofConfined()) {
            // Some C libraries read a longer structure, whose first field is the priority.
            var parameters = arena.allocate(JAVA_INT, 16);
            parameters.set(JAVA_INT, 0, priority);
            return (int) setScheduler.invokeExact(threadId, policy, parameters) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call sched_setscheduler", e);
        }
    }
}
