package io.tidewater.server.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.schema.ColumnType;
import java.io.IOException;
import java.io.InputStream;

/** Reads rows from JSON objects, which follow one another or stand in an array. */
final class JsonRows {
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(ColumnBatch.MAX_WRITE_BYTES * 2)
                    .build())
            .build();

    private JsonRows() {}

    static void read(InputStream body, RowAssembler rows) throws IOException {
        try (JsonParser parser = JSON.createParser(body)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token != JsonToken.START_ARRAY) {
                    readRow(parser, rows);
                    continue;
                }
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    readRow(parser, rows);
                }
            }
        } catch (JsonProcessingException e) {
            int line = e.getLocation() == null ? 1 : e.getLocation().getLineNr();
            throw rows.invalidRow("line %d: this is not valid JSON: %s"
                    .formatted(line, e.getOriginalMessage().replaceFirst(" \\(\\w+ [^(]*\\[Source: .*", "")));
        }
    }

    private static void readRow(JsonParser parser, RowAssembler rows) throws IOException {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw rows.invalidRow("line %d: a row must be a JSON object"
                    .formatted(parser.currentLocation().getLineNr()));
        }
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            ColumnBuilder column = rows.column(name);
            rows.beginValue(column);
            JsonToken value = parser.nextToken();
            if (value == JsonToken.VALUE_NULL) {
                column.addNull();
            } else if (suits(value, column.column().type().kind())) {
                rows.addText(column, parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
            } else {
                String what = value.isStructStart() ? "an object or array" : parser.getText();
                throw rows.invalidValue(
                        column, "%s is not a %s".formatted(what, column.column().type()));
            }
        }
        rows.endRow();
    }

    /** A string may spell any type, since some languages cannot write a big number in any other way. */
    private static boolean suits(JsonToken value, ColumnType.Kind kind) {
        return value == JsonToken.VALUE_STRING
                || switch (kind) {
                    case BOOLEAN -> value.isBoolean();
                    case INTEGER, BIGINT, REAL, DOUBLE, DECIMAL -> value.isNumeric();
                    default -> false;
                };
    }
}
