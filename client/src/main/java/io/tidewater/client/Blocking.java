package io.tidewater.client;

import io.netty.util.internal.ThreadExecutorMap;
import io.tidewater.core.Deadline;
import java.util.concurrent.CompletableFuture;

/** The client's blocking calls wait here. */
final class Blocking {
    private Blocking() {}

    /** Waits for a future that has its own timeout, and throws its failure as it is. */
    static <T> T await(CompletableFuture<T> future) {
        if (!future.isDone()) {
            requireOwnThread();
        }
        return Deadline.awaitWithoutLimit(future);
    }

    /** An event loop that waited for an answer would never read it. */
    static void requireOwnThread() {
        if (ThreadExecutorMap.currentExecutor() != null) {
            throw new IllegalStateException(
                    "This call would block a network thread; make it from your own thread or an async callback");
        }
    }
}
