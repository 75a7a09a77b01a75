package io.tidewater.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.sun.management.OperatingSystemMXBean;
import io.tidewater.server.ThreadPriorityPolicy.Sample;
import io.tidewater.spi.node.Settings;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the threads that writes, short reads and heartbeats pass through real-time priority, for as long as they mostly sleep.
 *
 * <p>A write wakes a dozen threads in turn, and Linux may leave any of them waiting a whole tick behind a seal or the
 * compiler. A thread that is busy gains nothing from priority and would starve the rest, so it loses it. Fewer
 * threads have it than there are cores. See {@code journal/priority-inversion.md}.
 *
 * <p>On a small machine they and the compiler also get larger shares of ordinary time. A cold node that is saturated would
 * otherwise compile so little that it stays cold. See {@code journal/small-machines.md}. The {@link LightThreads} among them get
 * the largest share, since every read in the cluster waits for each leader's.
 */
public final class RealTimeThreads {
    private static final Logger LOG = LoggerFactory.getLogger(RealTimeThreads.class);

    private static final Path THREADS = Path.of("/proc/self/task");
    private static final Pattern PROMPT = Pattern.compile(
            "(log-sync|controller|raft-[a-z]+|(log|native|reads|trips|peers|control|heartbeats)-\\d[-\\d]*)\\s*");

    /** The later a thread's name is listed, the sooner it gets a free place. */
    private static final List<String> PREFERRED =
            List.of("control", "reads", "native", "log-sync", "log", "heartbeats");

    private static final Pattern COMPILER = Pattern.compile("C[12] CompilerThre\\w*\\s*");

    /** Writes and refusals wait for these too: the thread of HTTP, carriers of virtual threads, timers and the collector. */
    private static final Pattern WAITED_FOR =
            Pattern.compile("(http-\\d[-\\d]*|ForkJoinPool-1-|write-queue|stages|ZWorker.*|ZDriver.*|VM Thread)\\s*");

    /**
     * Every read costs more while seals or steps are behind, so they must not be outnumbered by the threads of reads. Nor must the one
     * thread that does all the aggregates of recent rows.
     */
    private static final Pattern KEEPING_UP =
            Pattern.compile("(lake-(seal|hurried)|stage-(mark|step|chain|save)|batch-scan)[-\\d]*\\s*");

    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int REVIEWS_PER_SEARCH = 20;

    /** A process that uses less between two reviews has no thread that starves another. */
    private static final long QUIET_NANOS = REVIEW_NANOS / 8;

    /** With more cores the compiler finds one. */
    private static final int MAX_CROWDED_CORES = 4;

    private static final int COMPILER_NICENESS = -10;
    private static final int PROMPT_NICENESS = -5;
    private static final int LIGHT_NICENESS = -19;
    private static final int PRIO_PROCESS = 0;
    private static final int SCHED_OTHER = 0;
    private static final int SCHED_RR = 2;
    private static final int SCHED_RESET_ON_FORK = 0x4000_0000;
    private static final int CALLING_THREAD = 0;
    private static final int WRITE_PRIORITY = 1;

    private record Times(long ranNanos, long queuedNanos, long atNanos) {
        static Times of(Path thread) throws IOException {
            String[] nanos = Files.readString(thread.resolve("schedstat")).split(" ", -1);
            return new Times(Long.parseLong(nanos[0]), Long.parseLong(nanos[1]), System.nanoTime());
        }

        Sample sample() {
            return new Sample(ranNanos + queuedNanos, atNanos);
        }

        double coresSince(Times earlier) {
            return (double) (ranNanos - earlier.ranNanos) / (atNanos - earlier.atNanos);
        }
    }

    private static final class Watched {
        final Path thread;
        final int rank;
        final ThreadPriorityPolicy policy;
        Times last;
        boolean isLight;

        Watched(Path thread, int rank, Semaphore places) throws IOException {
            this.thread = thread;
            this.rank = rank;
            last = Times.of(thread);
            policy = new ThreadPriorityPolicy(last.sample(), places);
        }
    }

    private final int cores;
    private final Semaphore places;
    private final Map<Path, Watched> watched = new HashMap<>();
    private final MethodHandle setScheduler = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("sched_setscheduler"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));

    private final MethodHandle setNiceness = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

    private RealTimeThreads(int cores) {
        this.cores = cores;
        places = ThreadPriorityPolicy.placesFor(cores);
    }

    /** For a process that runs one node. */
    public static void start(Map<String, String> given) {
        Settings settings = new Settings(given);
        int cores = Math.min(
                new NodeSettings(settings).cores(), Runtime.getRuntime().availableProcessors());
        if (settings.get(NodeSettings.REAL_TIME) && cores > 1 && Files.isDirectory(THREADS)) {
            Thread.ofPlatform().name("priorities").daemon().start(() -> new RealTimeThreads(cores).run());
        }
    }

    private void run() {
        if (!setPriority(CALLING_THREAD, WRITE_PRIORITY) || !setPriority(CALLING_THREAD, 0)) {
            LOG.info(
                    "This process may not use real-time priority, so the slowest writes take a few milliseconds longer");
            return;
        }
        OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        for (long reviews = 0; ; reviews++) {
            boolean searching = reviews % REVIEWS_PER_SEARCH == 0;
            if (searching) {
                search();
            }
            long cpuNanos = system.getProcessCpuTime();
            LockSupport.parkNanos(REVIEW_NANOS);
            if (searching || system.getProcessCpuTime() - cpuNanos > QUIET_NANOS) {
                reviewAll();
            }
        }
    }

    private void reviewAll() {
        Map<Watched, Double> usedCores = new HashMap<>();
        watched.values().stream()
                .sorted(Comparator.comparingInt(each -> -each.rank))
                .toList()
                .forEach(each -> review(each).ifPresent(used -> usedCores.put(each, used)));
        Set<Watched> light = LightThreads.of(usedCores, cores);
        for (Watched each : usedCores.keySet()) {
            if (each.isLight != light.contains(each)) {
                each.isLight = !each.isLight;
                favour(idOf(each.thread), each.isLight ? LIGHT_NICENESS : PROMPT_NICENESS);
            }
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
            String name = watched.containsKey(thread) ? "" : Files.readString(thread.resolve("comm"));
            if (PROMPT.matcher(name).matches()) {
                int rank = PREFERRED.indexOf(name.replaceFirst("[-\\d\\s]*$", ""));
                watched.put(thread, new Watched(thread, rank, places));
                favourAlone(idOf(thread), PROMPT_NICENESS);
            } else if (COMPILER.matcher(name).matches()
                    || WAITED_FOR.matcher(name).matches()) {
                favourAlone(idOf(thread), COMPILER_NICENESS);
            } else if (KEEPING_UP.matcher(name).matches()) {
                favourAlone(idOf(thread), PROMPT_NICENESS);
            }
        } catch (IOException _) {
            // The thread has ended since it was listed.
        }
    }

    /** Gives the cores that the thread has used since its last review, unless it has ended. */
    private OptionalDouble review(Watched each) {
        try {
            int threadId = idOf(each.thread);
            Times earlier = each.last;
            each.last = Times.of(each.thread);
            switch (each.policy.review(each.last.sample())) {
                case PROMOTE -> setPriority(threadId, WRITE_PRIORITY);
                case DEMOTE -> setPriority(threadId, 0);
                case KEEP -> {}
            }
            return OptionalDouble.of(each.last.coresSince(earlier));
        } catch (IOException ended) {
            each.policy.threadEnded();
            watched.remove(each.thread);
            return OptionalDouble.empty();
        }
    }

    private static int idOf(Path thread) {
        return Integer.parseInt(thread.getFileName().toString());
    }

    /** The threads that this one starts will not inherit its niceness. */
    private void favourAlone(int threadId, int niceness) {
        if (isCrowded() && setPriority(threadId, 0)) {
            favour(threadId, niceness);
        }
    }

    private static boolean isCrowded() {
        return Runtime.getRuntime().availableProcessors() <= MAX_CROWDED_CORES;
    }

    /** A process without the right goes on as it is. */
    private void favour(int threadId, int niceness) {
        if (isCrowded()) {
            try {
                int _ = (int) setNiceness.invokeExact(PRIO_PROCESS, threadId, niceness);
            } catch (Throwable e) {
                throw new IllegalStateException("Cannot call setpriority", e);
            }
        }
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
