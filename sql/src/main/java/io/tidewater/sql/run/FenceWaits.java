package io.tidewater.sql.run;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;

/** Lets statements wait until an ERASE has its fence, and so is no longer open. */
record FenceWaits(Cluster cluster) {
    private static final long POLL_MILLIS = 10;

    /** Returns the table's definition by then. */
    TableDefinition await(long tableId, int erasure, RunningQuery query) {
        while (true) {
            TableDefinition table = cluster.state().table(tableId).definition();
            if (table.erasures().fence().schemaVersion() >= erasure) {
                return table;
            }
            if (query.failure() != null || query.deadline().hasPassed()) {
                throw query.reasonOr(new TidewaterException(
                        ErrorCode.TIMEOUT, "An ERASE of %s is still coming in force".formatted(table.name())));
            }
            Threads.backOff(POLL_MILLIS);
        }
    }
}
