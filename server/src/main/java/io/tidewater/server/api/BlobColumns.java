package io.tidewater.server.api;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.server.http.Json;
import io.tidewater.server.http.RequestArguments;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The columns whose strings a writer means as base64. A string alone does not say, and a name can pass from a TEXT column to a
 * BLOB while the writer runs.
 */
record BlobColumns(List<String> names) {
    static BlobColumns parse(String json) {
        String[] names;
        try {
            names = Json.MAPPER.readValue(json, String[].class);
        } catch (JsonProcessingException e) {
            throw malformed();
        }
        if (names == null || Arrays.stream(names).anyMatch(Objects::isNull)) {
            throw malformed();
        }
        return new BlobColumns(List.of(names));
    }

    private static TidewaterException malformed() {
        return RequestArguments.invalid("'blobs' must be a JSON array of columns' names");
    }

    /** Fails with INVALID_ROW unless these are exactly the BLOB columns for which the batch has values. */
    void verify(ColumnBatch batch, Schema schema) {
        List<Column> named =
                names.stream().flatMap(name -> schema.find(name).stream()).toList();
        for (Column column : schema.columns()) {
            boolean isBlob = column.type().equals(ColumnType.BLOB);
            if (isBlob != named.contains(column) && hasValues(batch, column)) {
                throw new TidewaterException(
                        ErrorCode.INVALID_ROW,
                        "Column %s is a %s, and takes %s"
                                .formatted(column.name(), column.sqlType(), isBlob ? "only bytes" : "no bytes"));
            }
        }
    }

    private static boolean hasValues(ColumnBatch batch, Column column) {
        int index = batch.indexOf(column.fieldId());
        return index >= 0 && !IntStream.range(0, batch.rowCount()).allMatch(batch.column(index)::isNull);
    }
}
