package io.tidewater.scan.engine;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;

/** The SQL that converts between a result column's own type and the one that carries it in a batch. */
public final class CarrierTypes {
    public static final String HUGEINT = "HUGEINT";
    public static final ColumnType HUGEINT_CARRIER = ColumnType.decimal(38, 0);

    private CarrierTypes() {}

    public static String toCarrier(String value, ResultColumn column) {
        if (column.sqlType().equals(ResultColumn.NUMERIC_TEXT)) {
            return "union_extract(%s, 'pg_numeric')".formatted(value);
        }
        if (column.json()) {
            return SqlType.parse(column.sqlType()).jsonOf(value);
        }
        return isHugeInteger(column) ? value : "CAST(%s AS %s)".formatted(value, column.carrier());
    }

    /** HUGEINT has DECIMAL(38,0)'s layout but a wider range, so a cast between them could fail. */
    public static boolean isHugeInteger(ResultColumn column) {
        return column.sqlType().equals(HUGEINT) && column.carrier().equals(HUGEINT_CARRIER);
    }

    static String fromCarrier(String value, ResultColumn column) {
        return isCarriedAsItself(column)
                ? value
                : "CAST(%s AS %s)".formatted(column.json() ? "CAST(" + value + " AS JSON)" : value, column.sqlType());
    }

    /** Whether a scan gives the column its own type, with no cast. */
    static boolean isCarriedAsItself(ResultColumn column) {
        return isHugeInteger(column) || column.sqlType().equals(column.carrier().toString());
    }
}
