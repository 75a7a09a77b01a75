package io.tidewater.core.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** TLS 1.2 and 1.3 from PEM files. An IllegalArgumentException names a file that cannot be used. */
public final class Tls {
    private static final String[] PROTOCOLS = {"TLSv1.3", "TLSv1.2"};

    private Tls() {}

    /** For the end that answers. */
    public static JdkSslContext serving(Path certificateFile, Path keyFile) {
        try {
            return (JdkSslContext) SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
                    .sslProvider(SslProvider.JDK)
                    .protocols(PROTOCOLS)
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "Cannot use certificate %s with key %s: %s".formatted(certificateFile, keyFile, e.getMessage()), e);
        }
    }

    /** For the end that calls. It verifies host names, and trusts the file's authorities or else the JDK's. */
    public static JdkSslContext trusting(@Nullable Path caFile) {
        try {
            return (JdkSslContext) SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(caFile == null ? null : caFile.toFile())
                    .endpointIdentificationAlgorithm("HTTPS")
                    .protocols(PROTOCOLS)
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new IllegalArgumentException("Cannot read CA certificates in PEM form from " + caFile, e);
        }
    }

    /** The same trust for the JDK's HTTP client, which verifies host names itself. */
    public static SSLContext forHttpClient(@Nullable Path caFile) {
        return trusting(caFile).context();
    }

    /** The handler for a connection to {@code peer}. */
    public static SslHandler calling(SslContext context, ByteBufAllocator allocator, InetSocketAddress peer) {
        return onHeap(context.newHandler(allocator, peer.getHostString(), peer.getPort()));
    }

    /** The handler for an accepted connection. It leaves an {@link SslHandler} in its place if the caller begins with TLS. */
    static ChannelHandler answering(SslContext context) {
        return new OptionalSslHandler(context) {
            @Override
            protected SslHandler newSslHandler(ChannelHandlerContext channel, SslContext tls) {
                return onHeap(tls.newHandler(channel.alloc()));
            }
        };
    }

    /**
     * Records are decrypted where they lie. If one is damaged, the JDK's AES-GCM clears a direct buffer from its very start, and in a
     * pool that is other connections' memory. In an array it keeps to the record.
     */
    private static SslHandler onHeap(SslHandler handler) {
        handler.setCumulator((allocator, held, read) -> {
            try {
                if (held.isReadable()) {
                    return held.writeBytes(read);
                }
                ByteBuf copy = allocator.heapBuffer(read.readableBytes()).writeBytes(read);
                held.release();
                return copy;
            } finally {
                read.release();
            }
        });
        return handler;
    }
}
