package io.tidewater.scan.batch;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.scan.batch.BatchProtocol.Request;
import io.tidewater.scan.batch.BatchProtocol.Response;
import io.tidewater.scan.batch.BatchProtocol.Result;
import io.tidewater.scan.batch.BatchProtocol.Rows;
import io.tidewater.scan.batch.BatchProtocol.Skipped;
import io.tidewater.scan.batch.BatchProtocol.Task;
import io.tidewater.scan.batch.BatchProtocol.Work;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.log.PartitionLogs;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.stage.PositionProver;
import io.tidewater.spi.stage.ProvedPositions;
import io.tidewater.spi.task.Threads;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does this node's tasks for one source's batches: it proves the positions that it is asked for, and then reads. */
public final class BatchWorker<S, P> implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BatchWorker.class);

    /** Coordinators send few tasks each and wait for them, so this is reached only if they keep giving up. */
    private static final int MAX_WAITING_TASKS = 4_096;

    private record Pool(long tableId, boolean scans) {
        /** Scans only compute, so all tables' share it. With more threads they would take the cores that the log needs. */
        static final Pool OF_SCANS = new Pool(0, true);
    }

    private final ReadSource<S, P> source;
    private final Cluster cluster;
    private final PositionProver prover;
    private final int cores;

    /** By table, since reads may wait for a stage that is behind. */
    private final Map<Pool, Threads> threads = new HashMap<>();

    /** Reads wait for the store on these, all of a task's at once. */
    private final Threads fetchers = Threads.virtual("batch-fetch");

    private final Semaphore places = new Semaphore(MAX_WAITING_TASKS);
    private boolean closed;

    public BatchWorker(NodeContext node, Cluster cluster, PartitionLogs logs, ReadSource<S, P> source) {
        this.source = source;
        this.cluster = cluster;
        this.prover = new PositionProver(node.nodeId(), cluster, logs);
        this.cores = node.cores();
        node.peers().fanout().serve(source.method(), (request, task, _) -> new Run(request, task).start());
    }

    private final class Run {
        private final Request<S> request;
        private final Task<P> task;
        private final Deadline deadline;
        private final AtomicLong leftBytes;

        Run(Request<S> request, Task<P> task) {
            this.request = request;
            this.task = task;
            this.deadline = Deadline.afterMillis(request.timeoutMillis());
            this.leftBytes = new AtomicLong(request.maxBytes());
        }

        CompletableFuture<Response> start() {
            return task.partitions().length == 0
                    ? respond(ProvedPositions.NONE)
                    : prover.proveOwn(request.tableId()).thenCompose(this::respond);
        }

        private CompletableFuture<Response> respond(ProvedPositions proof) {
            long[] proved = proof.atLeast(task.partitions(), task.after());
            return readAll(task.rangesUpTo(proved))
                    .thenApply(results -> new Response(proof.schemaVersion(), proved, results));
        }

        private CompletableFuture<List<Result>> readAll(PositionRanges proved) {
            int count = request.reads().size();
            if (proved.isEmpty() && task.work().stream().allMatch(Work::isEmpty)) {
                return CompletableFuture.completedFuture(Collections.nCopies(count, Rows.NONE));
            }
            if (request.fetches()) {
                return fetchAll(proved);
            }
            Threads own = threadsOf(source.scans(request.shape()) ? Pool.OF_SCANS : new Pool(request.tableId(), false));
            if (!places.tryAcquire()) {
                return CompletableFuture.failedFuture(QueryErrors.overloaded("A node has too many reads waiting"));
            }
            return own.supply(() -> {
                places.release();
                List<Result> results = new ArrayList<>(count);
                while (results.size() < count) {
                    results.add(read(results.size(), proved));
                }
                return results;
            });
        }

        /** A read that finds no place among those that fetch is declined, and does not fail the others. */
        private CompletableFuture<List<Result>> fetchAll(PositionRanges proved) {
            List<CompletableFuture<Result>> results = IntStream.range(
                            0, request.reads().size())
                    .mapToObj(
                            index -> fetchers.supply(() -> read(index, proved)).exceptionally(_ -> Skipped.DECLINED))
                    .toList();
            return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                    .thenApply(
                            _ -> results.stream().map(CompletableFuture::join).toList());
        }

        private Result read(int index, PositionRanges proved) {
            Work<P> work = task.work().get(index).plus(proved);
            if (work.isEmpty()) {
                return Rows.NONE;
            }
            if (leftBytes.get() <= 0 || deadline.hasPassed()) {
                return Skipped.DEFERRED;
            }
            try {
                Result result = source.read(request, request.reads().get(index), work, deadline);
                return leftBytes.getAndAdd(-sizeBytes(result)) > 0 ? result : Skipped.DEFERRED;
            } catch (TidewaterException e) {
                if (e.code() == ErrorCode.OVERLOADED) {
                    throw e;
                }
                LOG.debug("A read is declined", e);
                return Skipped.DECLINED;
            }
        }
    }

    static long sizeBytes(Result result) {
        long bytes = 0;
        if (result instanceof Rows rows) {
            for (ColumnBatch batch : rows.batches()) {
                bytes += batch.sizeBytes();
            }
        }
        return bytes;
    }

    private synchronized Threads threadsOf(Pool pool) {
        if (closed) {
            throw QueryErrors.of(ErrorCode.UNAVAILABLE, "A node is stopping");
        }
        if (!threads.containsKey(pool)) {
            // Those of a table that has gone end by themselves.
            threads.keySet()
                    .removeIf(old -> !old.scans() && !cluster.state().tables().containsKey(old.tableId()));
        }
        return threads.computeIfAbsent(
                pool,
                _ -> pool.scans()
                        ? Threads.platform("batch-scan", Math.ceilDiv(cores, 2))
                        : Threads.platform("batch-read", Math.max(4, cores)));
    }

    /** It waits for the reads, since they use the log's memory. */
    @Override
    public void close() {
        List<Threads> all;
        synchronized (this) {
            closed = true;
            all = List.copyOf(threads.values());
        }
        all.forEach(Threads::close);
        fetchers.close();
    }
}
