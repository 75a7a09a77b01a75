package io.tidewater.core.schema;

import io.tidewater.core.Since;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A column. Its field ID identifies it in batches and files for good, whatever it is renamed to.
 *
 * @param maxLength the most code points that a write may give a TEXT column, or null for any number. It can only grow
 * @param syntax what a TEXT column's values must be, or null for any text. Batches and files hold them as they were written
 */
public record Column(
        int fieldId,
        String name,
        ColumnType type,
        boolean nullable,
        @Since(6) @Nullable Integer maxLength,
        @Since(7) @Nullable Syntax syntax) {
    /** Each is the name of a type in SQL. */
    public enum Syntax {
        JSON,
        /** JSON that PostgreSQL's dialect reads as a {@code jsonb}. */
        JSONB
    }

    /** Every row has these two. They are stored in files, but not in batches. */
    public static final Column PARTITION = new Column(1, "_partition", ColumnType.INTEGER, false);

    public static final Column POSITION = new Column(2, "_position", ColumnType.BIGINT, false);
    /** Only a read of changes has it: 1 for a row that has come, and -1 for one that has gone. It is stored nowhere. */
    public static final Column SIGN = new Column(Integer.MAX_VALUE, "_sign", ColumnType.INTEGER, false);

    public static final int FIRST_USER_FIELD_ID = 3;

    public Column(int fieldId, String name, ColumnType type, boolean nullable) {
        this(fieldId, name, type, nullable, null, null);
    }

    public Column(int fieldId, String name, ColumnType type, boolean nullable, @Nullable Integer maxLength) {
        this(fieldId, name, type, nullable, maxLength, null);
    }

    /** For a read, which checks no length. */
    public Column readAs(String otherName, ColumnType otherType, boolean mayBeNull) {
        return new Column(fieldId, otherName, otherType, mayBeNull, null, syntax);
    }

    /** Its type in a query. */
    public String sqlType() {
        return syntax == null ? type.toString() : Syntax.JSON.name();
    }

    /** Its type as CREATE TABLE writes it. */
    public String declaredType() {
        return syntax != null ? syntax.name() : maxLength == null ? type.toString() : "VARCHAR(" + maxLength + ")";
    }

    /** A column as the newest of a table's schemas that has it defines it. They are oldest first. */
    public static Optional<Column> lastIn(List<Schema> versions, int fieldId) {
        return versions.reversed().stream()
                .flatMap(schema -> schema.find(fieldId).stream())
                .findFirst();
    }
}
