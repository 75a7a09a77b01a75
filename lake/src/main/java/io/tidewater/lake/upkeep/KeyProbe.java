package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.lake.Sorting;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;

/**
 * Asks a file's footer whether it may have some keys. Calls block.
 *
 * @param writes has the work that puts keys which it has read into the store
 */
public record KeyProbe(ParquetFiles parquet, FileCache cache, RunningWrites writes) {
    /** Whether its footer may tell more than its bounds do. */
    public static boolean helps(TableDefinition table, FileEntry entry) {
        return Sorting.leavesKeyOrder(table) && ObjectKeys.isSorted(entry.file());
    }

    /** @param conditions the filters of each */
    public boolean mayMatchAny(
            TableDefinition table, FileEntry entry, List<List<ColumnFilter>> conditions, Deadline deadline) {
        return conditions.stream()
                .anyMatch(filters -> parquet.mayHaveKeys(table, entry.file(), filters, cache, deadline));
    }
}
