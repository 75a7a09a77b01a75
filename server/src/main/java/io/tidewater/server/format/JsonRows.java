package io.tidewater.server.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.schema.ColumnType;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads rows from JSON objects, which follow one another or stand in an array. */
final class JsonRows {
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(ColumnBatch.MAX_WRITE_BYTES * 2)
                    .build())
            .build();

    /** A name that rows have used, with the one that last followed it. */
    private static final class Field {
        final SerializedString name;
        final ColumnBuilder column;

        @Nullable
        Field next;

        Field(String name, ColumnBuilder column) {
            this.name = new SerializedString(name);
            this.column = column;
        }
    }

    private final JsonParser parser;
    private final RowAssembler rows;
    private final @Nullable RawValues raw;
    private final Map<ColumnBuilder, Field> fields = new HashMap<>();
    private @Nullable Field first;

    private JsonRows(JsonParser parser, RowAssembler rows, @Nullable RawValues raw) {
        this.raw = raw;
        this.parser = parser;
        this.rows = rows;
    }

    static void read(InputStream body, RowAssembler rows) throws IOException {
        RawValues raw = rows.takesJson() ? new RawValues(body) : null;
        try (JsonParser parser = JSON.createParser(raw == null ? body : raw)) {
            JsonRows reader = new JsonRows(parser, rows, raw);
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token != JsonToken.START_ARRAY) {
                    reader.readRow();
                    continue;
                }
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    reader.readRow();
                }
            }
        } catch (JsonProcessingException e) {
            int line = e.getLocation() == null ? 1 : e.getLocation().getLineNr();
            throw rows.invalidRow("line %s: this is not valid JSON: %s"
                    .formatted(line, e.getOriginalMessage().replaceFirst(" \\(\\w+ [^(]*\\[Source: .*", "")));
        }
    }

    private void readRow() throws IOException {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw rows.invalidRow("line %s: a row must be a JSON object"
                    .formatted(parser.currentLocation().getLineNr()));
        }
        first = nextField(first);
        for (Field field = first; field != null; field = field.next) {
            ColumnBuilder column = field.column;
            rows.beginValue(column);
            JsonToken value = parser.nextToken();
            if (value == JsonToken.VALUE_NULL) {
                column.addNull();
            } else if (raw != null && column.column().syntax() != null) {
                column.addBytes(raw.take(parser));
            } else if (suits(value, column.column().type().kind())) {
                rows.addText(column, parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
            } else {
                String what = value.isStructStart() ? "an object or array" : parser.getText();
                throw rows.invalidValue(
                        column, "%s is not a %s".formatted(what, column.column().type()));
            }
            field.next = nextField(field.next);
        }
        rows.endRow();
    }

    /** Rows mostly repeat their names in order, and comparing with the expected one spares hashing it twice. */
    private @Nullable Field nextField(@Nullable Field expected) throws IOException {
        if (expected == null) {
            parser.nextToken();
        } else if (parser.nextFieldName(expected.name)) {
            return expected;
        }
        if (parser.currentToken() != JsonToken.FIELD_NAME) {
            return null;
        }
        String name = parser.currentName();
        return fields.computeIfAbsent(rows.column(name), column -> new Field(name, column));
    }

    /** A string may spell any type, since some languages cannot write a big number in any other way. */
    private static boolean suits(JsonToken value, ColumnType.Kind kind) {
        return value == JsonToken.VALUE_STRING
                || switch (kind) {
                    case BOOLEAN -> value.isBoolean();
                    case INTEGER, BIGINT, REAL, DOUBLE, DECIMAL -> value.isNumeric();
                    case DATE, TIMESTAMP, TIMESTAMPTZ, TEXT, BLOB, UUID -> false;
                };
    }
}
