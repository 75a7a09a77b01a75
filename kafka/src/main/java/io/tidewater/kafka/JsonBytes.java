package io.tidewater.kafka;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/** Reads JSON with every digit, where Connect's JSON converter rounds to a double and wraps at 64 bits. */
final class JsonBytes {
    /** A number with a fraction or an exponent, or -0, as it was written. */
    record Fraction(String text) {}

    /** Whatever walks a record recurses. This leaves room for a record and its envelope around the 500 levels of a JSON column. */
    static final int MAX_DEPTH = 512;

    private static final JsonFactory JSON = JsonFactory.builder()
            .streamReadConstraints(
                    StreamReadConstraints.builder().maxNestingDepth(MAX_DEPTH).build())
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private JsonBytes() {}

    /** @throws DataException unless the bytes are one JSON object */
    static Map<?, ?> parse(byte[] json) {
        if (parseAny(json) instanceof Map<?, ?> object) {
            return object;
        }
        throw new DataException("It is not one JSON object");
    }

    /** @throws DataException unless the bytes are one JSON value */
    static @Nullable Object parseAny(byte[] json) {
        try (JsonParser parser = JSON.createParser(json)) {
            if (parser.nextToken() != null) {
                Object value = read(parser);
                if (parser.nextToken() == null) {
                    return value;
                }
            }
        } catch (IOException e) {
            throw new DataException("It is not valid JSON. " + e.getMessage(), e);
        }
        throw new DataException("It is not one JSON value");
    }

    private static boolean isNegativeZero(JsonParser parser) throws IOException {
        return parser.getTextLength() == 2 && parser.getText().equals("-0");
    }

    private static @Nullable Object read(JsonParser parser) throws IOException {
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                Map<String, @Nullable Object> fields = new LinkedHashMap<>();
                for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                    parser.nextToken();
                    fields.put(name, read(parser));
                }
                yield fields;
            }
            case START_ARRAY -> {
                List<@Nullable Object> items = new ArrayList<>();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    items.add(read(parser));
                }
                yield items;
            }
            case VALUE_NULL -> null;
            case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
            case VALUE_NUMBER_INT -> isNegativeZero(parser) ? new Fraction("-0") : parser.getNumberValue();
            case VALUE_NUMBER_FLOAT -> new Fraction(parser.getText());
            default -> parser.getText();
        };
    }
}
