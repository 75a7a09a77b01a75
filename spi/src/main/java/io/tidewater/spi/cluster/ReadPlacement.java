package io.tidewater.spi.cluster;

import java.util.List;
import java.util.Optional;

/**
 * The nodes that the controller has chosen for short reads. It decides only where work is done: any node can do any of it,
 * and no answer depends on nodes agreeing.
 *
 * @param readers they coordinate short reads and own mirrors. If there are none, as in a small cluster, every query node does
 * @param hubs they pull new rows from the leaders for all mirrors
 * @param tables those whose mirrors are divided, in the order of their IDs
 */
public record ReadPlacement(List<String> readers, List<String> hubs, List<Shards> tables) {
    public static final ReadPlacement NONE = new ReadPlacement(List.of(), List.of(), List.of());

    /**
     * @param owners by shard
     * @param formerOwners the same from before their number changed, or empty. They answer until the new shards are loaded.
     *     For a table that was not divided, it has one shard and names nobody
     */
    public record Shards(long tableId, List<List<String>> owners, List<List<String>> formerOwners) {}

    public Optional<Shards> shardsOf(long tableId) {
        return tables.stream().filter(shards -> shards.tableId() == tableId).findFirst();
    }
}
