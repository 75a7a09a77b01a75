package io.tidewater.query.scan;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.query.engine.BatchQueue;
import io.tidewater.query.scan.ScanProtocol.Page;
import io.tidewater.query.scan.ScanProtocol.Task;
import io.tidewater.spi.node.Peers;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A coordinator's end of one task. */
final class RemoteTask {
    private final Peers peers;
    private final String node;
    private final Task task;
    private final Deadline deadline;
    private @Nullable CompletableFuture<Page> awaited;
    private @Nullable TidewaterException failure;

    RemoteTask(Peers peers, String node, Task task, Deadline deadline) {
        this.peers = peers;
        this.node = node;
        this.task = task;
        this.deadline = deadline;
    }

    String node() {
        return node;
    }

    /** Blocks until the last page has been passed on. */
    ScanProtocol.End read(Consumer<Page> pages) {
        try {
            Page page = Patience.await(peers, node, ask(true), deadline, () -> true);
            while (true) {
                // The worker fills the next page while this one is passed on, so there is no need to ask ahead.
                pages.accept(page);
                if (page.end() != null) {
                    return page.end();
                }
                page = deadline.await(ask(false));
            }
        } catch (RuntimeException e) {
            cancel();
            throw e;
        }
    }

    void cancel() {
        fail(BatchQueue.cancelled());
    }

    /** For a node that has gone silent, whose answer would otherwise be awaited until the deadline. */
    void abandon() {
        fail(Patience.silenceOf(node));
    }

    private synchronized CompletableFuture<Page> ask(boolean first) {
        if (failure != null) {
            throw failure;
        }
        long timeoutMillis = Math.max(1, deadline.remainingMillis());
        awaited = (first
                        ? peers.call(node, ScanProtocol.START, task, timeoutMillis)
                        : peers.call(node, ScanProtocol.NEXT, task.id(), timeoutMillis))
                .copy();
        return awaited;
    }

    private synchronized void fail(TidewaterException cause) {
        if (failure == null) {
            failure = cause;
            if (awaited != null) {
                awaited.completeExceptionally(cause);
                peers.send(node, ScanProtocol.CANCEL, task.id());
            }
        }
    }
}
