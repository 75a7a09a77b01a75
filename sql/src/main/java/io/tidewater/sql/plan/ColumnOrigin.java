package io.tidewater.sql.plan;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;

/** A column of one mention of a table. {@code source} is that mention's generated name. */
public record ColumnOrigin(String source, Column column) {
    /** The name of the {@link Read} that gives its rows. */
    public String input() {
        return BlockPlanner.input(source);
    }

    /** Whether two values are equal in SQL only if they are the same, and stay so under the cast between the two columns. */
    boolean comparesExactlyWith(ColumnOrigin other) {
        ColumnType.Kind theirs = other.column.type().kind();
        return switch (column.type().kind()) {
            case INTEGER, BIGINT -> theirs == ColumnType.Kind.INTEGER || theirs == ColumnType.Kind.BIGINT;
            case DATE, TIMESTAMP, TIMESTAMPTZ, TEXT, UUID -> column.type().kind() == theirs;
            case BOOLEAN, REAL, DOUBLE, DECIMAL, BLOB -> false;
        };
    }
}
