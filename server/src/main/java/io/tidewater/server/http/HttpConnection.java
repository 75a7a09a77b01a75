package io.tidewater.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.ClientBuffers;
import io.tidewater.core.wire.ReadStallTimer;
import io.tidewater.spi.node.MemoryPool;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP connection. It takes one request at a time: it gathers the body within the node's budget, has it answered, and looks
 * at the next only once the client keeps up with the answers. A body that is refused is still read to its end, so that the client
 * hears why.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    static final int MAX_BODY_BYTES = 64 << 20;

    /** Reading goes on this far behind an open request, which notices a client that leaves. */
    private static final int READ_AHEAD_BYTES = 16 << 10;

    private final HttpRoutes routes;
    private final ClientBuffers buffers;
    private final MemoryPool pool;
    private final ReadStallTimer stallTimer;
    private final Decoder decoder = new Decoder();

    private @Nullable Exchange arriving;
    private @Nullable Exchange open;
    private boolean answered;
    private long receivedBytes;

    private HttpConnection(HttpRoutes routes, ClientBuffers buffers, MemoryPool pool, ReadStallTimer stallTimer) {
        this.routes = routes;
        this.buffers = buffers;
        this.pool = pool;
        this.stallTimer = stallTimer;
    }

    static void attach(Channel channel, HttpRoutes routes, ClientBuffers buffers, MemoryPool pool) {
        HttpConnection connection = new HttpConnection(routes, buffers, pool, buffers.watch(channel));
        channel.pipeline().addLast(connection.decoder, connection.new Encoder(), connection);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message instanceof HttpRequest request) {
            arriving = new Exchange(context.channel(), request, buffers, pool.forGrowingRequest());
            receivedBytes = 0;
            stallTimer.begin();
            if (message.decoderResult().isSuccess()) {
                begin(context, request, arriving);
            }
        }
        Exchange exchange = arriving;
        if (exchange == null) {
            return;
        }
        if (message.decoderResult().isFailure()) {
            exchange.refuse(new TidewaterException(
                    ErrorCode.INVALID_REQUEST,
                    "This is not valid HTTP: " + message.decoderResult().cause().getMessage()));
            exchange.closeAfterAnswer();
            dispatch(context, exchange);
        } else if (message instanceof HttpContent content) {
            receivedBytes += content.content().readableBytes();
            stallTimer.add(content.content().readableBytes());
            if (receivedBytes > MAX_BODY_BYTES) {
                exchange.refuse(tooLarge());
            }
            exchange.append(content.content());
            if (content instanceof LastHttpContent) {
                dispatch(context, exchange);
            }
        }
    }

    private void begin(ChannelHandlerContext context, HttpRequest request, Exchange exchange) {
        routes.admit(exchange);
        if (HttpUtil.getContentLength(request, 0L) > MAX_BODY_BYTES) {
            exchange.refuse(tooLarge());
        }
        if (!HttpUtil.is100ContinueExpected(request)) {
            return;
        }
        if (exchange.isRefused()) {
            exchange.closeAfterAnswer();
            dispatch(context, exchange);
        } else {
            context.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private void dispatch(ChannelHandlerContext context, Exchange exchange) {
        arriving = null;
        stallTimer.end();
        open = exchange;
        routes.answer(exchange, () -> {
            exchange.release();
            exchange.onConnectionThread(() -> {
                answered = true;
                moveOn(context);
            });
        });
    }

    private void moveOn(ChannelHandlerContext context) {
        if (open != null && answered && open.keepsAlive() && context.channel().isWritable()) {
            open = null;
            answered = false;
            decoder.resume(context);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        moveOn(context);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (arriving != null) {
            arriving.release();
            arriving = null;
        }
        if (open != null && !answered) {
            open.abandon();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private static TidewaterException tooLarge() {
        return new TidewaterException(
                ErrorCode.TOO_LARGE,
                String.format(Locale.ROOT, "A body has at most %,d bytes; split it", MAX_BODY_BYTES));
    }

    /** Leaves what follows an open request as bytes. */
    private final class Decoder extends HttpRequestDecoder {
        private boolean holding;

        Decoder() {
            super(new HttpDecoderConfig()
                    .setMaxInitialLineLength(16 << 10)
                    .setMaxHeaderSize(32 << 10)
                    .setMaxChunkSize(1 << 20));
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> out) throws Exception {
            if (open == null) {
                super.decode(context, bytes, out);
            } else {
                holding = true;
                context.channel().config().setAutoRead(bytes.readableBytes() < READ_AHEAD_BYTES);
            }
        }

        /** A decoder that has passed nothing on would ask for more to be read. */
        @Override
        public void channelReadComplete(ChannelHandlerContext context) throws Exception {
            if (context.channel().config().isAutoRead()) {
                super.channelReadComplete(context);
            }
        }

        void resume(ChannelHandlerContext connection) {
            if (!holding) {
                return;
            }
            holding = false;
            connection.executor().execute(() -> {
                if (!connection.channel().isActive()) {
                    return;
                }
                try {
                    channelRead(connection.pipeline().context(this), Unpooled.EMPTY_BUFFER);
                } catch (Exception _) {
                    connection.close();
                }
                if (!holding) {
                    connection.channel().config().setAutoRead(true);
                }
            });
        }
    }

    private final class Encoder extends HttpResponseEncoder {
        @Override
        protected boolean isContentAlwaysEmpty(HttpResponse response) {
            return (open != null && open.method().equals("HEAD")) || super.isContentAlwaysEmpty(response);
        }
    }
}
