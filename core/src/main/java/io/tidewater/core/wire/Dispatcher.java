package io.tidewater.core.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The answering end of connections: lets callers in and hands their requests to handlers.
 *
 * @param <C> what is known about a caller who was let in
 */
public final class Dispatcher<C> {
    private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);

    /** A connection with this many unanswered requests is not read until some are answered. */
    private static final int MAX_OPEN_REQUESTS = 1 << 16;

    /** Less time in a socket is not counted, so that a busy connection seldom has to ask the kernel. */
    private static final long LEAST_HELD_MILLIS = 100;

    /** Runs on the connection's event loop, in the order of arrival, and must not block. */
    public interface Handler<Q, R, C> {
        CompletableFuture<R> handle(Q request, C caller);
    }

    /** A handler of work that can last long. {@code abandoned} completes, on a thread that may block, if the caller goes first. */
    public interface LongHandler<Q, R, C> {
        CompletableFuture<R> handle(Q request, C caller, CompletableFuture<Void> abandoned);
    }

    /** Gives a request with the time that it has left after lying so long in its socket, or throws to refuse it. */
    public interface Aging<Q> {
        Q after(Q request, long heldMillis);
    }

    private record Route<Q, R, C>(
            Method<Q, R> method,
            LongHandler<Q, R, C> handler,
            boolean lasts,
            Function<R, @Nullable CompletableFuture<?>> heldUntil,
            IntConsumer sizeCheck,
            @Nullable Aging<Q> aging) {
        Route<Q, R, C> checkedBy(IntConsumer check) {
            return new Route<>(method, handler, lasts, heldUntil, check, aging);
        }

        Route<Q, R, C> agedBy(Aging<Q> given) {
            return new Route<>(method, handler, lasts, heldUntil, sizeCheck, given);
        }
    }

    private record Line(String nodeId, Method.Lane lane) {}

    /** Each node's newest connection for a lane. */
    private final Map<Line, ReadKeepAlive> lines = new ConcurrentHashMap<>();

    private final Map<Integer, Route<?, ?, C>> routes = new ConcurrentHashMap<>();
    private final Function<Hello, C> admit;
    private volatile @Nullable Network lanes;
    private volatile @Nullable PeerBuffers peerBuffers;
    private volatile BiConsumer<Hello, Method<?, ?>> screen = (_, _) -> {};

    /** {@code admit} throws a {@link TidewaterException} to turn a caller away. It must verify any node ID. */
    public Dispatcher(Function<Hello, C> admit) {
        this.admit = admit;
    }

    /** From now on, nodes' connections for a lane with a thread of its own move to that thread of this network. */
    public void carryLanesOn(Network network) {
        lanes = network;
    }

    /** From now on, nodes' new connections keep within these buffers. */
    public void boundNodesBy(PeerBuffers buffers) {
        peerBuffers = buffers;
    }

    /** From now on, {@code check} sees each greeting and request of a node, and throws to refuse it. */
    public void screenNodes(BiConsumer<Hello, Method<?, ?>> check) {
        screen = check;
    }

    public <Q, R> void serve(Method<Q, R> method, Handler<Q, R, C> handler) {
        add(new Route<>(
                method, (request, caller, _) -> handler.handle(request, caller), false, _ -> null, _ -> {}, null));
    }

    public <Q, R> void serveLong(Method<Q, R> method, LongHandler<Q, R, C> handler) {
        serveLong(method, handler, _ -> null);
    }

    /**
     * For work that can outlast its answer. If {@code heldUntil} gives a future for the answer, the caller can still abandon
     * the work until that completes.
     */
    public <Q, R> void serveLong(
            Method<Q, R> method, LongHandler<Q, R, C> handler, Function<R, @Nullable CompletableFuture<?>> heldUntil) {
        add(new Route<>(method, handler, true, heldUntil, _ -> {}, null));
    }

    /** From now on {@code check} sees the size of each of the method's requests before it is decoded, and throws to refuse it. */
    public void checkSizes(Method<?, ?> method, IntConsumer check) {
        routes.compute(method.id(), (_, route) -> Objects.requireNonNull(route).checkedBy(check));
    }

    /** From now on the method's requests pass through this if they have lain in their socket, as far as the kernel tells. */
    @SuppressWarnings("unchecked")
    public <Q> void countTimeInSocket(Method<Q, ?> method, Aging<Q> aging) {
        routes.compute(method.id(), (_, route) -> ((Route<Q, ?, C>) Objects.requireNonNull(route)).agedBy(aging));
    }

    private void add(Route<?, ?, C> route) {
        Method<?, ?> method = route.method();
        if (routes.putIfAbsent(method.id(), route) != null) {
            throw new IllegalStateException("Method ID %s of %s is taken".formatted(method.id(), method.name()));
        }
    }

    /** How long ago a node's connection for this lane last brought any bytes, or the largest value if it has none. */
    public long quietMillis(String nodeId, Method.Lane lane) {
        ReadKeepAlive line = lines.get(new Line(nodeId, lane));
        return line == null ? Long.MAX_VALUE : line.quietMillis();
    }

    /** Calls a handler of this process directly. */
    @SuppressWarnings("unchecked")
    public <Q, R> CompletableFuture<R> callLocally(Method<Q, R> method, Q request, C caller) {
        try {
            return ((Route<Q, R, C>) route(method.id())).handler().handle(request, caller, new CompletableFuture<>());
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Sets up an accepted connection that shares its buffers with no other. */
    public void attach(Channel channel) {
        attach(channel, new ClientBuffers(0, Frames.MAX_BYTES, ClientBuffers.DEFAULT_PAUSE_MILLIS));
    }

    /** Sets up an accepted connection. If it is a client's, it is bounded by these buffers. */
    public void attach(Channel channel, ClientBuffers buffers) {
        FrameReader decoder = new FrameReader(Frames.MAX_HELLO_BYTES);
        ReadKeepAlive keepAlive = new ReadKeepAlive();
        channel.pipeline()
                .addLast(
                        new FlushConsolidationHandler(256, true),
                        keepAlive,
                        decoder,
                        new Requests(keepAlive, decoder, buffers));
    }

    private Route<?, ?, C> route(int methodId) {
        Route<?, ?, C> route = routes.get(methodId);
        if (route == null) {
            throw Problem.of(ErrorCode.UNAVAILABLE, "This node does not serve method %s now".formatted(methodId))
                    .withOutcome(Outcome.NOT_WRITTEN)
                    .toException();
        }
        return route;
    }

    private final class Requests extends SimpleChannelInboundHandler<ByteBuf> {
        private final ReadKeepAlive keepAlive;
        private final FrameReader decoder;
        private final ClientBuffers buffers;
        private final AnswerCodecs codecs = new AnswerCodecs();
        private @Nullable C caller;
        private @Nullable Hello node;
        private @Nullable DirectWrites direct;
        private int openRequests;
        /** When the socket was last found to hold nothing old. */
        private long promptNanos = System.nanoTime();

        private final IdentityHashMap<CompletableFuture<Void>, Boolean> longRequests = new IdentityHashMap<>(1);

        Requests(ReadKeepAlive keepAlive, FrameReader decoder, ClientBuffers buffers) {
            this.keepAlive = keepAlive;
            this.buffers = buffers;
            this.decoder = decoder;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
            boolean wantsAnswer = frame.readByte() == Frames.REQUEST;
            int methodId = frame.readUnsignedShort();
            int call = frame.readInt();
            if (methodId == Hello.METHOD.id()) {
                if (node != null && !wantsAnswer) {
                    node = decode(Hello.METHOD, frame);
                } else {
                    greet(context, frame);
                }
                return;
            }
            if (caller == null) {
                throw new TidewaterException(ErrorCode.UNAUTHENTICATED, "A connection must start with a greeting");
            }
            try {
                if (methodId >= Method.FIRST_PEER_ID && node == null) {
                    throw new TidewaterException(ErrorCode.FORBIDDEN, "Method %s is for nodes".formatted(methodId));
                }
                Route<?, ?, C> route = route(methodId);
                if (node != null) {
                    screen.accept(node, route.method());
                }
                route.sizeCheck().accept(frame.readableBytes());
                run(context, route, frame, caller, wantsAnswer, call);
            } catch (RuntimeException e) {
                Problem problem = describe(e);
                if (wantsAnswer) {
                    context.writeAndFlush(failure(context, methodId, call, problem));
                }
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (!(event instanceof FrameReader.Skipped(byte kind, int methodId, int call))) {
                context.fireUserEventTriggered(event);
            } else if (kind != Frames.REQUEST) {
                // A message without an answer may only be lost with its connection.
                context.close();
            } else {
                Problem problem = Problem.of(ErrorCode.OVERLOADED, "This node has too many requests arriving")
                        .withOutcome(Outcome.NOT_WRITTEN);
                context.writeAndFlush(failure(context, methodId, call, problem));
            }
        }

        private void greet(ChannelHandlerContext context, ByteBuf payload) {
            if (caller == null) {
                Hello hello = decode(Hello.METHOD, payload);
                hello.requireKnownVersion();
                ConnectionLimiter.requireTls(context.channel());
                C admitted = admit.apply(hello);
                if (hello.nodeId() != null) {
                    screen.accept(hello, Hello.METHOD);
                    node = hello;
                    if (hello.lane() != null) {
                        Line line = new Line(hello.nodeId(), hello.lane());
                        lines.put(line, keepAlive);
                        context.channel().closeFuture().addListener(_ -> lines.remove(line, keepAlive));
                    }
                    ConnectionLimiter.welcomeNode(context.channel());
                    PeerBuffers shared = peerBuffers;
                    if (shared != null) {
                        decoder.bound(shared);
                        UnsentFrames.bound(context.channel(), shared);
                    }
                } else {
                    ConnectionLimiter.welcome(context.channel());
                    decoder.bound(buffers, buffers.watch(context.channel()));
                    direct = DirectWrites.to(context.channel());
                }
                caller = admitted;
                decoder.allowFullSize();
                Network home = lanes;
                if (node != null && home != null && hello.lane() != null && hello.lane().ownThread != null) {
                    welcomeOn(home.forLane(hello.lane()), context);
                    return;
                }
            }
            welcome(context);
        }

        /** The caller sends nothing until it is welcomed, so no frame is in hand while the connection changes threads. */
        private void welcomeOn(Network home, ChannelHandlerContext context) {
            if (home.loops().isShuttingDown()) {
                context.close();
                return;
            }
            context.deregister()
                    .addListener(_ -> home.loops().register(context.channel()).addListener(registered -> {
                        if (registered.isSuccess()) {
                            welcome(context);
                        }
                    }));
        }

        private void welcome(ChannelHandlerContext context) {
            context.writeAndFlush(
                    Frames.encode(context.alloc(), Frames.ANSWER, 0, 0, Hello.METHOD.response(), Empty.VALUE));
        }

        private <Q, R> void run(
                ChannelHandlerContext context,
                Route<Q, R, C> route,
                ByteBuf payload,
                C from,
                boolean wantsAnswer,
                int call) {
            Method<Q, R> method = route.method();
            CompletableFuture<Void> abandoned = new CompletableFuture<>();
            CompletableFuture<R> answer =
                    route.handler().handle(aged(context, route, decode(method, payload)), from, abandoned);
            if (!wantsAnswer) {
                Network.delayAcknowledgments(context.channel());
                return;
            }
            if (++openRequests == MAX_OPEN_REQUESTS) {
                paceReading(context);
            }
            if (route.lasts()) {
                longRequests.put(abandoned, true);
            }
            answer.whenComplete((value, failure) -> {
                Runnable finish = () -> {
                    CompletableFuture<?> held =
                            failure == null ? route.heldUntil().apply(value) : null;
                    if (held != null) {
                        held.whenCompleteAsync((_, _) -> longRequests.remove(abandoned), context.executor());
                    } else if (route.lasts()) {
                        longRequests.remove(abandoned);
                    }
                    reply(context, method, call, value, failure);
                };
                if (context.executor().inEventLoop()) {
                    finish.run();
                } else if (!context.executor().isShuttingDown()) {
                    context.executor().execute(finish);
                }
            });
        }

        private <Q> Q aged(ChannelHandlerContext context, Route<Q, ?, C> route, Q request) {
            long nowNanos = route.aging() == null ? 0 : System.nanoTime();
            if (route.aging() == null || nowNanos - promptNanos < LEAST_HELD_MILLIS * 1_000_000) {
                return request;
            }
            long heldMillis = Network.millisSinceLastBytes(context.channel());
            if (heldMillis >= LEAST_HELD_MILLIS) {
                return route.aging().after(request, heldMillis);
            }
            promptNanos = nowNanos;
            return request;
        }

        private <R> void reply(
                ChannelHandlerContext context, Method<?, R> method, int call, R value, @Nullable Throwable failure) {
            ByteBuf frame;
            try {
                frame = failure == null
                        ? Frames.encode(context.alloc(), Frames.ANSWER, method.id(), call, codecs.of(method), value)
                        : failure(context, method.id(), call, describe(failure));
            } catch (RuntimeException e) {
                codecs.startAfresh(method);
                frame = failure(context, method.id(), call, describe(e));
            }
            // Several answers for one connection are better sent together.
            if (openRequests == 1 && direct != null && direct.send(frame)) {
                frame.release();
                keepAlive.answered();
            } else {
                context.writeAndFlush(frame, context.voidPromise());
            }
            if (openRequests-- == MAX_OPEN_REQUESTS) {
                paceReading(context);
            }
        }

        /** Another node gets no made-up hint, since it goes by whether there is one. */
        private ByteBuf failure(ChannelHandlerContext context, int methodId, int call, Problem problem) {
            Problem told = node == null ? problem.withRetryHint() : problem;
            return Frames.encode(context.alloc(), Frames.FAILURE, methodId, call, Frames.PROBLEM, told);
        }

        private void paceReading(ChannelHandlerContext context) {
            context.channel()
                    .config()
                    .setAutoRead(openRequests < MAX_OPEN_REQUESTS
                            && context.channel().isWritable());
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            longRequests.forEach((abandoned, _) -> abandoned.completeAsync(() -> null, Thread::startVirtualThread));
            context.fireChannelInactive();
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            paceReading(context);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (cause instanceof IOException
                    || cause.getCause() instanceof SSLException
                    || !context.channel().isActive()) {
                context.close();
                return;
            }
            Problem problem = cause instanceof CorruptedFrameException
                    ? Problem.of(ErrorCode.UNAVAILABLE, "A frame is damaged: " + cause.getMessage())
                    : describe(cause);
            context.writeAndFlush(failure(context, 0, 0, problem)).addListener(ChannelFutureListener.CLOSE);
        }
    }

    private static <Q> Q decode(Method<Q, ?> method, ByteBuf payload) {
        try {
            return Objects.requireNonNull(method.request().decode(payload), "it is empty");
        } catch (RuntimeException e) {
            throw Problem.of(
                            ErrorCode.INVALID_REQUEST,
                            "Cannot read a %s request: %s".formatted(method.name(), e.getMessage()))
                    .withOutcome(Outcome.NOT_WRITTEN)
                    .toException();
        }
    }

    private static Problem describe(Throwable failure) {
        TidewaterException known = TidewaterException.from(failure);
        if (known.code() == ErrorCode.INTERNAL) {
            LOG.error("A request failed unexpectedly", known);
        }
        return known.problem();
    }
}
