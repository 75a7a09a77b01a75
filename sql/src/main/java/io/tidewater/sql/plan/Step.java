package io.tidewater.sql.plan;

import io.tidewater.columns.rollup.Rollup;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.sql.tree.Expr;
import java.util.List;

/**
 * One step of a statement that is plain enough to run without DuckDB. Each takes the rows of the step before it, and knows
 * a column by its place among theirs.
 */
public sealed interface Step {
    /** The column at this place. Its field ID is clear of those of a position, which have meanings of their own. */
    static Column columnAt(int index, String name, ColumnType type) {
        return new Column(Column.FIRST_USER_FIELD_ID + index, name, type, true);
    }

    static int indexOf(Column column) {
        return column.fieldId() - Column.FIRST_USER_FIELD_ID;
    }

    /** Whether it gives nothing until it has seen every row. */
    default boolean needsAllRows() {
        return this instanceof Group || this instanceof Sort;
    }

    record Filter(List<Conditions.Condition> conditions) implements Step {}

    /** Keeps the columns before {@code place}, and puts there a time that is rounded down to a multiple of the step. */
    record Bucket(Rollup.Key time, int place) implements Step {}

    /** Gives the keys and then the measures. */
    record Group(List<Column> keys, List<Rollup.Measure> measures) implements Step {
        /** Floating-point zeros of either sign are one group, and so are all NaNs, which it would not know. */
        static boolean takesKey(ColumnType type) {
            return type.kind() != ColumnType.Kind.REAL
                    && type.kind() != ColumnType.Kind.DOUBLE
                    && type.kind() != ColumnType.Kind.BLOB;
        }
    }

    record Sort(List<SortKey> keys) implements Step {}

    record SortKey(Column column, boolean descending, boolean nullsFirst) {}

    record Project(List<Column> columns) implements Step {}

    /** It can only be the last step. */
    record Limit(Expr count, Expr offset) implements Step {}
}
