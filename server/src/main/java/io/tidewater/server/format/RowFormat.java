package io.tidewater.server.format;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.sql.SqlResult;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.function.LongConsumer;

/** The formats of a write's body and of a query's result. */
public enum RowFormat {
    JSON("application/json"),
    CSV("text/csv"),
    ARROW("application/vnd.apache.arrow.stream");

    private final String mediaType;

    RowFormat(String mediaType) {
        this.mediaType = mediaType;
    }

    /** The format of a Content-Type, or of the first type that an Accept header names. */
    public static Optional<RowFormat> ofMediaType(String header) {
        String type = header.split(";", 2)[0].split(",", 2)[0].strip().toLowerCase(Locale.ROOT);
        return type.equals("application/x-ndjson") || type.equals("application/jsonl")
                ? Optional.of(JSON)
                : Arrays.stream(values())
                        .filter(format -> format.mediaType.equals(type))
                        .findFirst();
    }

    public String contentType() {
        return this == CSV ? mediaType + "; charset=utf-8" : mediaType;
    }

    /** Reads a whole body into one batch, or fails with the first bad row. See {@link RowAssembler} for {@code memory}. */
    public ColumnBatch read(InputStream body, Schema schema, LongConsumer memory) throws IOException {
        RowAssembler rows = new RowAssembler(schema, memory);
        switch (this) {
            case JSON -> JsonRows.read(rows.countingParser(body), rows);
            case CSV -> CsvRows.read(rows.countingParser(body), rows);
            case ARROW -> ArrowRows.read(body, rows);
        }
        return rows.finish();
    }

    /** Writes a whole result. If the result fails, what was written is left unfinished. */
    public void write(SqlResult result, OutputStream out) throws IOException {
        ResultOutput output = new ResultOutput(result, out);
        switch (this) {
            case JSON -> JsonResult.write(result.head(), output);
            case CSV -> CsvResult.write(result.head(), output);
            case ARROW -> ArrowResult.write(result.head(), output);
        }
    }
}
