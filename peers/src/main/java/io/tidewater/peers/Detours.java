package io.tidewater.peers;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TokenBucket;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.node.Codecs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Takes calls through a third node while the link to their receiver is broken. Each call still travels once, by one way, so
 * its outcome means what it always does. A direct way is checked only while it is in use, and a detour until it ends. Any thread may call.
 */
final class Detours {
    /** A way that has brought no answer for this long is probed, and a probe gets as long. */
    private static final long CHECK_MILLIS = 1_000;

    private static final int RELAYS_TRIED = 3;

    /** A caller that is short of CPU finds all its links silent at once, and each search opens connections to its relays. */
    static final int SEARCHES_PER_SECOND = 16;

    private static final Executor LATER = CompletableFuture.delayedExecutor(CHECK_MILLIS, TimeUnit.MILLISECONDS);

    /** The direct connections. */
    interface Links {
        <Q, R> CompletableFuture<R> callDirectly(String nodeId, Method<Q, R> method, Q request, long timeoutMillis);

        Collection<String> nodes();

        /** Ends the calls that wait on connections to the node, unless those soon show life. */
        void checkAlive(String nodeId);
    }

    /** @param nodeId the receiver on the way to the relay, and the sender from there on */
    record RelayedCall(String nodeId, int methodId, long timeoutMillis, byte[] request) {}

    private static final Codec<byte[]> BYTES = Codecs.of((bytes, out) -> out.writeBytes(bytes), ByteBufUtil::getBytes);
    private static final Codec<RelayedCall> RELAYED_CALL = Codecs.of(
            (relayedCall, out) -> {
                Codecs.TEXT.encode(relayedCall.nodeId, out);
                out.writeInt(relayedCall.methodId)
                        .writeLong(relayedCall.timeoutMillis)
                        .writeBytes(relayedCall.request);
            },
            in -> new RelayedCall(Codecs.TEXT.decode(in), in.readInt(), in.readLong(), ByteBufUtil.getBytes(in)),
            relayedCall -> relayedCall.request.length);

    static final Method<RelayedCall, byte[]> RELAY =
            new Method<>(797, "a relayed call", Method.Lane.BULK, RELAYED_CALL, BYTES);
    private static final Method<RelayedCall, byte[]> DELIVER =
            new Method<>(798, "a relayed call", Method.Lane.BULK, RELAYED_CALL, BYTES);

    private static final class Way {
        final AtomicBoolean checking = new AtomicBoolean();
        volatile long checkedNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(CHECK_MILLIS);
        volatile @Nullable String relay;
    }

    private final String self;
    private final Links links;

    /** Guarded by itself. */
    private final TokenBucket searches = new TokenBucket(SEARCHES_PER_SECOND, SEARCHES_PER_SECOND, System.nanoTime());

    private final Map<String, Way> ways = new ConcurrentHashMap<>();
    private final Map<Integer, BiFunction<byte[], String, CompletableFuture<byte[]>>> handlers =
            new ConcurrentHashMap<>();

    Detours(String self, Links links) {
        this.self = self;
        this.links = links;
        accept(Probes.PROBE, (_, _) -> CompletableFuture.completedFuture(Empty.VALUE));
    }

    void serveOn(SocketPeers peers) {
        peers.serve(
                RELAY,
                (relayedCall, sender) -> links.callDirectly(
                        relayedCall.nodeId,
                        DELIVER,
                        new RelayedCall(sender, relayedCall.methodId, relayedCall.timeoutMillis, relayedCall.request),
                        relayedCall.timeoutMillis));
        peers.serve(DELIVER, (relayedCall, _) -> deliver(relayedCall));
    }

    /** Lets relayed calls reach a handler. */
    <Q, R> void accept(Method<Q, R> method, BiFunction<Q, String, CompletableFuture<R>> handler) {
        handlers.put(
                method.id(),
                (request, sender) -> handler.apply(decode(method.request(), request), sender)
                        .thenApply(answer -> encode(method.response(), answer)));
    }

    <Q, R> CompletableFuture<R> call(String nodeId, Method<Q, R> method, Q request, long timeoutMillis) {
        Way way = ways.computeIfAbsent(nodeId, _ -> new Way());
        if (System.nanoTime() - way.checkedNanos >= TimeUnit.MILLISECONDS.toNanos(CHECK_MILLIS)
                && way.checking.compareAndSet(false, true)) {
            check(nodeId, way);
        }
        String relay = way.relay;
        if (relay != null) {
            return callThrough(relay, nodeId, method, request, timeoutMillis);
        }
        CompletableFuture<R> answer = links.callDirectly(nodeId, method, request, timeoutMillis);
        answer.thenRun(() -> way.checkedNanos = System.nanoTime());
        return answer;
    }

    private void check(String nodeId, Way way) {
        links.callDirectly(nodeId, Probes.PROBE, Empty.VALUE, CHECK_MILLIS)
                .thenApply(_ -> nodeId)
                .exceptionallyCompose(_ -> way.relay != null || maySearch()
                        ? findRelay(nodeId, way.relay)
                        : CompletableFuture.completedFuture(nodeId))
                .thenAccept(next -> {
                    boolean wasDirect = way.relay == null;
                    way.relay = next.equals(nodeId) ? null : next;
                    way.checkedNanos = System.nanoTime();
                    if (way.relay == null) {
                        way.checking.set(false);
                    } else {
                        // Otherwise a call after a pause would trust a relay that may have frozen since.
                        LATER.execute(() -> check(nodeId, way));
                    }
                    if (wasDirect && !next.equals(nodeId)) {
                        links.checkAlive(nodeId);
                    }
                });
    }

    private boolean maySearch() {
        synchronized (searches) {
            return searches.tryTake(System.nanoTime());
        }
    }

    /** The first of a few nodes that reaches the receiver, or the receiver itself if none does. */
    private CompletableFuture<String> findRelay(String nodeId, @Nullable String last) {
        List<String> others = new ArrayList<>(links.nodes());
        others.removeAll(List.of(self, nodeId));
        Collections.shuffle(others);
        if (others.contains(last)) {
            Collections.swap(others, 0, others.indexOf(last));
        }
        CompletableFuture<String> found = new CompletableFuture<>();
        CompletableFuture.allOf(others.stream()
                        .limit(RELAYS_TRIED)
                        .map(relay -> callThrough(relay, nodeId, Probes.PROBE, Empty.VALUE, CHECK_MILLIS)
                                .thenRun(() -> found.complete(relay)))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> found.complete(nodeId));
        return found;
    }

    private <Q, R> CompletableFuture<R> callThrough(
            String relay, String nodeId, Method<Q, R> method, Q request, long timeoutMillis) {
        RelayedCall relayedCall =
                new RelayedCall(nodeId, method.id(), timeoutMillis, encode(method.request(), request));
        return links.callDirectly(relay, RELAY, relayedCall, timeoutMillis)
                .thenApply(answer -> decode(method.response(), answer));
    }

    private CompletableFuture<byte[]> deliver(RelayedCall relayedCall) {
        var handler = handlers.get(relayedCall.methodId);
        if (handler == null) {
            throw Problem.of(
                            ErrorCode.UNAVAILABLE,
                            "This node does not serve method %s now".formatted(relayedCall.methodId))
                    .withOutcome(Outcome.NOT_WRITTEN)
                    .toException();
        }
        return handler.apply(relayedCall.request, relayedCall.nodeId);
    }

    private static <T> byte[] encode(Codec<T> codec, T value) {
        ByteBuf out = Unpooled.buffer();
        try {
            codec.encode(value, out);
            return ByteBufUtil.getBytes(out);
        } finally {
            out.release();
        }
    }

    private static <T> T decode(Codec<T> codec, byte[] bytes) {
        return codec.decode(Unpooled.wrappedBuffer(bytes));
    }
}
