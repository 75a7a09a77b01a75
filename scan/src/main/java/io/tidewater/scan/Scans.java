package io.tidewater.scan;

import io.tidewater.core.Deadline;
import io.tidewater.scan.engine.BatchStream;
import java.util.List;

/**
 * Reads tables. Any thread may call, and calls block. A stream ends in the exact answer or an error, and never gives a
 * row twice. It fails with CUT_EXPIRED if retention has removed rows that the request could touch.
 */
public interface Scans {
    /** A scan's rows, in no order. Closing it early cancels the work on every node. */
    interface Result extends BatchStream {
        /** What has been read so far. It is whole once the stream has ended. */
        ScanStatistics statistics();

        /** Runs the action, on any thread, once a node that picks rows for this scan has to wait for a file from elsewhere. */
        default void whenFetching(Runnable action) {}
    }

    /** Spreads the work over the cluster. It has begun when this returns. */
    Result scan(ScanRequest request, Deadline deadline);

    /**
     * Reads just these parts of files, on this node. The caller keeps a version that has them pinned, and gives that version's floors.
     *
     * @param request it names its ranges
     */
    default Result scanHere(ScanRequest request, List<FileRange> parts, Deadline deadline) {
        throw new UnsupportedOperationException();
    }

    /** Scans that never fail with CUT_EXPIRED. Of the rows that retention has removed since their cut, they give those still stored. */
    default Scans withExpiredRows() {
        return this;
    }
}
