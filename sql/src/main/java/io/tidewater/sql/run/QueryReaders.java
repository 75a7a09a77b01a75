package io.tidewater.sql.run;

import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.split.Splits;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.extension.Searches;
import io.tidewater.sql.extension.Views;
import io.tidewater.sql.resolve.DeadLists;
import io.tidewater.sql.resolve.UnerasedReaders;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a SELECT gets its cuts and rows from. {@code cuts} may block for a moment after the node has started. */
public record QueryReaders(
        Supplier<Cuts> cuts,
        Catalog catalog,
        Scans scans,
        Views views,
        Searches searches,
        @Nullable Splits splits,
        @Nullable DeadLists deadLists) {
    public QueryReaders(Supplier<Cuts> cuts, Catalog catalog, Scans scans, Views views, Searches searches) {
        this(cuts, catalog, scans, views, searches, null, null);
    }

    /** @param definitions all that the reader has seen */
    UnerasedReaders unerased(Engine engine, List<TableDefinition> definitions) {
        return new UnerasedReaders(scans, views, searches, catalog, engine, definitions);
    }
}
