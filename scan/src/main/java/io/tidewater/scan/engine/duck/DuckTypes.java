package io.tidewater.scan.engine.duck;

import static io.tidewater.scan.engine.CarrierTypes.HUGEINT;
import static io.tidewater.scan.engine.CarrierTypes.HUGEINT_CARRIER;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.CarrierTypes;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How DuckDB's types map to the twelve that batches hold. */
final class DuckTypes {
    private static final int HUGEINT_ID = 16;
    private static final int DECIMAL_ID = 19;
    private static final Pattern NESTED = Pattern.compile("(?s)(STRUCT|TUPLE|MAP|UNION|VARIANT|JSON).*|.*]");

    /** By {@code duckdb_type}. */
    private static final Map<Integer, ColumnType> PLAIN = Map.ofEntries(
            Map.entry(1, ColumnType.BOOLEAN),
            Map.entry(4, ColumnType.INTEGER),
            Map.entry(5, ColumnType.BIGINT),
            Map.entry(10, ColumnType.REAL),
            Map.entry(11, ColumnType.DOUBLE),
            Map.entry(12, ColumnType.TIMESTAMP),
            Map.entry(13, ColumnType.DATE),
            Map.entry(17, ColumnType.TEXT),
            Map.entry(18, ColumnType.BLOB),
            Map.entry(27, ColumnType.UUID),
            Map.entry(31, ColumnType.TIMESTAMPTZ));

    /** Those that a parameter can have besides, and that clients have a form for. */
    private static final Map<Integer, String> OF_PARAMETERS =
            Map.of(2, "TINYINT", 3, "SMALLINT", 14, "TIME", 15, "INTERVAL");

    private DuckTypes() {}

    /** Like {@link #take}, for a value that is never read from a vector. */
    static @Nullable ResultColumn takeParameter(String name, long logicalType) {
        String other = logicalType == 0 ? null : OF_PARAMETERS.get((int) Duck.GET_TYPE_ID.call(logicalType));
        ResultColumn plain = take(name, logicalType);
        return other == null ? plain : named(name, other);
    }

    /** Destroys a logical type, and returns its column if its vectors can be copied as they are. */
    static @Nullable ResultColumn take(String name, long logicalType) {
        if (logicalType == 0) {
            return null;
        }
        try {
            int id = (int) Duck.GET_TYPE_ID.call(logicalType);
            if (id == DECIMAL_ID) {
                int precision = (byte) Duck.DECIMAL_WIDTH.call(logicalType);
                return ResultColumn.of(
                        name, ColumnType.decimal(precision, (byte) Duck.DECIMAL_SCALE.call(logicalType)));
            }
            if (id == HUGEINT_ID) {
                return named(name, HUGEINT);
            }
            ColumnType plain = PLAIN.get(id);
            if (plain == null) {
                return null;
            }
            String alias = Duck.takeText(Duck.LOGICAL_TYPE_GET_ALIAS.call(logicalType));
            return alias.isEmpty()
                    ? ResultColumn.of(name, plain)
                    : new ResultColumn(name, alias, plain, alias.equals("JSON"));
        } finally {
            Duck.DESTROY_LOGICAL_TYPE.destroy(logicalType);
        }
    }

    /** The column for a type as DESCRIBE names it. */
    static ResultColumn named(String name, String sqlType) {
        if (sqlType.matches("DECIMAL\\(\\d+, ?\\d+\\)")) {
            String[] parts = sqlType.split("\\D+", -1);
            return ResultColumn.of(name, ColumnType.decimal(Integer.parseInt(parts[1]), Integer.parseInt(parts[2])));
        }
        return switch (sqlType) {
            case "BOOLEAN", "INTEGER", "BIGINT", "DOUBLE", "DATE", "TIMESTAMP", "BLOB", "UUID" ->
                ResultColumn.of(name, ColumnType.of(ColumnType.Kind.valueOf(sqlType)));
            case "\"NULL\"" -> ResultColumn.of(name, ColumnType.INTEGER);
            case "FLOAT" -> ResultColumn.of(name, ColumnType.REAL);
            case "VARCHAR" -> ResultColumn.of(name, ColumnType.TEXT);
            case "TIMESTAMP WITH TIME ZONE" -> ResultColumn.of(name, ColumnType.TIMESTAMPTZ);
            case "TINYINT", "SMALLINT", "UTINYINT", "USMALLINT" ->
                new ResultColumn(name, sqlType, ColumnType.INTEGER, false);
            case "UINTEGER" -> new ResultColumn(name, sqlType, ColumnType.BIGINT, false);
            case "UBIGINT" -> new ResultColumn(name, sqlType, ColumnType.decimal(20, 0), false);
            case HUGEINT -> new ResultColumn(name, sqlType, HUGEINT_CARRIER, false);
            case "TIMESTAMP_S", "TIMESTAMP_MS" -> new ResultColumn(name, sqlType, ColumnType.TIMESTAMP, false);
            case ResultColumn.NUMERIC_TEXT -> new ResultColumn(name, sqlType, ColumnType.TEXT, false);
            default ->
                new ResultColumn(
                        name, sqlType, ColumnType.TEXT, NESTED.matcher(sqlType).matches());
        };
    }

    /** A new logical type, laid out as the column's carrier. The caller destroys it. */
    static long create(ResultColumn column) {
        ColumnType type = column.carrier();
        if (CarrierTypes.isHugeInteger(column)) {
            return Duck.CREATE_LOGICAL_TYPE.call(HUGEINT_ID);
        }
        if (type.kind() == ColumnType.Kind.DECIMAL) {
            return Duck.CREATE_DECIMAL_TYPE.call(type.precision(), type.scale());
        }
        return Duck.CREATE_LOGICAL_TYPE.call(PLAIN.entrySet().stream()
                .filter(entry -> entry.getValue().equals(type))
                .findFirst()
                .orElseThrow()
                .getKey());
    }

    /** Bytes for each value in a DuckDB vector. */
    static int vectorWidthBytes(ColumnType type) {
        if (type.kind() == ColumnType.Kind.DECIMAL && type.precision() <= 9) {
            return type.precision() <= 4 ? 2 : 4;
        }
        return type.hasVariableLength() ? 16 : type.widthBytes();
    }
}
