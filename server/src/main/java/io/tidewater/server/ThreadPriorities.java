package io.tidewater.server;

import static io.tidewater.server.LinuxScheduler.CALLING_THREAD;
import static io.tidewater.server.LinuxScheduler.USUAL_SLICE;

import io.tidewater.spi.node.Settings;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the threads that writes, short reads and heartbeats pass through a short time slice. A write wakes a dozen threads in turn, and
 * Linux may otherwise leave any of them waiting a whole tick behind a seal or the compiler.
 *
 * <p>On a small machine they, the compiler and the work that must keep up with them also get larger shares of the time than merges and
 * scans. The {@link LightThreads} among them get the largest share, since
 * every read in the cluster waits for each leader's. The others lose the short slice there.
 *
 * <p>No thread is made real-time or idle. Any thread of a JVM can spin until another has run, so each must keep a share of a full
 * machine. See {@code journal/priority-inversion.md}.
 */
public final class ThreadPriorities {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadPriorities.class);

    private static final Path THREADS = Path.of("/proc/self/task");
    private static final Pattern PROMPT = Pattern.compile(
            "(log-sync|controller|raft-[a-z]+|cluster-listene|stages|(log|native|reads|trips|peers|control|heartbeats)-\\d[-\\d]*)\\s*");

    /**
     * Requests wait for these too, or cost more while they are behind. They have the same share as the busy threads that take rows in, so
     * that a full node takes no more rows than it can seal, derive from and read.
     */
    private static final Pattern NEEDED = Pattern.compile("(http-\\d|ForkJoinPool-1-|write-queue|lake-(seal|hurried)"
            + "|stage-(mark|step|gaps|chain|save)|batch-|ZWorker|ZDriver|VM Thread|C[12] CompilerThre).*\\s*");

    private static final long REVIEW_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int REVIEWS_PER_SEARCH = 5;
    private static final long PROMPT_SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(300);

    /** With more cores the compiler finds one. */
    private static final int MAX_CROWDED_CORES = 4;

    private static final int NEEDED_NICENESS = -5;
    private static final int LIGHT_NICENESS = -15;

    private static final class Prompt {
        long ranNanos;
        long atNanos;
        boolean isLight = true;

        /** The cores that the thread has used since this was last asked. */
        double usedCores(Path thread) throws IOException {
            long ranBefore = ranNanos;
            long atBefore = atNanos;
            ranNanos =
                    Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", -1)[0]);
            atNanos = System.nanoTime();
            return (double) (ranNanos - ranBefore) / (atNanos - atBefore);
        }
    }

    private final int cores;
    private final Map<Path, Prompt> prompt = new HashMap<>();
    private final LinuxScheduler scheduler = new LinuxScheduler();
    private boolean setsShares;

    private ThreadPriorities(int cores) {
        this.cores = cores;
    }

    /** For a process that runs one node. */
    public static void start(Map<String, String> given) {
        Settings settings = new Settings(given);
        int cores = Math.min(
                new NodeSettings(settings).cores(), Runtime.getRuntime().availableProcessors());
        if (settings.get(NodeSettings.REAL_TIME) && Files.isDirectory(THREADS)) {
            Thread.ofPlatform().name("priorities").daemon().start(() -> new ThreadPriorities(cores).run());
        }
    }

    private void run() {
        if (Runtime.getRuntime().availableProcessors() <= MAX_CROWDED_CORES) {
            setsShares = scheduler.set(CALLING_THREAD, LIGHT_NICENESS, USUAL_SLICE);
            if (!setsShares) {
                LOG.info("This process may not lower its niceness, so requests take longer while the node is full");
            }
        }
        for (long reviews = 0; ; reviews++) {
            if (reviews % REVIEWS_PER_SEARCH == 0) {
                search();
            }
            LockSupport.parkNanos(REVIEW_NANOS);
            if (setsShares) {
                favourLightThreads();
            }
        }
    }

    private void search() {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(THREADS)) {
            threads.forEach(this::consider);
        } catch (IOException e) {
            LOG.debug("Cannot list this process's threads", e);
        }
        prompt.keySet().removeIf(Files::notExists);
    }

    private void consider(Path thread) {
        try {
            String name = prompt.containsKey(thread) ? "" : Files.readString(thread.resolve("comm"));
            if (PROMPT.matcher(name).matches()) {
                prompt.computeIfAbsent(thread, _ -> new Prompt()).usedCores(thread);
                set(thread, LIGHT_NICENESS, PROMPT_SLICE_NANOS);
            } else if (setsShares && NEEDED.matcher(name).matches()) {
                set(thread, NEEDED_NICENESS, USUAL_SLICE);
            }
        } catch (IOException _) {
            // The thread has ended since it was listed.
        }
    }

    private void favourLightThreads() {
        Map<Path, Double> usedCores = new HashMap<>();
        prompt.forEach((thread, each) -> {
            try {
                usedCores.put(thread, each.usedCores(thread));
            } catch (IOException _) {
                // The thread has ended, and the next search forgets it.
            }
        });
        Set<Path> light = LightThreads.of(usedCores, cores);
        prompt.forEach((thread, each) -> {
            if (usedCores.containsKey(thread) && each.isLight != light.contains(thread)) {
                each.isLight = !each.isLight;
                set(
                        thread,
                        each.isLight ? LIGHT_NICENESS : NEEDED_NICENESS,
                        each.isLight ? PROMPT_SLICE_NANOS : USUAL_SLICE);
            }
        });
    }

    private void set(Path thread, int niceness, long sliceNanos) {
        int id = Integer.parseInt(thread.getFileName().toString());
        scheduler.set(id, setsShares ? niceness : scheduler.niceness(id), sliceNanos);
    }
}
