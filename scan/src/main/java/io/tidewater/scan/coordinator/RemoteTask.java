package io.tidewater.scan.coordinator;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.task.PageWait;
import io.tidewater.scan.task.ScanProtocol;
import io.tidewater.scan.task.ScanProtocol.Order;
import io.tidewater.scan.task.ScanProtocol.Page;
import io.tidewater.scan.task.ScanProtocol.RunId;
import io.tidewater.scan.task.ScanProtocol.Share;
import io.tidewater.scan.task.ScanProtocol.Started;
import io.tidewater.scan.task.ScanProtocol.Task;
import io.tidewater.spi.node.Peers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A coordinator's end of one task. Its first page comes through the fan-out, and any others straight from its node. */
final class RemoteTask {
    private static final long CANCEL_MILLIS = 10_000;

    private record Run(long number, boolean isOnePage) {}

    private final Peers peers;
    private final String node;
    private final Task task;
    private final Deadline deadline;
    private final long startNanos = System.nanoTime();
    private final CompletableFuture<Run> started = new CompletableFuture<>();

    /** A scan keeps its tasks while it waits for its reader, so they keep no page that has been passed on. */
    private final AtomicReference<@Nullable Page> firstPage = new AtomicReference<>();

    // Guarded by this.
    private boolean sent;
    private @Nullable CompletableFuture<Page> awaited;
    private volatile @Nullable TidewaterException failure;

    RemoteTask(Peers peers, String node, Task task, Deadline deadline) {
        this.peers = peers;
        this.node = node;
        this.task = task;
        this.deadline = deadline;
    }

    /** Starts tasks with one question. They must be for different nodes, and have the same job and filter for files. */
    static void startTogether(List<RemoteTask> tasks) {
        if (tasks.isEmpty()) {
            return;
        }
        RemoteTask first = tasks.getFirst();
        Map<String, Share> shares = HashMap.newHashMap(tasks.size());
        tasks.forEach(one -> shares.put(one.node, new Share(one.task.id(), one.task.hot(), one.task.files())));
        Order order = new Order(first.task.job(), first.task.fileFilter(), first.task.timeoutMillis());
        var answers = first.peers.fanout().ask(ScanProtocol.START, order, shares, first.deadline);
        tasks.forEach(one -> one.follow(Objects.requireNonNull(answers.get(one.node))));
    }

    String node() {
        return node;
    }

    long elapsedMicros() {
        return (System.nanoTime() - startNanos) / 1_000;
    }

    /** Runs the action once the first page has come, or the task has failed. */
    void whenStarted(Runnable action) {
        started.whenComplete((_, _) -> action.run());
    }

    /** Whether it has failed or given all its rows at once, so that {@link #read} will not wait for its node. */
    boolean isOver() {
        return started.isDone()
                && (started.isCompletedExceptionally() || started.resultNow().isOnePage());
    }

    /** Starts it unless that has been done, and blocks until the last page has been passed on. */
    ScanProtocol.End read(Consumer<Page> pages) {
        if (isUnsent()) {
            startTogether(List.of(this));
        }
        Run run = deadline.await(started);
        Page page = Objects.requireNonNull(firstPage.getAndSet(null));
        while (true) {
            // The worker fills the next page while this one is passed on, so there is no need to ask ahead.
            pages.accept(page);
            if (page.end() != null) {
                return page.end();
            }
            page = PageWait.await(peers.fanout(), node, next(new RunId(task.id(), run.number())), deadline, () -> true);
            forgetAwaited();
        }
    }

    /** Throws if it has been given up. It takes no lock. */
    void check() {
        TidewaterException cause = failure;
        if (cause != null) {
            throw cause;
        }
    }

    void cancel() {
        fail(QueryErrors.cancelled());
    }

    /** For a node that is down, whose next page would otherwise be awaited until the deadline. */
    void abandon() {
        fail(PageWait.stoppedAnswering(node));
    }

    private synchronized boolean isUnsent() {
        return !sent && failure == null;
    }

    private synchronized void follow(CompletableFuture<Started> answer) {
        sent = true;
        if (failure != null) {
            stopWorker();
        }
        answer.whenComplete((run, cause) -> {
            if (cause == null) {
                firstPage.set(run.first());
                started.complete(new Run(run.runNumber(), run.first().end() != null));
            } else {
                started.completeExceptionally(cause);
            }
        });
    }

    private synchronized CompletableFuture<Page> next(RunId run) {
        check();
        awaited = peers.call(node, ScanProtocol.NEXT, run, Math.max(1, deadline.remainingMillis()))
                .copy();
        return awaited;
    }

    private synchronized void forgetAwaited() {
        awaited = null;
    }

    private synchronized void fail(TidewaterException cause) {
        if (failure == null) {
            failure = cause;
            boolean ended = isOver() && !started.isCompletedExceptionally();
            started.completeExceptionally(cause);
            if (awaited != null) {
                awaited.completeExceptionally(cause);
            }
            if (sent && !ended) {
                stopWorker();
            }
        }
    }

    private void stopWorker() {
        var _ = peers.fanout()
                .ask(ScanProtocol.CANCEL, Empty.VALUE, node, task.id().value(), Deadline.afterMillis(CANCEL_MILLIS));
    }
}
