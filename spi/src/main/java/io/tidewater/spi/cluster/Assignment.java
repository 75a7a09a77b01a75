package io.tidewater.spi.cluster;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The newest epoch issued for one partition.
 *
 * <p>The leader named here runs the recovery: it fences a quorum of {@code activeReplicas} at {@code epoch}, takes the
 * highest log, and commits its start record on a quorum of {@code replicas}. If the two sets differ, it then calls
 * {@link Cluster#activate} and needs a quorum of both until an assignment shows them equal.
 *
 * @param leaderRunId the one run of the leader's process that may use this epoch
 * @param activeReplicas the set whose logs hold all that is replicated; empty if no log can exist yet, as for a new
 *     table or after a restore, and then the leader starts from the catalog
 */
public record Assignment(
        int epoch, String leader, long leaderRunId, List<String> replicas, List<String> activeReplicas) {
    /**
     * The replicas in the order in which reads turn to them: the leader, the active ones that are on duty, the other active ones, and the
     * rest. Cuts and rows must agree on it, since only the follower that vouched for a position is sure to have its rows.
     */
    public Stream<String> readOrder(Map<String, Member> members) {
        List<String> onDuty = activeReplicas.stream()
                .filter(node -> members.containsKey(node) && members.get(node).isOnDuty())
                .toList();
        return Stream.of(List.of(leader), onDuty, activeReplicas, replicas)
                .flatMap(List::stream)
                .distinct();
    }

    public boolean isActive() {
        return replicas.size() == activeReplicas.size() && activeReplicas.containsAll(replicas);
    }
}
