package io.tidewater.scan.worker;

import io.tidewater.columns.parquet.TableFiles;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.scan.RowMask;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.task.FallbackBudget;
import io.tidewater.scan.task.ScanProtocol;
import io.tidewater.scan.task.ScanProtocol.Page;
import io.tidewater.scan.task.ScanProtocol.RunId;
import io.tidewater.scan.task.ScanProtocol.Started;
import io.tidewater.scan.task.ScanProtocol.Task;
import io.tidewater.scan.task.ScanSpec;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.log.HotTier;
import io.tidewater.spi.node.Fanout;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.task.Threads;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Serves coordinators' tasks, this node's own among them, each on a thread of its own. */
public final class ScanWorker implements AutoCloseable {
    /** A rollup on one thread keeps up with DuckDB on about this many. */
    private static final int ROLLUP_WORTH_CORES = 4;

    private static final long MAX_ROLLUP_ROWS = 50_000_000;
    private static final long FETCH_MILLIS = 30_000;
    /** Sorted copies take at most this part of the file cache's size, beside it. */
    private static final int SORTED_COPIES_DIVISOR = 8;

    private static final int MAX_FETCHING_TASKS = 384;
    private static final int MAX_TASKS = MAX_FETCHING_TASKS + 128;

    final BacklogCopies copies;
    final SortedCopies sorted;
    private final TaskRun.Dependencies dependencies;

    /** Two threads, since copying a backlog takes long. */
    private final Threads sweeper = Threads.platform("scan-sweeper", 2);

    private final Map<RunId, TaskOutput> running = new ConcurrentHashMap<>();
    private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
            0,
            MAX_TASKS,
            30,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("scan-", 0).daemon().factory());
    private final Threads fetcher = Threads.platform("scan-fetch", 1);
    private final Threads sorter = Threads.platform("scan-sorter", 1);
    private final FileCache cache;
    private final FallbackBudget fallbackBudget;
    private final LongAdder tasks;
    private final HeapBudget deadRowsBudget;
    private final Semaphore pinningOfScans;

    /** On a full node a scan's thread gets little time. Batches that waited for its permit would fail, and become more scans. */
    private final Semaphore pinningOfBatches;

    public ScanWorker(
            NodeContext node, Engine engine, Cluster cluster, HotTier hotTier, Catalog catalog, FileCache cache) {
        this.cache = cache;
        pinningOfScans = new Semaphore(Math.max(2, node.cores()));
        pinningOfBatches = new Semaphore(Math.max(2, node.cores()));
        deadRowsBudget = engine.deadRowsBudget();
        long stretchBytes = Math.min(TaskRun.PIN_STEP_BYTES, node.bytesFor(MemoryShare.BACKLOG_STRETCH));
        ParquetFiles parquet = new TableFiles(cache::scratchFile, node.memory());
        copies = new BacklogCopies(
                new BacklogCopies.Parts(cluster, hotTier, catalog, parquet, node.directory(), stretchBytes));
        node.metrics()
                .gauge(
                        "scan_backlog_copy_bytes",
                        "Local files that keep a long backlog cheap to query",
                        copies::sizeBytes);
        node.background().repeat("Copying long backlogs for scans", sweeper, HotKeys.SWEEP_MILLIS, copies::sweep);
        sorted = new SortedCopies(
                new FileSorter(cluster, cache, parquet), sorter, cache.capacityBytes() / SORTED_COPIES_DIVISOR);
        node.metrics()
                .gauge(
                        "scan_sorted_copy_bytes",
                        "Local files that are sorted by a column which queries often name",
                        sorted::sizeBytes);
        node.background()
                .repeat("Deleting sorted copies that are not read", sweeper, HotKeys.SWEEP_MILLIS, sorted::sweep);
        HotKeys hotKeys = new HotKeys(hotTier, copies, node.bytesFor(MemoryShare.HOT_KEYS));
        OpenFiles.Shared files = OpenFiles.Shared.of(cache, node.bytesFor(MemoryShare.FILE_FOOTERS), node.memory());
        cache.whenFull(files.held()::letGoOfAll);
        node.background()
                .repeat(
                        "Closing files that lookups read",
                        sweeper,
                        OpenFileCache.HOLD_MILLIS,
                        files.held()::letGoOfAll);
        long maxRollupRows = node.cores() > ROLLUP_WORTH_CORES ? MAX_ROLLUP_ROWS : Long.MAX_VALUE;
        RollupCache rollups = new RollupCache(node.bytesFor(MemoryShare.KEPT_ROLLUPS));
        this.dependencies = new TaskRun.Dependencies(
                engine,
                hotTier,
                hotKeys,
                copies,
                new SoughtColumns(),
                sorted,
                files,
                rollups,
                new RecentColumns(node.bytesFor(MemoryShare.RECENT_COLUMNS)),
                new DeletionVectors(node.bytesFor(MemoryShare.DELETION_VECTORS)),
                maxRollupRows,
                new Semaphore(MAX_FETCHING_TASKS),
                TaskMemory.Pools.of(node.memory()),
                node.metrics()
                        .counter("scan_rows_total", "Rows in the batches and pages that scans have read on this node"));
        node.background().repeat("Indexing the keys of hot rows", sweeper, HotKeys.SWEEP_MILLIS, hotKeys::sweep);
        fallbackBudget = new FallbackBudget(node.cores(), System::nanoTime);
        tasks = node.metrics().counter("scan_tasks_total", "Parts of scans that this node has run");
        node.metrics().gauge("scan_tasks_running", "Parts of scans that this node is running", running::size);
        Fanout fanout = node.peers().fanout();
        fanout.serve(ScanProtocol.START, (order, share, coordinator) -> start(order.with(share), coordinator));
        node.peers().serve(ScanProtocol.NEXT, (id, _) -> next(id));
        fanout.serve(ScanProtocol.CANCEL, (_, taskId, _) -> {
            cancel(run -> run.task().value() == taskId);
            return CompletableFuture.completedFuture(Empty.VALUE);
        });
        node.peers().onDisconnect(this::abandon);
    }

    /**
     * Runs a task on the caller's thread. It gives the first page, and stops there even if that is not the last.
     *
     * @param fetches whether it waits for files that are not cached
     */
    public Page readFirstPage(
            ScanSpec job, PositionRanges hot, List<ScanProtocol.StoredFile> files, boolean fetches, Deadline deadline) {
        tasks.increment();
        TaskOutput exchange = new TaskOutput("", deadline);
        CompletableFuture<Page> first = exchange.ask()
                .thenCompose(
                        page -> fetches && page.fetching() ? exchange.ask() : CompletableFuture.completedFuture(page));
        first.thenAccept(page -> {
            if (page.end() == null) {
                exchange.fail(QueryErrors.cancelled());
            }
        });
        try {
            new TaskRun(
                            dependencies,
                            pinningOfBatches,
                            new Task(new ScanProtocol.TaskId(0), job, hot, files, null, 0),
                            exchange)
                    .run();
        } catch (CompletionException | TidewaterException e) {
            // A task that is stopped after its first page ends by throwing.
            if (first.state() != Future.State.SUCCESS) {
                throw TidewaterException.from(e);
            }
        }
        return first.resultNow();
    }

    /** Brings all of a file into the cache, one file at a time. It fails for one that would take over an eighth of that. */
    public CompletableFuture<?> fetchWhole(String key, long sizeBytes) {
        return fetcher.supply(() -> {
            if (sizeBytes > cache.capacityBytes() / 8) {
                throw QueryErrors.of(ErrorCode.TOO_LARGE, "The file is too large for another copy");
            }
            cache.open(key, sizeBytes, Deadline.afterMillis(FETCH_MILLIS)).close();
            return key;
        });
    }

    /** Deletes the sorted copies of files, makes none for a while, and returns whether all have left the disk. */
    public boolean dropSortedCopies() {
        return sorted.dropAll();
    }

    /** Stops the tasks of a coordinator that has gone. */
    public void abandon(String coordinator) {
        running.values().stream()
                .filter(exchange -> exchange.coordinator().equals(coordinator))
                .forEach(ScanWorker::stop);
    }

    @Override
    public void close() {
        sweeper.close();
        fetcher.close();
        sorter.close();
        threads.shutdown();
        running.values().forEach(ScanWorker::stop);
        try {
            // Tasks read the log's memory, which goes when the node stops.
            threads.awaitTermination(5, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        dependencies.files().held().letGoOfAll();
    }

    private CompletableFuture<Started> start(Task task, String coordinator) {
        tasks.increment();
        TaskOutput exchange = new TaskOutput(coordinator, Deadline.afterMillis(task.timeoutMillis()));
        CompletableFuture<Page> first = exchange.ask();
        RunId id = new RunId(task.id(), ThreadLocalRandom.current().nextLong());
        running.put(id, exchange);
        try {
            threads.execute(() -> run(id, task, exchange));
        } catch (RejectedExecutionException e) {
            running.remove(id);
            exchange.fail(
                    threads.isShutdown()
                            ? QueryErrors.of(ErrorCode.UNAVAILABLE, "A node is stopping")
                            : QueryErrors.of(ErrorCode.OVERLOADED, "A node is running too many scans"));
        }
        return first.thenApply(page -> new Started(id.number(), page));
    }

    private HeapBudget.@Nullable Claim claimFor(@Nullable RowMask mask) {
        if (mask == null) {
            return null;
        }
        HeapBudget.Claim claim = deadRowsBudget.newClaim();
        claim.resize(mask.countedBytes());
        return claim;
    }

    private void run(RunId id, Task task, TaskOutput exchange) {
        BooleanSupplier needsTurn = () -> {
            exchange.check();
            return task.job().yields();
        };
        try (HeapBudget.Claim _ = claimFor(task.job().mask());
                FallbackBudget.Turn _ = fallbackBudget.take(needsTurn)) {
            new TaskRun(dependencies, pinningOfScans, task, exchange).run();
        } catch (RuntimeException | Error e) {
            exchange.sendFailure(TidewaterException.from(e));
        } finally {
            running.remove(id);
        }
    }

    private CompletableFuture<Page> next(RunId id) {
        cancel(twin -> twin.task().equals(id.task()) && !twin.equals(id));
        TaskOutput exchange = running.get(id);
        return exchange != null
                ? exchange.ask()
                : CompletableFuture.failedFuture(QueryErrors.of(
                        ErrorCode.UNAVAILABLE, "A node gave up its part of the query before the result was read"));
    }

    private void cancel(Predicate<RunId> unwanted) {
        running.forEach((id, exchange) -> {
            if (unwanted.test(id)) {
                stop(exchange);
            }
        });
    }

    private static void stop(TaskOutput exchange) {
        BatchStream statement = exchange.fail(QueryErrors.cancelled());
        if (statement != null) {
            Thread.startVirtualThread(statement::close);
        }
    }
}
