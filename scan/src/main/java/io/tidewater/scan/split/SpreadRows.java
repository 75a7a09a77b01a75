package io.tidewater.scan.split;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.split.PartProtocol.Claim;
import io.tidewater.scan.split.PartProtocol.Grant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A statement's result that its parts write where they compute it. While it is small, the parts send their rows here instead, and
 * nobody needs to know where a large one would go. A statement without parts leaves this empty. Any thread may call.
 */
public final class SpreadRows {
    private final CompletableFuture<byte[]> destination = new CompletableFuture<>();
    private final CompletableFuture<Boolean> isLarge = new CompletableFuture<>();

    // Guarded by this.
    private final RowNumbers numbers = new RowNumbers();
    private final Map<Long, byte[]> unconfirmed = new HashMap<>();
    /** With the room that each has taken. */
    private final Map<Long, Long> running = new HashMap<>();

    private final List<byte[]> reports = new ArrayList<>();
    private long roomBytes;
    private int freeBytes;
    private boolean hasParts;
    private boolean isUndone;
    private boolean canUndo = true;

    /**
     * @param roomBytes how many the parts may send here in all
     * @param freeBytes what each row has beside its values, which takes no room
     */
    public synchronized void leaveRoom(long roomBytes, int freeBytes) {
        this.roomBytes = roomBytes;
        this.freeBytes = freeBytes;
    }

    /**
     * Tells the parts where to write.
     *
     * @param canUndo whether what a failed run has written can be left out. Otherwise it fails the statement
     */
    public void aim(byte[] at, boolean canUndo) {
        synchronized (this) {
            this.canUndo = canUndo;
        }
        destination.complete(at);
    }

    /** Completes once a part needs the destination, or with false once none will. The statement must have started. */
    public synchronized CompletableFuture<Boolean> isLarge() {
        return hasParts ? isLarge.copy() : CompletableFuture.completedFuture(false);
    }

    /** Whether another plan may give all the rows again, after the parts have failed. */
    public synchronized boolean mayStartOver() {
        return canUndo || numbers.end() == 0;
    }

    /** How many numbers the parts have used. It is final once the statement has given a row or its end. */
    public synchronized long count() {
        return isUndone ? 0 : numbers.end();
    }

    /** One from each part that has written, which are final likewise. */
    public synchronized List<byte[]> reports() {
        return isUndone ? List.of() : List.copyOf(reports);
    }

    /** The rows that the parts send, which come only once all the parts have ended. */
    BatchStream gather(SplitResult parts, Engine engine, Runnable onEnd) {
        synchronized (this) {
            hasParts = true;
        }
        CompletableFuture<Engine.Spool> sent =
                CompletableFuture.supplyAsync(() -> engine.materialize(parts), Thread::startVirtualThread);
        CompletableFuture<BatchStream> rows = sent.thenApply(spool -> {
                    requireNoGap();
                    return spool.read();
                })
                .whenComplete((_, failure) -> {
                    end(failure != null);
                    onEnd.run();
                });
        return new BatchStream() {
            @Override
            public List<ResultColumn> columns() {
                return parts.columns();
            }

            @Override
            public @Nullable ColumnBatch next() {
                return Deadline.awaitWithoutLimit(rows).next();
            }

            @Override
            public void close() {
                parts.close();
                sent.thenAccept(Engine.Spool::close);
            }
        };
    }

    synchronized void begun(long runId) {
        running.put(runId, 0L);
    }

    synchronized CompletableFuture<Grant> claim(Claim claim) {
        if (!running.containsKey(claim.runId())) {
            return CompletableFuture.failedFuture(PartProtocol.unwanted());
        }
        if (claim.report() != null) {
            unconfirmed.put(claim.runId(), claim.report());
        }
        if (claim.count() > 0) {
            return CompletableFuture.completedFuture(
                    new Grant(false, null, numbers.draw(claim.runId(), claim.count())));
        }
        long bytes = Math.max(0, claim.heldBytes() - claim.heldRows() * freeBytes);
        running.merge(claim.runId(), bytes, Long::sum);
        roomBytes -= bytes;
        if ((roomBytes >= 0 && !isLarge.isDone()) || claim.report() != null) {
            return CompletableFuture.completedFuture(new Grant(false, null, List.of()));
        }
        isLarge.complete(true);
        return destination
                .thenApply(at -> new Grant(false, at, List.of()))
                .completeOnTimeout(new Grant(true, null, List.of()), PartProtocol.POLL_MILLIS, TimeUnit.MILLISECONDS);
    }

    synchronized void finished(long runId) {
        running.remove(runId);
        numbers.keep(runId);
        Optional.ofNullable(unconfirmed.remove(runId)).ifPresent(reports::add);
    }

    /** Returns whether its part may run again. */
    synchronized boolean lost(long runId) {
        roomBytes += Objects.requireNonNullElse(running.remove(runId), 0L);
        unconfirmed.remove(runId);
        return !numbers.takeBack(runId) || canUndo;
    }

    /** A sum of floats can decide a condition the other way when its part runs again. */
    private synchronized void requireNoGap() {
        if (numbers.hasGap()) {
            throw QueryErrors.of(
                    ErrorCode.UNAVAILABLE, "A part of the statement was lost, and gave fewer rows when it ran again");
        }
    }

    private synchronized void end(boolean hasFailed) {
        isUndone = hasFailed;
        running.clear();
        isLarge.complete(false);
    }
}
