package io.tidewater.core.batch;

import io.tidewater.core.Since;
import io.tidewater.core.schema.ColumnType;
import org.jspecify.annotations.Nullable;

/**
 * A column of a query's result. Results travel as {@link ColumnBatch}es whose columns stand in the same order, so a
 * SQL type that Tidewater does not store rides in one that it does: small integers in INTEGER, HUGEINT in
 * DECIMAL(38,0), lists, structs and maps as JSON in TEXT, and the rest as their SQL text.
 *
 * @param sqlType the type as SQL names it
 * @param json whether the TEXT that carries it is JSON
 * @param postgresType SQL's name for the type that the column has in PostgreSQL, if its statement is in that dialect and that is known. Otherwise
 *     null. It does not leave the statement's coordinator
 */
public record ResultColumn(
        String name,
        String sqlType,
        ColumnType carrier,
        boolean json,
        @Since(6) @Nullable String postgresType) {
    /** Of a parameter whose place does not tell its type. */
    public static final String UNKNOWN_TYPE = "UNKNOWN";

    /** Of a result in PostgreSQL's dialect that is the text of a {@code numeric}. */
    public static final String NUMERIC_TEXT = "UNION(pg_numeric VARCHAR)";

    public ResultColumn(String name, String sqlType, ColumnType carrier, boolean json) {
        this(name, sqlType, carrier, json, null);
    }

    public static ResultColumn of(String name, ColumnType type) {
        return new ResultColumn(name, type.toString(), type, false);
    }

    public ResultColumn withPostgresType(@Nullable String type) {
        return new ResultColumn(name, sqlType, carrier, json, type);
    }
}
