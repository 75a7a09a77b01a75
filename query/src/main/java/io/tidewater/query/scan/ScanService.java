package io.tidewater.query.scan;

import io.tidewater.core.Deadline;
import io.tidewater.query.engine.Engine;
import io.tidewater.query.parquet.TableFiles;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.log.HotTier;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.table.TableDefinition;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** One node's part in scans: it coordinates its own, and works for any node's. Every node with rows needs exactly one. */
public final class ScanService implements Scans, AutoCloseable {
    /** A rollup on one thread keeps up with DuckDB on about this many. */
    private static final int ROLLUP_WORTH_CORES = 4;

    private static final long MAX_ROLLUP_ROWS = 50_000_000;
    private static final int MAX_HEDGES = 8;

    final BacklogCopies copies;

    private final Engine engine;
    private final Scan.Tools tools;
    private final Worker worker;
    private final ScheduledThreadPoolExecutor copier = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("backlog-copies").daemon().factory());
    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
            2, Thread.ofPlatform().name("scan-timer-", 0).daemon().factory());

    public ScanService(
            NodeContext node, Engine engine, Cluster cluster, HotTier hotTier, Catalog catalog, FileCache cache) {
        this.engine = engine;
        timer.setRemoveOnCancelPolicy(true);
        this.tools = new Scan.Tools(
                node,
                cluster,
                catalog,
                cache,
                ConcurrentHashMap.newKeySet(),
                timer,
                new AtomicLong(node.memoryBytes() / 32),
                new Semaphore(MAX_HEDGES));
        long stretchBytes = Math.min(TaskRun.PIN_STEP_BYTES, node.memoryBytes() / 64);
        ParquetFiles parquet = new TableFiles(cache::scratchFile, node.memoryBytes());
        copies = new BacklogCopies(
                new BacklogCopies.Parts(cluster, hotTier, catalog, parquet, node.directory(), stretchBytes));
        node.metrics()
                .gauge(
                        "scan_backlog_copy_bytes",
                        "Local files that keep a long backlog cheap to query",
                        copies::sizeBytes);
        copier.scheduleWithFixedDelay(copies::sweep, HotKeys.SWEEP_MILLIS, HotKeys.SWEEP_MILLIS, TimeUnit.MILLISECONDS);
        HotKeys hotKeys = new HotKeys(hotTier, copies, node.memoryBytes() / 32);
        OpenFiles.Shared files = OpenFiles.Shared.of(cache, node.memoryBytes() / 64);
        long maxRollupRows = node.cores() > ROLLUP_WORTH_CORES ? MAX_ROLLUP_ROWS : Long.MAX_VALUE;
        KeptRollups rollups = new KeptRollups(node.memoryBytes() / 256);
        this.worker = new Worker(
                node,
                new TaskRun.Tools(
                        engine,
                        hotTier,
                        hotKeys,
                        copies,
                        files,
                        rollups,
                        maxRollupRows,
                        new Semaphore(Math.max(2, node.cores()))));
        timer.scheduleWithFixedDelay(hotKeys::sweep, HotKeys.SWEEP_MILLIS, HotKeys.SWEEP_MILLIS, TimeUnit.MILLISECONDS);
        cluster.subscribe(this::abandonSilentNodes);
    }

    @Override
    public Result scan(ScanRequest request, Deadline deadline) {
        return start(request, false, deadline);
    }

    @Override
    public Result scanLocally(ScanRequest request, Deadline deadline) {
        return start(request, true, deadline);
    }

    @Override
    public void close() {
        timer.shutdownNow();
        copier.shutdownNow();
        tools.tasks().forEach(RemoteTask::cancel);
        worker.close();
    }

    private Result start(ScanRequest request, boolean local, Deadline deadline) {
        TableDefinition table =
                tools.cluster().state().table(request.cut().tableId()).definition();
        Job job = Job.of(table, request);
        ScanResult result = new ScanResult(engine, job, deadline);
        Thread.startVirtualThread(new Scan(tools, table, request, job, local, result)::run);
        return result;
    }

    private void abandonSilentNodes(ClusterState state) {
        state.members().values().stream()
                .filter(member -> !ReadPlanner.isRunning(member)
                        && !member.id().equals(tools.node().nodeId()))
                .forEach(member -> {
                    worker.abandon(member.id());
                    tools.tasks().stream()
                            .filter(task -> task.node().equals(member.id()))
                            .forEach(RemoteTask::abandon);
                });
    }
}
