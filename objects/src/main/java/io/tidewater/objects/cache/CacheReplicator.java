package io.tidewater.objects.cache;

import io.netty.buffer.ByteBuf;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Rendezvous;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.objects.cache.CacheSpace.Slot;
import io.tidewater.objects.cache.RecentObjects.Copy;
import io.tidewater.spi.node.Codecs;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.BulkPacer;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a second cached copy of {@linkplain RecentObjects recent objects} on the node that would read them if this one were
 * lost, and lets any node's queries read either copy. See journal/second-warm-copy.md.
 */
final class CacheReplicator implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CacheReplicator.class);
    /** A copy travels in small steps, since queries share its connection. */
    private static final int STEP_BLOCKS = (512 << 10) / CachedObject.BLOCK_BYTES;

    private static final long READ_MILLIS = 1_000;
    private static final long COPY_MILLIS = 30_000;
    private static final long PACE_MILLIS = 500;
    private static final int MAX_DISOWNED = 1_024;
    private static final int MAX_OFF_DUTY_ASKED = 2;

    /** Whole blocks of an object. */
    private record Span(String key, long sizeBytes, long offset, int length) {
        static Span whole(String key, long sizeBytes) {
            return new Span(key, sizeBytes, 0, 0);
        }

        void write(ByteBuf out) {
            Codecs.TEXT.encode(key, out);
            out.writeLong(sizeBytes).writeLong(offset).writeInt(length);
        }
    }

    private static final Codec<Span> SPAN =
            Codecs.of(Span::write, in -> new Span(Codecs.TEXT.decode(in), in.readLong(), in.readLong(), in.readInt()));
    /** The answer is empty if the node does not have all the bytes. */
    private static final Method<Span, byte[]> READ =
            new Method<>(380, "cache.read", Method.Lane.BULK, SPAN, Codecs.BYTES);

    private static final Method<Span, Empty> KEEP =
            new Method<>(381, "cache.keep", Method.Lane.BULK, SPAN, Codecs.NOTHING);
    private static final Method<Span, Empty> DROP =
            new Method<>(382, "cache.drop", Method.Lane.BULK, SPAN, Codecs.NOTHING);

    private final Peers peers;
    private final BulkPacer pacer;
    private final ObjectStore store;
    private final CacheSpace space;
    private final BlockFetcher fetcher;
    private final RecentObjects recent = new RecentObjects(Deadline.nowMillis());
    /** A copy that was forgotten may have been damaged, and so may the one on the other node. Guarded by itself. */
    private final SequencedSet<String> disowned = new LinkedHashSet<>();

    private final Threads readers = Threads.platform("cache-serve", 2);
    private final Threads waiters = Threads.virtual("cache-copy");
    private final Task copying;
    private final LongAdder copiedBytes;
    private final LongAdder borrowedBytes;
    private volatile List<String> offDuty = List.of();

    CacheReplicator(NodeContext node, ObjectStore store, CacheSpace space, BlockFetcher fetcher) {
        this.peers = node.peers();
        this.pacer = node.background().pacer();
        this.store = store;
        this.space = space;
        this.fetcher = fetcher;
        copying = node.background().task("Copying recent files", Background.NO_TABLE, waiters, this::copyNext);
        copiedBytes = node.metrics()
                .counter("cache_copied_bytes_total", "Bytes of recent files that another node took a second copy of");
        borrowedBytes = node.metrics()
                .counter("cache_borrowed_bytes_total", "Bytes that queries read from another node's cache");
    }

    /** Until this is called, nothing is sent or served. */
    void serve() {
        peers.serve(READ, (span, _) -> readers.supply(() -> readLocally(span)));
        peers.serve(KEEP, (span, writer) -> waiters.supply(() -> keep(span, writer)));
        peers.serve(
                DROP,
                (span, _) -> waiters.supply(() -> {
                    forget(span.key(), span.sizeBytes());
                    return Empty.VALUE;
                }));
    }

    void setOthers(List<String> nodes) {
        if (recent.setOthers(nodes)) {
            copying.wake();
        }
    }

    /** Takes the other nodes that run, but get no queries or new copies for now. */
    void setOffDuty(List<String> nodes) {
        offDuty = nodes;
    }

    void noteWritten(String key, long sizeBytes) {
        recent.add(key, sizeBytes, true, Deadline.nowMillis());
        copying.wakeAfter(RecentObjects.UNREAD_DELAY_MILLIS);
    }

    void noteRead(String key) {
        if (recent.noteRead(key)) {
            copying.wake();
        }
    }

    /** Gives up both copies. */
    void forget(String key, long sizeBytes) {
        synchronized (disowned) {
            disowned.addLast(key);
            if (disowned.size() > MAX_DISOWNED) {
                disowned.removeFirst();
            }
        }
        space.forget(key, sizeBytes);
        String standby = recent.remove(key);
        if (standby != null) {
            peers.send(standby, DROP, Span.whole(key, sizeBytes));
        }
    }

    /** Whole blocks from another node's cache, or null. */
    byte @Nullable [] borrow(String key, long sizeBytes, long offset, int length, Deadline deadline) {
        synchronized (disowned) {
            if (disowned.contains(key)) {
                return null;
            }
        }
        for (String holder : lendersOf(key)) {
            try {
                byte[] bytes = readFrom(holder, new Span(key, sizeBytes, offset, length), deadline);
                borrowedBytes.add(length);
                return bytes;
            } catch (TidewaterException e) {
                LOG.trace("Node {} gave nothing of {}", holder, key, e);
            }
        }
        return null;
    }

    @Override
    public void close() {
        copying.close();
        waiters.close();
        readers.close();
    }

    /** A node that is cold or slow is still quicker than a store that is slow or down. */
    private List<String> lendersOf(String key) {
        Stream<String> last =
                offDuty.stream().sorted(Rendezvous.orderFor(key)).limit(store.isSlow() ? MAX_OFF_DUTY_ASKED : 0);
        return Stream.concat(recent.holdersOf(key).stream(), last).toList();
    }

    private long copyNext() {
        Copy copy = recent.next(store.isSlow(), Deadline.nowMillis());
        if (copy == null) {
            return recent.hasWork() ? PACE_MILLIS : Task.SLEEP;
        }
        Span whole = Span.whole(copy.key(), copy.sizeBytes());
        long startNanos = System.nanoTime();
        try {
            Deadline.afterMillis(COPY_MILLIS).await(peers.call(copy.standby(), KEEP, whole, COPY_MILLIS));
            copiedBytes.add(copy.sizeBytes());
            if (!recent.copied(copy)) {
                peers.send(copy.standby(), DROP, whole);
            }
            pacer.giveWay(System.nanoTime() - startNanos);
            return 0;
        } catch (TidewaterException e) {
            LOG.debug("Node {} took no copy of {}", copy.standby(), copy.key(), e);
            recent.failed(copy, Deadline.nowMillis());
            return PACE_MILLIS;
        }
    }

    private Empty keep(Span whole, String writer) {
        Deadline deadline = Deadline.afterMillis(COPY_MILLIS);
        recent.add(whole.key(), whole.sizeBytes(), false, Deadline.nowMillis());
        Slot slot = space.lease(whole.key(), whole.sizeBytes());
        try {
            BlockFetcher.Source source = (offset, length) ->
                    readFrom(writer, new Span(whole.key(), whole.sizeBytes(), offset, length), deadline);
            BlockFetcher.Demand demand = new BlockFetcher.Demand(
                    whole.key(), slot, ObjectStore.Priority.BACKLOG, deadline, source, () -> {});
            int count = Math.toIntExact(Math.ceilDiv(whole.sizeBytes(), CachedObject.BLOCK_BYTES));
            for (int first = 0; first < count; first += STEP_BLOCKS) {
                BitSet blocks = new BitSet();
                blocks.set(first, Math.min(count, first + STEP_BLOCKS));
                fetcher.ensure(demand, blocks);
            }
            return Empty.VALUE;
        } finally {
            space.release(slot);
        }
    }

    private byte[] readFrom(String node, Span span, Deadline deadline) {
        CompletableFuture<byte[]> answer = peers.call(node, READ, span, READ_MILLIS);
        byte[] bytes = deadline.await(answer);
        if (bytes.length != span.length()) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE, "Node %s has no copy of %s".formatted(node, span.key()));
        }
        return bytes;
    }

    private byte[] readLocally(Span span) {
        // A restart forgets which of the cached objects are recent.
        if (!recent.contains(span.key()) && !store.isSlow()) {
            return new byte[0];
        }
        Slot slot = space.lease(span.key(), span.sizeBytes());
        try {
            return slot.object().readVerified(span.offset(), span.length());
        } finally {
            space.release(slot);
        }
    }
}
