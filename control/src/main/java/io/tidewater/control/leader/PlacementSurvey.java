package io.tidewater.control.leader;

import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.ControlProtocol.Registration;
import io.tidewater.control.protocol.OperatorAdvice;
import io.tidewater.control.protocol.SyncReport;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.Placement;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.core.PartitionId;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.table.TableDefinition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the newest {@link Placement} for a leader whose log may lack committed changes. From an older one, partitions would recover on
 * nodes that lack their rows, and the nodes that have them would discard them.
 *
 * <p>Only a node that the store's record lists can have a replica, so the survey hears every one of those. Each says in its registration
 * which placement it has saved, and where its logs end. The saved placement can trail the logs, so a log that the newest placement does
 * not explain stops the leader too. The controller's thread owns it.
 */
public final class PlacementSurvey {
    /** A placement is large, and a thousand nodes may have the same. */
    private static final int MAX_ASKED = 8;

    private final ControlState own;
    private final NodeRegistrations registrations;

    /** By node, the version that it had named when it was asked for its placement. */
    private final Map<String, Long> answered = new HashMap<>();

    private final Set<String> declaredGone = new HashSet<>();
    private Placement newest;

    PlacementSurvey(ControlState own, NodeRegistrations registrations) {
        this.own = own;
        this.registrations = registrations;
        newest = Placement.of(own);
    }

    /** Some of the nodes that know a later placement than the newest so far. */
    public List<Member> toAsk() {
        return registrations
                .registrations()
                .filter(this::knowsMore)
                .sorted(Comparator.comparingLong(this::versionOf).reversed())
                .limit(MAX_ASKED)
                .map(Registration::member)
                .toList();
    }

    public void hear(String nodeId, @Nullable Placement placement) {
        registrations
                .registrations()
                .filter(registration -> registration.member().id().equals(nodeId))
                .forEach(registration -> answered.put(nodeId, versionOf(registration)));
        if (placement != null && placement.isOfSameHistoryAs(newest) && placement.version() > newest.version()) {
            newest = placement;
        }
    }

    Placement newest() {
        return newest;
    }

    void declareGone(String nodeId) {
        declaredGone.add(nodeId);
    }

    /** Whether a node has shown that the leader's log lacks committed changes. */
    boolean refutesLog() {
        return newest.version() > own.version()
                || registrations.registrations().anyMatch(this::knowsMore)
                || !unexplained(ClusterRecord.of(own)).isEmpty();
    }

    /** What keeps the leader from going on from this record with the newest placement so far, if anything. */
    @Nullable
    String obstacle(ClusterRecord record) {
        if (registrations.areLogsDiscarded()) {
            return null;
        }
        List<String> silent = silent(record);
        if (!silent.isEmpty()) {
            String advice =
                    record.version() > own.version() || refutesLog() ? "" : ". Or, if " + OperatorAdvice.TRUST_DISKS;
            return "%s to say where the replicas are, since most voters have restarted and their disks may lack the latest moves. %s%s"
                    .formatted(String.join(", ", silent), OperatorAdvice.bringBack(silent), advice);
        }
        List<String> unexplained = unexplained(record);
        return unexplained.isEmpty()
                ? null
                : "an operator, since the voters' disks lack the latest changes and no node knows what the logs on %s hold. Put the latest disks back, or run %s, which can lose the rows that are not durable"
                        .formatted(String.join(", ", unexplained), OperatorAdvice.DISCARD_LOGS);
    }

    private List<String> silent(ClusterRecord record) {
        // A record of an earlier release lists only the ring.
        Set<String> awaited = new TreeSet<>(newest.holders().toList());
        awaited.addAll(record.ingestNodes());
        for (Member member : newest.members()) {
            boolean mayBeBack =
                    record.version() > newest.version() && record.ingestNodes().contains(member.id());
            if (member.state() == Member.State.GONE && !mayBeBack) {
                awaited.remove(member.id());
            }
        }
        if (record.version() <= own.version()) {
            // They were removed while the store was down, with no replica left. One that has joined again is a member.
            own.metadata().removed().stream()
                    .filter(id -> newest.members().stream().map(Member::id).noneMatch(id::equals))
                    .forEach(awaited::remove);
        }
        awaited.removeAll(declaredGone);
        registrations.registrations().forEach(registration -> {
            ControlProtocol.Logs logs = registration.logs();
            if (knowsMore(registration) || (logs != null && logs.lastEpochs() == null)) {
                return;
            }
            awaited.remove(registration.member().id());
        });
        return List.copyOf(awaited);
    }

    /** The nodes with a log that they would discard under the newest placement, although it may be later than that. */
    private List<String> unexplained(ClusterRecord record) {
        Map<PartitionId, Assignment> assignments = newest.assignments();
        Set<Long> tables = record.tables().stream().map(TableDefinition::id).collect(Collectors.toSet());
        boolean lacksTable = !tables.stream().allMatch(newest::hasTable);
        return registrations
                .registrations()
                .filter(registration -> registration.logIncarnation() == own.incarnation() && isOwn(registration))
                .filter(registration -> {
                    ControlProtocol.Logs logs = registration.logs();
                    if (logs == null) {
                        // It names no logs, so only a later record can show that something is missing.
                        return record.hasChangesAfter(newest.version()) && (lacksTable || versionOf(registration) == 0);
                    }
                    return logs.lastEpochs() != null
                            && logs.lastEpochs().stream()
                                    .filter(epochs -> tables.contains(epochs.tableId()))
                                    .anyMatch(epochs ->
                                            !areExplained(registration.member().id(), epochs, assignments));
                })
                .map(registration -> registration.member().id())
                .toList();
    }

    /** A log is explained if the placement keeps it on its node, or has moved the partition since its last record. */
    private static boolean areExplained(
            String nodeId, SyncReport.Epochs logs, Map<PartitionId, Assignment> assignments) {
        return logs.partitions().stream().allMatch(partition -> {
            Assignment assignment = assignments.get(new PartitionId(logs.tableId(), partition));
            return assignment == null
                    ? logs.epoch() == 0
                    : logs.epoch() <= assignment.epoch()
                            || assignment.replicas().contains(nodeId)
                            || assignment.activeReplicas().contains(nodeId);
        });
    }

    private boolean knowsMore(Registration registration) {
        return versionOf(registration)
                > Math.max(
                        newest.version(),
                        answered.getOrDefault(registration.member().id(), 0L));
    }

    /** Of the last state of this incarnation whose placement the node has, or 0. */
    private long versionOf(Registration registration) {
        ControlProtocol.Known saved = registration.saved();
        if (saved != null) {
            return saved.isHistoryOf(own) ? saved.version() : 0;
        }
        return isOwn(registration) && registration.identity().livedIn() == own.incarnation()
                ? registration.shownInVersion()
                : 0;
    }

    private boolean isOwn(Registration registration) {
        return !registration.identity().isOfAnotherCluster(own.metadata().clusterId());
    }
}
