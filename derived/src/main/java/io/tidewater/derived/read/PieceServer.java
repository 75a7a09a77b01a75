package io.tidewater.derived.read;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.derived.build.Derivation;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.node.StageThreads;
import io.tidewater.derived.store.SavedPieces;
import io.tidewater.derived.store.StageId;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.node.Peers;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Answers the {@link ReadProtocol}. A read that its coordinator abandons ends at its deadline. */
public final class PieceServer {
    private static final int MAX_READS = 512;

    private record Read(PieceCursor cursor, Future<?> expiry) {}

    private final StageDependencies parts;
    private final Function<StageId, Derivation> stages;
    private final SavedPieces saved;
    private final StageThreads workers;
    private final Semaphore admitted = new Semaphore(MAX_READS);
    private final Map<Long, Read> reads = new ConcurrentHashMap<>();
    private final AtomicLong lastCursor;

    public PieceServer(
            StageDependencies parts, Function<StageId, Derivation> stages, SavedPieces saved, StageThreads workers) {
        this.parts = parts;
        this.stages = stages;
        this.saved = saved;
        this.workers = workers;
        // Counting on from the run's ID keeps a cursor of an earlier run from naming someone else's read.
        this.lastCursor = new AtomicLong(parts.node().runId() >>> 2);
    }

    public void serve() {
        Peers peers = parts.node().peers();
        peers.fanout().serve(ReadProtocol.OPEN, (plan, share, _) -> {
            if (!admitted.tryAcquire()) {
                return CompletableFuture.failedFuture(
                        QueryErrors.overloaded("Too many reads of views and indexes at once"));
            }
            return CompletableFuture.supplyAsync(() -> open(plan, share), workers.pool());
        });
        peers.serve(
                ReadProtocol.NEXT,
                (cursor, _) -> CompletableFuture.supplyAsync(() -> next(cursor.id()), workers.pool()));
        peers.serve(
                ReadProtocol.CLOSE,
                (cursor, _) -> CompletableFuture.runAsync(() -> end(cursor.id()), workers.pool())
                        .thenApply(_ -> Empty.VALUE));
    }

    private ReadProtocol.Opened open(ReadProtocol.Plan plan, ReadProtocol.Share share) {
        PieceCursor cursor = null;
        boolean kept = false;
        try {
            Derivation stage = stages.apply(plan.stage());
            cursor = new PieceCursor(stage, parts, saved, plan, share);
            long id = lastCursor.incrementAndGet();
            ReadProtocol.Opened opened = cursor.begin(id);
            if (opened.first() != null && opened.first().cursor() != ReadProtocol.NO_MORE) {
                long delayNanos = TimeUnit.MILLISECONDS.toNanos(plan.timeoutMillis());
                keep(id, cursor, delayNanos);
                kept = true;
            }
            return opened;
        } finally {
            if (!kept) {
                admitted.release();
                if (cursor != null) {
                    cursor.close();
                }
            }
        }
    }

    private void keep(long id, PieceCursor cursor, long delayNanos) {
        // Made inside the map's lock, so that even an expiry that is already due finds the read.
        reads.computeIfAbsent(id, _ -> new Read(cursor, workers.runAfter(delayNanos, () -> end(id))));
    }

    private ReadProtocol.Page next(long id) {
        Read read = reads.get(id);
        if (read == null) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "A read of a view or index was cut off");
        }
        boolean more = false;
        try {
            ReadProtocol.Page page = read.cursor.next(id);
            more = page.cursor() != ReadProtocol.NO_MORE;
            return page;
        } finally {
            if (!more) {
                end(id);
            }
        }
    }

    private void end(long id) {
        Read read = reads.remove(id);
        if (read != null) {
            read.expiry.cancel(false);
            read.cursor.close();
            admitted.release();
        }
    }
}
