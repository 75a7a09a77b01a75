package io.tidewater.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.wire.Empty;
import io.tidewater.server.format.RowFormat;
import io.tidewater.server.format.TextValues;
import io.tidewater.server.http.Arguments;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.HttpRoutes;
import io.tidewater.server.http.Json;
import io.tidewater.server.service.Services;
import io.tidewater.spi.sql.QueryResult;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs one statement and streams its result. */
public final class SqlEndpoint {
    private static final Pattern ENDS_IN_OFFSET =
            Pattern.compile("[\\d-]{10}[T ][\\d:.]+[+-](?!00(:?00)?$)[\\d:]{2,5}");

    private final Services services;

    public SqlEndpoint(Services services, HttpRoutes routes) {
        this.services = services;
        routes.add("POST", "/v1/sql", (exchange, _) -> run(exchange));
    }

    private void run(Exchange exchange) throws IOException {
        Arguments arguments = Arguments.ofBody(exchange, "sql", "params", "after", "at", "stale_ok", "level", "format");
        List<@Nullable Object> params = new ArrayList<>();
        arguments.list("params").forEach(value -> params.add(parameter(value)));
        Deadline deadline = arguments.deadline();
        RowFormat format = formatOf(exchange, arguments);
        services.workers()
                .query(() -> {
                    String sql = arguments.text("sql");
                    QueryRequest request = new QueryRequest(
                            sql,
                            applyOffsets(sql, params, exchange),
                            arguments.tokens("after"),
                            arguments.tokens("at"),
                            arguments.flag("stale_ok"),
                            arguments.level(),
                            deadline.remainingMillis());
                    try (QueryResult result = services.sql().execute(request, exchange.access())) {
                        exchange.whenAbandoned().thenRun(result::close);
                        answer(exchange, result, format);
                    } catch (IOException e) {
                        throw new TidewaterException(ErrorCode.UNAVAILABLE, "The result could not be sent", e);
                    }
                    return Empty.VALUE;
                })
                .join();
    }

    /** A write converts a TIMESTAMP with an offset to UTC, while SQL would drop the offset. Parameters follow the write. */
    private List<@Nullable Object> applyOffsets(String sql, List<@Nullable Object> params, Exchange exchange) {
        if (params.stream().allMatch(value -> utcOfOffsetTime(value).isEmpty())) {
            return params;
        }
        List<ResultColumn> types =
                services.sql().describe(sql, exchange.access()).parameters();
        List<@Nullable Object> converted = new ArrayList<>(params);
        for (int index = 0; index < Math.min(types.size(), params.size()); index++) {
            Optional<String> utc = utcOfOffsetTime(params.get(index));
            if (utc.isPresent() && types.get(index).sqlType().equals("TIMESTAMP")) {
                converted.set(index, utc.get());
            }
        }
        return converted;
    }

    private static Optional<String> utcOfOffsetTime(@Nullable Object value) {
        return value instanceof String text && ENDS_IN_OFFSET.matcher(text).matches()
                ? TextValues.inUtc(text)
                : Optional.empty();
    }

    private static void answer(Exchange exchange, QueryResult result, RowFormat format) throws IOException {
        WriteAck write = result.head().write();
        if (write != null) {
            Json.send(exchange, 200, Json.ack(write));
            return;
        }
        Exchange.Answer answer = exchange.stream(format.contentType());
        format.write(result, answer);
        answer.end();
    }

    private static RowFormat formatOf(Exchange exchange, Arguments arguments) {
        if (!arguments.has("format")) {
            return RowFormat.ofMediaType(Objects.requireNonNullElse(exchange.header(HttpHeaderNames.ACCEPT), ""))
                    .orElse(RowFormat.JSON);
        }
        return Arrays.stream(RowFormat.values())
                .filter(format -> format.name().equalsIgnoreCase(arguments.text("format")))
                .findFirst()
                .orElseThrow(() -> Arguments.invalid("'format' must be json, csv or arrow"));
    }

    private static @Nullable Object parameter(JsonNode value) {
        return switch (value.getNodeType()) {
            case NULL -> null;
            case BOOLEAN -> value.booleanValue();
            case STRING -> Arguments.whole(value.textValue());
            case NUMBER -> value.numberValue();
            default -> throw Arguments.invalid("A parameter must be null, true, false, a number or a string");
        };
    }
}
