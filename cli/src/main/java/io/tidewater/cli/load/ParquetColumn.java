package io.tidewater.cli.load;

import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.sql.bulk.ValueCast;
import java.lang.foreign.ValueLayout;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One of a Parquet file's columns as DuckDB gives it, and how it is read. */
final class ParquetColumn {
    private static final Pattern DECIMAL = Pattern.compile("DECIMAL\\((\\d+), ?(\\d+)\\)");

    /** DuckDB spells a decimal of this type as {@code .5}, which is no JSON. */
    private static final Pattern FRACTION_TYPE = Pattern.compile("DECIMAL\\((\\d+), ?\\1\\)");

    private static final Pattern STRING_OR_BARE_POINT = Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"|(?<!\\d)\\.");

    final ColumnType type;
    private final String sql;
    private final String sqlType;
    private final boolean isNested;
    private final boolean lacksZeros;

    ParquetColumn(String sql, String sqlType) {
        this.sql = sql;
        this.sqlType = sqlType;
        type = typeOf(sqlType);
        isNested = sqlType.matches("(?s)(STRUCT|MAP).*|.*]");
        lacksZeros = isNested && FRACTION_TYPE.matcher(sqlType).find();
    }

    /** Whether its values can go into such a column without being spelled. Only its text shows whether a float rounds a decimal. */
    boolean staysTypedIn(ColumnType target) {
        return !lacksZeros
                && switch (type.kind()) {
                    case INTEGER, BIGINT, REAL, DOUBLE -> Convention.of(target).contains(Convention.POINT);
                    case DECIMAL -> target.kind() == ColumnType.Kind.DECIMAL || target.fitsIn(ColumnType.BIGINT);
                    case TIMESTAMP, TIMESTAMPTZ ->
                        target.equals(ColumnType.TIMESTAMP) || target.equals(ColumnType.TIMESTAMPTZ);
                    case BOOLEAN, DATE, TEXT, BLOB, UUID -> type.equals(target);
                };
    }

    /** The SQL for its values as {@link #type}. */
    String typed() {
        if (hasNanoseconds()) {
            // A cast would round. The fallback keeps an infinity, for the check to refuse.
            return "coalesce(make_timestamp(epoch_ns(%s) // 1000 - (epoch_ns(%<s) %% 1000 < 0)::INTEGER), %<s::TIMESTAMP)"
                    .formatted(sql);
        }
        return type.equals(ColumnType.TEXT) ? spelled() : sql + "::" + type;
    }

    /** The SQL for what {@link #textAt} reads. */
    String spelled() {
        return isNested ? "to_json(%s)::TEXT".formatted(sql) : type.equals(ColumnType.BLOB) ? sql : sql + "::TEXT";
    }

    boolean hasDatesOrInstants() {
        return sqlType.matches("(?s).*\\b(DATE|TIME ZONE|TIMESTAMPTZ)\\b.*");
    }

    /** The SQL for whether a value is the same in the calendar of early Spark. */
    String isInBothCalendars() {
        return ValueCast.isInBothCalendars(sql, sqlType);
    }

    boolean hasNanoseconds() {
        return sqlType.matches("TIMESTAMP(TZ)?_NS");
    }

    /** The SQL for whether {@link #typed} loses digits of a value. */
    String isCut() {
        return "epoch_ns(%s) %% 1000 <> 0".formatted(sql);
    }

    @Nullable
    String textAt(ColumnVector vector, int row) {
        if (vector.isNull(row)) {
            return null;
        }
        if (type.kind() == ColumnType.Kind.BLOB) {
            return Base64.getEncoder().encodeToString(vector.sliceAt(row).toArray(ValueLayout.JAVA_BYTE));
        }
        String text = vector.textAt(row);
        return lacksZeros
                ? STRING_OR_BARE_POINT
                        .matcher(text)
                        .replaceAll(found -> found.group().equals(".") ? "0." : "$0")
                : text;
    }

    RecordReader.Form form() {
        return switch (type.kind()) {
            case TEXT -> RecordReader.Form.TEXT;
            case BLOB -> RecordReader.Form.BYTES;
            case INTEGER, BIGINT -> RecordReader.Form.WHOLE;
            case DECIMAL -> type.scale() == 0 ? RecordReader.Form.WHOLE : RecordReader.Form.DECIMAL;
            case REAL -> RecordReader.Form.REAL;
            case DOUBLE -> RecordReader.Form.DOUBLE;
            case BOOLEAN, DATE, TIMESTAMP, TIMESTAMPTZ, UUID -> RecordReader.Form.LITERAL;
        };
    }

    private static ColumnType typeOf(String sqlType) {
        Matcher decimal = DECIMAL.matcher(sqlType);
        if (decimal.matches()) {
            return ColumnType.decimal(Integer.parseInt(decimal.group(1)), Integer.parseInt(decimal.group(2)));
        }
        return switch (sqlType) {
            case "BOOLEAN" -> ColumnType.BOOLEAN;
            case "TINYINT", "SMALLINT", "INTEGER", "UTINYINT", "USMALLINT" -> ColumnType.INTEGER;
            case "BIGINT", "UINTEGER" -> ColumnType.BIGINT;
            case "UBIGINT" -> ColumnType.decimal(20, 0);
            case "FLOAT" -> ColumnType.REAL;
            case "DOUBLE" -> ColumnType.DOUBLE;
            case "DATE" -> ColumnType.DATE;
            case "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS" -> ColumnType.TIMESTAMP;
            case "TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ", "TIMESTAMPTZ_NS" -> ColumnType.TIMESTAMPTZ;
            case "BLOB" -> ColumnType.BLOB;
            case "UUID" -> ColumnType.UUID;
            default -> ColumnType.TEXT;
        };
    }
}
