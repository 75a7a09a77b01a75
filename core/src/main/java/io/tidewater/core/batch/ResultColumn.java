package io.tidewater.core.batch;

import io.tidewater.core.schema.ColumnType;

/**
 * A column of a query's result. Results travel as {@link ColumnBatch}es whose columns stand in the same order, so a
 * SQL type that Tidewater does not store rides in one that it does: small integers in INTEGER, HUGEINT in
 * DECIMAL(38,0), lists, structs and maps as JSON in TEXT, and the rest as their SQL text.
 *
 * @param sqlType the type as SQL names it
 * @param json whether the TEXT that carries it is JSON
 */
public record ResultColumn(String name, String sqlType, ColumnType carrier, boolean json) {
    /** Of a parameter whose place does not tell its type. */
    public static final String UNKNOWN_TYPE = "UNKNOWN";

    /** Of a result in PostgreSQL's dialect that is the text of a {@code numeric}. */
    public static final String NUMERIC_TEXT = "UNION(pg_numeric VARCHAR)";

    public static ResultColumn of(String name, ColumnType type) {
        return new ResultColumn(name, type.toString(), type, false);
    }
}
