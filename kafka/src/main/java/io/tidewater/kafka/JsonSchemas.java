package io.tidewater.kafka;

import io.tidewater.kafka.JsonBytes.Fraction;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.Date;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Time;
import org.apache.kafka.connect.data.Timestamp;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the schema and payload of Connect's JSON envelopes, and refuses a value that does not fit its type. Defaults fill only
 * absent fields. They are left out of Connect's schemas, since transforms would put them in place of nulls.
 */
final class JsonSchemas {
    private static final Set<String> NOT_FINITE = Set.of("NaN", "Infinity", "-Infinity");

    /** Rescaling would take minutes on a number such as 1e999999999. */
    private static final int MAX_SCALE = 1_000;

    /** The names of strings that hold a number which its declared type would round. Its column decides, as over HTTP. */
    static final String FLOAT_DIGITS = "io.tidewater.FloatDigits";

    static final String DOUBLE_DIGITS = "io.tidewater.DoubleDigits";

    private JsonSchemas() {}

    /** @param values all that the record has in this schema's place */
    static Schema schemaOf(@Nullable Object json, List<?> values) {
        Map<?, ?> given = as(Map.class, json);
        SchemaBuilder schema = switch (as(String.class, given.get("type"))) {
            case "boolean" -> SchemaBuilder.bool();
            case "int8" -> SchemaBuilder.int8();
            case "int16" -> SchemaBuilder.int16();
            case "int32" -> SchemaBuilder.int32();
            case "int64" -> SchemaBuilder.int64();
            case "float" ->
                keepsAll(values, Float::valueOf)
                        ? SchemaBuilder.float32()
                        : SchemaBuilder.string().name(FLOAT_DIGITS);
            case "double" ->
                keepsAll(values, Double::valueOf)
                        ? SchemaBuilder.float64()
                        : SchemaBuilder.string().name(DOUBLE_DIGITS);
            case "bytes" -> SchemaBuilder.bytes();
            case "string" -> SchemaBuilder.string();
            case "array" -> SchemaBuilder.array(schemaOf(given.get("items"), itemsOf(values)));
            case "map" ->
                SchemaBuilder.map(
                        schemaOf(given.get("keys"), halvesOf(values, 0)),
                        schemaOf(given.get("values"), halvesOf(values, 1)));
            case "struct" -> {
                SchemaBuilder struct = SchemaBuilder.struct();
                for (Object field : as(List.class, given.get("fields"))) {
                    Map<?, ?> source = as(Map.class, field);
                    String name = as(String.class, source.get("field"));
                    List<@Nullable Object> inner = new ArrayList<>();
                    for (Object value : values) {
                        if (value instanceof Map<?, ?> object) {
                            inner.add(fieldOf(object, name, source));
                        }
                    }
                    struct.field(name, schemaOf(field, inner));
                }
                yield struct;
            }
            default -> throw new DataException("Its schema has the unknown type " + given.get("type"));
        };
        if (Boolean.TRUE.equals(given.get("optional"))) {
            schema.optional();
        }
        if (given.get("name") instanceof String name && schema.name() == null) {
            schema.name(name);
        }
        if (given.get("version") instanceof Integer version) {
            schema.version(version);
        }
        if (given.get("parameters") instanceof Map<?, ?> parameters) {
            parameters.forEach((name, value) -> schema.parameter(name.toString(), as(String.class, value)));
        }
        if (Decimal.LOGICAL_NAME.equals(schema.name())) {
            // A new column needs it even if the value is null.
            var _ = scaleOf(schema);
        }
        return schema.build();
    }

    static boolean holdsDigits(@Nullable Schema schema) {
        return schema != null && (FLOAT_DIGITS.equals(schema.name()) || DOUBLE_DIGITS.equals(schema.name()));
    }

    /** A string of such a schema as a number, unless JSON has none for it. */
    static Object numberIn(String digits) {
        return NOT_FINITE.contains(digits) ? digits : new Fraction(digits);
    }

    /** A fraction is kept if its shortest digits are those that were sent, and a whole number only if it is exact. */
    private static boolean keepsAll(List<?> values, Function<String, Number> type) {
        for (Object json : values) {
            if (json instanceof Number || json instanceof Fraction) {
                double nearest = type.apply(digitsOf(json)).doubleValue();
                if (Double.isFinite(nearest)) {
                    BigDecimal kept = nearest == Math.rint(nearest)
                            ? new BigDecimal(nearest)
                            : new BigDecimal(type.apply(digitsOf(json)).toString());
                    if (kept.compareTo(numberOf(json)) != 0) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    private static List<?> itemsOf(List<?> arrays) {
        return arrays.stream()
                .flatMap(array -> array instanceof List<?> items ? items.stream() : Stream.empty())
                .toList();
    }

    private static List<?> halvesOf(List<?> maps, int half) {
        return maps.stream()
                .filter(Objects::nonNull)
                .flatMap(map -> pairsOf(map).stream())
                .map(pair -> pair.get(half))
                .toList();
    }

    private static @Nullable Object fieldOf(Map<?, ?> object, String name, Map<?, ?> source) {
        return object.containsKey(name) ? object.get(name) : source.get("default");
    }

    /** @param given the JSON from which the schema was made */
    static @Nullable Object valueOf(Schema schema, @Nullable Object given, @Nullable Object json) {
        if (json == null) {
            if (!schema.isOptional()) {
                throw new DataException("It has no value where its schema requires one");
            }
            return null;
        }
        Map<?, ?> source = as(Map.class, given);
        try {
            return switch (String.valueOf(schema.name())) {
                case Decimal.LOGICAL_NAME -> decimalOf(schema, json);
                case Date.LOGICAL_NAME -> Date.toLogical(schema, numberOf(json).intValueExact());
                case Time.LOGICAL_NAME -> Time.toLogical(schema, numberOf(json).intValueExact());
                case Timestamp.LOGICAL_NAME ->
                    Timestamp.toLogical(schema, numberOf(json).longValueExact());
                default -> plainValueOf(schema, source, json);
            };
        } catch (ArithmeticException | IllegalArgumentException e) {
            throw new DataException("A value does not fit the type %s of its schema".formatted(source.get("type")), e);
        }
    }

    private static Object plainValueOf(Schema schema, Map<?, ?> source, Object json) {
        return switch (schema.type()) {
            case BOOLEAN -> as(Boolean.class, json);
            case INT8 -> Byte.valueOf(numberOf(json).byteValueExact());
            case INT16 -> Short.valueOf(numberOf(json).shortValueExact());
            case INT32 -> Integer.valueOf(numberOf(json).intValueExact());
            case INT64 -> Long.valueOf(numberOf(json).longValueExact());
            case FLOAT32 -> withinRange(Float.valueOf(floatTextOf(json)), json);
            case FLOAT64 -> withinRange(Double.valueOf(floatTextOf(json)), json);
            case STRING -> holdsDigits(schema) ? floatTextOf(json) : as(String.class, json);
            case BYTES -> Base64.getDecoder().decode(as(String.class, json));
            case ARRAY -> {
                List<@Nullable Object> items = new ArrayList<>();
                for (Object item : as(List.class, json)) {
                    items.add(valueOf(schema.valueSchema(), source.get("items"), item));
                }
                yield items;
            }
            case MAP -> mapOf(schema, source, json);
            case STRUCT -> structOf(schema, as(List.class, source.get("fields")), as(Map.class, json));
        };
    }

    private static Struct structOf(Schema schema, List<?> sources, Map<?, ?> object) {
        object.forEach((name, value) -> {
            if (value != null && schema.field(name.toString()) == null) {
                throw new DataException("Its schema lacks the field " + name);
            }
        });
        Struct struct = new Struct(schema);
        for (Field field : schema.fields()) {
            Map<?, ?> source = as(Map.class, sources.get(field.index()));
            struct.put(field, valueOf(field.schema(), source, fieldOf(object, field.name(), source)));
        }
        return struct;
    }

    /** A map whose keys are not strings is an array of pairs. */
    private static List<List<?>> pairsOf(Object json) {
        List<List<?>> pairs = new ArrayList<>();
        if (json instanceof Map<?, ?> object) {
            object.forEach((key, value) -> pairs.add(Arrays.asList(key, value)));
            return pairs;
        }
        for (Object item : as(List.class, json)) {
            if (!(item instanceof List<?> pair) || pair.size() != 2) {
                throw new DataException("A map's entry is no pair");
            }
            pairs.add(pair);
        }
        return pairs;
    }

    private static Map<?, ?> mapOf(Schema schema, Map<?, ?> source, Object json) {
        List<List<?>> pairs = pairsOf(json);
        Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
        for (List<?> pair : pairs) {
            map.put(
                    valueOf(schema.keySchema(), source.get("keys"), pair.getFirst()),
                    valueOf(schema.valueSchema(), source.get("values"), pair.getLast()));
        }
        if (map.size() < pairs.size()) {
            throw new DataException("A map has a key twice");
        }
        return map;
    }

    private static int scaleOf(Schema decimal) {
        String scale =
                decimal.parameters() == null ? null : decimal.parameters().get(Decimal.SCALE_FIELD);
        return Integer.parseInt(as(String.class, scale));
    }

    private static BigDecimal decimalOf(Schema schema, Object json) {
        int scale = scaleOf(schema);
        BigDecimal number = json instanceof String base64
                ? Decimal.toLogical(schema, Base64.getDecoder().decode(base64))
                : numberOf(json);
        if (Math.abs((long) scale) > MAX_SCALE || Math.abs((long) number.scale()) > MAX_SCALE) {
            throw new ArithmeticException();
        }
        return number.setScale(Math.max(scale, number.stripTrailingZeros().scale()));
    }

    private static BigDecimal numberOf(Object json) {
        return new BigDecimal(digitsOf(json));
    }

    private static String floatTextOf(Object json) {
        return json instanceof String word && NOT_FINITE.contains(word) ? word : digitsOf(json);
    }

    private static String digitsOf(Object json) {
        return json instanceof Fraction(String text)
                ? text
                : as(Number.class, json).toString();
    }

    private static Number withinRange(Number number, Object json) {
        if (Double.isInfinite(number.doubleValue()) && !(json instanceof String)) {
            throw new ArithmeticException();
        }
        return number;
    }

    private static <T> T as(Class<T> type, @Nullable Object json) {
        if (json == null || !type.isInstance(json)) {
            throw new DataException("It does not fit its schema, or that is malformed: a %s was expected"
                    .formatted(type.getSimpleName()));
        }
        return type.cast(json);
    }
}
