package io.tidewater.scan.engine;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One page of rows in an {@link OutputBuffer}, on the heap or on disk. It can be passed on without being read. Any
 * thread may call.
 */
public final class BufferedPage implements AutoCloseable {
    /** Rows come back from disk in batches of about this size, so a reader that stops holds little. */
    static final int SLICE_BYTES = 256 << 10;

    private final long sizeBytes;
    private final Queue<ColumnBatch> onHeap = new ArrayDeque<>();
    private final @Nullable LongConsumer giveBack;
    private final Engine.@Nullable Spool spool;
    private final Queue<Integer> spooledSizes = new ArrayDeque<>();
    private @Nullable BatchStream spooled;
    private boolean closed;

    private BufferedPage(List<ColumnBatch> page, @Nullable LongConsumer giveBack, Engine.@Nullable Spool spool) {
        this.sizeBytes = sizeOf(page);
        this.giveBack = giveBack;
        this.spool = spool;
    }

    /** @param giveBack is told the page's size when it is closed; null if no budget had room for it */
    static BufferedPage onHeap(List<ColumnBatch> page, @Nullable LongConsumer giveBack) {
        BufferedPage bufferedPage = new BufferedPage(page, giveBack, null);
        bufferedPage.onHeap.addAll(page);
        return bufferedPage;
    }

    /** Null if the spill folder has no room. The spool is the page's either way. */
    static @Nullable BufferedPage onDisk(List<ColumnBatch> page, Engine.Spool spool) {
        BufferedPage bufferedPage = new BufferedPage(page, null, spool);
        if (page.stream().allMatch(batch -> bufferedPage.spill(spool, batch))) {
            return bufferedPage;
        }
        bufferedPage.close();
        return null;
    }

    static long sizeOf(List<ColumnBatch> page) {
        return page.stream().mapToLong(ColumnBatch::sizeBytes).sum();
    }

    public long sizeBytes() {
        return sizeBytes;
    }

    /** Whether some budget counts it, so that it may wait for long. */
    public boolean isCounted() {
        return giveBack != null || spool != null;
    }

    synchronized boolean hasNext() {
        return !onHeap.isEmpty() || !spooledSizes.isEmpty();
    }

    /** The heap that the next batch will take beyond what is counted already. */
    synchronized int uncountedBytesOfNext() {
        if (spool != null) {
            return spooledSizes.isEmpty() ? 0 : spooledSizes.element();
        }
        return giveBack != null || onHeap.isEmpty() ? 0 : onHeap.element().sizeBytes();
    }

    synchronized ColumnBatch next() {
        if (closed) {
            throw QueryErrors.cancelled();
        }
        if (spool == null) {
            return onHeap.remove();
        }
        if (spooled == null) {
            spooled = spool.read();
        }
        spooledSizes.remove();
        return Objects.requireNonNull(spooled.next());
    }

    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        onHeap.clear();
        if (giveBack != null) {
            giveBack.accept(sizeBytes);
        }
        try (Engine.Spool _ = spool;
                BatchStream _ = spooled) {
            spooled = null;
        } catch (TidewaterException _) {
            // The file stays until the node starts again, and is no reason to fail its reader.
        }
    }

    private boolean spill(Engine.Spool into, ColumnBatch batch) {
        try {
            return Results.slices(batch, SLICE_BYTES).allMatch(slice -> {
                spooledSizes.add(slice.sizeBytes());
                return into.add(slice);
            });
        } catch (TidewaterException e) {
            // A full disk costs only the chance to run the work again, and to run ahead of the reader.
            return false;
        }
    }
}
