package io.tidewater.spi.lake;

import io.tidewater.core.Deadline;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What the controller and the log need from the store. Calls block, and fail with UNAVAILABLE at the deadline. */
public interface DurableTables {
    /** Writes a table's first version, unless it has a pointer. It is only for a table that has never had rows. */
    void create(TableDefinition table, long incarnation, Deadline deadline);

    /**
     * Brings the Iceberg table up to this definition, and moves its pointer to this incarnation, after
     * which commits of an older one are refused. It is safe to repeat, and never goes back in revision or incarnation.
     * A table that lacks a file, its pointer included, is left as it is.
     *
     * @return the highest epoch that the catalog has seen in any partition
     */
    int define(TableDefinition table, long incarnation, Deadline deadline);

    /** @param sharedVersion the last schema version up to which no statement is undone */
    record Fallback(TableDefinition table, int sharedVersion) {}

    /**
     * For a restore: what the table must go on with, if the store is an old copy whose files cannot serve this definition. A
     * controller that ran on the copy has then written its own definitions beside those files.
     */
    default Optional<Fallback> fallbackFor(TableDefinition table, Deadline deadline) {
        return Optional.empty();
    }

    /** Closes a dropped table to commits, and deletes its objects once no query uses them. It is safe to repeat. */
    void drop(long tableId, Deadline deadline);

    /** Fails with INVALID_REQUEST if the store has an earlier version of a table than this node has seen, as an old copy has. */
    default void requireSeenVersions(Deadline deadline) {}

    /** By partition, the durable end, with every commit made before this call. */
    default List<LogMark> durableEnds(long tableId, Deadline deadline) {
        List<LogMark> found = new ArrayList<>();
        readState(tableId, deadline.remainingMillis(), new StateReader() {
            @Override
            public boolean onEnds(List<LogMark> ends) {
                found.addAll(ends);
                return false;
            }

            @Override
            public boolean onDeltas(List<PartitionState> deltas) {
                return false;
            }
        });
        return found;
    }

    /** Reads the durable state, with every commit made before this call. The timeout is for each step. */
    void readState(long tableId, long timeoutMillis, StateReader reader);
}
