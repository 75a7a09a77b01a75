package io.tidewater.scan.coordinator;

import io.tidewater.core.Deadline;
import io.tidewater.scan.FileRange;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.task.ScanSpec;
import io.tidewater.scan.worker.ScanWorker;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Coordinates this node's scans. It tells the node's worker of coordinators that have gone, and closes it. */
public final class ScanService implements Scans, AutoCloseable {
    private static final int MAX_HEDGES = 8;

    private final Engine engine;
    private final Scan.Dependencies dependencies;
    private final ScanWorker worker;

    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("scan-timer-", 0).daemon().factory());

    public ScanService(
            NodeContext node, Engine engine, Cluster cluster, Catalog catalog, FileCache cache, ScanWorker worker) {
        this.engine = engine;
        timer.setRemoveOnCancelPolicy(true);
        this.dependencies = new Scan.Dependencies(
                node, cluster, catalog, cache, ConcurrentHashMap.newKeySet(), timer, new Semaphore(MAX_HEDGES));
        this.worker = worker;
        cluster.subscribe(this::abandonSilentNodes);
    }

    @Override
    public Result scan(ScanRequest request, Deadline deadline) {
        return scan(request, true, deadline);
    }

    @Override
    public Scans withExpiredRows() {
        return new Scans() {
            @Override
            public Result scan(ScanRequest request, Deadline deadline) {
                return ScanService.this.scan(request, false, deadline);
            }

            @Override
            public Result scanHere(ScanRequest request, List<FileRange> parts, Deadline deadline) {
                return ScanService.this.scanHere(request, parts, deadline);
            }
        };
    }

    @Override
    public Result scanHere(ScanRequest request, List<FileRange> parts, Deadline deadline) {
        return start(request, false, scan -> scan.runHere(parts), deadline);
    }

    private Result scan(ScanRequest request, boolean canExpire, Deadline deadline) {
        return start(request, canExpire, Scan::run, deadline);
    }

    private Result start(ScanRequest request, boolean canExpire, Consumer<Scan> run, Deadline deadline) {
        TableDefinition table =
                dependencies.cluster().state().table(request.cut().tableId()).definition();
        if (table.schema().version() < request.cut().schemaVersion()) {
            // Another node chose the cut, whose version may be the one in which erased rows were removed.
            table = deadline.await(dependencies.cluster().refresh(deadline))
                    .table(table.id())
                    .definition();
        }
        ScanSpec job = ScanSpec.of(table, request);
        ScanResult result = new ScanResult(engine, job, deadline);
        Scan scan = new Scan(dependencies, table, request, job, canExpire, result);
        Thread.startVirtualThread(() -> run.accept(scan));
        return result;
    }

    @Override
    public void close() {
        timer.shutdownNow();
        dependencies.tasks().forEach(RemoteTask::cancel);
        worker.close();
    }

    private void abandonSilentNodes(ClusterState state) {
        state.members().values().stream()
                .filter(member -> !member.state().isRunning()
                        && !member.id().equals(dependencies.node().nodeId()))
                .forEach(member -> {
                    worker.abandon(member.id());
                    dependencies.tasks().stream()
                            .filter(task -> task.node().equals(member.id()))
                            .forEach(RemoteTask::abandon);
                });
    }
}
