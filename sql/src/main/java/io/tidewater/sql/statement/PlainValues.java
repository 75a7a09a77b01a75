package io.tidewater.sql.statement;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.sql.TimeText;
import io.tidewater.spi.sql.WordedText;
import io.tidewater.sql.plan.Constants;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.temporal.Temporal;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the usual INSERT, whose values are all literals or parameters that fit their columns as they are, without
 * DuckDB. Anything else, every mistake included, is left to the general path, which converts it or names the error.
 */
public final class PlainValues {
    private static final int MAX_NUMBER_CHARS = 64;
    private static final Pattern FRACTION = Pattern.compile("-?\\d{1,38}\\.\\d{1,200}");

    private final SqlTokenizer tokens;
    private final List<@Nullable Object> parameters;
    private final BatchBuilder rows;
    private final SqlDialect dialect;
    private int lastParameter;

    private PlainValues(String values, BatchBuilder rows, List<@Nullable Object> parameters) {
        this.tokens = new SqlTokenizer(values);
        this.parameters = parameters;
        this.rows = rows;
        dialect = SqlDialect.of(values);
    }

    /** {@code values} is the statement from its VALUES on, and {@code rows} an empty builder of the columns that it names. */
    public static Optional<ColumnBatch> read(String values, BatchBuilder rows, List<@Nullable Object> parameters) {
        PlainValues reader = new PlainValues(values, rows, parameters);
        try {
            return reader.readRows() ? Optional.of(reader.rows.buildForWrite()) : Optional.empty();
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    private boolean readRows() {
        if (!tokens.accept("VALUES")) {
            return false;
        }
        do {
            for (int index = 0; index < rows.columnCount(); index++) {
                if (!tokens.accept(index == 0 ? "(" : ",") || !readValue(rows.column(index))) {
                    return false;
                }
            }
            if (!tokens.accept(")") || rows.sizeBytes() > ColumnBatch.MAX_WRITE_BYTES) {
                return false;
            }
        } while (tokens.accept(","));
        tokens.accept(";");
        return tokens.peek().kind() == SqlTokenizer.Kind.END && lastParameter == parameters.size();
    }

    private boolean readValue(ColumnBuilder column) {
        if (tokens.accept("NULL")) {
            return add(column, null);
        }
        if (tokens.isAt("TRUE") || tokens.isAt("FALSE")) {
            return add(column, Boolean.valueOf(tokens.take().text()));
        }
        if (tokens.accept("$")) {
            int number = tokens.peek().kind() == SqlTokenizer.Kind.NUMBER
                    ? Integer.parseInt(tokens.take().text())
                    : 0;
            lastParameter = Math.max(lastParameter, number);
            return number >= 1 && number <= parameters.size() && add(column, parameters.get(number - 1));
        }
        if (column.column().type().equals(ColumnType.BLOB) && tokens.accept("FROM_HEX (")) {
            SqlTokenizer.Token digits = tokens.take();
            return digits.kind() == SqlTokenizer.Kind.STRING
                    && tokens.accept(")")
                    && add(column, HexFormat.of().parseHex(digits.text()));
        }
        boolean negative = tokens.accept("-");
        boolean typed = !negative && tokens.accept(column.column().type().toString());
        SqlTokenizer.Token token = tokens.take();
        if (token.kind() == SqlTokenizer.Kind.NUMBER && !typed && token.text().length() <= MAX_NUMBER_CHARS) {
            String text = (negative ? "-" : "") + token.text();
            // An exponent makes a DOUBLE in DuckDB, and a numeric with all its digits in PostgreSQL.
            if (text.contains("e") || text.contains("E")) {
                return (dialect == SqlDialect.DUCKDB || column.column().type().equals(ColumnType.DOUBLE))
                        && Double.isFinite(Double.parseDouble(text))
                        && add(column, Double.valueOf(text));
            }
            return add(column, new BigDecimal(text));
        }
        tokens.accept(": : " + column.column().type());
        return token.kind() == SqlTokenizer.Kind.STRING && !negative && add(column, token.text());
    }

    private boolean add(ColumnBuilder column, @Nullable Object value) {
        ColumnType type = column.column().type();
        if (value instanceof WordedText(String given, String meant)) {
            return add(column, type.equals(ColumnType.TEXT) ? given : meant);
        }
        if (value instanceof TimeText(String given, String inUtc)) {
            boolean isTime = type.equals(ColumnType.TIMESTAMP) || type.equals(ColumnType.TIMESTAMPTZ);
            return isTime ? inUtc != null && add(column, inUtc) : add(column, given);
        }
        if (value instanceof String digits
                && type.kind() == ColumnType.Kind.DECIMAL
                && dialect == SqlDialect.POSTGRES
                && FRACTION.matcher(digits).matches()) {
            return add(column, new BigDecimal(digits).setScale(type.scale(), RoundingMode.HALF_UP));
        }
        if ((value instanceof Double || value instanceof Float) && type.kind() == ColumnType.Kind.DECIMAL) {
            // PostgreSQL first keeps the digits that the float's type is sure of. Else see InsertCasts.
            BigDecimal digits = dialect == SqlDialect.POSTGRES
                    ? new BigDecimal(((Number) value).doubleValue(), new MathContext(value instanceof Float ? 6 : 15))
                    : type.scale() == 0
                            ? new BigDecimal(((Number) value).doubleValue())
                            : new BigDecimal(value.toString());
            return add(column, digits.setScale(type.scale(), RoundingMode.HALF_UP));
        }
        if ((value instanceof Double || value instanceof Float) && !castsByItsDigits((Number) value, type)) {
            // A whole number is cast exactly, and the column refuses any other.
            return type.equals(ColumnType.BIGINT) && add(column, new BigDecimal(((Number) value).doubleValue()));
        }
        boolean isConverted = value instanceof String
                ? !type.equals(ColumnType.TEXT)
                : value instanceof Temporal
                        && (type.equals(ColumnType.TIMESTAMP) || type.equals(ColumnType.TIMESTAMPTZ));
        if (value == null || !isConverted) {
            column.add(value);
            return value != null || column.column().nullable();
        }
        Optional<Object> parsed = Constants.asFilterValue(value, type);
        parsed.ifPresent(found -> {
            switch (type.kind()) {
                case UUID -> column.add(UUID.fromString((String) found));
                case INTEGER, BIGINT -> column.add(found);
                case DATE -> column.addInt(Math.toIntExact((Long) found));
                case BOOLEAN, REAL, DOUBLE, DECIMAL, TIMESTAMP, TIMESTAMPTZ, TEXT, BLOB -> column.addLong((Long) found);
            }
        });
        return parsed.isPresent();
    }

    /** A column takes a floating-point number by its printed digits, and CAST by its bits. They agree while the digits are few. */
    private static boolean castsByItsDigits(Number value, ColumnType type) {
        double limit = value instanceof Float ? 1e6 : 1e14;
        return switch (type.kind()) {
            case REAL, DOUBLE -> true;
            case BOOLEAN, INTEGER, BIGINT, DECIMAL, DATE, TIMESTAMP, TIMESTAMPTZ, TEXT, BLOB, UUID ->
                Math.abs(value.doubleValue()) < limit;
        };
    }
}
