package io.tidewater.cli.load;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tidewater.core.schema.Schema;
import io.tidewater.server.format.RawValues;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** JSON objects, one to a line or in an array. A nested value is its JSON text. */
final class JsonRecords implements RecordReader {
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

    private final JsonParser parser;
    private final Map<String, Integer> indexes = new HashMap<>();
    private final List<String> names = new CopyOnWriteArrayList<>();
    private @Nullable FileRow first;

    private final RawValues raw;
    private final @Nullable Schema schema;
    /** By their indexes, the names of columns of JSON. These take any value as it is spelled. */
    private final BitSet ofJson = new BitSet();

    JsonRecords(Path file, @Nullable Schema schema) throws IOException {
        this.schema = schema;
        raw = new RawValues(RecordReader.bytesOf(file));
        parser = JSON.createParser(raw);
    }

    @Override
    public Chunk nextChunk() throws IOException {
        return Chunks.cut(this::next);
    }

    @Override
    public void readFirstNames() throws IOException {
        first = next();
    }

    private @Nullable FileRow next() throws IOException {
        if (first != null) {
            FileRow row = first;
            first = null;
            return row;
        }
        try {
            JsonToken token = parser.nextToken();
            while (token == JsonToken.START_ARRAY || token == JsonToken.END_ARRAY) {
                token = parser.nextToken();
            }
            return token == null ? null : readRow();
        } catch (JsonProcessingException e) {
            throw new IOException(
                    "line %s is not valid JSON: %s"
                            .formatted(parser.currentLocation().getLineNr(), e.getOriginalMessage()),
                    e);
        }
    }

    private FileRow readRow() throws IOException {
        int line = parser.currentTokenLocation().getLineNr();
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw new IOException("line %s: a row must be a JSON object".formatted(line));
        }
        List<@Nullable String> values = new ArrayList<>(Collections.nCopies(names.size(), null));
        BitSet strings = new BitSet();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            if (!indexes.containsKey(name)) {
                indexes.put(name, names.size());
                ofJson.set(
                        names.size(),
                        schema != null
                                && ColumnNames.meantBy(name, schema).stream()
                                        .anyMatch(column -> column.syntax() != null));
                names.add(name);
                values.add(null);
            }
            int index = Objects.requireNonNull(indexes.get(name));
            JsonToken token = parser.nextToken();
            strings.set(index, token == JsonToken.VALUE_STRING && !ofJson.get(index));
            if (token != JsonToken.VALUE_NULL && ofJson.get(index)) {
                values.set(index, new String(raw.take(parser).toArray(ValueLayout.JAVA_BYTE), StandardCharsets.UTF_8));
            } else if (token != JsonToken.VALUE_NULL) {
                values.set(index, token.isStructStart() ? JSON.readTree(parser).toString() : parser.getText());
            }
        }
        return new FileRow(
                values.size(), values::get, index -> strings.get(index) ? Form.STRING : Form.LITERAL, "line", line);
    }

    @Override
    public List<String> names() {
        return names;
    }

    @Override
    public String headerPlace() {
        return "its top";
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }
}
