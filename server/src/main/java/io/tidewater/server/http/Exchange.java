package io.tidewater.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.ClientBuffers;
import io.tidewater.core.wire.ConnectionLimiter;
import io.tidewater.spi.node.RequestMemory;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.Origin;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/** One request and its answer. The connection's thread fills it, and then one handler's thread owns it. */
public final class Exchange {
    /** An answer up to this size is sent whole, so that a failure in it can still have its own status. */
    private static final int CHUNK_BYTES = 256 << 10;
    /** A body up to this size is parsed on the connection's thread. */
    private static final int SMALL_BODY_BYTES = 16 << 10;

    private final Channel channel;
    private final HttpRequest request;
    private final QueryStringDecoder uri;
    private final ClientBuffers buffers;
    private final RequestMemory memory;
    private final HttpHeaders answerHeaders = new DefaultHttpHeaders().set("x-content-type-options", "nosniff");
    private final CompletableFuture<Void> abandoned = new CompletableFuture<>();

    private ByteBuf body = Unpooled.EMPTY_BUFFER;
    private Access access = (_, _) -> false;
    private @Nullable TidewaterException refusal;
    private @Nullable List<String> path;
    private boolean keepAlive;
    private boolean streaming;
    private long heldMillis;

    Exchange(Channel channel, HttpRequest request, ClientBuffers buffers, RequestMemory memory) {
        this.channel = channel;
        this.request = request;
        this.uri = new QueryStringDecoder(request.uri());
        this.buffers = buffers;
        this.memory = memory;
        this.keepAlive = HttpUtil.isKeepAlive(request);
    }

    public String method() {
        return request.method().name();
    }

    /** The path's segments, each decoded. */
    public List<String> path() {
        if (path == null) {
            List<String> segments = new ArrayList<>();
            for (String segment : uri.rawPath().split("/", -1)) {
                if (!segment.isEmpty()) {
                    segments.add(QueryStringDecoder.decodeComponent(segment.replace("+", "%2B")));
                }
            }
            path = segments;
        }
        return path;
    }

    boolean isStatusCall() {
        return isUnder("/v1/tables/") && uri.rawPath().matches(".*/status/*");
    }

    /** It works on a malformed address too. */
    boolean isUnder(String pathPrefix) {
        return uri.rawPath().startsWith(pathPrefix);
    }

    public Map<String, List<String>> queryParameters() {
        return uri.parameters();
    }

    public @Nullable String header(CharSequence name) {
        return request.headers().get(name);
    }

    public Access access() {
        return access;
    }

    /** For what is decoded from the body. It is given back once the request is answered. */
    public RequestMemory memory() {
        return memory;
    }

    public int bodyBytes() {
        return body.readableBytes();
    }

    public InputStream body() throws IOException {
        InputStream raw = new ByteBufInputStream(body.duplicate());
        String encoding = Objects.requireNonNullElse(header(HttpHeaderNames.CONTENT_ENCODING), "identity");
        return switch (encoding.toLowerCase(Locale.ROOT)) {
            case "identity" -> raw;
            case "gzip" ->
                // The JDK's reader would take a damaged member for the end of the body.
                new GzipCompressorInputStream(raw, true) {
                    @Override
                    public int read(byte[] buffer, int offset, int length) throws IOException {
                        if (getBytesRead() > 4L * HttpConnection.MAX_BODY_BYTES) {
                            throw new TidewaterException(
                                    ErrorCode.TOO_LARGE, "The body is too large once unpacked; split it");
                        }
                        return super.read(buffer, offset, length);
                    }
                };
            default -> throw new TidewaterException(ErrorCode.INVALID_REQUEST, "Content-Encoding may only be gzip");
        };
    }

    /** Completes if the client goes away before it has its answer. */
    public CompletableFuture<Void> whenAbandoned() {
        return abandoned;
    }

    /** For how long it waited for its handler: in its socket, and then behind a crowd of other requests. */
    public long heldMillis() {
        return heldMillis;
    }

    void noteHeld(long millis) {
        heldMillis += millis;
    }

    public void setHeader(CharSequence name, Object value) {
        answerHeaders.set(name, value);
    }

    public void send(int status, String contentType, byte[] content) {
        ByteBuf bytes = method().equals("HEAD") ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(content);
        HttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), bytes);
        HttpUtil.setContentLength(response, content.length);
        finish(channel.writeAndFlush(withHeaders(response, contentType)));
    }

    /** Starts an answer of unknown length. It is whole only once {@link Answer#end} is called. */
    public Answer stream(String contentType) {
        return new Answer(contentType);
    }

    /** Whether the status has been sent, so that a failure can only break the connection. */
    boolean isStreaming() {
        return streaming;
    }

    /** Sends last words and breaks the connection without the final chunk, which every HTTP client reports as an error. */
    void breakOff(byte[] lastWords) {
        // A browser throws away what it has not yet read from a broken answer, so the console looks for the words
        // itself.
        if ("last-line".equals(header("tidewater-late-error"))) {
            finish(channel.writeAndFlush(new DefaultLastHttpContent(Unpooled.wrappedBuffer(lastWords))));
            return;
        }
        channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(lastWords)))
                .awaitUninterruptibly(1, TimeUnit.SECONDS);
        keepAlive = false;
        channel.close();
    }

    Channel channel() {
        return channel;
    }

    Origin origin() {
        return new Origin(
                ((InetSocketAddress) channel.remoteAddress()).getAddress(), header(HttpHeaderNames.USER_AGENT));
    }

    boolean hasSmallBody() {
        return bodyBytes() <= SMALL_BODY_BYTES && header(HttpHeaderNames.CONTENT_ENCODING) == null;
    }

    /** Runs it there, unless the node is stopping. */
    void onConnectionThread(Runnable work) {
        if (channel.eventLoop().inEventLoop()) {
            work.run();
        } else if (!channel.eventLoop().isShuttingDown()) {
            channel.eventLoop().execute(work);
        }
    }

    void grant(Access granted) {
        access = granted;
    }

    void refuse(TidewaterException reason) {
        if (refusal == null) {
            refusal = reason;
            releaseBody();
        }
    }

    boolean isRefused() {
        return refusal != null;
    }

    void throwIfRefused() {
        if (refusal != null) {
            throw refusal;
        }
    }

    boolean keepsAlive() {
        return keepAlive;
    }

    void closeAfterAnswer() {
        keepAlive = false;
    }

    void append(ByteBuf content) {
        if (refusal != null) {
            return;
        }
        int bytes = body.readableBytes() + content.readableBytes();
        if (!buffers.resize(body.readableBytes(), bytes)) {
            refuse(new TidewaterException(ErrorCode.OVERLOADED, "This node has too many request bodies in memory"));
        } else if (content.isReadable()) {
            // A copy, since each piece of a body that comes in many small ones would keep a whole buffer.
            if (!body.isReadable()) {
                body = HttpUtil.getContentLength(request, -1L) == bytes && bytes <= SMALL_BODY_BYTES
                        ? Unpooled.buffer(bytes)
                        : channel.alloc().compositeDirectBuffer(Integer.MAX_VALUE);
            }
            body.writeBytes(content);
        }
    }

    void release() {
        releaseBody();
        memory.close();
    }

    private void releaseBody() {
        buffers.resize(body.readableBytes(), 0);
        body.release();
        body = Unpooled.EMPTY_BUFFER;
    }

    void abandon() {
        abandoned.completeAsync(() -> null, Thread::startVirtualThread);
    }

    private HttpResponse withHeaders(HttpResponse response, String contentType) {
        response.headers().add(answerHeaders).set(HttpHeaderNames.CONTENT_TYPE, contentType);
        // A stranger's connection is about to be dropped, so it must not be kept for another request.
        keepAlive &= !ConnectionLimiter.isStranger(channel);
        HttpUtil.setKeepAlive(response.headers(), request.protocolVersion(), keepAlive);
        return response;
    }

    private void finish(ChannelFuture lastWrite) {
        if (!keepAlive) {
            lastWrite.addListener(ChannelFutureListener.CLOSE);
        }
    }

    /** The body of a streamed answer. Writing blocks while the client is slow. */
    public final class Answer extends OutputStream {
        private final String contentType;
        private final ByteArrayOutputStream pending = new ByteArrayOutputStream();
        private @Nullable ChannelFuture lastWrite;

        private Answer(String contentType) {
            this.contentType = contentType;
        }

        @Override
        public void write(int value) {
            pending.write(value);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            for (int done = 0; done < length; done += CHUNK_BYTES) {
                pending.write(bytes, offset + done, Math.min(CHUNK_BYTES, length - done));
                if (pending.size() >= CHUNK_BYTES) {
                    push();
                }
            }
        }

        /** Sends what has been written, now. */
        public void push() throws IOException {
            access.requireValid();
            if (!streaming) {
                streaming = true;
                HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
                HttpUtil.setTransferEncodingChunked(head, true);
                channel.write(withHeaders(head, contentType));
            }
            if (lastWrite != null
                    && !(lastWrite.awaitUninterruptibly(buffers.readerPauseMillis(), TimeUnit.MILLISECONDS)
                            && lastWrite.isSuccess())) {
                channel.close();
                throw new IOException("The client has stopped reading");
            }
            lastWrite = channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(pending.toByteArray())));
            pending.reset();
        }

        public void end() throws IOException {
            if (streaming) {
                push();
                finish(channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT));
            } else {
                send(200, contentType, pending.toByteArray());
            }
        }
    }
}
