package io.tidewater.core.protocol;

import static java.util.Objects.requireNonNull;

import io.tidewater.core.Since;
import io.tidewater.core.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs to write straight to a table's leaders.
 *
 * @param addresses native addresses of nodes
 * @param leaders for each partition an index into {@code addresses}, or -1 while it has no leader
 * @param version rises with every change in the cluster; a node of release 0.1 gives 0
 * @param takesNames true if every node understands {@link WriteRequest#tableName} and packed batches, and else null
 */
public record TableRoute(
        long tableId,
        String name,
        Schema schema,
        List<String> addresses,
        int[] leaders,
        long version,
        @Since(WriteRequest.NAME_LEVEL) @Nullable Boolean takesNames) {
    /**
     * Asks by name. With a table ID, that table is meant and another table of the same name is not.
     *
     * @param knownVersion of the route that the caller has, or 0. A node that knows no later one answers without leaders
     */
    public record Request(String name, @Nullable Long tableId, long knownVersion) {
        public Request {
            requireNonNull(name, "name");
        }
    }

    public TableRoute withoutLeaders() {
        return new TableRoute(tableId, name, schema, List.of(), new int[0], version, takesNames);
    }
}
