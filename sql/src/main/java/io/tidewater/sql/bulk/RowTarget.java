package io.tidewater.sql.bulk;

import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.table.TableDefinition;

/** What any node must know to write some of an edit's rows. See {@link EditStore#writeRows}. */
public record RowTarget(TableDefinition table, long version, long after) {
    EditStore.RowFiles open(Catalog catalog) {
        return catalog.edits().writeRows(table, version, after, null);
    }
}
