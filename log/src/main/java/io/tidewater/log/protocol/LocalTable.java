package io.tidewater.log.protocol;

import io.tidewater.spi.cluster.Assignment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One table, with the partitions that this node has a part in. */
final class LocalTable {
    final long id;
    final @Nullable LocalPartition[] partitions;
    final BacklogUsage usage = new BacklogUsage();
    List<Assignment> assignments;

    /** The share of its budget for files that wait for compaction that is in use. */
    double compactionFill;

    /** The same for the new rows that wait here for the slowest of its views and indexes. */
    double stageFill;

    LocalTable(long id, List<Assignment> assignments) {
        this.id = id;
        this.assignments = assignments;
        this.partitions = new LocalPartition[assignments.size()];
    }
}
