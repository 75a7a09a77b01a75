package io.tidewater.server.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.protocol.Laggard;
import io.tidewater.core.protocol.QueryPage;
import java.io.IOException;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.List;

/** Writes a query's result as one JSON object. Numbers keep every digit. */
public final class JsonResult {
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .build();

    private JsonResult() {}

    static void write(QueryPage.Head head, ResultOutput out) throws IOException {
        // It is not closed on failure, because closing would finish the brackets of a result that is not whole.
        JsonGenerator json = JSON.createGenerator(out);
        json.writeStartObject();
        json.writeArrayFieldStart("columns");
        for (ResultColumn column : head.columns()) {
            json.writeStartObject();
            json.writeStringField("name", column.name());
            json.writeStringField("type", column.sqlType());
            json.writeEndObject();
        }
        json.writeEndArray();
        json.writeArrayFieldStart("rows");
        out.writeBatches(batch -> writeRows(json, head.columns(), batch));
        json.writeEndArray();
        // A cut can be many times the size of the rows, and has nothing to escape.
        byte[] cut = head.cut().toString().getBytes(ISO_8859_1);
        json.writeFieldName("cut");
        json.writeRawUTF8String(cut, 0, cut.length);
        json.writeFieldName("behind");
        writeLaggards(json, head.behind());
        json.writeEndObject();
        json.writeRaw('\n');
        json.close();
    }

    public static void writeLaggards(JsonGenerator json, List<Laggard> laggards) throws IOException {
        json.writeStartArray();
        for (Laggard laggard : laggards) {
            json.writeStartObject();
            json.writeStringField("table", laggard.table());
            json.writeNumberField("partition", laggard.partition());
            json.writeNumberField("lag_ms", laggard.lagMillis());
            json.writeStringField("reason", laggard.reason());
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    static String textOf(List<Laggard> laggards) throws IOException {
        StringWriter text = new StringWriter();
        try (JsonGenerator json = JSON.createGenerator(text)) {
            writeLaggards(json, laggards);
        }
        return text.toString();
    }

    private static void writeRows(JsonGenerator json, List<ResultColumn> columns, ColumnBatch batch)
            throws IOException {
        ColumnVector[] vectors = new ColumnVector[columns.size()];
        Arrays.setAll(vectors, batch::column);
        for (int row = 0; row < batch.rowCount(); row++) {
            json.writeStartArray();
            for (int index = 0; index < vectors.length; index++) {
                writeValue(json, vectors[index], row, columns.get(index).json());
            }
            json.writeEndArray();
        }
    }

    private static void writeValue(JsonGenerator json, ColumnVector vector, int row, boolean isJson)
            throws IOException {
        if (vector.isNull(row)) {
            json.writeNull();
        } else if (isJson) {
            json.writeRawValue(StrictJson.of(vector.textAt(row)));
        } else {
            switch (vector.type().kind()) {
                case BOOLEAN -> json.writeBoolean(vector.booleanAt(row));
                case INTEGER -> json.writeNumber(vector.intAt(row));
                case BIGINT -> json.writeNumber(vector.longAt(row));
                case REAL -> json.writeNumber(vector.floatAt(row));
                case DOUBLE -> json.writeNumber(vector.doubleAt(row));
                case DECIMAL -> json.writeNumber(TextValues.format(vector, row));
                case TEXT -> json.writeString(vector.textAt(row));
                case DATE, TIMESTAMP, TIMESTAMPTZ, BLOB, UUID -> json.writeString(TextValues.format(vector, row));
            }
        }
    }
}
