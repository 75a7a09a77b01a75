package io.tidewater.scan.coordinator;

import io.tidewater.core.TidewaterException;
import io.tidewater.scan.engine.BufferedPage;
import io.tidewater.scan.engine.DeliveredRows;
import io.tidewater.scan.engine.OutputBuffer;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.engine.RetryBuffer;
import io.tidewater.scan.task.ScanProtocol.End;
import io.tidewater.scan.task.ScanProtocol.Task;
import io.tidewater.scan.task.ScanProtocol.TaskId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a task on its node and, if that is slow, on a stand-in too. The rows of both are held back, and only one's are ever
 * passed on: those of the first to finish, or the original's once they are too many to hold. If it fails after that, it is
 * run again for the rest of its rows.
 */
final class HedgedTask {
    private static final Logger LOG = LoggerFactory.getLogger(HedgedTask.class);

    private record Finished(RetryBuffer rows, End end) {}

    private final Scan.Dependencies dependencies;
    private final ScanResult result;
    private final Task task;
    private final RemoteTask original;
    private final Consumer<BufferedPage> out;

    // Guarded by this.
    private @Nullable RemoteTask hedge;
    private @Nullable Finished hedgeWin;
    private boolean decided;

    private final DeliveredRows given = new DeliveredRows();
    private volatile boolean delivered;
    private final LongAdder deliveredBytes = new LongAdder();

    HedgedTask(Scan.Dependencies dependencies, ScanResult result, String node, Task task, Consumer<BufferedPage> out) {
        this.dependencies = dependencies;
        this.result = result;
        this.task = task;
        this.original = remoteOn(node);
        this.out = out;
    }

    /** Starts the originals of tasks for different nodes. Each must then be {@link #run}. */
    static void startTogether(List<HedgedTask> tasks) {
        tasks.forEach(one -> {
            one.dependencies.tasks().add(one.original);
            one.result.enlist(one.original);
        });
        // A filter for files can be as long as a cut, so it is not sent to the nodes that have no use for it.
        tasks.stream()
                .collect(Collectors.partitioningBy(
                        one -> one.task.fileFilter() == null,
                        Collectors.mapping(one -> one.original, Collectors.toList())))
                .values()
                .forEach(RemoteTask::startTogether);
    }

    RemoteTask original() {
        return original;
    }

    Task task() {
        return task;
    }

    /** Whether any of its rows have been passed on, after which its work cannot be shared out again. */
    boolean hasDelivered() {
        return delivered;
    }

    long deliveredBytes() {
        return deliveredBytes.sum();
    }

    /**
     * Blocks until all rows have been passed on.
     *
     * @param standIn names another node that could run the task, or gives null
     * @param successors names the nodes that could go on with it, the best first
     */
    End run(Supplier<@Nullable String> standIn, Supplier<List<String>> successors) {
        try {
            return race(standIn);
        } catch (TidewaterException e) {
            if (!delivered || hasHedgeWon() || !e.code().isTransient()) {
                throw e;
            }
            return resume(successors, e);
        }
    }

    /** Each node is tried once since the last new row. */
    private End resume(Supplier<List<String>> successors, TidewaterException failure) {
        Set<String> tried = new HashSet<>();
        while (true) {
            // A task that gave way would only stand still again.
            result.awaitReader();
            result.check();
            String node = successors.get().stream()
                    .filter(each -> !tried.contains(each))
                    .findFirst()
                    .orElseThrow(() -> failure);
            long rowsBefore = given.rowCount();
            result.countReplan();
            given.startOver();
            Task again = new Task(
                    TaskId.random(),
                    task.job(),
                    task.hot(),
                    task.files(),
                    task.fileFilter(),
                    result.deadline().remainingMillis());
            try (RetryBuffer rows = new RetryBuffer(0, this::deliver)) {
                return read(new RemoteTask(dependencies.node().peers(), node, again, result.deadline()), rows, given);
            } catch (TidewaterException e) {
                if (!e.code().isTransient()) {
                    throw e;
                } else if (given.rowCount() > rowsBefore) {
                    tried.clear();
                } else {
                    tried.add(node);
                }
            }
        }
    }

    private End race(Supplier<@Nullable String> standIn) {
        long patienceMillis = ReadPlanner.patienceMillis(task);
        Future<?> alarm = original.isOver()
                ? CompletableFuture.completedFuture(null)
                : dependencies
                        .timer()
                        .scheduleWithFixedDelay(
                                () -> startHedge(standIn.get()), patienceMillis, patienceMillis, TimeUnit.MILLISECONDS);
        try (RetryBuffer rows = new RetryBuffer(OutputBuffer.MAX_AHEAD_BYTES, this::passOnOriginal)) {
            End end = read(original, rows, given);
            requireOriginalWins();
            rows.release();
            return end;
        } catch (RuntimeException | Error e) {
            Finished win = decide();
            if (win == null) {
                throw e;
            }
            try (RetryBuffer rows = win.rows()) {
                delivered = true;
                rows.release();
                return win.end();
            }
        } finally {
            alarm.cancel(false);
        }
    }

    private void passOnOriginal(BufferedPage rows) {
        requireOriginalWins();
        delivered = true;
        deliver(rows);
    }

    private void passOnHedge(BufferedPage rows) {
        if (!hasHedgeWon()) {
            throw QueryErrors.cancelled();
        }
        deliver(rows);
    }

    private void deliver(BufferedPage rows) {
        deliveredBytes.add(rows.sizeBytes());
        out.accept(rows);
    }

    private void requireOriginalWins() {
        if (decide() != null) {
            throw QueryErrors.cancelled();
        }
    }

    /** Ends the race. Returns the hedge's result if that came first. */
    private synchronized @Nullable Finished decide() {
        if (!decided && hedge != null) {
            hedge.cancel();
        }
        decided = true;
        return hedgeWin;
    }

    private synchronized boolean hasHedgeWon() {
        return hedgeWin != null;
    }

    /** A node that is slow because all are overloaded gains nothing from a hedge, so only a few run at once. */
    private synchronized void startHedge(@Nullable String node) {
        if (node != null && !decided && hedge == null && dependencies.hedges().tryAcquire()) {
            RemoteTask remote = remoteOn(node);
            hedge = remote;
            Thread.startVirtualThread(() -> runHedge(remote));
        }
    }

    private void runHedge(RemoteTask remote) {
        RetryBuffer rows = new RetryBuffer(OutputBuffer.MAX_AHEAD_BYTES, this::passOnHedge);
        boolean won = false;
        try {
            result.countReplan();
            End end = read(remote, rows, new DeliveredRows());
            // A stand-in that has none of the rows finishes first, and would only put the scan back.
            won = (!end.covered().isEmpty() || !task.files().isEmpty()) && win(new Finished(rows, end));
        } catch (TidewaterException e) {
            LOG.debug("A hedge on node {} came to nothing", remote.node(), e);
        } finally {
            dependencies.hedges().release();
            if (!won) {
                rows.close();
            }
        }
    }

    private synchronized boolean win(Finished finished) {
        if (decided) {
            return false;
        }
        decided = true;
        hedgeWin = finished;
        original.cancel();
        return true;
    }

    private End read(RemoteTask remote, RetryBuffer rows, DeliveredRows soFar) {
        dependencies.tasks().add(remote);
        try {
            return result.read(remote, rows, soFar);
        } finally {
            dependencies.tasks().remove(remote);
        }
    }

    private RemoteTask remoteOn(String node) {
        return new RemoteTask(dependencies.node().peers(), node, task, result.deadline());
    }
}
