package io.tidewater.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.TextParser;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.StoredTypes;
import io.tidewater.server.http.RequestArguments;
import io.tidewater.server.parameters.ClientParameters.Cast;
import io.tidewater.server.parameters.ClientParameters.EmptyList;
import java.math.BigDecimal;
import java.time.LocalTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a statement's parameters from JSON. A plain value acts as its literal would. One that comes as
 * <code>{"type": "DATE", "value": "2027-01-05"}</code> is read as strictly as a written row's, and has that type.
 */
final class JsonParameters {
    private static final int MAX_NUMBER_CHARS = 1_000;

    private JsonParameters() {}

    static List<@Nullable Object> read(List<JsonNode> given) {
        List<@Nullable Object> values = new ArrayList<>();
        for (JsonNode value : given) {
            try {
                values.add(value.isArray() ? elements(value, JsonParameters::single) : parameter(value));
            } catch (IllegalArgumentException | DateTimeParseException e) {
                throw new TidewaterException(
                        ErrorCode.INVALID_REQUEST, "Parameter $%s: %s".formatted(values.size() + 1, e.getMessage()), e);
            }
        }
        return values;
    }

    private static @Nullable Object parameter(JsonNode given) {
        if (!isTyped(given) || !given.path("type").textValue().endsWith("[]")) {
            return single(given);
        }
        String name = given.path("type").textValue();
        Type type = Type.named(name.substring(0, name.length() - 2));
        JsonNode list = given.path("value");
        if (!list.isArray() && !list.isNull()) {
            throw new IllegalArgumentException("a value of type %s must be an array".formatted(name));
        }
        if (list.isNull()) {
            return new Cast(null, type.ofNull() + "[]");
        }
        return list.isEmpty() ? new EmptyList(type.ofNull()) : elements(list, type::read);
    }

    private static List<@Nullable Object> elements(JsonNode array, Function<JsonNode, @Nullable Object> reader) {
        List<@Nullable Object> elements = new ArrayList<>();
        array.forEach(element -> elements.add(reader.apply(element)));
        return elements;
    }

    private static @Nullable Object single(JsonNode value) {
        return switch (value.getNodeType()) {
            case NULL -> null;
            case BOOLEAN -> value.booleanValue();
            case STRING -> RequestArguments.whole(value.textValue());
            case NUMBER -> value.numberValue();
            default ->
                isTyped(value) ? Type.named(value.path("type").textValue()).read(value.path("value")) : bytes(value);
        };
    }

    private static boolean isTyped(JsonNode value) {
        return value.size() == 2 && value.path("type").isTextual() && value.has("value");
    }

    private static byte[] bytes(JsonNode value) {
        if (value.size() != 1 || !value.path("base64").isTextual()) {
            throw new IllegalArgumentException(
                    "it must be null, true, false, a number, a string, {\"type\": ..., \"value\": ...}, {\"base64\": ...}, or an array of those");
        }
        return Base64.getDecoder().decode(value.path("base64").textValue());
    }

    /** @param stored null for TIME, and for a DECIMAL that has the digits of its value */
    private record Type(String sql, @Nullable ColumnType stored) {
        static Type named(String name) {
            return switch (name.toUpperCase(Locale.ROOT)) {
                case "TIME" -> new Type("TIME", null);
                case "DECIMAL", "NUMERIC" -> new Type("DECIMAL", null);
                default ->
                    StoredTypes.named(name)
                            .map(type -> new Type(type.toString(), type))
                            .orElseThrow(
                                    () -> new IllegalArgumentException(
                                            "its type must be one that a column can have, TIME, or a list of one, such as DATE[]"));
            };
        }

        Object read(JsonNode value) {
            if (value.isNull()) {
                return new Cast(null, ofNull());
            }
            String text = textOf(value);
            if (stored == null) {
                return sql.equals("TIME") ? LocalTime.parse(text) : decimal(text);
            }
            BatchBuilder row = new BatchBuilder(List.of(new Column(0, "", stored, true)));
            TextParser.parseInto(row.column(0), text.toCharArray(), 0, text.length());
            Object parsed = Objects.requireNonNull(row.build().column(0).valueAt(0));
            return switch (stored.kind()) {
                case TEXT, INTEGER, BIGINT, DECIMAL -> new Cast(parsed, sql);
                case BOOLEAN, REAL, DOUBLE, DATE, TIMESTAMP, TIMESTAMPTZ, BLOB, UUID -> parsed;
            };
        }

        /** A bare DECIMAL has three places, to which the values beside the NULL could be changed. */
        String ofNull() {
            return sql.equals("DECIMAL") ? "DECIMAL(1,0)" : sql;
        }

        private String textOf(JsonNode value) {
            boolean isFloating = ColumnType.DOUBLE.equals(stored) || ColumnType.REAL.equals(stored);
            boolean isExact = sql.matches("INTEGER|BIGINT|DECIMAL.*");
            // A number with an exponent has been rounded to a double by now.
            boolean fits = value.isTextual()
                    || (value.isBoolean() && ColumnType.BOOLEAN.equals(stored))
                    || (value.isNumber() && (isFloating || (isExact && !value.isDouble())));
            if (!fits) {
                throw new IllegalArgumentException("write this %s as a string".formatted(sql));
            }
            return value.asText();
        }

        private static BigDecimal decimal(String text) {
            try {
                if (text.length() <= MAX_NUMBER_CHARS) {
                    return QueryRequest.asDecimal(new BigDecimal(text));
                }
            } catch (NumberFormatException _) {
                // Its message would quote a single character.
            }
            throw new IllegalArgumentException("its value is not a valid DECIMAL");
        }
    }
}
