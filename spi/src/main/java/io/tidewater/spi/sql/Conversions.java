package io.tidewater.spi.sql;

import io.tidewater.core.Deadline;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.TableDefinition;

/** Finds the positions for DELETEs and ERASEs that feature level 5 stored as conditions. Calls block, and fail with TOO_LARGE if those do not fit. */
public interface Conversions {
    /** The feature level from which positions are stored. */
    int LEVEL = 6;

    /** @param mayDiffer whether reads may have hidden other rows until now */
    record Converted(Deletion deletion, boolean mayDiffer) {}

    Converted convert(TableDefinition table, Deletion old, Deadline deadline);

    /** No file may have been rewritten for it yet. */
    Erasure convert(TableDefinition table, Erasure old, Deadline deadline);
}
