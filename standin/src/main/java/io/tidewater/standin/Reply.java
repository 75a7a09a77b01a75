package io.tidewater.standin;

import com.sun.net.httpserver.HttpExchange;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;

/** An answer that has not been sent yet, so that a fault can still lose it. Closing it closes its body. */
record Reply(int status, Map<String, String> headers, long lengthBytes, InputStream body) implements Closeable {
    static Reply empty(int status) {
        return new Reply(status, new HashMap<>(), 0, InputStream.nullInputStream());
    }

    static Reply of(int status, String contentType, byte[] body) {
        return new Reply(status, new HashMap<>(), body.length, new ByteArrayInputStream(body))
                .with("Content-Type", contentType);
    }

    static Reply xml(int status, Xml document) {
        return of(status, "application/xml", document.finish());
    }

    Reply with(String header, String value) {
        headers.put(header, value);
        return this;
    }

    /** Sends the head, and as much of {@code content} as the method asks for. */
    void send(HttpExchange exchange, InputStream content) throws IOException {
        headers.forEach(exchange.getResponseHeaders()::set);
        boolean head = exchange.getRequestMethod().equals("HEAD");
        if (head) {
            exchange.getResponseHeaders().set("Content-Length", Long.toString(lengthBytes));
        }
        if (head || lengthBytes == 0) {
            exchange.sendResponseHeaders(status, -1);
            return;
        }
        exchange.sendResponseHeaders(status, lengthBytes);
        try (OutputStream out = exchange.getResponseBody()) {
            Streams.copy(content, out, lengthBytes);
        }
    }

    @Override
    public void close() throws IOException {
        body.close();
    }
}
