package io.tidewater.cli.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.cli.api.Api;
import io.tidewater.client.Query;
import io.tidewater.client.Row;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Deadline;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What decides whether a table can lack rows that it has acknowledged.
 *
 * @param mayHaveRemoved whether it has had a DELETE, an ERASE, a replaced column or a retention
 * @param primaryKey its columns, if it has one
 * @param isReadable if not, its keys and its retention are unknown
 * @param schemas all that it has had
 */
record TableFacts(
        boolean mayHaveRemoved,
        List<String> primaryKey,
        @Nullable String versionColumn,
        boolean isReadable,
        List<Schema> schemas) {
    /** Earlier rows have a null there. */
    boolean wasAdded(Column column) {
        return schemas.stream().anyMatch(schema -> schema.find(column.fieldId()).isEmpty());
    }

    /** Earlier rows have a REAL's digits there. */
    boolean wasReal(Column column) {
        return schemas.stream()
                .flatMap(schema -> schema.find(column.fieldId()).stream())
                .anyMatch(then -> then.type().equals(ColumnType.REAL));
    }

    static TableFacts of(Table table, TidewaterClient client, Api api) throws IOException {
        JsonNode described = api.get(Api.tablePath(table.name()));
        List<Row> listed = client.query(Query.of("""
                        SELECT t.retention_ms, t.version_column, c.column_name, c.primary_key_ordinal
                        FROM system.tables t JOIN system.columns c ON c.table_name = t.name
                        WHERE t.table_id = $1 AND t.name = $2""", table.id(), table.name())).toList();
        if (!described.path("table_id").asText().equals(Long.toString(table.id()))) {
            throw new IOException("The table " + table.name() + " has lost its name. Run the load again");
        }
        Row first = listed.isEmpty() ? null : listed.getFirst();
        return new TableFacts(
                described.path("last_removal").asLong() > 0
                        || described.path("last_expiry").asLong() > 0
                        || (first != null && !first.isNull(0) && first.getLong(0) > 0),
                listed.stream()
                        .filter(row -> !row.isNull(3))
                        .map(row -> String.valueOf(row.get(2)))
                        .toList(),
                first == null ? null : (String) first.get(1),
                first != null,
                Deadline.awaitWithoutLimit(table.recall("load", 0)).schemas());
    }
}
