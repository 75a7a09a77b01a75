package io.tidewater.control;

import io.tidewater.control.leader.ClusterCapacity;
import io.tidewater.control.link.ControllerLink;
import io.tidewater.control.link.PlacementFile;
import io.tidewater.control.plan.Duties;
import io.tidewater.control.plan.LeaderLoad;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.state.ClusterIdentity;
import io.tidewater.control.state.Command;
import io.tidewater.control.store.JoinCheck;
import io.tidewater.control.store.ListenerIdentity;
import io.tidewater.control.store.RecordCheck;
import io.tidewater.control.store.RecordKeeper;
import io.tidewater.core.Deadline;
import io.tidewater.core.PartitionId;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.DefinitionsLease;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.WorkTimes;
import io.tidewater.spi.lake.DurableTables;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.Task;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's client of the controller. If {@code cluster.voters} names the node, it also runs one of the controller's
 * voters.
 *
 * <p>The calls that return a future may be made on any node and repeated safely. They complete once this node's state
 * shows their effect.
 */
public final class ControlPart implements AutoCloseable {
    public static final List<Setting<?>> SETTINGS = List.of(
            ControlSettings.VOTERS,
            ControlSettings.FAILURE_TIMEOUT,
            ControlSettings.REPLACE_AFTER,
            ControlSettings.STEADY_AFTER,
            ControlSettings.LOG_NODES,
            ControlSettings.INITIAL_LEVEL,
            ControlSettings.SNAPSHOT_EVERY);

    /**
     * The reason that a restore gives for waiting, if the only obstacle is that the store's cluster may still be
     * running elsewhere.
     */
    public static final String UNPROVED_RESTORE = RecordKeeper.UNPROVED;

    /** The name of a metric. */
    public static final String VOTER_BEHIND = "controller_voter_behind";

    public static final String DECLARE_GONE_RISK =
            "Recovery stops waiting for this node's disk. If another replica has also lost its disk or has an old one,"
                    + " replicated rows that are not yet durable may be lost.";
    public static final String TRUST_DISKS_RISK =
            "The controller goes on from the voters' disks, although neither the store nor all nodes have confirmed them. No row is at risk"
                    + " unless most of those disks have been emptied or put back to an earlier state. Then replicated rows may be lost, and revoked keys may work again.";
    public static final String DRAIN_RISK =
            "No row is at risk. Each partition on this node pauses briefly while its leader and replicas move.";
    public static final String REMOVE_RISK =
            "No row is at risk: only a stopped node that holds no replicas is removed. If it starts again, it joins as new."
                    + " No later ERASE reaches its disk, so wipe that unless the node was drained and then stopped in good order.";
    public static final String RAISE_LEVEL_RISK =
            "No row is at risk, but it cannot be undone: a release without this feature level can no longer run a node, or restore a later backup.";
    public static final String DISCARD_LOGS_RISK =
            "Every row that is not durable in the object store is lost for good, including those acknowledged as replicated."
                    + " If a restore is waiting, it goes ahead and ends any other cluster that uses the same bucket and prefix.";

    /**
     * @param leader the controller's leader, if this node has heard from one lately
     * @param waitingFor what keeps this node from being registered and in touch, or else a partition from recovering, if anything; it follows "Waiting for"
     * @param leaseTrouble likewise, what keeps it from serving clients
     * @param votingTrouble likewise, what keeps this voter from counting toward the quorum
     * @param cutOff whether the controller is known to go on without this node, whose routes are then out of date
     */
    public record Description(
            List<String> voters,
            @Nullable String leader,
            long incarnation,
            long version,
            @Nullable String waitingFor,
            @Nullable String leaseTrouble,
            @Nullable String votingTrouble,
            boolean cutOff) {}

    /**
     * The partition logs on a node's disk.
     *
     * @param incarnation gives theirs, or 0 if there are none
     * @param replayedEnds gives the last positions that earlier runs have left, or null until those have been read back
     */
    public record LocalLogs(LongSupplier incarnation, Supplier<@Nullable Map<PartitionId, Long>> replayedEnds) {}

    private final List<String> voters;
    private final JoinCheck joinCheck;
    private final ControllerLink link;
    private final RecordCheck recordCheck;
    private final StoreIdentityMonitor storeMonitor;
    private final @Nullable ControllerService service;

    private ControlPart(
            List<String> voters,
            JoinCheck joinCheck,
            ControllerLink link,
            RecordCheck recordCheck,
            StoreIdentityMonitor storeMonitor,
            @Nullable ControllerService service) {
        this.voters = voters;
        this.joinCheck = joinCheck;
        this.link = link;
        this.recordCheck = recordCheck;
        this.storeMonitor = storeMonitor;
        this.service = service;
    }

    /**
     * @param listening the native address, on which this node listens already
     * @param logs what this node's disk holds
     */
    public static ControlPart start(
            NodeContext context,
            Member self,
            InetSocketAddress listening,
            ObjectStore store,
            Supplier<DurableTables> tables,
            LocalLogs logs) {
        return start(
                context,
                self.at(ListenerIdentity.of(listening)),
                store,
                tables,
                logs,
                new RecordKeeper.Times(DefinitionsLease.WAIT_OUT_MILLIS));
    }

    static ControlPart start(
            NodeContext context,
            Member self,
            ObjectStore store,
            Supplier<DurableTables> tables,
            LocalLogs logs,
            RecordKeeper.Times times) {
        Map<String, String> addresses = context.settings().get(ControlSettings.VOTERS);
        addresses.forEach(context.peers()::locate);
        List<String> voters = List.copyOf(addresses.keySet());
        ControllerService service = null;
        JoinCheck joinCheck = new JoinCheck(context, store, tables, voters);
        CompletableFuture<ClusterIdentity> seated = joinCheck.proved();
        RecordCheck recordCheck = new RecordCheck(store, self);
        Member member = voters.contains(self.id()) ? self : Duties.without(self, Member.Role.CONTROLLER);
        ControllerLink link = new ControllerLink(
                member.from(joinCheck.folderId()),
                context.peers(),
                voters,
                logs.incarnation(),
                () -> joinCheck.featureLevel() >= ControlProtocol.Logs.LEVEL
                        ? ControlProtocol.Logs.endingAt(logs.replayedEnds().get())
                        : null,
                recordCheck,
                new PlacementFile(context, store.address()),
                joinCheck::isInDoubt);
        StoreIdentityMonitor storeMonitor = new StoreIdentityMonitor(context, store, link, recordCheck);
        if (voters.contains(self.id())) {
            if (!self.roles().contains(Member.Role.CONTROLLER)) {
                throw new IllegalArgumentException(
                        "Node %s is named in cluster.voters, so it needs the controller role".formatted(self.id()));
            }
            service = new ControllerService(
                    context,
                    voters,
                    store,
                    storeMonitor,
                    tables,
                    times,
                    self.place(),
                    link::holdsLease,
                    () -> link.leader() != null,
                    () -> link.state().version(),
                    joinCheck);
            storeMonitor.fallBackOn(service::applied);
            seated = service.start(seated).thenCompose(_ -> joinCheck.proved());
        }
        link.awaitProof(joinCheck::waitingFor);
        link.reportMemory(context.memoryBytes());
        Task weighing = context.background()
                .task("Weighing the definitions", Background.NO_TABLE, Thread::startVirtualThread, () -> {
                    context.definitionBytes()
                            .set(link.state().tables().values().stream()
                                    .mapToLong(table -> ClusterCapacity.heapBytes(table.definition())
                                            + table.definition().erasures().pendingBytes())
                                    .sum());
                    return Task.SLEEP;
                })
                .atMostEvery(1_000);
        link.reportCold(self.cold());
        // Subscribed first, so that the folder records the cluster's ID before any log takes a row.
        link.subscribe(state -> joinCheck.joined(link.clusterId(), link.requiredLevel(), state));
        link.subscribe(_ -> weighing.wake());
        // A voter registers only once it can vote, so a rolling restart that waits for that keeps the quorum.
        link.start(seated, joinCheck.folder());
        joinCheck.disproved().thenRun(link::abandon);
        joinCheck.start(link::hearsController, link::questionPauseMillis);
        context.metrics()
                .gauge(
                        "controller_leader",
                        "1 if this node leads the controller",
                        () -> self.id().equals(link.leader()) ? 1 : 0);
        context.metrics()
                .gauge(
                        "definitions_lease",
                        "1 if this node can prove its tables and keys current, and so serves clients",
                        () -> link.holdsLease() ? 1 : 0);
        ControlPart part = new ControlPart(voters, joinCheck, link, recordCheck, storeMonitor, service);
        context.metrics()
                .gauge(
                        VOTER_BEHIND,
                        "1 if this node is a voter that does not count toward the controller's quorum now",
                        () -> part.votingTrouble() == null ? 0 : 1);
        return part;
    }

    private @Nullable String votingTrouble() {
        return service == null ? null : service.votingTrouble();
    }

    public Cluster cluster() {
        return link;
    }

    /**
     * Completes when this run of the node must end: the cluster was restored, another process has taken the node's ID,
     * or the cluster has moved to another store.
     */
    public CompletableFuture<Void> whenReplaced() {
        return link.whenReplaced();
    }

    /** Takes the rows a second in the partitions that this node leads, by which leaders are balanced. */
    public void reportLoad(Map<PartitionId, Long> rowsPerSecond) {
        link.reportLoad(LeaderLoad.of(rowsPerSecond));
    }

    /** Whether this node's store answers, but no longer holds its cluster. It does not block. */
    public boolean hasWrongStore() {
        return storeMonitor.isLost();
    }

    /** Whether other nodes have lately read the cluster's record while this one could not reach the store. It does not block. */
    public boolean isCutFromStore() {
        return storeMonitor.isCutOff();
    }

    /** Says whether this node cannot do a leader's work. While most others can, they take its leaderships and committing. */
    public void reportImpaired(boolean impaired) {
        link.reportImpaired(impaired);
    }

    /** Says how much of its CPU, and of its room for a backlog, this node uses. When many are short, their role gets more nodes. */
    public void reportPressure(int cpuPercent, int backlogPercent) {
        link.reportPressure(cpuPercent, backlogPercent);
    }

    /** Says how busy this node's machine is. Leaderships move toward those with CPU to spare. */
    public void reportCpu(int percent) {
        link.reportCpu(percent);
    }

    /** Reports that this node, which registered as cold, has warmed up. The controller then gives it work gradually. */
    public void reportWarm() {
        link.reportCold(false);
    }

    /** Says how long the trials of this node's work take. One that falls far behind the rest loses its duties. */
    public void reportWorkTimes(WorkTimes times) {
        link.reportWorkTimes(times);
    }

    /** Says how long some peers take to answer. One that is far slower than the rest loses its duties. */
    public void reportAnswerTimes(Map<String, Integer> microsByPeer) {
        link.reportAnswerTimes(microsByPeer);
    }

    /**
     * Removes from this voter's files the conditions that a table's DELETEs stored below feature level 6, but for those with the
     * given predicates. It blocks, and says what is left to do, which is empty once it is done.
     */
    public String scrubConditions(long tableId, Set<String> kept) throws IOException {
        ClusterState state = link.state();
        return service == null || link.featureLevel() < 6
                ? ""
                : service.scrubber().scrub(state.incarnation(), tableId, kept);
    }

    public Description describe() {
        ClusterState state = link.state();
        return new Description(
                voters,
                link.leader(),
                state.incarnation(),
                state.version(),
                link.obstacle(),
                link.leaseTrouble(),
                votingTrouble(),
                recordCheck.isLeftBehind(state.version()));
    }

    /** Opaque values by name. They are replicated, stored and restored as table definitions are. */
    public Map<String, String> credentials() {
        return link.credentials();
    }

    public CompletableFuture<Void> putCredential(String name, String value, Deadline deadline) {
        return link.request(new Command.SetCredential(name, value), deadline);
    }

    public CompletableFuture<Void> removeCredential(String name, Deadline deadline) {
        return link.request(new Command.SetCredential(name, null), deadline);
    }

    /** Says that a stopped node's disk will never come back. It works without a quorum. See {@link #DECLARE_GONE_RISK}. */
    public CompletableFuture<Void> declareGone(String nodeId, Deadline deadline) {
        return link.request(new Command.DeclareGone(nodeId), deadline);
    }

    /** Vouches for the disks of voters that wait after a restart. See {@link #TRUST_DISKS_RISK}. */
    public CompletableFuture<Void> trustDisks(Deadline deadline) {
        return link.request(new Command.TrustDisks(), deadline);
    }

    /** Starts to move everything off a node, and keeps it empty through restarts. See {@link #DRAIN_RISK}. */
    public CompletableFuture<Void> drain(String nodeId, Deadline deadline) {
        return link.request(new Command.Drain(nodeId, true), deadline);
    }

    /** Whether this node has just heard that it is drained and holds no replica. */
    public boolean isDrained() {
        return link.isDrained();
    }

    /** Undoes {@link #drain}. */
    public CompletableFuture<Void> undrain(String nodeId, Deadline deadline) {
        return link.request(new Command.Drain(nodeId, false), deadline);
    }

    /** Forgets a node. See {@link #REMOVE_RISK}. */
    public CompletableFuture<Void> remove(String nodeId, Deadline deadline) {
        return link.request(new Command.Remove(nodeId), deadline);
    }

    /** Lets the nodes use the messages and formats of a later feature level. See {@link #RAISE_LEVEL_RISK}. */
    public CompletableFuture<Void> raiseLevel(int level, Deadline deadline) {
        return link.request(new Command.RaiseLevel(level), deadline);
    }

    /** Lets a restore go ahead, and nodes join, although logs or nodes of another incarnation survive. See {@link #DISCARD_LOGS_RISK}. */
    public CompletableFuture<Void> discardLogs(Deadline deadline) {
        return link.discardLogs(deadline);
    }

    /**
     * Blocks until this node's leaderships have new epochs elsewhere, before a planned stop. It does not wait for those
     * that have nowhere to go, as when the whole cluster is stopping, nor for a controller that is silent.
     */
    public void leave(Deadline deadline) {
        link.leave(deadline);
    }

    /**
     * Whether this node is a voter whose Raft log records that the store now belongs to a later incarnation or another
     * cluster.
     */
    boolean hasLoggedSuccessor() {
        return service != null && service.applied().metadata().replaced();
    }

    /** The first step of {@link #close}, while the node still answers the next leader. */
    void retire() {
        if (service != null) {
            service.retire();
        }
    }

    @Override
    public void close() {
        retire();
        storeMonitor.close();
        joinCheck.close();
        link.close();
        if (service != null) {
            service.close();
        }
    }
}
