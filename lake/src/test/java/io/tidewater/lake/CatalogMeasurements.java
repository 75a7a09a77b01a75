package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.deadline;

import io.tidewater.core.Deadline;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.lake.catalog.PinnedVersion;
import io.tidewater.lake.format.CommitId;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.commons.io.file.PathUtils;

/**
 * Prints the catalog's figures at scale. The files are synthetic, and the store is in this process's heap.
 *
 * <pre>
 * entries [days] [files a day]   planning and commits on a huge table, and on an empty one
 * commits [count]                commit time and metadata size over many commits, with all upkeep running
 * durable [seconds] [min gap]    from a write until it is durable, at 10 a second
 * writers [nodes] [files a second] [seconds]   commits and merges under many writers, with 2,000 partitions
 * </pre>
 */
public final class CatalogMeasurements {
    private static final int EXTRA_COLUMNS = 10;

    private CatalogMeasurements() {}

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory("lake-measurements");
        switch (arguments[0]) {
            case "entries" -> entries(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
            case "commits" -> commits(directory, Integer.parseInt(arguments[1]));
            case "durable" -> durable(directory, Integer.parseInt(arguments[1]), arguments[2]);
            case "writers" ->
                writers(
                        directory,
                        Integer.parseInt(arguments[1]),
                        Integer.parseInt(arguments[2]),
                        Integer.parseInt(arguments[3]));
            default -> throw new IllegalArgumentException("Unknown measurement " + arguments[0]);
        }
        PathUtils.deleteDirectory(directory);
    }

    private static void entries(int days, int filesPerDay) {
        List<Column> columns = new ArrayList<>(List.of(Tables.KEY, Tables.TIME));
        IntStream.range(5, 5 + EXTRA_COLUMNS)
                .forEach(id -> columns.add(new Column(id, "c" + id, ColumnType.BIGINT, true)));
        TableDefinition definition = Tables.withColumns(Tables.readings(2_000), columns);
        try (LoneTable empty = new LoneTable(definition, new FaultyStore());
                LoneTable huge = new LoneTable(definition, new FaultyStore())) {
            IntStream.range(0, days)
                    .forEach(day -> huge.addHistory(day, filesPerDay, CatalogMeasurements::withMoreBounds));
            System.out.printf(
                    "%s in %d manifests%n",
                    huge.root().snapshot(), huge.root().manifests().size());
            for (int latencyMillis : new int[] {0, 0, 50}) {
                for (LoneTable table : List.of(empty, huge)) {
                    delay(table.store, () -> sleep(latencyMillis));
                    time(
                            "commit to %s table, store %d ms"
                                    .formatted(table.equals(empty) ? "an empty" : "the huge", latencyMillis),
                            latencyMillis == 0 ? 150 : 40,
                            _ -> table.append(withMoreBounds(
                                    Tables.file(1, 0, 1_000, days * Tables.DAY, days * Tables.DAY + 1))));
                }
            }
            plans(huge, days);
        }
    }

    private static void plans(LoneTable table, int days) {
        try (PinnedVersion version = table.newCatalog().pinCurrent(Tables.ID, deadline())) {
            time("plan one day, uncached, store 50 ms", 50, round -> planDay(version, (long) round * days / 50));
            time("plan one day, cached", 200, _ -> planDay(version, 0));
            time(
                    "plan %d recent files among them".formatted(planDay(version, days)),
                    20_000,
                    _ -> planDay(version, days));
            time(
                    "stream every file, store 50 ms",
                    1,
                    _ -> System.out.println(version.files(List.of(), null, Deadline.afterMillis(600_000))
                                    .count() + " files"));
        }
        time("pin and close", 100_000, _ -> table.pin().close());
    }

    private static long planDay(TableVersion version, long day) {
        List<ColumnFilter> filters = List.of(
                new ColumnFilter(Tables.TIME.fieldId(), day * Tables.DAY, (day + 1) * Tables.DAY - 1, List.of()),
                new ColumnFilter(5, null, null, List.of(500_000L)));
        return version.files(filters, null, deadline()).count();
    }

    private static DataFile withMoreBounds(DataFile file) {
        List<ColumnBounds> bounds = new ArrayList<>(file.bounds());
        Random random = ThreadLocalRandom.current();
        IntStream.range(5, 5 + EXTRA_COLUMNS)
                .forEach(id -> bounds.add(Tables.bounds(id, random.nextInt(1_000), 1_000_000 + random.nextInt(1_000))));
        return ObjectKeys.describe(file.key(), file.sizeBytes(), file.rowCount(), bounds);
    }

    private static void commits(Path directory, int count) {
        try (LakeCluster cluster =
                new LakeCluster(directory, 1, Tables.readings(16), "gc.grace", "1s", "seal.min_gap", "0ms")) {
            LakeCluster.Node node = cluster.node(0);
            Semaphore versions = new Semaphore(0);
            node.lake().catalog().onVersion(_ -> versions.release());
            double lastRounds = 0;
            double lastMillis = 0;
            for (int done = 1; done <= count; done++) {
                cluster.write(done % 16, done);
                cluster.sealNow();
                versions.acquireUninterruptibly();
                if (done % (count / 10) == 0) {
                    double rounds = node.metric("lake_commits_total");
                    double millis = node.metric("lake_commit_milliseconds_total");
                    System.out.printf(
                            "%.2f ms a commit, %s%n", (millis - lastMillis) / (rounds - lastRounds), sizes(cluster));
                    lastRounds = rounds;
                    lastMillis = millis;
                }
            }
            cluster.sealNow();
            cluster.awaitDurable();
            cluster.assertAllDurable();
        }
    }

    private static String sizes(LakeCluster cluster) {
        try (TableVersion version = cluster.pinCurrent(0)) {
            Root root = ((PinnedVersion) version).root();
            CommitId commit = root.snapshot().commit();
            return "version %d: metadata %d B, manifest list %d B, root %d B, %d data files, %d objects"
                    .formatted(
                            root.version(),
                            cluster.store.bytes(ObjectKeys.metadata(Tables.ID, commit)).length,
                            cluster.store.bytes(ObjectKeys.manifestList(Tables.ID, commit)).length,
                            root.toBytes().length,
                            root.snapshot().totalFiles(),
                            cluster.store.keys("").size());
        }
    }

    private static void durable(Path directory, int seconds, String gap) {
        try (LakeCluster cluster = new LakeCluster(directory, 3, Tables.readings(30), "seal.min_gap", gap);
                Threads writers = Threads.virtual("lake")) {
            cluster.awaitDurable();
            delay(cluster.store, CatalogMeasurements::sleepLikeAStore);
            List<CompletableFuture<Long>> waits = new ArrayList<>();
            for (int write = 0; write < 10 * seconds; write++) {
                sleep((long) (100 * ThreadLocalRandom.current().nextExponential()));
                int partition = ThreadLocalRandom.current().nextInt(30);
                waits.add(writers.supply(() -> writeDurably(cluster, partition)));
            }
            report("durable write", waits.stream().mapToLong(CompletableFuture::join));
            System.out.printf(
                    "%.1f files a second%n",
                    cluster.nodes().stream()
                                    .mapToDouble(node -> node.metric("lake_sealed_files_total"))
                                    .sum()
                            / seconds);
        }
    }

    private static void writers(Path directory, int nodes, int filesPerSecond, int seconds) {
        try (LakeCluster cluster = new LakeCluster(directory, nodes, Tables.readings(2_000))) {
            cluster.awaitDurable();
            delay(cluster.store, CatalogMeasurements::sleepLikeAStore);
            LongAdder manifestReads = new LongAdder();
            cluster.store.beforeGet = key -> {
                manifestReads.add(key.endsWith(".avro") ? 1 : 0);
                sleepLikeAStore();
            };
            LakeCluster.Node committer = cluster.node(0);
            for (int file = 1; file <= seconds * filesPerSecond; file++) {
                sleep(1_000 / filesPerSecond);
                cluster.log.write(file % nodes, file);
                cluster.node(file % nodes).lake().catalog().sealNow(Tables.ID);
                if (file % (10 * filesPerSecond) == 0) {
                    double commits = committer.metric("lake_commits_total");
                    System.out.printf(
                            "%d files sealed, %d in the table; %.0f commits of %.0f ms; %d manifests fetched%n",
                            file,
                            cluster.currentFiles().size(),
                            commits,
                            committer.metric("lake_commit_milliseconds_total") / commits,
                            manifestReads.sum());
                }
            }
            cluster.awaitDurable();
            cluster.assertAllDurable();
        }
    }

    /** Log-normal, with 50 ms at the median and 200 ms at the 99th percentile. */
    private static void sleepLikeAStore() {
        sleep((long) (50 * Math.exp(0.596 * ThreadLocalRandom.current().nextGaussian())));
    }

    private static long writeDurably(LakeCluster cluster, int partition) {
        long startNanos = System.nanoTime();
        Catalog leader = cluster.node(partition % 3).lake().catalog();
        cluster.write(partition, 1);
        long position = cluster.log.ends().get(partition).position();
        leader.sealNow(Tables.ID);
        LakeCluster.await("it is durable", () -> leader.knownBoundary(Tables.ID)[partition] >= position);
        return System.nanoTime() - startNanos;
    }

    private static void delay(FaultyStore store, Runnable wait) {
        store.beforeGet = _ -> wait.run();
        store.afterPut = _ -> wait.run();
        store.pointerFault = () -> {
            wait.run();
            return FaultyStore.Fault.NONE;
        };
    }

    private static void sleep(long millis) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
    }

    private static void time(String what, int rounds, IntConsumer work) {
        report(what, IntStream.range(0, rounds).mapToLong(round -> {
            long startNanos = System.nanoTime();
            work.accept(round);
            return System.nanoTime() - startNanos;
        }));
    }

    private static void report(String what, LongStream nanos) {
        long[] sorted = nanos.sorted().toArray();
        System.out.printf(
                "%s: median %.4f ms, p99 %.4f ms, most %.4f ms%n",
                what,
                sorted[sorted.length / 2] / 1e6,
                sorted[sorted.length * 99 / 100] / 1e6,
                sorted[sorted.length - 1] / 1e6);
    }
}
