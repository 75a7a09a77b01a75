package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.TableVersion;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Estimates how many rows a table has. The figure guides plans and admission, and never decides an answer. */
final class TableSizes {
    static final long HUGE = Long.MAX_VALUE;

    private static final int MAX_FILES = 256;
    private static final long PATIENCE_MILLIS = 500;

    private final Catalog catalog;

    TableSizes(Catalog catalog) {
        this.catalog = catalog;
    }

    /** {@link #HUGE} if it has many files, or if the store does not say quickly. */
    long estimateRows(Cut cut, Deadline deadline) {
        return measure(cut, List.of(), deadline, HUGE, (files, hotRows) -> {
            LongSummaryStatistics rows =
                    files.limit(MAX_FILES).mapToLong(DataFile::rowCount).summaryStatistics();
            return rows.getCount() == MAX_FILES ? HUGE : rows.getSum() + hotRows;
        });
    }

    /**
     * Whether the filters leave more rows than this. False if the store does not say quickly. Only their leaders know the times of hot
     * rows, which are one seal's worth or two. So once there are files, no more hot rows count than the filters leave of those.
     */
    boolean exceeds(long maxRows, Cut cut, List<ColumnFilter> filters, Deadline deadline) {
        long[] boundary = catalog.knownBoundary(cut.tableId());
        if (catalog.isStoreDown() || boundary == null) {
            return false;
        }
        boolean hasFiles = Arrays.stream(boundary).anyMatch(position -> Position.index(position) > 0);
        return measure(cut, filters, deadline, false, (files, hotRows) -> {
            long rows = 0;
            for (Iterator<DataFile> more = files.iterator(); rows <= maxRows && more.hasNext(); ) {
                rows += more.next().rowCount();
            }
            return rows + (hasFiles ? Math.min(rows, hotRows) : hotRows) > maxRows;
        });
    }

    private <T> T measure(
            Cut cut,
            List<ColumnFilter> filters,
            Deadline deadline,
            T unknown,
            BiFunction<Stream<DataFile>, Long, T> ofFilesAndHotRows) {
        Deadline soon = deadline.atMostMillis(PATIENCE_MILLIS);
        var pinned = catalog.pin(cut.tableId(), soon);
        try {
            TableVersion version = soon.await(pinned);
            try (Stream<DataFile> files = version.files(filters, null, soon)) {
                return ofFilesAndHotRows.apply(files, hotRows(version.boundary(), cut));
            }
        } catch (TidewaterException e) {
            if (!e.code().isTransient()) {
                throw e;
            }
            return unknown;
        } finally {
            pinned.thenAccept(TableVersion::close);
        }
    }

    /** Rows of an epoch that has ended since the boundary are not counted. */
    private static long hotRows(long[] boundary, Cut cut) {
        long rows = 0;
        for (int partition = 0; partition < boundary.length; partition++) {
            long position = cut.position(partition);
            rows += Math.clamp(position - boundary[partition], 0, Position.index(position));
        }
        return rows;
    }
}
