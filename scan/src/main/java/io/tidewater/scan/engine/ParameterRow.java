package io.tidewater.scan.engine;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A statement's parameters as one row of a batch, which keeps their types on the wire and on the way into DuckDB. */
public final class ParameterRow {
    private ParameterRow() {}

    public static ColumnBatch toRow(List<? extends @Nullable Object> values) {
        BatchBuilder row = new BatchBuilder(IntStream.range(0, values.size())
                .mapToObj(index -> new Column(index, "$" + (index + 1), typeOf(values.get(index)), true))
                .toList());
        for (int index = 0; index < values.size(); index++) {
            try {
                row.column(index).add(values.get(index));
            } catch (IllegalArgumentException e) {
                throw new TidewaterException(
                        ErrorCode.INVALID_REQUEST, "Parameter $%s: %s".formatted(index + 1, e.getMessage()), e);
            }
        }
        return row.build();
    }

    public static List<@Nullable Object> fromRow(ColumnBatch row) {
        return row.rowCount() == 0 ? List.of() : Results.rowsOf(List.of(row)).getFirst();
    }

    private static ColumnType typeOf(@Nullable Object value) {
        return switch (value) {
            case null -> ColumnType.TEXT;
            case Boolean _ -> ColumnType.BOOLEAN;
            case Integer _, Short _, Byte _ -> ColumnType.INTEGER;
            case Long _ -> ColumnType.BIGINT;
            case Float _ -> ColumnType.REAL;
            case BigInteger whole -> typeOf(new BigDecimal(whole));
            case BigDecimal number -> {
                int scale = Math.max(0, number.scale());
                long precision = Math.max(0, (long) number.precision() - number.scale()) + scale;
                // A literal with too many digits is a DOUBLE too.
                yield precision > 38 ? ColumnType.DOUBLE : ColumnType.decimal((int) Math.max(1, precision), scale);
            }
            case Number _ -> ColumnType.DOUBLE;
            case LocalDate _ -> ColumnType.DATE;
            case LocalDateTime _ -> ColumnType.TIMESTAMP;
            case Instant _, OffsetDateTime _ -> ColumnType.TIMESTAMPTZ;
            case byte[] _ -> ColumnType.BLOB;
            case UUID _ -> ColumnType.UUID;
            default -> ColumnType.TEXT;
        };
    }
}
