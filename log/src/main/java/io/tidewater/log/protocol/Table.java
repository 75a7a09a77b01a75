package io.tidewater.log.protocol;

import io.tidewater.spi.cluster.Assignment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One table, with the partitions that this node has a part in. */
final class Table {
    final long id;
    final @Nullable Partition[] partitions;
    final Usage usage = new Usage();
    List<Assignment> assignments;

    /** The share of its budget for files that wait for compaction that is in use. */
    double compactionFill;

    Table(long id, List<Assignment> assignments) {
        this.id = id;
        this.assignments = assignments;
        this.partitions = new Partition[assignments.size()];
    }
}
