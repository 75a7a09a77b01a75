package io.tidewater.standin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The head of a path-style request, {@code /bucket/key?query}, with escapes decoded. */
record Request(String method, String path, Map<String, String> query, Headers headers) {
    static Request of(HttpExchange exchange) {
        Map<String, String> query = new HashMap<>();
        String rawQuery = Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "");
        for (String pair : rawQuery.split("&", -1)) {
            if (!pair.isEmpty()) {
                String[] parts = pair.split("=", 2);
                query.put(
                        URLDecoder.decode(parts[0], UTF_8),
                        parts.length == 1 ? "" : URLDecoder.decode(parts[1], UTF_8));
            }
        }
        return new Request(
                exchange.getRequestMethod(), exchange.getRequestURI().getPath(), query, exchange.getRequestHeaders());
    }

    /** Escapes all but the unreserved characters of RFC 3986. */
    static String escape(String text) {
        return URLEncoder.encode(text, UTF_8)
                .replace("+", "%20")
                .replace("*", "%2A")
                .replace("%7E", "~");
    }

    static int number(String name, String text, int lowest, int highest) {
        if (text.matches("\\d{1,10}") && Long.parseLong(text) >= lowest && Long.parseLong(text) <= highest) {
            return Integer.parseInt(text);
        }
        throw S3Error.invalid("%s must be between %s and %s".formatted(name, lowest, highest));
    }

    String bucket() {
        return segment(1);
    }

    /** Empty for a request about the bucket. */
    String key() {
        return segment(2);
    }

    /** Empty if it is absent. */
    String parameter(String name) {
        return query.getOrDefault(name, "");
    }

    @Nullable
    String header(String name) {
        return headers.getFirst(name);
    }

    private String segment(int index) {
        String[] segments = path.split("/", 3);
        return index < segments.length ? segments[index] : "";
    }
}
