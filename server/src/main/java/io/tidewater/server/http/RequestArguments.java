package io.tidewater.server.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.Utf8;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A request's named arguments, from its JSON body or query string. An unknown name is an error, since it may be a typo. */
public final class RequestArguments {
    private static final long DEFAULT_TIMEOUT_MILLIS = 30_000;
    private static final int MAX_JSON_BYTES = 16 << 20;
    private static final int MAX_JSON_TOKENS = 500_000;
    private static final int HEAP_PER_TOKEN = 100;

    /** While it is parsed, text is held as characters in pieces, then whole, and then as a string. */
    private static final int HEAP_PER_BYTE = 6;

    private static final Pattern WHOLE = Pattern.compile("\\d{1,19}");

    private final ObjectNode values;

    private RequestArguments(ObjectNode values, List<String> allowed) {
        this.values = values;
        values.fieldNames().forEachRemaining(name -> {
            if (!allowed.contains(name) && !name.equals("timeout_ms")) {
                throw invalid("There is no argument '%s' here; use %s"
                        .formatted(
                                name,
                                Stream.concat(allowed.stream(), Stream.of("timeout_ms"))
                                        .collect(Collectors.joining(", "))));
            }
        });
    }

    public static RequestArguments ofQuery(Exchange exchange, String... allowed) {
        return new RequestArguments(queryOf(exchange), List.of(allowed));
    }

    /** The body's fields, over any in the query string. */
    public static RequestArguments ofBody(Exchange exchange, String... allowed) throws IOException {
        try {
            JsonNode tree = exchange.hasSmallBody()
                    ? SqlNumbers.readTree(
                            Json.MAPPER.createParser(exchange.body().readNBytes(exchange.bodyBytes())))
                    : readLarge(exchange);
            if (tree instanceof ObjectNode body) {
                return new RequestArguments(queryOf(exchange).setAll(body), List.of(allowed));
            }
            throw invalid("The body must be a JSON object");
        } catch (JsonProcessingException e) {
            throw invalid("The body is not valid JSON: " + e.getOriginalMessage());
        }
    }

    /** It is measured first, so that it waits its turn for the heap that it will take. */
    private static JsonNode readLarge(Exchange exchange) throws IOException {
        long bytes = exchange.body().skip(MAX_JSON_BYTES + 1);
        if (bytes > MAX_JSON_BYTES) {
            throw new TidewaterException(
                    ErrorCode.TOO_LARGE,
                    String.format(Locale.ROOT, "This request's body has at most %,d bytes", MAX_JSON_BYTES));
        }
        long tokens = 0;
        try (JsonParser parser = Json.MAPPER.createParser(exchange.body())) {
            while (parser.nextToken() != null) {
                if (++tokens > MAX_JSON_TOKENS) {
                    throw new TidewaterException(
                            ErrorCode.TOO_LARGE,
                            String.format(
                                    Locale.ROOT, "This request's body has at most %,d JSON tokens", MAX_JSON_TOKENS));
                }
            }
        }
        long peakBytes = HEAP_PER_BYTE * bytes + HEAP_PER_TOKEN * tokens;
        exchange.memory().fit(Deadline.afterMillis(DEFAULT_TIMEOUT_MILLIS), () -> {
            exchange.memory().growTo(peakBytes);
            return peakBytes;
        });
        JsonNode tree = SqlNumbers.readTree(Json.MAPPER.createParser(exchange.body()));
        exchange.memory().shrinkTo(2 * bytes + HEAP_PER_TOKEN * tokens);
        return tree;
    }

    public boolean has(String name) {
        return values.hasNonNull(name);
    }

    public String text(String name) {
        if (!required(name).isTextual()) {
            throw invalid("'%s' must be a string".formatted(name));
        }
        return whole(values.get(name).textValue());
    }

    /** JSON can spell half of a surrogate pair, which is no text. */
    public static String whole(String text) {
        if (!Utf8.canEncode(text)) {
            throw invalid("A string has half of a surrogate pair");
        }
        return text;
    }

    public long number(String name, long max) {
        String text = required(name).asText();
        if (!WHOLE.matcher(text).matches() || Long.compareUnsigned(Long.parseUnsignedLong(text), max) > 0) {
            throw invalid("'%s' must be a whole number from 0 to %s".formatted(name, max));
        }
        return Long.parseLong(text);
    }

    public boolean flag(String name) {
        String text = has(name) ? values.get(name).asText() : "false";
        if (!text.equals("true") && !text.equals("false")) {
            throw invalid("'%s' must be true or false".formatted(name));
        }
        return text.equals("true");
    }

    public List<JsonNode> list(String name) {
        if (has(name) && !values.get(name).isArray()) {
            throw invalid("'%s' must be an array".formatted(name));
        }
        List<JsonNode> items = new ArrayList<>();
        values.path(name).forEach(items::add);
        return items;
    }

    /** An array of tokens, or one token alone. */
    public List<Token> tokens(String name) {
        List<JsonNode> texts = values.path(name).isTextual() ? List.of(values.get(name)) : list(name);
        List<Token> tokens = new ArrayList<>();
        texts.forEach(text -> tokens.add(Token.parse(text.isTextual() ? text.textValue() : "")));
        return tokens;
    }

    public @Nullable Long tableId() {
        return has("table_id") ? number("table_id", Long.MAX_VALUE) : null;
    }

    public Level level() {
        return has("level") ? Level.parse(text("level")) : Level.REPLICATED;
    }

    public Deadline deadline() {
        return Deadline.afterMillis(has("timeout_ms") ? number("timeout_ms", Long.MAX_VALUE) : DEFAULT_TIMEOUT_MILLIS);
    }

    public static TidewaterException invalid(String message) {
        return new TidewaterException(ErrorCode.INVALID_REQUEST, message);
    }

    private JsonNode required(String name) {
        if (!has(name)) {
            throw invalid("'%s' is required".formatted(name));
        }
        return values.get(name);
    }

    private static ObjectNode queryOf(Exchange exchange) {
        ObjectNode values = Json.object();
        exchange.queryParameters().forEach((name, given) -> {
            if (given.size() > 1) {
                throw invalid("'%s' is given more than once".formatted(name));
            }
            values.put(name, given.getFirst());
        });
        return values;
    }
}
