package io.tidewater.objects.cache;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.objects.cache.CacheSpace.Slot;
import io.tidewater.objects.cache.CachedObject.Run;
import io.tidewater.objects.cache.CachedObject.Work;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.objects.ObjectStore.Priority;
import io.tidewater.spi.task.BulkPacer;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes an object's blocks trusted. Runs go in parallel, within a budget of heap, and no block is fetched twice. */
final class BlockFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(BlockFetcher.class);
    /** Readers that each hold leases and wait for more room would wait for each other for ever. */
    private static final long ROOM_WAIT_MILLIS = 2_000;

    private static final long RETRY_HINT_MILLIS = 1_000;

    /** Gives exactly the bytes asked for, or throws. */
    interface Source {
        byte[] read(long offset, int length);
    }

    /** @param beforeWaiting runs before the caller waits for bytes from elsewhere, and may throw */
    record Demand(String key, Slot slot, Priority priority, Deadline deadline, Source source, Runnable beforeWaiting) {}

    private final ObjectStore store;
    private final CacheSpace space;
    private final BulkPacer pacer;
    private final Writeback writeback;
    private final long trustNanos;
    private final Semaphore urgentHeap;
    private final Semaphore otherHeap;
    private final LongAdder damaged;

    BlockFetcher(
            ObjectStore store,
            CacheSpace space,
            long heapBytes,
            long trustMillis,
            BulkPacer pacer,
            Writeback writeback,
            Metrics metrics) {
        this.writeback = writeback;
        this.pacer = pacer;
        this.store = store;
        this.space = space;
        this.trustNanos = TimeUnit.MILLISECONDS.toNanos(trustMillis);
        // Two budgets, so that a compaction held back by the store's policy cannot hold a query's memory.
        urgentHeap = new Semaphore(Math.clamp(heapBytes * 3 / 4, CachedObject.MAX_RUN_BYTES, 1 << 30), true);
        otherHeap = new Semaphore(Math.clamp(heapBytes / 4, CachedObject.MAX_RUN_BYTES, 1 << 30), true);
        damaged = metrics.counter("cache_damaged_bytes_total", "Cached bytes that failed their checksum");
    }

    void ensure(Demand demand, BitSet blocks) {
        CachedObject object = demand.slot().object();
        // One moment for the whole call, so that trust cannot age out between its rounds.
        long nowNanos = System.nanoTime();
        while (true) {
            Work work;
            try {
                work = object.claim(blocks, nowNanos, trustNanos);
            } catch (IOException e) {
                throw diskFailure(e);
            }
            if (work.isEmpty()) {
                return;
            }
            for (Run run : work.own()) {
                // The run holds a lease of its own, since it may outlast a caller that has given up.
                space.retain(demand.slot());
                Thread.startVirtualThread(() -> carryOut(demand, run));
            }
            if (!Stream.concat(work.own().stream(), work.others().stream()).allMatch(Run::stored)) {
                demand.beforeWaiting().run();
            }
            work.own().forEach(run -> await(demand, run.done()));
            // Another's run may have failed for its own deadline. The next round then claims its blocks.
            work.others().forEach(run -> await(demand, run.done().exceptionally(_ -> null)));
        }
    }

    private void carryOut(Demand demand, Run run) {
        try {
            try {
                if (run.stored()) {
                    verify(demand, run);
                } else {
                    fetch(demand, run);
                }
            } finally {
                demand.slot().object().finish(run);
                space.release(demand.slot());
            }
            run.done().complete(null);
        } catch (IOException e) {
            run.done().completeExceptionally(diskFailure(e));
        } catch (InterruptedException | RuntimeException e) {
            run.done().completeExceptionally(e);
        }
    }

    private void verify(Demand demand, Run run) {
        long lostBytes = demand.slot().object().verify(run);
        if (lostBytes > 0) {
            LOG.warn("{} cached bytes of {} are damaged, and will be fetched again", lostBytes, demand.key());
            damaged.add(lostBytes);
            space.refund(demand.slot(), lostBytes);
        }
    }

    private void fetch(Demand demand, Run run) throws IOException, InterruptedException {
        CachedObject object = demand.slot().object();
        int length = object.lengthOf(run.first(), run.end());
        Semaphore heap = demand.priority() == Priority.URGENT ? urgentHeap : otherHeap;
        boolean isBulk = demand.priority() != Priority.URGENT && length == CachedObject.MAX_RUN_BYTES;
        acquire(heap, length, demand);
        try {
            // Room is made after the download, so that reads which fail in an outage evict nothing.
            keep(demand, run, demand.source().read(object.offsetOf(run.first()), length));
            if (isBulk) {
                pacer.awaitTurn(length);
                object.writeOut();
            } else if (run.end() > Writeback.MIN_BYTES / CachedObject.BLOCK_BYTES) {
                writeback.add(object.path(), object.offsetOf(run.first()), length, Deadline.nowMillis());
            }
        } finally {
            heap.release(length);
        }
    }

    private void keep(Demand demand, Run run, byte[] bytes) throws IOException, InterruptedException {
        if (!space.reserve(demand.slot(), bytes.length, demand.deadline().atMostMillis(ROOM_WAIT_MILLIS))) {
            throw transientFailure(
                    ErrorCode.OVERLOADED,
                    "The file cache has no room for %s: its disk is full, or files in use fill cache.max_bytes (%s)"
                            .formatted(demand.key(), space.maxBytes()));
        }
        try {
            demand.slot().object().store(run, bytes);
        } catch (IOException e) {
            space.refund(demand.slot(), bytes.length);
            throw e;
        }
    }

    /** Those who queue here in an outage fail with the ones ahead of them, not one after another. */
    private void acquire(Semaphore heap, int bytes, Demand demand) throws InterruptedException {
        while (!heap.tryAcquire(bytes, Math.min(demand.deadline().remainingMillis(), 1_000), TimeUnit.MILLISECONDS)) {
            if (demand.deadline().hasPassed() || store.isKnownDown()) {
                throw tooSlow(demand);
            }
        }
    }

    private static void await(Demand demand, CompletableFuture<Void> done) {
        try {
            demand.deadline().await(done);
        } catch (TidewaterException e) {
            throw e.code() == ErrorCode.TIMEOUT ? tooSlow(demand) : e;
        }
    }

    private static TidewaterException tooSlow(Demand demand) {
        return transientFailure(ErrorCode.UNAVAILABLE, "The object store did not deliver " + demand.key() + " in time");
    }

    private static TidewaterException diskFailure(IOException cause) {
        return transientFailure(ErrorCode.UNAVAILABLE, "The file cache cannot use its disk: " + cause);
    }

    private static TidewaterException transientFailure(ErrorCode code, String message) {
        return Problem.of(code, message).withRetryAfterMillis(RETRY_HINT_MILLIS).toException();
    }
}
