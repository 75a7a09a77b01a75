package io.tidewater.spi.lake;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.TableDefinition;
import java.util.BitSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Finds the rows of data files that a cut does not show, and writes them as Iceberg's position deletes. Calls block. */
public interface PositionDeletes {
    /** Some rows that are replaced, deleted, erased or under a retention floor. Any thread may call. */
    interface Hidden {
        /**
         * A hash of all that decides which of the file's rows are hidden, or null if none is. Two cuts with the same one hide the same
         * rows of it. It reads nothing.
         */
        @Nullable
        UUID fingerprintOf(DataFile file);

        /** By their numbers in the file, from 0. */
        BitSet rowsOf(DataFile file, Deadline deadline);
    }

    /** It may or may not hide the rows of the table's pending ERASEs. No other row is hidden because of those. */
    Hidden at(TableDefinition table, Cut cut, Deadline deadline);

    /**
     * The rows of a pending ERASE, or null if they are too many to hold. A rewrite may have taken some out of the newest files, so it
     * holds only for versions that are read after this call.
     */
    @Nullable
    Hidden erasedBy(TableDefinition table, Erasure erasure, Deadline deadline);

    /** A local delete file for at least one row of the data file at this location. */
    ParquetFiles.Written write(TableDefinition table, String location, BitSet rows);
}
