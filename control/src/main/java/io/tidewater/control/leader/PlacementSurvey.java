package io.tidewater.control.leader;

import io.tidewater.control.protocol.ControlProtocol.Registration;
import io.tidewater.control.protocol.OperatorAdvice;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.Placement;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.spi.cluster.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the newest {@link Placement} for a leader whose log may lack committed changes. From an older one, partitions would recover on
 * nodes that lack their rows, and the nodes that have them would discard them.
 *
 * <p>A partition moves one replica at a time, through nodes that hold it and have heard of the move. So a placement is the newest once
 * none of its holders knows a later one. The controller's thread owns it.
 */
public final class PlacementSurvey {
    private final long ownVersion;
    private final NodeRegistrations registrations;
    private final Set<String> remembering = new HashSet<>();
    private final Set<String> answered = new HashSet<>();
    private final Set<String> declaredGone = new HashSet<>();
    private Placement newest;

    PlacementSurvey(ControlState own, NodeRegistrations registrations) {
        this.ownVersion = own.version();
        this.registrations = registrations;
        newest = Placement.of(own);
    }

    /** The nodes that may have a placement and have given none. */
    public List<Member> toAsk() {
        Map<String, Member> nodes = new TreeMap<>();
        newest.members().forEach(member -> nodes.put(member.id(), member));
        nodes.keySet().retainAll(runningHolders());
        registrations.registrations().map(Registration::member).forEach(member -> nodes.put(member.id(), member));
        nodes.keySet().removeAll(remembering);
        return List.copyOf(nodes.values());
    }

    public void hear(String nodeId, @Nullable Placement placement) {
        answered.add(nodeId);
        if (placement != null && placement.isOfSameHistoryAs(newest)) {
            remembering.add(nodeId);
            newest = placement.version() > newest.version() ? placement : newest;
        }
    }

    public boolean hasFoundNewer() {
        return newest.version() > ownVersion;
    }

    Placement newest() {
        return newest;
    }

    void declareGone(String nodeId) {
        declaredGone.add(nodeId);
    }

    /** What keeps the leader from going on with the newest placement so far, if anything. Its own log speaks for its node. */
    @Nullable
    String obstacle(ClusterRecord record, String leader) {
        if (registrations.areLogsDiscarded()) {
            return null;
        }
        Set<String> awaited = runningHolders();
        Set<String> heard = new HashSet<>(answered);
        Set<String> unplaced = new TreeSet<>();
        if (record.version() > newest.version()) {
            record.ingestNodes().stream()
                    .filter(nodeId -> !record.downNodes().contains(nodeId))
                    .forEach(awaited::add);
            boolean lacksTable = record.tables().stream().anyMatch(table -> !newest.hasTable(table.id()));
            // One that knows no placement must also say whether it has logs.
            heard.retainAll(remembering);
            registrations.registrations().forEach(registration -> {
                String nodeId = registration.member().id();
                if (answered.contains(nodeId) && awaited.contains(nodeId)) {
                    heard.add(nodeId);
                    if (registration.logIncarnation() != 0 && (lacksTable || !remembering.contains(nodeId))) {
                        unplaced.add(nodeId);
                    }
                }
            });
            unplaced.remove(leader);
        }
        List<String> silent = awaited.stream()
                .filter(nodeId -> !heard.contains(nodeId) && !declaredGone.contains(nodeId))
                .toList();
        if (!silent.isEmpty()) {
            return "%s to say where the replicas are, since the voters' disks may lack the latest moves. %s"
                    .formatted(String.join(", ", silent), OperatorAdvice.bringBack(silent));
        }
        return unplaced.isEmpty()
                ? null
                : "an operator, since the voters' disks lack the latest changes and no node knows what the logs on %s hold. Put the latest disks back, or run %s, which can lose the rows that are not durable"
                        .formatted(String.join(", ", unplaced), OperatorAdvice.DISCARD_LOGS);
    }

    /** One that was down took part in no move, and a recovery that needs its log still waits for it. */
    private Set<String> runningHolders() {
        Set<String> holders = new TreeSet<>(newest.holders().toList());
        newest.members().stream()
                .filter(member -> !member.state().isRunning())
                .forEach(member -> holders.remove(member.id()));
        return holders;
    }
}
