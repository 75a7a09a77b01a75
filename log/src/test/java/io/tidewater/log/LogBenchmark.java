package io.tidewater.log;

import static io.tidewater.log.LoopbackCluster.NODES;
import static io.tidewater.log.LoopbackCluster.TABLE;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.WriteRequest;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;

/**
 * Loads three logs in one process, open-loop, and prints latency and CPU time; then kills a leader and times the failover.
 * Arguments: an empty folder, partitions, batches a second, bytes in a batch, seconds, and {@code log.linger_micros}.
 */
public final class LogBenchmark {
    private static final int PRODUCERS_PER_PARTITION = 5;
    private static final int WARM_UP_SECONDS = 8;
    private static final int SEAL_SECONDS = 3;

    private final LoopbackCluster cluster;
    private final int partitions;
    private final ColumnBatch batch;
    private final String[] producers;
    private final AtomicLongArray sequences;
    private final Map<ErrorCode, Integer> refusals = new ConcurrentHashMap<>();

    private LogBenchmark(LoopbackCluster cluster, int partitions, int batchBytes) {
        this.cluster = cluster;
        this.partitions = partitions;
        this.batch = Batches.counting(0, batchBytes / Long.BYTES);
        this.producers = new String[partitions * PRODUCERS_PER_PARTITION];
        this.sequences = new AtomicLongArray(producers.length);
        Arrays.setAll(producers, number -> "producer-" + number);
    }

    public static void main(String[] arguments) {
        int partitions = Integer.parseInt(arguments[1]);
        int perSecond = Integer.parseInt(arguments[2]);
        Map<String, String> settings = Map.of("hot.max_bytes", "4GiB", "log.linger_micros", arguments[5]);
        try (LoopbackCluster cluster =
                new LoopbackCluster(Path.of(arguments[0]), partitions, settings, LogBenchmark::leader)) {
            LogBenchmark benchmark = new LogBenchmark(cluster, partitions, Integer.parseInt(arguments[3]));
            try (ScheduledExecutorService sealer = Executors.newSingleThreadScheduledExecutor()) {
                sealer.scheduleWithFixedDelay(
                        () -> NODES.forEach(node -> cluster.seal(node, _ -> {})), 1, SEAL_SECONDS, TimeUnit.SECONDS);
                benchmark.load(perSecond, WARM_UP_SECONDS);
                benchmark.measure(perSecond, Integer.parseInt(arguments[4]));
            }
            long start = System.nanoTime();
            cluster.crash("a");
            cluster.failOver("a", "b");
            cluster.awaitServing();
            System.out.printf(
                    "failover of %d partitions: %d ms%n", partitions / 3, (System.nanoTime() - start) / 1_000_000);
        }
    }

    private static String leader(int partition) {
        return NODES.get(partition % NODES.size());
    }

    private void measure(int perSecond, int seconds) {
        Map<String, Double> before = cpuSeconds();
        long[] nanos = load(perSecond, seconds);
        Map<String, Double> after = cpuSeconds();
        Arrays.sort(nanos);
        if (nanos.length > 0) {
            System.out.printf(
                    "ack ms: p50 %.2f, p99 %.2f, p99.9 %.2f, max %.1f; refusals %s%n",
                    nanos[nanos.length / 2] / 1e6,
                    nanos[(int) (nanos.length * 0.99)] / 1e6,
                    nanos[(int) (nanos.length * 0.999)] / 1e6,
                    nanos[nanos.length - 1] / 1e6,
                    refusals);
        }
        after.forEach((threads, cpu) -> System.out.printf(
                "cores in %s threads: %.3f%n", threads, (cpu - before.getOrDefault(threads, 0.0)) / seconds));
    }

    /** Each write's time from when it was due. */
    private long[] load(int perSecond, int seconds) {
        long[] nanos = new long[perSecond * seconds];
        long start = System.nanoTime();
        for (int number = 0; number < nanos.length; number++) {
            // In bunches of a quarter of a millisecond, as a network thread would hand them over.
            long due = start + number * 1_000_000_000L / perSecond / 250_000 * 250_000;
            LockSupport.parkNanos(due - System.nanoTime());
            write(number, due, nanos);
        }
        LockSupport.parkNanos(start + seconds * 1_000_000_000L + 200_000_000 - System.nanoTime());
        return nanos;
    }

    private void write(int number, long due, long[] nanos) {
        int producer = number % producers.length;
        int partition = producer % partitions;
        long sequence = sequences.getAndIncrement(producer);
        cluster.log(leader(partition))
                .logs()
                .append(new WriteRequest(
                        TABLE, partition, producers[producer], sequence, 0, Level.REPLICATED, 10_000, batch))
                .whenComplete((_, failure) -> {
                    nanos[number] = System.nanoTime() - due;
                    if (failure != null) {
                        refusals.merge(TidewaterException.from(failure).code(), 1, Integer::sum);
                        sequences.accumulateAndGet(producer, sequence, Math::min);
                    }
                });
    }

    private static Map<String, Double> cpuSeconds() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        Map<String, Double> seconds = new TreeMap<>();
        for (ThreadInfo thread : threads.dumpAllThreads(false, false, 0)) {
            String name = thread.getThreadName();
            String kind = name.startsWith("log") ? name : name.matches("[abc]-.*") ? "network" : null;
            if (kind != null) {
                seconds.merge(kind, threads.getThreadCpuTime(thread.getThreadId()) / 1e9, Double::sum);
            }
        }
        return seconds;
    }
}
