package io.tidewater.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.ArrayDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP connection: gathers each request's body within the node's budget, and has the requests answered one at a
 * time, in order. A body that is refused is still read to its end, so that the client hears why.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    static final int MAX_BODY_BYTES = 64 << 20;
    private static final int MAX_PIPELINED_REQUESTS = 16;
    /** A client that stops in the middle of a body must not keep its share of the budget. */
    private static final long MAX_BODY_PAUSE_SECONDS = 30;

    private final HttpRoutes routes;
    private final Semaphore bodyBudget;
    private final ArrayDeque<Exchange> queue = new ArrayDeque<>();

    private @Nullable Exchange arriving;
    private long receivedBytes;

    private HttpConnection(HttpRoutes routes, Semaphore bodyBudget) {
        this.routes = routes;
        this.bodyBudget = bodyBudget;
    }

    static void attach(Channel channel, HttpRoutes routes, Semaphore bodyBudget) {
        HttpDecoderConfig limits = new HttpDecoderConfig()
                .setMaxInitialLineLength(16 << 10)
                .setMaxHeaderSize(32 << 10)
                .setMaxChunkSize(1 << 20);
        channel.pipeline()
                .addLast(
                        new IdleStateHandler(MAX_BODY_PAUSE_SECONDS, 0, 0, TimeUnit.SECONDS),
                        new HttpServerCodec(limits),
                        new HttpConnection(routes, bodyBudget));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message instanceof HttpRequest request) {
            arriving = new Exchange(context.channel(), request, bodyBudget);
            receivedBytes = 0;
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
        } else if (queue.isEmpty()) {
            context.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private void dispatch(ChannelHandlerContext context, Exchange exchange) {
        arriving = null;
        queue.add(exchange);
        context.channel().config().setAutoRead(queue.size() < MAX_PIPELINED_REQUESTS);
        if (queue.size() == 1) {
            answerNext(context);
        }
    }

    private void answerNext(ChannelHandlerContext context) {
        Exchange exchange = queue.peek();
        if (exchange == null) {
            return;
        }
        routes.answer(exchange, () -> {
            exchange.releaseBody();
            exchange.onConnectionThread(() -> {
                // A long run of requests that are answered at once must not deepen the stack.
                if (queue.size() > 1) {
                    context.executor().execute(() -> moveOn(context));
                } else {
                    moveOn(context);
                }
            });
        });
    }

    private void moveOn(ChannelHandlerContext context) {
        queue.remove();
        context.channel().config().setAutoRead(true);
        answerNext(context);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent && arriving != null && queue.isEmpty()) {
            context.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (arriving != null) {
            arriving.releaseBody();
            arriving = null;
        }
        queue.forEach(Exchange::abandon);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private static TidewaterException tooLarge() {
        return new TidewaterException(
                ErrorCode.TOO_LARGE, "A body has at most %,d bytes; split it".formatted(MAX_BODY_BYTES));
    }
}
