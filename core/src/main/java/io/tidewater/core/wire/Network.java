package io.tidewater.core.wire;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The threads that run sockets: on epoll where there is one, and on Java's selectors elsewhere. */
public final class Network implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

    /** A busy loop comes round to its port seldom, and after a failover thousands of producers are waiting there. */
    private static final int ACCEPTS_AT_ONCE = 1_024;

    /** Netty's default allocator frees and maps memory again for buffers of some hundred KB, and each new page faults. */
    private static final ByteBufAllocator BUFFERS = new PooledByteBufAllocator(
            true,
            1,
            Math.min(4, Runtime.getRuntime().availableProcessors()),
            PooledByteBufAllocator.defaultPageSize(),
            PooledByteBufAllocator.defaultMaxOrder(),
            PooledByteBufAllocator.defaultSmallCacheSize(),
            PooledByteBufAllocator.defaultNormalCacheSize(),
            false);

    /** Most frames come whole in one read, and a connection still has to give way after a megabyte. */
    private static final int MAX_READ_BYTES = 512 << 10;

    private static final int MAX_READS_IN_A_ROW = 2;

    private final boolean epoll = Epoll.isAvailable();
    private final NameLookups names = new NameLookups(InetAddress::getAllByName);
    private final EventLoopGroup loops;
    private final @Nullable SslContext tls;
    private final Map<String, Network> ownThreads = new HashMap<>();

    public Network(String name, int threads) {
        this(name, threads, null);
    }

    /** With {@code tls}, the connections that it makes use it. */
    public Network(String name, int threads, @Nullable SslContext tls) {
        this(name, threads, tls, false);
    }

    private Network(String name, int threads, @Nullable SslContext tls, boolean paced) {
        this.tls = tls;
        ThreadFactory factory = new DefaultThreadFactory(name, true);
        IoHandlerFactory handlers = epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
        loops = paced
                ? new PacedLoops(threads, factory, handlers)
                : new MultiThreadIoEventLoopGroup(threads, factory, handlers);
    }

    /** Under thousands of messages a second from many connections, its threads take those of a millisecond or two at a time. */
    public static Network paced(String name, int threads) {
        return new Network(name, threads, null, true);
    }

    /** Has a {@linkplain #paced paced} network read its sockets just before each of the log's rounds. */
    public void keepStepWith(Supplier<RoundSchedule> log) {
        ((PacedLoops) loops).keepStepWith(log);
    }

    /** Reads {@code host:port}. It never blocks: a name is looked up by each connection to it. */
    public static InetSocketAddress parseAddress(String address) {
        URI uri = URI.create("//" + address);
        if (uri.getHost() == null || uri.getPort() < 0) {
            throw new IllegalArgumentException("'%s' is not host:port".formatted(address));
        }
        String host = uri.getHost();
        return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)
                ? new InetSocketAddress(host, uri.getPort())
                : InetSocketAddress.createUnresolved(host, uri.getPort());
    }

    /**
     * Linux acknowledges each message at once, in a packet of its own, if no answer follows on the same connection. This asks it
     * to take several at a time. It forgets that after a pause.
     */
    static void delayAcknowledgments(Channel channel) {
        if (channel instanceof EpollSocketChannel socket && socket.isActive()) {
            socket.config().setTcpQuickAck(false);
        }
    }

    /** For how long the last bytes of a connection have been on this machine, as far as the kernel tells. */
    public static long millisSinceLastBytes(Channel channel) {
        try {
            return channel instanceof EpollSocketChannel socket
                    ? socket.tcpInfo().lastDataRecv()
                    : 0;
        } catch (ChannelException _) {
            // It has been closed.
            return 0;
        }
    }

    public EventLoopGroup loops() {
        return loops;
    }

    /**
     * The network that carries a lane between nodes: this one, unless the lane has a thread of its own. Once this is closed it starts
     * none, since nobody would stop it, and it would keep a caller's connection to a node that has gone.
     */
    public Network forLane(Method.Lane lane) {
        synchronized (ownThreads) {
            return lane.ownThread == null || loops.isShuttingDown()
                    ? this
                    : ownThreads.computeIfAbsent(lane.ownThread, name -> new Network(name, 1, tls));
        }
    }

    /** Listens, and gives each new connection to {@code setUp}. */
    public Channel listen(InetSocketAddress address, Consumer<Channel> setUp) {
        ChannelFuture bound = new ServerBootstrap()
                .group(loops)
                .channel(epoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, 16_384)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        // On epoll, Netty's guess of whether more is waiting is no after every accept.
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(ACCEPTS_AT_ONCE))
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(initializer(setUp))
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new UncheckedIOException(new IOException(
                    "Cannot listen on %s: %s".formatted(address, bound.cause().getMessage()), bound.cause()));
        }
        return bound.channel();
    }

    ChannelFuture connect(InetSocketAddress address, Consumer<Channel> setUp) {
        return new Bootstrap()
                .group(loops)
                .channel(epoll ? EpollSocketChannel.class : NioSocketChannel.class)
                .resolver(names)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .handler(initializer(channel -> {
                    if (tls != null) {
                        channel.pipeline().addLast(Tls.calling(tls, channel.alloc(), address));
                    }
                    setUp.accept(channel);
                }))
                .connect(address);
    }

    private static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config()
                        .setAllocator(BUFFERS)
                        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(2 << 10, 16 << 10, MAX_READ_BYTES)
                                .maxMessagesPerRead(MAX_READS_IN_A_ROW));
                setUp.accept(channel);
            }
        };
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2_000);
        List<Network> lanes;
        synchronized (ownThreads) {
            lanes = List.copyOf(ownThreads.values());
        }
        lanes.forEach(Network::close);
    }
}
