package io.tidewater.cuts;

import io.tidewater.core.wire.Empty;
import io.tidewater.spi.stage.Cuts;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What this node keeps for one table between cuts and watermarks. It has no positions: even a replicated row can be lost
 * with its disks, so only the catalog or a replica that serves now can say that one has survived.
 */
final class TableCutState {
    final SilentPartitions silentPartitions = new SilentPartitions();
    final SharedRounds<Cuts.Chosen> latestCuts = new SharedRounds<>();
    final SharedRounds<Empty> currentVersions = new SharedRounds<>();
    final List<Integer> allPartitions;

    TableCutState(int partitionCount) {
        allPartitions = IntStream.range(0, partitionCount).boxed().toList();
    }
}
