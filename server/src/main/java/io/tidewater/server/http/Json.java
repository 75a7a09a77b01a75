package io.tidewater.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.core.Problem;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteStatus;
import java.util.Locale;

/** The JSON shapes that several endpoints share. */
public final class Json {
    public static final ObjectMapper MAPPER = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    private Json() {}

    public static ObjectNode object() {
        return MAPPER.createObjectNode();
    }

    public static void send(Exchange exchange, int status, JsonNode body) {
        exchange.send(status, "application/json", line(body));
    }

    static byte[] line(JsonNode body) {
        return (body + "\n").getBytes(UTF_8);
    }

    public static ObjectNode ack(WriteAck ack) {
        return object().put("level", ack.level().label())
                .put("token", ack.token().toString())
                .put("partition", ack.partition())
                .put("position", ack.position())
                .put("rows", ack.rows())
                .put("duplicate", ack.duplicate());
    }

    static void sendError(Exchange exchange, Problem cause) {
        Problem problem = exchange.isStatusCall() ? WriteStatus.failure(cause) : cause;
        int status = problem.code().httpStatus();
        send(exchange, status, exchange.isUnder(IcebergErrors.PATH) ? IcebergErrors.of(problem) : error(problem));
    }

    static ObjectNode error(Problem problem) {
        ObjectNode body = object();
        ObjectNode error =
                body.putObject("error").put("code", problem.code().name()).put("message", problem.message());
        if (problem.retryAfterMillis() != null) {
            error.put("retry_after_ms", problem.retryAfterMillis());
        }
        if (problem.outcome() != null) {
            error.put("outcome", problem.outcome().name().toLowerCase(Locale.ROOT));
        }
        if (problem.level() != null) {
            error.put("level", problem.level().label());
        }
        if (problem.token() != null) {
            error.put("token", problem.token().toString());
        }
        if (problem.nextSequence() != null) {
            error.put("next_sequence", problem.nextSequence());
        }
        if (problem.generation() != null) {
            error.put("generation", problem.generation());
        }
        return body;
    }
}
