package io.tidewater.spi.lake;

import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.table.TableDefinition;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a table's Parquet files. Calls block, use about one core each, and wait for the node's memory pool. */
public interface ParquetFiles {
    /**
     * A merge makes files for at most this many days. If its rows have more, only those days that hold at least such a share of
     * them get their own.
     */
    int MAX_DAYS = 1_024;

    /** Rows are split by day only if that leaves files of about this many. */
    int MIN_ROWS_PER_DAY = 50_000;

    /** In place of a day, for the file that takes all the other days. */
    int OTHER_DAYS = Integer.MIN_VALUE;

    /**
     * A local file that is ready for upload.
     *
     * @param checksums as in {@link CheckedFile}
     * @param day for a file that was split by time, its day since 1970, or {@link #OTHER_DAYS}, or null for rows without a time
     * @param isFull whether its footer is so large that merging it again would gain little, however few bytes it has
     * @param sortedRanks null unless a merge with a {@link Sorting} wrote it. If the order begins with a UUID, which has no listed
     *     bounds, it has the least and the greatest rank of that. Otherwise it is empty
     */
    record Written(
            Path path,
            long sizeBytes,
            int[] checksums,
            long rowCount,
            List<ColumnBounds> bounds,
            @Nullable Integer day,
            boolean isFull,
            byte @Nullable [] sortedRanks) {
        public Written(
                Path path,
                long sizeBytes,
                int[] checksums,
                long rowCount,
                List<ColumnBounds> bounds,
                @Nullable Integer day,
                boolean isFull) {
            this(path, sizeBytes, checksums, rowCount, bounds, day, isFull, null);
        }

        public Written(
                Path path,
                long sizeBytes,
                int[] checksums,
                long rowCount,
                List<ColumnBounds> bounds,
                @Nullable Integer day) {
            this(path, sizeBytes, checksums, rowCount, bounds, day, false);
        }

        public Written asSorted(byte[] ranks) {
            return new Written(path, sizeBytes, checksums, rowCount, bounds, null, isFull, ranks);
        }

        public CheckedFile file() {
            return new CheckedFile(path, sizeBytes, checksums);
        }
    }

    /**
     * How to merge files. Without a {@code sorting}, each row group comes out ordered by key, or by time if the table has no key. Neighbouring
     * row groups may overlap a little.
     *
     * @param splitByDay whether each output file holds one day of the time column. A sorting splits none
     * @param floors the rows that these remove are left out, and so are the {@code erased} ones
     */
    record Merge(
            boolean splitByDay,
            long targetFileBytes,
            Floors floors,
            PositionRanges erased,
            @Nullable Sorting sorting) {
        public Merge(boolean splitByDay, long targetFileBytes, Floors floors, PositionRanges erased) {
            this(splitByDay, targetFileBytes, floors, erased, null);
        }

        public Merge(boolean splitByDay, long targetFileBytes, Floors floors) {
            this(splitByDay, targetFileBytes, floors, PositionRanges.EMPTY);
        }
    }

    /** Writes at least one hot row under the table's newest schema, to a path from {@code FileCache.scratchFile}. */
    Written seal(TableDefinition table, HotRows rows);

    /** The same, but if the rows are many, each day that has enough of them gets a file of its own. */
    default List<Written> sealByDay(TableDefinition table, HotRows rows) {
        return List.of(seal(table, rows));
    }

    /**
     * Whether a file may have a row with one of the keys that the filters name. It reads the file's footer at most.
     */
    default boolean mayHaveKeys(
            TableDefinition table, DataFile file, List<ColumnFilter> filters, FileCache cache, Deadline deadline) {
        return true;
    }

    /** Takes the distinct keys of one row group: whole numbers as they are, and the hashes of others. */
    interface KeyVisitor {
        /** @return whether to go on */
        boolean visit(long groupOffset, long[] keys);
    }

    /** Reads the file's key column. */
    default void readKeys(
            TableDefinition table, DataFile file, FileCache cache, Deadline deadline, KeyVisitor visitor) {
        throw new UnsupportedOperationException();
    }

    /**
     * Rewrites files under the table's newest schema, keeping each row's partition and position. It fails with TOO_LARGE if the
     * footers of more than two inputs are too much to hold at once.
     */
    List<Written> merge(TableDefinition table, List<Path> inputs, Merge how);
}
