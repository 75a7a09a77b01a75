package io.tidewater.control.state;

import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * All that the controller replicates. It is immutable, and its maps iterate in key order.
 *
 * @param ring the ingest nodes that should hold replicas, in placement order; empty until the first table is made
 */
public record ControlState(
        ClusterState cluster, List<String> ring, Map<String, String> credentials, ControllerMetadata metadata) {
    public static final ControlState EMPTY =
            new ControlState(ClusterState.UNKNOWN, List.of(), Map.of(), ControllerMetadata.EMPTY);

    public long version() {
        return cluster.version();
    }

    public long incarnation() {
        return cluster.incarnation();
    }

    public Map<String, Member> members() {
        return cluster.members();
    }

    public Map<Long, TablePlacement> tables() {
        return cluster.tables();
    }

    /** Whether an operator has drained the node, and its last replica has moved. */
    public boolean isDrained(String nodeId) {
        return metadata.draining().contains(nodeId)
                && !ring.contains(nodeId)
                && !holders().contains(nodeId);
    }

    /** The nodes that have a replica. */
    public Set<String> holders() {
        // By identity, since partitions with equal assignments share one object.
        Set<Assignment> distinct = Collections.newSetFromMap(new IdentityHashMap<>());
        tables().values().forEach(table -> distinct.addAll(table.assignments()));
        return distinct.stream().flatMap(Placement::holdersOf).collect(Collectors.toCollection(TreeSet::new));
    }

    public int highestEpoch() {
        return tables().values().stream()
                .flatMap(table -> table.assignments().stream())
                .mapToInt(Assignment::epoch)
                .max()
                .orElse(0);
    }

    @Override
    public String toString() {
        return "ControlState[incarnation %s, version %s]".formatted(incarnation(), version());
    }
}
