package io.tidewater.spi.lake;

import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One committed version of a table. None of its files is deleted until this is closed. */
public interface TableVersion extends AutoCloseable {
    /** Rises with each commit. */
    long version();

    /** By partition, the position up to which the files hold every row, and beyond which they hold none. */
    long[] boundary();

    /** The same without the partition of the rows that edits have added. */
    default long[] boundaryOfLogs() {
        return boundary();
    }

    /** No row up to the boundary has a later schema. An {@code ALTER} gets here just before any node hears of it. */
    int schemaVersion();

    /** What retention has removed. The files may still hold some of it, and they hold all else. */
    Floors floors();

    /** Those and any that this definition has put in force since, or null if this version is too old to have them all. */
    default @Nullable Floors floorsUnder(TableDefinition table) {
        return floors();
    }

    /**
     * The files that may hold wanted rows, each once. It blocks on the store for manifests that are not cached, and
     * streams. Close the stream.
     *
     * @param after if given, files known to hold nothing beyond these positions are left out
     */
    Stream<DataFile> files(List<ColumnFilter> filters, long @Nullable [] after, Deadline deadline);

    /** The same from memory alone, or null if that lacks a manifest or the files are too many. */
    default @Nullable List<DataFile> filesAtHand(List<ColumnFilter> filters, int maxCount) {
        return null;
    }

    @Override
    void close();
}
