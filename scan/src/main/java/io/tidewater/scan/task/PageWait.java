package io.tidewater.scan.task;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.node.Fanout;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Waits for a page of a scan, a view or a search. A busy node may take until the deadline. A frozen one is given up without the
 * controller's word, which may come late or, with no quorum, never.
 */
public final class PageWait {
    private static final long CHECK_MILLIS = 50;

    /** A node that owes a page for this long is pinged, and again as long after each sign of life. */
    private static final long QUIET_MILLIS = 500;

    private static final int MAX_FAILED_PINGS = 2;

    private PageWait() {}

    /** It blocks, and fails with UNAVAILABLE once the node is frozen or no longer {@code running}. */
    public static <T> T await(
            Fanout fanout, String node, CompletableFuture<T> page, Deadline deadline, BooleanSupplier running) {
        for (int failedPings = 0; failedPings < MAX_FAILED_PINGS; ) {
            if (failedPings == 0) {
                // A short deadline must leave time to ask elsewhere.
                pause(page, deadline.atMostMillis(Math.min(QUIET_MILLIS, deadline.remainingMillis() / 8 + 1)), running);
            }
            if (page.isDone() || deadline.hasPassed()) {
                break;
            }
            if (!running.getAsBoolean()) {
                throw stoppedAnswering(node);
            }
            CompletableFuture<?> ping = fanout.ping(node, deadline);
            pause(CompletableFuture.anyOf(page, ping), deadline, running);
            failedPings = ping.isCompletedExceptionally() ? failedPings + 1 : 0;
        }
        if (page.isDone() || deadline.remainingMillis() <= CHECK_MILLIS) {
            return deadline.await(page);
        }
        throw stoppedAnswering(node);
    }

    public static TidewaterException stoppedAnswering(String node) {
        return QueryErrors.of(ErrorCode.UNAVAILABLE, "Node %s stopped answering during the query".formatted(node));
    }

    private static void pause(CompletableFuture<?> until, Deadline limit, BooleanSupplier running) {
        while (!until.isDone() && !limit.hasPassed()) {
            try {
                limit.atMostMillis(CHECK_MILLIS).await(until);
            } catch (TidewaterException e) {
                if (Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                if (!running.getAsBoolean()) {
                    return;
                }
            }
        }
    }
}
