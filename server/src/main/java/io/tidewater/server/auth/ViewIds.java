package io.tidewater.server.auth;

import io.tidewater.spi.table.TableDefinition;
import java.util.Map;
import java.util.TreeMap;

/** The IDs by which keys have rights on views. */
public final class ViewIds {
    private ViewIds() {}

    /** Those of a table's plain and materialized views, by their names in any case. */
    public static Map<String, Long> of(TableDefinition table) {
        Map<String, Long> ids = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        table.views().forEach(view -> ids.put(view.name(), view.id()));
        table.plainViews().forEach(view -> ids.put(view.name(), view.id()));
        return ids;
    }
}
