package io.tidewater.reads.mirror;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.reads.mirror.LoadProtocol.Plan;
import io.tidewater.reads.mirror.LoadProtocol.Receipt;
import io.tidewater.reads.mirror.LoadProtocol.RowChunk;
import io.tidewater.reads.mirror.LoadProtocol.Share;
import io.tidewater.reads.rows.EntryExtractor;
import io.tidewater.reads.rows.RowLayout;
import io.tidewater.reads.rows.RowsByKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part in a scan. It hands each row that it scans to that row's shard, and has its own shard's rows once every owner in
 * the plan has sent its last. Any thread may call.
 */
final class LoadExchange {
    /** So many entries are divided and sent at a time, which bounds what is under way. */
    private static final int STEP_BYTES = 1 << 20;

    private static final byte[] NO_ENTRIES = new byte[0];

    /** Failing it gives the mirror up. The scan goes on while others want its rows. */
    final CompletableFuture<RowsByKey> loaded = new CompletableFuture<>();

    private final Plan plan;
    private final RowLayout layout;
    private final int shard;
    private final BiFunction<String, RowChunk, CompletableFuture<Receipt>> post;
    private final RowsByKey rows;

    /** The nodes that have yet to send their last chunk, by shard. */
    private final Map<Integer, String> awaited = new ConcurrentHashMap<>();

    /** For the scanning thread: those that still take rows, and the receipt for the chunk that each was last sent. */
    private final Map<Share, CompletableFuture<Receipt>> takers = new HashMap<>();

    private volatile long sizeBytes;

    LoadExchange(Plan plan, RowLayout layout, BiFunction<String, RowChunk, CompletableFuture<Receipt>> post) {
        this.plan = plan;
        this.layout = layout;
        this.post = post;
        shard = layout.subject().shard();
        rows = new RowsByKey(layout);
        for (Share share : plan.shares()) {
            awaited.put(share.shard(), share.node());
            takers.put(share, CompletableFuture.completedFuture(Receipt.TAKEN));
        }
    }

    long sizeBytes() {
        return sizeBytes;
    }

    /** Runs a scan, which gives the entries of all shards to its argument, and blocks until those have been handed out. */
    void scatter(Consumer<Consumer<Bytes>> scan) {
        Bytes pending = new Bytes();
        Problem failure = null;
        try {
            send(pending);
            scan.accept(entries -> {
                pending.write(entries.array, 0, entries.at);
                if (pending.at >= STEP_BYTES || plan.shares().size() == 1) {
                    send(pending);
                }
            });
            send(pending);
        } catch (RuntimeException e) {
            failure = TidewaterException.from(e).problem();
            loaded.completeExceptionally(e);
        }
        send(_ -> NO_ENTRIES, true, failure);
        takers.values().forEach(CompletableFuture::join);
    }

    synchronized Receipt receive(RowChunk chunk) {
        try {
            if (chunk.failure() != null) {
                throw chunk.failure().toException();
            }
            if (!loaded.isDone()) {
                rows.add(chunk.entries(), chunk.entries().length, RowsByKey.PARTS);
                sizeBytes = rows.sizeBytes();
                if (chunk.isLast() && awaited.remove(chunk.fromShard()) != null && awaited.isEmpty()) {
                    loaded.complete(rows);
                }
            }
        } catch (RuntimeException e) {
            loaded.completeExceptionally(e);
        }
        return loaded.isCompletedExceptionally() ? Receipt.NOT_WANTED : Receipt.TAKEN;
    }

    /** Finds out whether those that it waits for are still at work. */
    void probe() {
        awaited.forEach((other, node) -> deliver(node, new RowChunk(plan.id(), shard, other, NO_ENTRIES, false, null)));
    }

    private void send(Bytes entries) {
        List<byte[]> byShard =
                EntryExtractor.divide(layout, entries, layout.subject().shardCount());
        entries.at = 0;
        send(byShard::get, false, null);
        if (loaded.isDone() && takers.values().stream().noneMatch(receipt -> receipt.join() == Receipt.TAKEN)) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "No mirror wants the scan's rows");
        }
    }

    private void send(IntFunction<byte[]> byShard, boolean isLast, @Nullable Problem failure) {
        takers.values().removeIf(receipt -> receipt.join() != Receipt.TAKEN);
        takers.replaceAll((to, _) -> deliver(
                to.node(), new RowChunk(plan.id(), shard, to.shard(), byShard.apply(to.shard()), isLast, failure)));
    }

    private CompletableFuture<Receipt> deliver(String node, RowChunk chunk) {
        if (chunk.toShard() == shard) {
            return CompletableFuture.completedFuture(receive(chunk));
        }
        return post.apply(node, chunk).exceptionally(_ -> Receipt.UNKNOWN).thenApply(receipt -> {
            if (receipt == Receipt.UNKNOWN && awaited.containsKey(chunk.toShard())) {
                loaded.completeExceptionally(
                        new TidewaterException(ErrorCode.UNAVAILABLE, "Node %s has left the scan".formatted(node)));
            }
            return receipt;
        });
    }
}
