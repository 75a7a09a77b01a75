package io.tidewater.core.batch;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import io.tidewater.core.schema.Column;
import java.nio.charset.StandardCharsets;
import java.time.temporal.Temporal;

/** Spells Java's values for a column of JSON. */
public final class JsonText {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .disable(JsonWriteFeature.WRITE_NAN_AS_STRINGS)
            .addModule(new SimpleModule().addSerializer(Temporal.class, ToStringSerializer.instance))
            .build();

    private JsonText() {}

    /**
     * A string is JSON's text already. Maps and records are objects, collections and arrays are arrays, and times are strings in ISO 8601.
     *
     * @throws IllegalArgumentException if the value has no such form
     */
    public static String of(Object value, Column.Syntax syntax) {
        String text = value instanceof String given ? given : spelled(value);
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        String fault = new JsonSyntax(syntax).faultIn(bytes, bytes.length);
        if (fault != null) {
            throw new IllegalArgumentException(fault);
        }
        return text;
    }

    private static String spelled(Object value) {
        try {
            return MAPPER.writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("it cannot be written as JSON: " + e.getOriginalMessage(), e);
        }
    }
}
