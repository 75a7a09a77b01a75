package io.tidewater.scan.split;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.wire.Empty;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.ParameterRow;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.split.PartProtocol.Page;
import io.tidewater.scan.split.PartProtocol.Task;
import io.tidewater.scan.worker.LocalInputs;
import io.tidewater.scan.worker.LocalTables;
import io.tidewater.spi.jobs.Jobs;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Peers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs coordinators' parts, usually one at a time, since each is sized for the engine's memory. A part that has its turn waits only for scans
 * and for its coordinator's next call, and neither of those waits for a part. So split queries cannot deadlock.
 */
final class PartWorker implements AutoCloseable {
    private static final int MAX_RUNS = 64;
    private static final int PAGE_BYTES = 1 << 20;

    /** A coordinator that has not called for this long has frozen or gone. */
    private static final long LEASE_MILLIS = 10_000;

    /** A part that has waited this long starts beside the others, and DuckDB spills. So one runaway join stops no other query. */
    private static final long TURN_MILLIS = 5_000;

    private static final int MAX_AT_ONCE = 4;

    private final Engine engine;
    private final LocalTables tables;
    private final Peers peers;
    private final PartSink sink;
    private final LongAdder started;
    private final Map<Long, Run> runs = new ConcurrentHashMap<>();
    private final Semaphore turn = new Semaphore(1, true);
    private final ExecutorService threads = Executors.newFixedThreadPool(
            MAX_AT_ONCE, Thread.ofPlatform().name("part-", 0).daemon().factory());

    PartWorker(NodeContext node, Engine engine, LocalTables tables, PartSink sink) {
        this.engine = engine;
        this.sink = sink;
        peers = node.peers();
        this.tables = tables;
        started = node.metrics().counter("query_parts_total", "Parts of split queries that this node has begun");
        node.peers().serve(PartProtocol.START, (task, coordinator) -> start(new Run(task, coordinator)));
        node.peers().serve(PartProtocol.NEXT, (id, _) -> next(id));
        node.peers().serve(PartProtocol.CANCEL, (id, _) -> {
            drop(run -> run.task.id() == id);
            return CompletableFuture.completedFuture(Empty.VALUE);
        });
        node.peers().onDisconnect(gone -> drop(run -> run.coordinator.equals(gone)));
    }

    @Override
    public void close() {
        threads.shutdown();
        drop(_ -> true);
    }

    private CompletableFuture<Empty> start(Run run) {
        if (runs.size() >= MAX_RUNS || threads.isShutdown()) {
            return CompletableFuture.failedFuture(QueryErrors.overloaded("A node takes no more parts of queries"));
        }
        runs.put(run.task.id(), run);
        Thread.startVirtualThread(run::dropWhenUnwanted);
        threads.execute(() -> produceInTurn(run));
        return CompletableFuture.completedFuture(Empty.VALUE);
    }

    private void produceInTurn(Run run) {
        boolean hasTurn = false;
        try {
            hasTurn = turn.tryAcquire(TURN_MILLIS, TimeUnit.MILLISECONDS);
            run.produce();
        } catch (InterruptedException _) {
            run.endLease();
        } finally {
            turn.release(hasTurn ? 1 : 0);
        }
    }

    private CompletableFuture<Page> next(long id) {
        Run run = runs.get(id);
        return run != null
                ? CompletableFuture.supplyAsync(run::nextPage, Thread::startVirtualThread)
                : CompletableFuture.failedFuture(
                        QueryErrors.of(ErrorCode.UNAVAILABLE, "A node gave up its part of the query"));
    }

    private void drop(Predicate<Run> unwanted) {
        runs.values().stream().filter(unwanted).forEach(Run::endLease);
    }

    /** Its state is guarded by itself. */
    private final class Run {
        final Task task;
        final String coordinator;
        private final Deadline deadline;
        private Deadline lease = Deadline.afterMillis(LEASE_MILLIS);
        private List<ColumnBatch> batches = new ArrayList<>();
        private long sizeBytes;
        private long sent;
        private boolean hasEnded;
        private @Nullable TidewaterException failure;
        private @Nullable BatchStream result;

        Run(Task task, String coordinator) {
            this.task = task;
            this.coordinator = coordinator;
            deadline = Deadline.afterMillis(task.timeoutMillis());
        }

        void produce() {
            try (LocalInputs inputs = tables.newInputs(deadline, this::check);
                    HeapBudget.Claim lists = engine.deadRowsBudget().newClaim()) {
                check();
                lists.resize(task.tables().values().stream()
                        .mapToLong(read -> read.mask() == null ? 0 : read.mask().countedBytes())
                        .sum());
                started.increment();
                task.tables().forEach((name, read) -> inputs.add(name, read, task.part()));
                EngineStatement statement =
                        new EngineStatement(task.sql(), ParameterRow.fromRow(task.parameters()), inputs.byName(), true);
                try (BatchStream rows = engine.run(statement, deadline)) {
                    setResult(rows);
                    PartOutlet outlet = new PartOutlet(peers, coordinator, task.id(), rows, this::check);
                    if (task.mayWrite() != null) {
                        outlet.drain(sink, deadline);
                    }
                    for (ColumnBatch batch = outlet.next(); batch != null; batch = outlet.next()) {
                        add(batch);
                    }
                }
                end(null);
            } catch (RuntimeException | Error e) {
                end(threads.isShutdown() ? QueryErrors.cancelled() : Jobs.ofDisk(e));
            }
        }

        synchronized Page nextPage() {
            check();
            lease = Deadline.afterMillis(LEASE_MILLIS);
            Deadline poll = Deadline.afterMillis(PartProtocol.POLL_MILLIS);
            while (sizeBytes < PAGE_BYTES && !hasEnded && !poll.hasPassed()) {
                awaitChange(poll);
            }
            check();
            Page page = new Page(sent, batches, hasEnded);
            sent += batches.size();
            batches = new ArrayList<>();
            sizeBytes = 0;
            notifyAll();
            return page;
        }

        synchronized void endLease() {
            lease = Deadline.afterMillis(0);
            notifyAll();
        }

        void dropWhenUnwanted() {
            BatchStream running;
            synchronized (this) {
                while (!lease.hasPassed()) {
                    awaitChange(lease);
                }
                end(QueryErrors.cancelled());
                running = result;
            }
            runs.remove(task.id());
            if (running != null) {
                running.close();
            }
        }

        private synchronized void add(ColumnBatch batch) {
            batches.add(batch);
            sizeBytes += batch.sizeBytes();
            if (sizeBytes >= PAGE_BYTES) {
                notifyAll();
            }
            while (sizeBytes >= PAGE_BYTES) {
                check();
                awaitChange(lease);
            }
        }

        private synchronized void setResult(BatchStream rows) {
            result = rows;
            check();
        }

        private synchronized void end(@Nullable TidewaterException cause) {
            failure = failure == null ? cause : failure;
            hasEnded = true;
            notifyAll();
        }

        private synchronized void check() {
            if (failure != null) {
                throw failure;
            }
        }

        private void awaitChange(Deadline limit) {
            try {
                TimeUnit.MILLISECONDS.timedWait(this, limit.remainingMillis() + 1L);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw QueryErrors.cancelled();
            }
        }
    }
}
