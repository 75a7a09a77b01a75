package io.tidewater.cli.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.cli.api.Api;
import io.tidewater.client.Query;
import io.tidewater.client.Row;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What decides whether a table can lack rows that it has acknowledged.
 *
 * @param mayHaveRemoved whether it has had a DELETE, an ERASE, a replaced column or a retention
 * @param primaryKey its columns, if it has one
 */
record TableFacts(
        boolean mayHaveRemoved,
        List<String> primaryKey,
        @Nullable String versionColumn) {
    static TableFacts of(Table table, TidewaterClient client, Api api) throws IOException {
        JsonNode described = api.get(Api.tablePath(table.name()));
        List<Row> listed = client.query(Query.of("""
                        SELECT t.retention_ms, t.version_column, c.column_name, c.primary_key_ordinal
                        FROM system.tables t JOIN system.columns c ON c.table_name = t.name
                        WHERE t.table_id = $1 AND t.name = $2""", table.id(), table.name())).toList();
        if (listed.isEmpty() || !described.path("table_id").asText().equals(Long.toString(table.id()))) {
            throw new IOException("The table " + table.name() + " has lost its name. Run the load again");
        }
        Row first = listed.getFirst();
        return new TableFacts(
                described.path("last_removal").asLong() > 0
                        || described.path("last_expiry").asLong() > 0
                        || (!first.isNull(0) && first.getLong(0) > 0),
                listed.stream()
                        .filter(row -> !row.isNull(3))
                        .map(row -> String.valueOf(row.get(2)))
                        .toList(),
                (String) first.get(1));
    }
}
