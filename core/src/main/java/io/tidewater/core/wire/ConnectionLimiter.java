package io.tidewater.core.wire;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.SequencedSet;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits the connections of one port. A connection is a <em>stranger</em> until its protocol has admitted the caller.
 * Strangers have a short timeout, and the oldest is closed to make room for a new one, so neither they nor clients can
 * lock another node out.
 *
 * <p>The static methods do not restrict a channel that came through no limiter.
 */
public final class ConnectionLimiter {
    private static final AttributeKey<ConnectionLimiter> ENTERED =
            AttributeKey.valueOf(ConnectionLimiter.class, "entered");
    private static final int MIN_STRANGERS = 1_024;

    private final @Nullable SslContext tls;
    private final int maxClients;
    private final long greetingMillis;
    private final Semaphore places;

    /** Oldest first. Guarded by itself. */
    private final SequencedSet<Channel> strangers = new LinkedHashSet<>();

    /** With {@code tls}, nobody is let in without it. */
    public ConnectionLimiter(@Nullable SslContext tls, int maxClients, long greetingMillis) {
        this.tls = tls;
        this.maxClients = maxClients;
        this.greetingMillis = greetingMillis;
        this.places = new Semaphore(maxClients);
    }

    /** Takes a new connection. One that lacks the TLS that it needs gets far enough to be told so in its own protocol. */
    public void enter(Channel channel) {
        if (tls != null) {
            channel.pipeline().addLast(Tls.answering(tls));
        }
        channel.attr(ENTERED).set(this);
        Channel oldest;
        synchronized (strangers) {
            strangers.add(channel);
            oldest = strangers.size() > Math.max(MIN_STRANGERS, maxClients) ? strangers.removeFirst() : null;
        }
        if (oldest != null) {
            oldest.close();
        }
        Future<?> timer = channel.eventLoop()
                .schedule(
                        () -> {
                            if (forget(channel)) {
                                channel.close();
                            }
                        },
                        greetingMillis,
                        TimeUnit.MILLISECONDS);
        channel.closeFuture().addListener(_ -> {
            timer.cancel(false);
            forget(channel);
        });
    }

    /** Fails if the port has TLS and this connection has not. */
    public static void requireTls(Channel channel) {
        ConnectionLimiter limiter = channel.attr(ENTERED).get();
        if (limiter != null && limiter.tls != null && channel.pipeline().get(SslHandler.class) == null) {
            throw new TidewaterException(
                    ErrorCode.UNAUTHENTICATED, "This node takes only TLS connections, and this one is plain");
        }
    }

    /** Gives a client a place until it closes, or fails with OVERLOADED. A client that has one keeps it. */
    public static void welcome(Channel channel) {
        ConnectionLimiter limiter = channel.attr(ENTERED).get();
        if (limiter == null) {
            return;
        }
        if (!limiter.places.tryAcquire()) {
            throw new TidewaterException(
                    ErrorCode.OVERLOADED,
                    String.format(
                            Locale.ROOT,
                            "This node already has %,d clients on this port (node.max_connections)",
                            limiter.maxClients));
        }
        channel.closeFuture().addListener(_ -> limiter.places.release());
        welcomeNode(channel);
    }

    /** Nodes need no place. */
    static void welcomeNode(Channel channel) {
        ConnectionLimiter limiter = channel.attr(ENTERED).getAndSet(null);
        if (limiter != null) {
            limiter.forget(channel);
        }
    }

    public static boolean isStranger(Channel channel) {
        return channel.attr(ENTERED).get() != null;
    }

    private boolean forget(Channel channel) {
        synchronized (strangers) {
            return strangers.remove(channel);
        }
    }
}
