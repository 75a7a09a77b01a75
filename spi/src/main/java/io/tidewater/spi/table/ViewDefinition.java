package io.tidewater.spi.table;

/**
 * A materialized view of one table.
 *
 * @param id positive, drawn at random, and never used again
 * @param sql its SELECT
 * @param schemaVersion the table's schema that the SELECT's names refer to
 */
public record ViewDefinition(long id, String name, String sql, int schemaVersion) {
    public String stageName() {
        return "view:" + name;
    }
}
