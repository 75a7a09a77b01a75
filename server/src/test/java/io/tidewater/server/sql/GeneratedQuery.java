package io.tidewater.server.sql;

import java.util.List;

/**
 * One query in two spellings.
 *
 * @param plainSql with literals where {@code sql} has parameters
 * @param ordered whether the query decides the order of all its rows
 */
public record GeneratedQuery(String sql, List<Object> parameters, String plainSql, boolean ordered) {
    public static GeneratedQuery of(String sql) {
        return new GeneratedQuery(sql, List.of(), sql, false);
    }

    public boolean usesHiddenColumns() {
        return sql.contains("_partition") || sql.contains("_position");
    }
}
