package io.tidewater.scan.worker;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PartitionId;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.scan.Scans;
import io.tidewater.scan.coordinator.RepeatedRollups;
import io.tidewater.scan.coordinator.ScanService;
import io.tidewater.scan.engine.DuckEngine;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.HotTier;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A real scan service and engine on real sockets, over a log and a catalog that a test steers. */
final class FakeNode implements HotTier, Catalog, AutoCloseable {
    final LoopbackNode network;
    final DuckEngine engine;
    final SparseCache cache;
    final ScanWorker worker;
    final ScanService scans;
    final Scans remembering;
    /** Hot rows and catalog versions that have not been closed. */
    final AtomicInteger pins = new AtomicInteger();

    /** How many commits this node's catalog is behind. */
    volatile int catalogLag;
    /** What the hot tier gives, from the rows that are asked for and not yet durable. */
    volatile UnaryOperator<PositionRanges> held = ranges -> ranges;

    /** The hot tier also keeps the rows of this many commits. */
    volatile int windowCommits;

    /** Whether a pin that may stop early does so after one partition. */
    volatile boolean pinsInSteps;

    volatile IntPredicate leads = _ -> true;
    volatile boolean storeIsSlow;

    /** By which its remembered rollups age. */
    final AtomicLong nowMillis = new AtomicLong();

    private final FakeTable table;

    /** Null if a restart finds the whole log. */
    Cut logAtStart;

    FakeNode(String id, Path directory, Path store, FakeTable table, Cluster cluster, Map<String, String> settings) {
        this.table = table;

        network = new LoopbackNode(id, directory, settings);
        engine = new DuckEngine(network.context());
        cache = new SparseCache(store, directory);
        worker = new ScanWorker(network.context(), engine, cluster, this, this, cache);
        scans = new ScanService(network.context(), engine, cluster, this, cache, worker);
        remembering = new RepeatedRollups(scans, cluster, (token, _) -> table.confirm(token), 1 << 20, nowMillis::get);
    }

    double metric(String name) {
        return network.context().metrics().all().get(name).value().getAsDouble();
    }

    @Override
    public HotRows pin(long tableId, PositionRanges wanted) {
        return pin(tableId, wanted, Long.MAX_VALUE);
    }

    @Override
    public HotRows pin(long tableId, PositionRanges wanted, long enoughBytes) {
        PositionRanges all = held.apply(
                wanted.minus(PositionRanges.upTo(table.version(windowCommits).boundary())));
        PositionRanges covered = pinsInSteps && enoughBytes < Long.MAX_VALUE
                ? all.onlyPartitions(partition -> partition == all.partition(0))
                : all;
        List<HotBatch> batches = table.rowsIn(covered);
        pins.incrementAndGet();
        return new HotRows() {
            @Override
            public PositionRanges covered() {
                return covered;
            }

            @Override
            public List<HotBatch> batches() {
                return batches;
            }

            @Override
            public void close() {
                pins.decrementAndGet();
            }
        };
    }

    @Override
    public CompletableFuture<TableVersion> pin(long tableId, Deadline deadline) {
        return pinned(table.version(catalogLag));
    }

    @Override
    public CompletableFuture<TableVersion> pinCurrent(long tableId, Deadline deadline) {
        return cache.storeDown
                ? CompletableFuture.failedFuture(new TidewaterException(ErrorCode.UNAVAILABLE, "The store is down"))
                : pinned(table.version(0));
    }

    @Override
    public TableVersion oldestVersionWith(long tableId, PositionRanges ranges) {
        return IntStream.of(3, 2, 1)
                .mapToObj(table::version)
                .filter(version -> ranges.liesWithin(version.boundary()))
                .findFirst()
                .map(version -> pinned(version).join())
                .orElse(null);
    }

    private CompletableFuture<TableVersion> pinned(FakeTable.Version version) {
        pins.incrementAndGet();
        return CompletableFuture.completedFuture(new TableVersion() {
            @Override
            public long version() {
                return table.numberOf(version);
            }

            @Override
            public long[] boundary() {
                return version.boundary();
            }

            @Override
            public int schemaVersion() {
                return 1;
            }

            @Override
            public Floors floors() {
                return version.floors();
            }

            @Override
            public Stream<DataFile> files(List<ColumnFilter> filters, long[] after, Deadline deadline) {
                return version.files().stream();
            }

            @Override
            public void close() {
                pins.decrementAndGet();
            }
        });
    }

    @Override
    public boolean isDurable(long tableId, long[] positions, Deadline deadline) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long[] knownBoundary(long tableId) {
        return table.version(catalogLag).boundary();
    }

    @Override
    public void close() {
        scans.close();
        engine.close();
        network.close();
    }

    @Override
    public Map<PartitionId, Long> replayedEnds() {
        Cut ends = logAtStart == null ? table.cut() : logAtStart;
        return IntStream.range(0, ends.positions().length)
                .boxed()
                .collect(Collectors.toMap(
                        partition -> new PartitionId(ends.tableId(), partition),
                        partition -> ends.positions()[partition]));
    }

    @Override
    public long[] ledPositions(long tableId) {
        long[] held = heldPositions(tableId);
        return IntStream.range(0, held.length)
                .mapToLong(partition -> leads.test(partition) ? held[partition] : -1)
                .toArray();
    }

    @Override
    public long[] heldPositions(long tableId) {
        return table.cut().positions();
    }

    @Override
    public boolean isStoreSlow() {
        return storeIsSlow;
    }

    @Override
    public void onProgress(LongConsumer unused) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void onVersion(LongConsumer unused) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void sealNow(long tableId) {
        throw new UnsupportedOperationException();
    }
}
