package io.tidewater.spi.sql;

import io.tidewater.core.Deadline;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.TableDefinition;

/** Finds the positions for DELETEs and ERASEs that feature level 5 stored as conditions. Calls block, and fail with TOO_LARGE if those do not fit. */
public interface Conversions {
    /** The feature level from which positions are stored. */
    int LEVEL = 6;

    /** Whether reads have hidden other rows until now. */
    enum Difference {
        NONE,
        /** The text takes the same rows today, but what was computed from it on another day may not. */
        POSSIBLE,
        CERTAIN
    }

    record Converted(Deletion deletion, Difference difference) {}

    Converted convert(TableDefinition table, Deletion old, Deadline deadline);

    /** No file may have been rewritten for it yet. */
    Erasure convert(TableDefinition table, Erasure old, Deadline deadline);
}
