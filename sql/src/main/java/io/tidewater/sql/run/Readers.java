package io.tidewater.sql.run;

import io.tidewater.scan.Scans;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.sql.extension.Searches;
import io.tidewater.sql.extension.Views;
import java.util.function.Supplier;

/** What a SELECT gets its cuts and rows from. {@code cuts} may block for a moment after the node has started. */
public record Readers(Supplier<Cuts> cuts, Catalog catalog, Scans scans, Views views, Searches searches) {}
