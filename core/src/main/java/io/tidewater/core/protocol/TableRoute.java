package io.tidewater.core.protocol;

import io.tidewater.core.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs to write straight to a table's leaders.
 *
 * @param addresses native addresses of nodes
 * @param leaders for each partition an index into {@code addresses}, or -1 while it has no leader
 */
public record TableRoute(long tableId, String name, Schema schema, List<String> addresses, int[] leaders) {
    /** Asks by name. With a table ID, that table is meant and a namesake is not. */
    public record Request(String name, @Nullable Long tableId) {}
}
