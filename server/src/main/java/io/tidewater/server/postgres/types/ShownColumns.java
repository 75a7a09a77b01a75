package io.tidewater.server.postgres.types;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.server.postgres.wire.PostgresException;
import java.math.BigDecimal;
import java.util.List;

/** Gives a result's columns the types that they have in PostgreSQL, where DuckDB has computed them in others. */
public final class ShownColumns {
    private static final ColumnType WHOLE_NUMERIC = ColumnType.decimal(38, 0);

    private ShownColumns() {}

    /** What has no type is text. */
    public static List<ResultColumn> of(List<ResultColumn> columns) {
        return columns.stream().map(ShownColumns::shown).toList();
    }

    private static ResultColumn shown(ResultColumn column) {
        String name = column.postgresType();
        if (name == null || name.equals(column.sqlType())) {
            return column;
        }
        if (name.equals(ResultColumn.UNKNOWN_TYPE) && mayBeNull(column)) {
            return ResultColumn.of(column.name(), ColumnType.TEXT);
        }
        PostgresType type = name.endsWith("]") ? PostgresType.JSON : PostgresType.withSqlName(name);
        if (type == PostgresType.of(column) || (type == PostgresType.TEXT && !name.equals("TEXT"))) {
            return column;
        }
        ColumnType carrier = switch (type) {
            case NUMERIC -> WHOLE_NUMERIC;
            case TIME, INTERVAL, JSON, JSONB -> ColumnType.TEXT;
            case INT2 -> ColumnType.INTEGER;
            default -> ColumnType.of(ColumnType.Kind.valueOf(type.sqlNames().getFirst()));
        };
        boolean isSmall = type == PostgresType.INT4 && PostgresType.of(column) == PostgresType.INT2;
        boolean isExact = isWhole(column.carrier())
                ? isWhole(carrier) || type == PostgresType.FLOAT8
                : type == PostgresType.NUMERIC && column.carrier().equals(ColumnType.DOUBLE);
        return !isSmall && (mayBeNull(column) || isExact)
                ? new ResultColumn(
                        column.name(),
                        type.sqlNames().getFirst(),
                        carrier,
                        type == PostgresType.JSON || type == PostgresType.JSONB,
                        column.postgresType())
                : column;
    }

    /** DuckDB calls a NULL without a type an INTEGER, and so too whatever it can tell is always NULL. */
    private static boolean mayBeNull(ResultColumn column) {
        return column.sqlType().equals("INTEGER");
    }

    private static boolean isWhole(ColumnType type) {
        return type.fitsIn(ColumnType.BIGINT) || (type.kind() == ColumnType.Kind.DECIMAL && type.scale() == 0);
    }

    /**
     * The very same values in another type. Only nulls and whole numbers have one.
     *
     * @throws ArithmeticException if the type has no room for a number
     */
    public static ColumnVector convert(ColumnVector values, ResultColumn shown) {
        ColumnType target = PostgresType.of(shown) == PostgresType.NUMERIC ? WHOLE_NUMERIC : shown.carrier();
        BatchBuilder batch = new BatchBuilder(List.of(new Column(0, shown.name(), target, true)));
        ColumnBuilder converted = batch.column(0);
        for (int row = 0; row < values.rowCount(); row++) {
            if (values.isNull(row)) {
                converted.addNull();
            } else if (isWhole(values.type()) && values.valueAt(row) instanceof Number number) {
                BigDecimal whole =
                        number instanceof BigDecimal decimal ? decimal : BigDecimal.valueOf(number.longValue());
                switch (PostgresType.of(shown)) {
                    case INT2 -> converted.addInt(whole.shortValueExact());
                    case INT4 -> converted.addInt(whole.intValueExact());
                    case INT8 -> converted.addLong(whole.longValueExact());
                    case FLOAT8 -> converted.addDouble(whole.doubleValue());
                    case NUMERIC -> converted.add(whole);
                    case TEXT -> converted.add(whole.toPlainString());
                    default -> throw PostgresException.resultTypeChanged();
                }
            } else {
                throw PostgresException.resultTypeChanged();
            }
        }
        return batch.build().column(0);
    }
}
