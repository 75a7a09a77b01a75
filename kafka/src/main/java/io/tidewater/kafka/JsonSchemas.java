package io.tidewater.kafka;

import io.tidewater.kafka.JsonBytes.Fraction;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

    private JsonSchemas() {}

    static Schema schemaOf(@Nullable Object json) {
        Map<?, ?> given = as(Map.class, json);
        SchemaBuilder schema = switch (as(String.class, given.get("type"))) {
            case "boolean" -> SchemaBuilder.bool();
            case "int8" -> SchemaBuilder.int8();
            case "int16" -> SchemaBuilder.int16();
            case "int32" -> SchemaBuilder.int32();
            case "int64" -> SchemaBuilder.int64();
            case "float" -> SchemaBuilder.float32();
            case "double" -> SchemaBuilder.float64();
            case "bytes" -> SchemaBuilder.bytes();
            case "string" -> SchemaBuilder.string();
            case "array" -> SchemaBuilder.array(schemaOf(given.get("items")));
            case "map" -> SchemaBuilder.map(schemaOf(given.get("keys")), schemaOf(given.get("values")));
            case "struct" -> {
                SchemaBuilder struct = SchemaBuilder.struct();
                for (Object field : as(List.class, given.get("fields"))) {
                    struct.field(as(String.class, as(Map.class, field).get("field")), schemaOf(field));
                }
                yield struct;
            }
            default -> throw new DataException("Its schema has the unknown type " + given.get("type"));
        };
        if (Boolean.TRUE.equals(given.get("optional"))) {
            schema.optional();
        }
        if (given.get("name") instanceof String name) {
            schema.name(name);
        }
        if (given.get("version") instanceof Integer version) {
            schema.version(version);
        }
        if (given.get("parameters") instanceof Map<?, ?> parameters) {
            parameters.forEach((name, value) -> schema.parameter(name.toString(), as(String.class, value)));
        }
        return schema.build();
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
            case STRING -> as(String.class, json);
            case BYTES -> Base64.getDecoder().decode(as(String.class, json));
            case ARRAY -> {
                List<?> items = as(List.class, json);
                yield items.stream()
                        .map(item -> valueOf(schema.valueSchema(), source.get("items"), item))
                        .toList();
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
            Object json = object.containsKey(field.name()) ? object.get(field.name()) : source.get("default");
            struct.put(field, valueOf(field.schema(), source, json));
        }
        return struct;
    }

    /** A map whose keys are not strings is an array of pairs. */
    private static Map<?, ?> mapOf(Schema schema, Map<?, ?> source, Object json) {
        List<?> pairs = json instanceof Map<?, ?> object
                ? object.entrySet().stream()
                        .map(entry -> Arrays.asList(entry.getKey(), entry.getValue()))
                        .toList()
                : as(List.class, json);
        Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
        for (Object item : pairs) {
            if (!(item instanceof List<?> pair) || pair.size() != 2) {
                throw new DataException("A map's entry is no pair");
            }
            map.put(
                    valueOf(schema.keySchema(), source.get("keys"), pair.getFirst()),
                    valueOf(schema.valueSchema(), source.get("values"), pair.getLast()));
        }
        if (map.size() < pairs.size()) {
            throw new DataException("A map has a key twice");
        }
        return map;
    }

    private static BigDecimal decimalOf(Schema schema, Object json) {
        int scale = Integer.parseInt(schema.parameters().get(Decimal.SCALE_FIELD));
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
