package io.tidewater.control.state;

import io.tidewater.core.PartitionId;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where one committed state has the replicas, with its members and metadata. It is that whole state without the definitions and
 * credentials, which the store's record has.
 */
public record Placement(StateDelta content) {
    public Placement {
        content = new StateDelta(
                0,
                content.version(),
                content.incarnation(),
                content.members(),
                List.of(),
                content.tables().stream()
                        .map(table -> new StateDelta.TableChange(
                                table.id(), null, table.committer(), table.committerTerm(), table.assigned()))
                        .toList(),
                List.of(),
                content.ring(),
                null,
                Objects.requireNonNullElse(content.ledger(), ControllerMetadata.EMPTY)
                        .withPending(null),
                content.history(),
                content.reads());
    }

    public static Placement of(ControlState state) {
        return new Placement(StateDelta.whole(state));
    }

    /** Whether both have the same tables on the same nodes, whoever leads them. */
    public static boolean haveSameReplicas(ControlState one, ControlState other) {
        return one.tables().keySet().equals(other.tables().keySet())
                && (one.version() == other.version()
                        || one.tables().keySet().stream()
                                .allMatch(id -> haveSameReplicas(
                                        one.cluster().table(id).assignments(),
                                        other.cluster().table(id).assignments())));
    }

    /** Every node asks at each change, which leaves most assignments as they are. */
    private static boolean haveSameReplicas(List<Assignment> one, List<Assignment> other) {
        for (int partition = 0; partition < Math.min(one.size(), other.size()); partition++) {
            if (!one.get(partition).equals(other.get(partition))
                    && !setOfHolders(one.get(partition)).equals(setOfHolders(other.get(partition)))) {
                return false;
            }
        }
        return one.size() == other.size();
    }

    private static Set<String> setOfHolders(Assignment assignment) {
        return holdersOf(assignment).collect(Collectors.toSet());
    }

    static Stream<String> holdersOf(Assignment assignment) {
        return Stream.concat(assignment.replicas().stream(), assignment.activeReplicas().stream());
    }

    public long version() {
        return content.version();
    }

    public List<Member> members() {
        return content.members();
    }

    public ControllerMetadata metadata() {
        return Objects.requireNonNull(content.ledger());
    }

    /** The nodes that have a replica, with repeats. */
    public Stream<String> holders() {
        return content.tables().stream()
                .flatMap(table -> table.assigned().stream())
                .flatMap(assigned -> holdersOf(assigned.assignment()));
    }

    /** By partition. */
    public Map<PartitionId, Assignment> assignments() {
        Map<PartitionId, Assignment> assignments = new HashMap<>();
        content.tables()
                .forEach(table -> table.assigned().forEach(assigned -> {
                    for (int partition : assigned.partitions()) {
                        assignments.put(new PartitionId(table.id(), partition), assigned.assignment());
                    }
                }));
        return assignments;
    }

    public boolean hasTable(long tableId) {
        return content.tables().stream().anyMatch(table -> table.id() == tableId);
    }

    public boolean isOfSameHistoryAs(Placement other) {
        return content.incarnation() == other.content.incarnation()
                && Objects.equals(content.history(), other.content.history());
    }
}
