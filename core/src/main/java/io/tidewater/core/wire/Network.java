package io.tidewater.core.wire;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The threads that run sockets: on epoll where there is one, and on Java's selectors elsewhere. */
public final class Network implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

    private static final AttributeKey<Network> LISTENER = AttributeKey.valueOf(Network.class, "listener");

    private final String name;
    private final boolean epoll = Epoll.isAvailable();
    private final EventLoopGroup loops;
    private final @Nullable SslContext tls;

    /** Guarded by this. */
    private @Nullable Network heartbeats;

    public Network(String name, int threads) {
        this(name, threads, null);
    }

    /** With {@code tls}, the connections that it makes use it. */
    public Network(String name, int threads, @Nullable SslContext tls) {
        this(name, threads, tls, false);
    }

    private Network(String name, int threads, @Nullable SslContext tls, boolean paced) {
        this.name = name;
        this.tls = tls;
        ThreadFactory factory = new DefaultThreadFactory(name, true);
        IoHandlerFactory handlers = epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
        loops = paced
                ? new PacedLoops(threads, factory, handlers)
                : new MultiThreadIoEventLoopGroup(threads, factory, handlers);
    }

    /** Under thousands of messages a second from many connections, its threads take them a millisecond's worth at a time. */
    public static Network paced(String name, int threads) {
        return new Network(name, threads, null, true);
    }

    /** Reads {@code host:port}. */
    public static InetSocketAddress parseAddress(String address) {
        URI uri = URI.create("//" + address);
        if (uri.getHost() == null || uri.getPort() < 0) {
            throw new IllegalArgumentException("'%s' is not host:port".formatted(address));
        }
        return new InetSocketAddress(uri.getHost(), uri.getPort());
    }

    public EventLoopGroup loops() {
        return loops;
    }

    /** One more thread, for heartbeats alone. It sleeps nearly always, so even a machine with no idle CPU runs it promptly. */
    public synchronized Network forHeartbeats() {
        if (heartbeats == null) {
            heartbeats = new Network("beats-" + name, 1, tls);
        }
        return heartbeats;
    }

    /** Moves an accepted connection to the heartbeats' thread, and goes on there. The caller must be waiting in silence. */
    static void moveToHeartbeats(Channel channel, Runnable next) {
        EventLoopGroup target = channel.attr(LISTENER).get().forHeartbeats().loops;
        channel.deregister()
                .addListener(_ -> target.register(channel).addListener(registered -> {
                    if (registered.isSuccess()) {
                        next.run();
                    }
                }));
    }

    /** Listens, and gives each new connection to {@code setUp}. */
    public Channel listen(InetSocketAddress address, Consumer<Channel> setUp) {
        ChannelFuture bound = new ServerBootstrap()
                .group(loops)
                .channel(epoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, 16_384)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childAttr(LISTENER, this)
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
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .handler(initializer(channel -> {
                    if (tls != null) {
                        channel.pipeline()
                                .addLast(tls.newHandler(channel.alloc(), address.getHostString(), address.getPort()));
                    }
                    setUp.accept(channel);
                }))
                .connect(address);
    }

    private static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                setUp.accept(channel);
            }
        };
    }

    @Override
    public void close() {
        synchronized (this) {
            if (heartbeats != null) {
                heartbeats.close();
            }
        }
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2_000);
    }
}
