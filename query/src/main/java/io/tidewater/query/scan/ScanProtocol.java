package io.tidewater.query.scan;

import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.query.scan.ScanStatistics.Tier;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a coordinator and its workers say to each other. The coordinator pulls each page, which is the back pressure. */
final class ScanProtocol {
    static final Method<Task, Page> START = Method.of(400, "scan.start", Method.Lane.BULK, Task.class, Page.class);
    static final Method<TaskId, Page> NEXT = Method.of(401, "scan.next", Method.Lane.BULK, TaskId.class, Page.class);
    static final Method<TaskId, Empty> CANCEL =
            Method.of(402, "scan.cancel", Method.Lane.BULK, TaskId.class, Empty.class);

    /** Drawn at random by the coordinator, so that it can cancel before the first page. */
    record TaskId(long value) {}

    /**
     * One node's part of a scan.
     *
     * @param hot as much of these as the node holds
     * @param files all of them
     * @param fileFilter the positions to read of the files, or null for all
     */
    record Task(
            TaskId id,
            Job job,
            PositionRanges hot,
            List<StoredFile> files,
            @Nullable PositionRanges fileFilter,
            int timeoutMillis) {}

    record StoredFile(String key, long sizeBytes, long rowCount) {}

    /** @param columns null until the worker knows them, which it never does if it has no rows */
    record Page(
            @Nullable List<ResultColumn> columns,
            List<ColumnBatch> batches,
            @Nullable End end) {}

    /** @param covered the hot ranges whose rows have all been read */
    record End(PositionRanges covered, Tier hot, Tier cold) {}

    private ScanProtocol() {}
}
