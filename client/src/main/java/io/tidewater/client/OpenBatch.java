package io.tidewater.client;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.JsonText;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Rows on their way into a batch. Each is checked as it comes, since a node would refuse them all for one bad row. */
final class OpenBatch {
    private final List<Column> columns;
    private final BatchBuilder builder;
    private CompletableFuture<WriteAck> acknowledged = new CompletableFuture<>();

    // The builder would visit every column for these.
    private int rowCount;
    private long sizeBytes;

    OpenBatch(Schema schema) {
        columns = schema.columns();
        builder = new BatchBuilder(schema);
    }

    void add(@Nullable Object[] values) {
        int row = rowCount;
        builder.addRow(values);
        try {
            for (int index = 0; index < values.length; index++) {
                verify(values[index], columns.get(index), row);
                if (builder.column(index).endsTooLong()) {
                    throw BatchCheck.invalidValue(row, columns.get(index), BatchCheck.tooLongFor(columns.get(index)));
                }
            }
            long grownBytes = builder.sizeBytes();
            if (grownBytes > ColumnBatch.MAX_WRITE_BYTES) {
                throw new TidewaterException(ErrorCode.TOO_LARGE, "The row is too large for a batch");
            }
            sizeBytes = grownBytes;
            rowCount++;
        } catch (TidewaterException e) {
            builder.truncate(row);
            throw e;
        }
    }

    int rowCount() {
        return rowCount;
    }

    long sizeBytes() {
        return sizeBytes;
    }

    /** Shared by the rows that are here now. */
    CompletableFuture<WriteAck> acknowledged() {
        return acknowledged;
    }

    /** Hands over the rows and starts afresh. */
    ColumnBatch take() {
        acknowledged = new CompletableFuture<>();
        rowCount = 0;
        sizeBytes = 0;
        return builder.buildForWrite();
    }

    private static void verify(@Nullable Object value, Column column, int row) {
        if (value == null && !column.nullable()) {
            throw BatchCheck.invalidValue(row, column, "a value is required");
        }
        if (value instanceof String text && column.syntax() != null) {
            try {
                JsonText.of(text, column.syntax());
            } catch (IllegalArgumentException e) {
                throw BatchCheck.invalidValue(row, column, String.valueOf(e.getMessage()));
            }
        }
        if (value == null || value instanceof Number || value instanceof String) {
            return;
        }
        int year = switch (value) {
            case LocalDate date -> date.getYear();
            case LocalDateTime time -> time.getYear();
            case Instant time -> time.atOffset(ZoneOffset.UTC).getYear();
            case OffsetDateTime time ->
                time.withOffsetSameInstant(ZoneOffset.UTC).getYear();
            default -> 1;
        };
        if (year < 1 || year > 9999) {
            throw BatchCheck.invalidValue(row, column, "the time is outside the years 1 to 9999");
        }
    }
}
