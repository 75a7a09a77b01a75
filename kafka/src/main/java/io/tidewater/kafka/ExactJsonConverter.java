package io.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.config.ConfigDef.Importance.HIGH;
import static org.apache.kafka.common.config.ConfigDef.Importance.LOW;

import io.tidewater.kafka.JsonBytes.Fraction;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.components.Versioned;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.storage.Converter;
import org.jspecify.annotations.Nullable;

/**
 * Reads what Connect's {@code JsonConverter} does, but changes no value. It never fails on a record either: the sink reports a bad
 * one, since only the sink can wait until the report is stored.
 */
public final class ExactJsonConverter implements Converter, Versioned {
    /** Stands for a record's key or value that could not be read. */
    record Unreadable(String reason) {}

    private static final String ENVELOPES = "schemas.enable";
    private static final String SCHEMA = "schema.content";
    private static final String AS_TEXT = "long.numbers.as.text";

    private boolean readsKeys;
    private boolean hasEnvelopes = true;
    private boolean givesLongNumbersAsText;
    private @Nullable Object fixedSchema;

    @Override
    public String version() {
        return TidewaterSinkConnector.VERSION;
    }

    @Override
    public ConfigDef config() {
        return new ConfigDef()
                .define(ENVELOPES, ConfigDef.Type.BOOLEAN, true, HIGH, "Whether records have a schema and a payload")
                .define(SCHEMA, ConfigDef.Type.STRING, "", LOW, "The schema of records that are a bare payload")
                .define(AS_TEXT, ConfigDef.Type.BOOLEAN, false, LOW, "Gives text for what no long or double holds");
    }

    @Override
    public void configure(Map<String, ?> settings, boolean isKey) {
        AbstractConfig given = new AbstractConfig(config(), settings, false);
        readsKeys = isKey;
        hasEnvelopes = given.getBoolean(ENVELOPES);
        givesLongNumbersAsText = given.getBoolean(AS_TEXT);
        String schema = given.getString(SCHEMA);
        fixedSchema = !hasEnvelopes || schema.isEmpty() ? null : JsonBytes.parse(schema.getBytes(UTF_8));
    }

    @Override
    public byte[] fromConnectData(String topic, Schema schema, Object value) {
        throw new DataException("ExactJsonConverter only reads, so it cannot serve a source connector");
    }

    @Override
    public SchemaAndValue toConnectData(String topic, byte @Nullable [] bytes) {
        try {
            return bytes == null || (bytes.length == 0 && !readsKeys)
                    ? SchemaAndValue.NULL
                    : convert(JsonBytes.parseAny(bytes));
        } catch (RuntimeException e) {
            return new SchemaAndValue(null, new Unreadable(String.valueOf(e.getMessage())));
        }
    }

    private SchemaAndValue convert(@Nullable Object json) {
        if (fixedSchema != null) {
            return withSchema(fixedSchema, json);
        }
        if (!hasEnvelopes) {
            return new SchemaAndValue(null, withoutSchema(json));
        }
        if (!(json instanceof Map<?, ?> envelope) || !envelope.keySet().equals(Set.of("schema", "payload"))) {
            throw new DataException("It is no envelope of a schema and a payload. For plain JSON, set the converter's "
                    + ENVELOPES + "=false");
        }
        Object schema = envelope.get("schema");
        Object payload = envelope.get("payload");
        return schema == null ? new SchemaAndValue(null, withoutSchema(payload)) : withSchema(schema, payload);
    }

    private static SchemaAndValue withSchema(Object given, @Nullable Object payload) {
        Schema schema = JsonSchemas.schemaOf(given, Collections.singletonList(payload));
        return new SchemaAndValue(schema, JsonSchemas.valueOf(schema, given, payload));
    }

    /** Transforms know longs and doubles, so a number is one of those wherever that keeps its value. */
    private @Nullable Object withoutSchema(@Nullable Object json) {
        return switch (json) {
            case null -> null;
            case Map<?, ?> object -> {
                Map<Object, @Nullable Object> fields = new LinkedHashMap<>();
                for (Map.Entry<?, ?> field : object.entrySet()) {
                    fields.put(field.getKey(), withoutSchema(field.getValue()));
                }
                yield fields;
            }
            case List<?> items -> {
                // A stream would take ten frames of the stack for each level.
                List<@Nullable Object> values = new ArrayList<>(items.size());
                for (Object item : items) {
                    values.add(withoutSchema(item));
                }
                yield values;
            }
            case Integer small -> Long.valueOf(small.longValue());
            case BigInteger large -> givesLongNumbersAsText ? large.toString() : large;
            case Fraction(String text) when isSpelledByADouble(text) -> Double.valueOf(text);
            case Fraction(String text) when givesLongNumbersAsText -> text;
            default -> json;
        };
    }

    private static boolean isSpelledByADouble(String text) {
        double nearest = Double.parseDouble(text);
        return Double.isFinite(nearest) && BigDecimal.valueOf(nearest).compareTo(new BigDecimal(text)) == 0;
    }
}
