package io.tidewater.reads.mirror;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Whether this node's pulls and questions reach any other. The mirrors' thread owns it. */
final class Contact {
    private static final long LOST_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final NodeWatch watch;
    private @Nullable String lastCalled;
    private volatile long heardNanos = System.nanoTime();
    private volatile boolean hasFailed;

    Contact(NodeWatch watch) {
        this.watch = watch;
    }

    <T> CompletableFuture<T> calling(String node, CompletableFuture<T> call) {
        lastCalled = node;
        call.whenComplete((_, failure) -> {
            if (failure == null) {
                heard();
            } else {
                hasFailed = true;
            }
        });
        return call;
    }

    void heard() {
        heardNanos = System.nanoTime();
        hasFailed = false;
    }

    /** Whether no node has answered for a second since that time, and not just because all are busy. */
    boolean isLost(long sinceNanos, long nowNanos) {
        long silentNanos = Math.min(nowNanos - sinceNanos, nowNanos - heardNanos);
        return (lastCalled == null || hasFailed || watch.isGone(lastCalled, silentNanos, nowNanos))
                && silentNanos >= LOST_NANOS;
    }
}
