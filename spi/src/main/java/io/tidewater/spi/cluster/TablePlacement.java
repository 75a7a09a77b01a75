package io.tidewater.spi.cluster;

import io.tidewater.spi.table.TableDefinition;
import java.util.List;

/**
 * A table and who does what for it.
 *
 * @param assignments by partition
 * @param committer the node that commits to its catalog
 * @param committerTerm rises with each change of committer or of its run
 */
public record TablePlacement(
        TableDefinition definition, List<Assignment> assignments, String committer, long committerTerm) {
    public String leader(int partition) {
        return assignments.get(partition).leader();
    }
}
