package io.tidewater.cli.load;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** JSON objects, one to a line or in an array. A nested value is its JSON text. */
final class JsonRecords implements Records {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .build();

    private final JsonParser parser;
    private final Map<String, Integer> indexes = new HashMap<>();
    private final List<String> names = new ArrayList<>();
    private final List<@Nullable String> values = new ArrayList<>();
    private final BitSet strings = new BitSet();
    private int line;

    JsonRecords(Path file) throws IOException {
        parser = JSON.createParser(Records.bytesOf(file));
    }

    @Override
    public boolean next() throws IOException {
        try {
            JsonToken token = parser.nextToken();
            while (token == JsonToken.START_ARRAY || token == JsonToken.END_ARRAY) {
                token = parser.nextToken();
            }
            line = parser.currentTokenLocation().getLineNr();
            if (token != null && token != JsonToken.START_OBJECT) {
                throw new IOException(place() + ": a row must be a JSON object");
            }
            Collections.fill(values, null);
            for (String name = token == null ? null : parser.nextFieldName();
                    name != null;
                    name = parser.nextFieldName()) {
                readValue(indexes.computeIfAbsent(name, this::addName));
            }
            return token != null;
        } catch (JsonProcessingException e) {
            throw new IOException(
                    "line %d is not valid JSON: %s"
                            .formatted(parser.currentLocation().getLineNr(), e.getOriginalMessage()),
                    e);
        }
    }

    private int addName(String name) {
        names.add(name);
        values.add(null);
        return names.size() - 1;
    }

    private void readValue(int index) throws IOException {
        JsonToken token = parser.nextToken();
        strings.set(index, token == JsonToken.VALUE_STRING);
        if (token != JsonToken.VALUE_NULL) {
            values.set(index, token.isStructStart() ? JSON.readTree(parser).toString() : parser.getText());
        }
    }

    @Override
    public List<String> names() {
        return names;
    }

    @Override
    public @Nullable String value(int index) {
        return index < values.size() ? values.get(index) : null;
    }

    @Override
    public Form form(int index) {
        return strings.get(index) ? Form.STRING : Form.LITERAL;
    }

    @Override
    public String place() {
        return "line " + line;
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }
}
