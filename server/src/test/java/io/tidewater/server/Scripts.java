package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidewater.core.Checksums;
import io.tidewater.core.wire.Hello;
import io.tidewater.core.wire.Method;
import io.tidewater.core.wire.Records;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.ByteBuffer;

/** What a client of each protocol sends, as bytes, so that a test can stop anywhere in them. */
final class Scripts {
    private Scripts() {}

    static byte[] httpGet(String path) {
        return "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n".formatted(path).getBytes(UTF_8);
    }

    static byte[] httpHead(String path, String contentType, int bodyBytes) {
        return "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(path, contentType, bodyBytes)
                .getBytes(UTF_8);
    }

    static byte[] httpPost(String path, String json) {
        byte[] body = json.getBytes(UTF_8);
        return join(httpHead(path, "application/json", body.length), body);
    }

    static byte[] nativeHello() {
        return frame(0, 0, Records.toBytes(Hello.ofClient(null)));
    }

    static <Q> byte[] nativeCall(Method<Q, ?> method, int call, Q request) {
        ByteBuf payload = Unpooled.buffer();
        method.request().encode(request, payload);
        return frame(method.id(), call, ByteBufUtil.getBytes(payload));
    }

    static byte[] postgresStartup(String statementTimeout) {
        byte[] options = "user\0tidewater\0options\0-c statement_timeout=%s\0\0"
                .formatted(statementTimeout)
                .getBytes(UTF_8);
        return join(
                ByteBuffer.allocate(8)
                        .putInt(8 + options.length)
                        .putInt(3 << 16)
                        .array(),
                options);
    }

    static byte[] postgresMessage(char type, String body) {
        byte[] bytes = body.getBytes(UTF_8);
        return join(
                ByteBuffer.allocate(5).put((byte) type).putInt(4 + bytes.length).array(), bytes);
    }

    static byte[] postgresQuery(String sql) {
        return postgresMessage('Q', sql + "\0");
    }

    /** Returns all that it has read, which ends with this text. It reads nothing beyond. */
    static String readUntil(Socket socket, String end) throws IOException {
        InputStream in = socket.getInputStream();
        StringBuilder text = new StringBuilder();
        while (text.indexOf(end, text.length() - end.length()) < 0) {
            int next = in.read();
            if (next < 0) {
                throw new EOFException("The node hung up after: " + text);
            }
            text.append((char) next);
        }
        return text.toString();
    }

    static byte[] join(byte[]... parts) {
        return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(parts));
    }

    private static byte[] frame(int methodId, int call, byte[] payload) {
        byte[] rest = join(
                ByteBuffer.allocate(7)
                        .put((byte) 1)
                        .putShort((short) methodId)
                        .putInt(call)
                        .array(),
                payload);
        return join(
                ByteBuffer.allocate(8)
                        .putInt(4 + rest.length)
                        .putInt(Checksums.crc32c(ByteBuffer.wrap(rest)))
                        .array(),
                rest);
    }
}
