package io.tidewater.lake.upkeep;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A node's upkeep that may yet put what it has read of a table into the store. It outlasts a term as committer. Any thread may call. */
public final class RunningWrites {
    private final Queue<CompletableFuture<?>> running = new ConcurrentLinkedQueue<>();

    void add(CompletableFuture<?> work) {
        CompletableFuture<?> ended = work.handle((_, _) -> this);
        running.add(ended);
        var _ = ended.thenRun(() -> running.removeIf(CompletableFuture::isDone));
    }

    /** Completes when the work that is running now has ended, well or not. */
    public CompletableFuture<?> whenEnded() {
        return CompletableFuture.allOf(running.toArray(CompletableFuture<?>[]::new));
    }
}
