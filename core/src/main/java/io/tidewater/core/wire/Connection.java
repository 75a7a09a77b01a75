package io.tidewater.core.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.ScheduledFuture;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The calling end of one TCP connection. Any thread may call; one thread's messages leave in order. Futures complete on
 * the connection's event loop, so what follows them must not block.
 *
 * <p>A call that was certainly never sent fails with outcome {@code NOT_WRITTEN}; one that is cut off or times out
 * fails with {@code UNKNOWN}. A connection that has closed stays closed.
 */
public final class Connection implements AutoCloseable {
    /** Beyond this many unsent bytes or unanswered calls, new ones are refused. */
    private static final long MAX_QUEUED_BYTES = 2L * Frames.MAX_BYTES;

    private static final int MAX_CALLS = 1 << 16;
    /** A connection that has brought nothing for this long while calls time out is given up, so a cut heals fast. */
    private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A look for late calls visits them all, so the next one waits this long for each. */
    private static final long SWEEP_GAP_NANOS_PER_CALL = 1_000;

    /** A larger message that finds no memory is encoded straight into a file. */
    private static final int OWN_FILE_BYTES = 128 << 10;

    private static final int SLACK_BYTES = 256;

    private record Call<R>(String name, Codec<R> codec, CompletableFuture<R> answer, long sentNanos, long endNanos) {
        void complete(ByteBuf payload) {
            try {
                answer.complete(codec.decode(payload));
            } catch (RuntimeException e) {
                answer.completeExceptionally(e);
            }
        }
    }

    private final InetSocketAddress address;
    private final @Nullable PeerBuffers buffers;
    private final Channel channel;
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private final AtomicInteger lastCall = new AtomicInteger();
    private final AtomicLong queuedBytes = new AtomicLong();
    private volatile @Nullable Problem closeReason;

    // Owned by the event loop.
    /** In a map with linear probing, consecutive IDs form one run, and each answer would walk all the calls after its own. */
    private final Map<Integer, Call<?>> calls = new HashMap<>();

    private final List<ByteBuf> beforeHello = new ArrayList<>(0);
    private final AnswerCodecs codecs = new AnswerCodecs();
    private @Nullable DirectWrites direct;
    private boolean connected;
    private boolean welcomed;
    private boolean probing;
    private long probedNanos;
    private @Nullable ScheduledFuture<?> alarm;
    private long alarmNanos;
    private long heardNanos = System.nanoTime();

    /** Starts to connect. Calls may be made at once. */
    public Connection(Network network, InetSocketAddress address, Hello hello) {
        this(network, address, hello, null);
    }

    /** @param buffers a node's, or null for a client */
    public Connection(Network network, InetSocketAddress address, Hello hello, @Nullable PeerBuffers buffers) {
        this.address = address;
        this.buffers = buffers;
        ChannelFuture connecting = network.connect(address, fresh -> {
            FrameReader decoder = new FrameReader(Frames.MAX_BYTES);
            fresh.pipeline()
                    .addLast(new FlushConsolidationHandler(256, true), new SignsOfLife(), decoder, new Answers());
            if (buffers != null) {
                decoder.bound(buffers);
                UnsentFrames.bound(fresh, buffers);
            }
        });
        channel = connecting.channel();
        connecting.addListener(result -> {
            if (result.isSuccess()) {
                connected = true;
                channel.writeAndFlush(
                        Frames.encode(channel.alloc(), Frames.REQUEST, 0, 0, Hello.METHOD.request(), hello));
            } else {
                channel.close();
            }
        });
        channel.closeFuture().addListener(_ -> failAll());
    }

    public <Q, R> CompletableFuture<R> call(Method<Q, R> method, Q request, long timeoutMillis) {
        CompletableFuture<R> answer = new CompletableFuture<>();
        int id = 1 + Integer.remainderUnsigned(lastCall.incrementAndGet(), Integer.MAX_VALUE);
        try {
            submit(Frames.REQUEST, method, id, request, frame -> {
                if (!channel.isOpen() || calls.size() >= MAX_CALLS) {
                    discard(frame);
                    answer.completeExceptionally(channel.isOpen() ? backedUp() : lost(Outcome.NOT_WRITTEN));
                    return;
                }
                long nowNanos = System.nanoTime();
                long endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(Math.min(timeoutMillis, Integer.MAX_VALUE));
                calls.put(id, new Call<>(method.name(), codecs.of(method), answer, nowNanos, endNanos));
                sweepBy(endNanos);
                write(frame);
            });
        } catch (RuntimeException e) {
            answer.completeExceptionally(e);
        }
        return answer;
    }

    /** Sends without an answer. Messages are lost only when the connection closes, and then all later ones are too. */
    public <Q> void send(Method<Q, ?> method, Q message) {
        try {
            submit(Frames.ONE_WAY, method, 0, message, this::write);
        } catch (TidewaterException e) {
            close();
        }
    }

    /** Replaces a node's greeting, for all that is sent after it. */
    public void greetAgain(Hello hello) {
        send(Hello.METHOD, hello);
    }

    /** Closes the connection unless the other end soon shows that it lives. For callers with long timeouts. */
    public void checkAlive() {
        if (channel.isOpen()) {
            channel.eventLoop().execute(this::probe);
        }
    }

    /**
     * For how long the other end has owed a sign of life, which is asked for once it has been quiet since the given
     * time. Only for the connection's event loop.
     */
    public long unresponsiveNanos(long quietSinceNanos) {
        if (heardNanos - quietSinceNanos < 0) {
            probe();
        }
        return probing ? System.nanoTime() - probedNanos : 0;
    }

    public boolean isOpen() {
        return channel.isOpen();
    }

    /** Why the other end, or its certificate, was the cause of the closing, if it was. */
    public @Nullable Problem closeReason() {
        return closeReason;
    }

    public CompletableFuture<Void> whenClosed() {
        return closed;
    }

    @Override
    public void close() {
        channel.close();
    }

    private <Q> void submit(byte kind, Method<Q, ?> method, int id, Q message, Consumer<ByteBuf> onLoop) {
        if (queuedBytes.get() > MAX_QUEUED_BYTES) {
            throw backedUp();
        }
        ByteBuf frame;
        try {
            Codec<Q> codec = method.request();
            frame = Frames.encode(() -> bufferFor(codec.expectedBytes(message)), kind, method.id(), id, codec, message);
        } catch (TidewaterException e) {
            throw e.problem().withOutcome(Outcome.NOT_WRITTEN).toException();
        }
        queuedBytes.addAndGet(frame.readableBytes());
        try {
            if (channel.eventLoop().inEventLoop()) {
                onLoop.accept(frame);
            } else {
                channel.eventLoop().execute(() -> onLoop.accept(frame));
            }
        } catch (RejectedExecutionException | IllegalStateException stopped) {
            discard(frame);
            throw lost(Outcome.NOT_WRITTEN);
        }
    }

    private ByteBuf bufferFor(int expectedBytes) {
        ByteBuf file =
                buffers != null && expectedBytes > OWN_FILE_BYTES && !buffers.hasRoom(expectedBytes, queuedBytes.get())
                        ? buffers.spill(expectedBytes + SLACK_BYTES)
                        : null;
        return file == null ? channel.alloc().ioBuffer(expectedBytes + SLACK_BYTES) : file;
    }

    private void write(ByteBuf frame) {
        if (!channel.isOpen()) {
            discard(frame);
        } else if (!welcomed) {
            beforeHello.add(frame);
            countBeforeHello(frame, 1);
        } else {
            int size = frame.readableBytes();
            // Several calls on one connection are better sent together.
            if (calls.size() == 1 && direct != null && direct.send(frame)) {
                frame.release();
                queuedBytes.addAndGet(-size);
            } else {
                channel.writeAndFlush(frame).addListener(_ -> queuedBytes.addAndGet(-size));
            }
        }
    }

    private List<ByteBuf> takeBeforeHello() {
        List<ByteBuf> frames = List.copyOf(beforeHello);
        beforeHello.clear();
        frames.forEach(frame -> countBeforeHello(frame, -1));
        return frames;
    }

    private void countBeforeHello(ByteBuf frame, int sign) {
        if (buffers != null && !(frame instanceof MappedBuffer)) {
            buffers.count(sign * frame.capacity());
        }
    }

    private void discard(ByteBuf frame) {
        queuedBytes.addAndGet(-frame.readableBytes());
        frame.release();
    }

    /** One alarm serves all calls. It may come early, so a call that is answered in time costs no timer. */
    private void sweepBy(long nanos) {
        if (alarm != null) {
            if (alarmNanos - nanos <= 0) {
                return;
            }
            alarm.cancel(false);
        }
        alarmNanos = nanos;
        alarm = channel.eventLoop().schedule(this::sweep, nanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    private void sweep() {
        alarm = null;
        long nowNanos = System.nanoTime();
        long leftNanos = probing ? probedNanos + MAX_SILENCE_NANOS - nowNanos : Long.MAX_VALUE;
        if (leftNanos <= 0) {
            channel.close();
            return;
        }
        List<Integer> late = new ArrayList<>();
        for (var entry : calls.entrySet()) {
            long callNanos = entry.getValue().endNanos() - nowNanos;
            if (callNanos <= 0) {
                late.add(entry.getKey());
            } else {
                leftNanos = Math.min(leftNanos, callNanos);
            }
        }
        if (leftNanos != Long.MAX_VALUE) {
            sweepBy(nowNanos + Math.max(leftNanos, SWEEP_GAP_NANOS_PER_CALL * calls.size()));
        }
        late.forEach(this::expire);
    }

    private void expire(int id) {
        Call<?> call = calls.remove(id);
        if (call == null) {
            return;
        }
        call.answer()
                .completeExceptionally(
                        Problem.of(ErrorCode.TIMEOUT, "%s gave no answer to %s in time".formatted(peer(), call.name()))
                                .withOutcome(Outcome.UNKNOWN)
                                .toException());
        if (heardNanos - call.sentNanos() < 0) {
            probe();
        }
    }

    /** Repeats the greeting's method, which a living server answers at once. */
    private void probe() {
        if (probing || !channel.isOpen()) {
            return;
        }
        probing = true;
        probedNanos = System.nanoTime();
        if (welcomed) {
            channel.writeAndFlush(
                    Frames.encode(channel.alloc(), Frames.REQUEST, 0, 0, Hello.METHOD.response(), Empty.VALUE));
        }
        sweepBy(probedNanos + MAX_SILENCE_NANOS);
    }

    private void failAll() {
        if (alarm != null) {
            alarm.cancel(false);
        }
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (closeReason == null
                && connected
                && tls != null
                && !tls.handshakeFuture().isSuccess()) {
            closeReason = handshakeProblem(tls.handshakeFuture().cause());
        }
        takeBeforeHello().forEach(this::discard);
        List<Call<?>> open = List.copyOf(calls.values());
        calls.clear();
        closed.complete(null);
        for (Call<?> call : open) {
            call.answer().completeExceptionally(lost(welcomed ? Outcome.UNKNOWN : Outcome.NOT_WRITTEN));
        }
    }

    /** Trying again cannot mend a certificate, but it may mend a handshake that was cut short. */
    private Problem handshakeProblem(@Nullable Throwable failure) {
        return failure != null && failure.getCause() instanceof CertificateException
                ? Problem.of(
                        ErrorCode.UNAUTHENTICATED, "TLS with %s failed: %s".formatted(peer(), failure.getMessage()))
                : Problem.of(
                        ErrorCode.UNAVAILABLE, "%s did not finish the handshake; does it use TLS?".formatted(peer()));
    }

    private TidewaterException lost(Outcome outcome) {
        Problem reason =
                closeReason != null ? closeReason : Problem.of(ErrorCode.UNAVAILABLE, "Cannot reach " + peer());
        return reason.withOutcome(outcome).toException();
    }

    private TidewaterException backedUp() {
        return Problem.of(ErrorCode.OVERLOADED, "Too many requests are waiting for " + peer())
                .withOutcome(Outcome.NOT_WRITTEN)
                .toException();
    }

    private String peer() {
        return address.getHostString() + ":" + address.getPort();
    }

    /** Any byte counts, since a whole frame may take long on a slow link. */
    private final class SignsOfLife extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            heardNanos = System.nanoTime();
            probing = false;
            context.fireChannelRead(bytes);
        }
    }

    private final class Answers extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
            boolean failed = frame.readByte() == Frames.FAILURE;
            int methodId = frame.readUnsignedShort();
            int id = frame.readInt();
            if (id == 0) {
                aboutConnection(failed, frame);
                return;
            }
            Call<?> call = calls.remove(id);
            if (call == null) {
                if (!failed) {
                    codecs.passBy(methodId, frame);
                }
            } else if (failed) {
                call.answer().completeExceptionally(Frames.PROBLEM.decode(frame).toException());
            } else {
                call.complete(frame);
            }
        }

        private void aboutConnection(boolean failed, ByteBuf payload) {
            if (failed) {
                closeReason = Frames.PROBLEM.decode(payload);
                channel.close();
            } else if (!welcomed) {
                welcomed = true;
                direct = buffers == null ? DirectWrites.to(channel) : null;
                takeBeforeHello().forEach(Connection.this::write);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
