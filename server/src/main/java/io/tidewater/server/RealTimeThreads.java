package io.tidewater.server;

import static io.tidewater.server.LinuxScheduler.CALLING_THREAD;

import com.sun.management.OperatingSystemMXBean;
import io.tidewater.server.LinuxScheduler.Policy;
import io.tidewater.server.ThreadPriorityPolicy.Sample;
import io.tidewater.spi.node.Settings;
import java.io.BufferedReader;
import java.io.IOException;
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
import java.util.stream.Stream;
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
    private static final Path MACHINE_TIMES = Path.of("/proc/stat");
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

    /** These only compute, for many milliseconds at a time. With the compiler, they run in {@link SpareTime} while there is enough. */
    private static final Pattern BACKGROUND =
            Pattern.compile("(lake-(seal|merge)|stage-(step|chain|merge|save|backfill)|batch-scan|ZWorkerOld).*\\s*");

    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int REVIEWS_PER_SEARCH = 20;

    /** A process that uses less between two reviews has no thread that starves another. */
    private static final long QUIET_NANOS = REVIEW_NANOS / 8;

    /** With more cores the compiler finds one. */
    private static final int MAX_CROWDED_CORES = 4;

    private static final int COMPILER_NICENESS = -10;
    private static final int PROMPT_NICENESS = -5;
    private static final int LIGHT_NICENESS = -19;
    private static final int YIELDING_NICENESS = 19;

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
    private final LinuxScheduler scheduler = new LinuxScheduler();
    private final SpareTime spareTime = new SpareTime();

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
        if (!scheduler.set(CALLING_THREAD, Policy.REAL_TIME) || !scheduler.set(CALLING_THREAD, Policy.ORDINARY)) {
            LOG.info(
                    "This process may not use real-time priority, so the slowest writes take a few milliseconds longer");
            return;
        }
        OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        boolean mayYield = mayYield();
        for (long reviews = 0; ; reviews++) {
            boolean searching = reviews % REVIEWS_PER_SEARCH == 0;
            if (searching) {
                search();
            }
            long cpuNanos = system.getProcessCpuTime();
            LockSupport.parkNanos(REVIEW_NANOS);
            boolean isQuiet = system.getProcessCpuTime() - cpuNanos <= QUIET_NANOS;
            if (searching || !isQuiet) {
                reviewAll();
            }
            boolean yielded = spareTime.yields();
            if (mayYield && !isQuiet) {
                reviewSpareTime();
            } else {
                spareTime.noteQuiet();
            }
            if (spareTime.yields() != yielded) {
                search();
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
                place(idOf(thread), Policy.ORDINARY, PROMPT_NICENESS);
            } else if (spareTime.yields()
                    && (COMPILER.matcher(name).matches()
                            || BACKGROUND.matcher(name).matches())) {
                place(idOf(thread), Policy.IDLE, YIELDING_NICENESS);
            } else if (COMPILER.matcher(name).matches()
                    || WAITED_FOR.matcher(name).matches()) {
                place(idOf(thread), Policy.ORDINARY, COMPILER_NICENESS);
            } else if (KEEPING_UP.matcher(name).matches()) {
                place(idOf(thread), Policy.ORDINARY, PROMPT_NICENESS);
            } else if (scheduler.isIdle(idOf(thread))) {
                place(idOf(thread), Policy.ORDINARY, 0);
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
                case PROMOTE -> scheduler.set(threadId, Policy.REAL_TIME);
                case DEMOTE -> scheduler.set(threadId, Policy.ORDINARY);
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

    private void place(int threadId, Policy policy, int niceness) {
        if (isCrowded() && scheduler.set(threadId, policy)) {
            favour(threadId, niceness);
        }
    }

    private static boolean isCrowded() {
        return Runtime.getRuntime().availableProcessors() <= MAX_CROWDED_CORES;
    }

    /** A process without the right goes on as it is. */
    private void favour(int threadId, int niceness) {
        if (isCrowded()) {
            scheduler.setNiceness(threadId, niceness);
        }
    }

    /** It takes a small machine whose idle time is this process's to use, and the right to raise a thread again. */
    private boolean mayYield() {
        try (Stream<String> lines = Files.lines(MACHINE_TIMES)) {
            long machineCores = lines.filter(line -> line.matches("cpu\\d.*")).count();
            return isCrowded()
                    && machineCores == Runtime.getRuntime().availableProcessors()
                    && scheduler.setNiceness(CALLING_THREAD, COMPILER_NICENESS);
        } catch (IOException _) {
            return false;
        }
    }

    private void reviewSpareTime() {
        try (BufferedReader lines = Files.newBufferedReader(MACHINE_TIMES)) {
            spareTime.review(SpareTime.Ticks.parse(String.valueOf(lines.readLine())));
        } catch (IOException _) {
            spareTime.noteQuiet();
        }
    }
}
