package io.tidewater.control.link;

import static io.tidewater.core.Deadline.nowMillis;

import io.tidewater.control.leader.ControllerTimeouts;
import io.tidewater.control.plan.Duties;
import io.tidewater.control.plan.LeaderLoad;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.OperatorAdvice;
import io.tidewater.control.protocol.QuestionPace;
import io.tidewater.control.protocol.SyncReport;
import io.tidewater.control.state.ClusterIdentity;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.DeltaBuffer;
import io.tidewater.control.state.StateDelta;
import io.tidewater.control.state.Waivers;
import io.tidewater.control.store.RecordCheck;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.PartitionId;
import io.tidewater.core.Problem;
import io.tidewater.core.wire.Empty;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.MirrorUsage;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.cluster.WorkTimes;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives a {@link NodeView}. Heartbeats are answered on the network thread, changes are applied on a second and listeners
 * hear on a third, so slow listeners cannot make the node look dead.
 *
 * <p>It shows states of one incarnation only. Once a later one has replaced that, the node must start afresh.
 */
public final class ControllerLink implements Cluster, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerLink.class);

    /** After this long without a sync, the node asks the voters whether they still know it. */
    private static final long FORGOTTEN_MILLIS = 3_000;

    /**
     * A node that is shutting down stops waiting for a controller that is silent for this much longer than a heartbeat.
     */
    private static final long LEAVE_PATIENCE_MILLIS = 1_000;

    /**
     * If applying a sync's changes takes longer than this, the node answers with its old version, to show that it is
     * alive.
     */
    private static final long APPLY_MILLIS = 100;

    /** Well within the time that a suspicion lasts. */
    private static final long RECHECK_MILLIS = 400;

    private static final long FETCH_MILLIS = 2_000;

    private final long startedAtMillis = nowMillis();
    private final Member self;
    private final Peers peers;
    private final List<String> voterIds;
    private final VoterCalls voters;
    private final CommandSender commands;
    private final StatePoller statePoller;
    private final Registrar registrar;
    private final ScheduledExecutorService applier = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("controller-link").daemon().factory());
    private final StateNotifier notifier = new StateNotifier(this::state);
    private final AtomicBoolean nudged = new AtomicBoolean();
    private final AtomicBoolean preparing = new AtomicBoolean();
    private volatile Supplier<CompletableFuture<Void>> preparation = () -> CompletableFuture.completedFuture(null);
    private final CompletableFuture<Void> replaced = new CompletableFuture<>();

    /** Guarded by itself. */
    private final NodeView link;

    private final RecordCheck record;
    private final PlacementFile placement;
    private final BooleanSupplier doubtsStore;
    private final NodeLease lease;
    private final StoreLeaseRenewer leaseRenewer;
    private final Thread renewer;

    /** Owned by the applier. */
    private final DeltaBuffer deltas = new DeltaBuffer(ControlState.EMPTY);

    private volatile ControlState published = ControlState.EMPTY;
    private volatile ClusterState shown = ClusterState.UNKNOWN;
    private volatile @Nullable String leader;
    private volatile List<String> awaited = List.of();
    private volatile long syncedAtMillis;
    private volatile Supplier<@Nullable String> missingProof = () -> null;
    private volatile boolean closed;

    public ControllerLink(
            Member self,
            Peers peers,
            List<String> voterIds,
            LongSupplier logIncarnation,
            Supplier<ControlProtocol.@Nullable Logs> logs,
            RecordCheck record,
            PlacementFile placement,
            BooleanSupplier doubtsStore) {
        this.record = record;
        this.placement = placement;
        this.doubtsStore = doubtsStore;
        this.self = self;
        this.peers = peers;
        this.voterIds = voterIds;
        voters = new VoterCalls(peers, voterIds);
        commands = new CommandSender(self.id(), voters, record, () -> published, () -> closed);
        statePoller = new StatePoller(peers, voterIds, self.id());
        link = new NodeView(self.id(), self.runId());
        lease = link.lease();
        leaseRenewer = new StoreLeaseRenewer(lease, () -> published, record, grant -> renew(self.runId(), grant));
        renewer = Thread.ofVirtual().name("lease-from-store").unstarted(leaseRenewer);
        registrar =
                new Registrar(self, voterIds.contains(self.id()), voters, logIncarnation, applier, new Registrar.Run() {
                    @Override
                    public ControlState published() {
                        return published;
                    }

                    @Override
                    public boolean isInformed() {
                        return waitingFor() == null;
                    }

                    @Override
                    public ControlProtocol.@Nullable Known saved() {
                        return placement.ofEarlierRun();
                    }

                    @Override
                    public ControlProtocol.@Nullable Logs logs() {
                        return logs.get();
                    }

                    @Override
                    public void end() {
                        abandon();
                    }
                });
    }

    public void start(CompletableFuture<ClusterIdentity> mayRegister, ControlProtocol.Folder folder) {
        peers.serve(ControlProtocol.SYNC_WITH_DETOURS, this::sync);
        peers.serve(ControlProtocol.GREET, (_, _) -> CompletableFuture.completedFuture(Empty.VALUE));
        peers.serve(
                ControlProtocol.NEWS,
                (version, _) ->
                        CompletableFuture.supplyAsync(() -> new ControlProtocol.News(deltas.since(version)), applier));
        peers.serve(
                ControlProtocol.POLL_STATE, (known, _) -> CompletableFuture.supplyAsync(() -> newsFor(known), applier));
        applier.execute(this::askAround);
        registrar.start(mayRegister, folder);
        renewer.start();
    }

    /** The voter that has synced this node lately, if any. */
    public @Nullable String leader() {
        return nowMillis() - syncedAtMillis < FORGOTTEN_MILLIS ? leader : null;
    }

    /** See {@link QuestionPace}. */
    public long questionPauseMillis() {
        return QuestionPace.pauseMillis(published.members().size(), nowMillis() - startedAtMillis);
    }

    /** Completes when a later incarnation has replaced the one that this run has lived in. */
    public CompletableFuture<Void> whenReplaced() {
        return replaced.copy();
    }

    /** Ends the lease for good, as a restore does. */
    public void abandon() {
        replaced.complete(null);
    }

    /** What keeps this node from being registered and in touch with the controller, if anything. */
    public @Nullable String waitingFor() {
        return leader() != null && !read(NodeView::mustRegister) ? null : registrar.waitingFor();
    }

    /** Names what must happen before this node may even ask to register, for as long as that is not null. */
    public void awaitProof(Supplier<@Nullable String> missingProof) {
        this.missingProof = missingProof;
    }

    /** What this node, or else a recovery on any node, is waiting for, if anything. It follows "Waiting for". */
    public @Nullable String obstacle() {
        String unproved = missingProof.get();
        String own = unproved != null ? unproved : waitingFor();
        List<String> nodeIds = awaited;
        return own != null || nodeIds.isEmpty()
                ? own
                : "%s to answer, since some partitions have too few other replicas that are known to be current. %s"
                        .formatted(String.join(", ", nodeIds), OperatorAdvice.bringBack(nodeIds));
    }

    @Override
    public String explain(String failure) {
        String obstacle = obstacle();
        return obstacle == null ? failure : "%s. Waiting for %s".formatted(failure, obstacle);
    }

    /** Why this node holds no lease, if it holds none. It follows "Waiting for". */
    public @Nullable String leaseTrouble() {
        String trouble = leaseRenewer.trouble();
        return holdsLease()
                ? null
                : "the controller to confirm this node's tables and keys"
                        + (trouble == null ? "" : " (%s)".formatted(trouble));
    }

    @Override
    public void noteIncarnation(long incarnation) {
        synchronized (link) {
            lease.noteIncarnation(incarnation);
        }
    }

    @Override
    public boolean hearsController() {
        return leader() != null;
    }

    @Override
    public boolean doubtsStore() {
        return doubtsStore.getAsBoolean() || record.isCopy();
    }

    @Override
    public CompletableFuture<Void> confirmStore(Deadline deadline) {
        return CompletableFuture.runAsync(() -> record.requireOwn(published, deadline), Thread::startVirtualThread);
    }

    public boolean isDrained() {
        return hearsController() && published.isDrained(self.id());
    }

    public long clusterId() {
        return published.metadata().clusterId();
    }

    @Override
    public int featureLevel() {
        return published.metadata().featureLevel();
    }

    /**
     * The feature level that this node's build must know. It includes a raise of the level that still waits for the
     * store.
     */
    public int requiredLevel() {
        return published.metadata().requiredLevel();
    }

    public Map<String, String> credentials() {
        return published.credentials();
    }

    /** Completes once this node's state shows the command's effect. */
    public CompletableFuture<Void> request(Command command, Deadline deadline) {
        return commands.request(command, deadline);
    }

    /** It waits for no news, since this node may have to start afresh before it hears any, and the restore may need it to. */
    public CompletableFuture<Void> discardLogs(Deadline deadline) {
        return commands.discardLogs(deadline, replaced::isDone);
    }

    /** Blocks until the leaderships that can move have moved, the controller is silent, or the deadline passes. */
    public void leave(Deadline deadline) {
        tell(current -> {
            current.leave();
            return true;
        });
        long patienceMillis = LEAVE_PATIENCE_MILLIS
                + ControllerTimeouts.heartbeatMillis(published.members().size());
        commands.await(() -> read(NodeView::hasHandedOver) || nowMillis() - syncedAtMillis > patienceMillis, deadline);
    }

    @Override
    public ClusterState state() {
        return shown;
    }

    @Override
    public boolean holdsLease() {
        return lease.isHeld(nowMillis()) && !replaced.isDone();
    }

    @Override
    public CompletableFuture<Void> whenSettled(long version, Deadline deadline) {
        return CompletableFuture.runAsync(() -> commands.awaitSettled(version, deadline), Thread::startVirtualThread);
    }

    @Override
    public void subscribe(Consumer<ClusterState> listener) {
        notifier.subscribe(listener);
    }

    @Override
    public void subscribe(Executor thread, Consumer<ClusterState> listener) {
        notifier.subscribe(thread, listener);
    }

    @Override
    public CompletableFuture<ClusterState> refresh(Deadline deadline) {
        return request(new Command.Refresh(), deadline).thenApply(_ -> state());
    }

    @Override
    public boolean isFloorDue(TableDefinition table) {
        return table.floorIsDue() || record.isAheadOf(table);
    }

    @Override
    public boolean isFloorWaived(TableDefinition table) {
        ControlState state = published;
        TablePlacement waived = state.tables().get(table.id());
        return waived != null
                && Waivers.in(state.metadata()).floors().contains(table.id())
                && !record.isAheadOf(waived.definition());
    }

    @Override
    public boolean isWaived(Erasures.Hold hold) {
        return Waivers.in(published.metadata()).holds().contains(hold);
    }

    @Override
    public CompletableFuture<ClusterState> refreshFloors(long tableId, Deadline deadline) {
        return commands.refreshFloors(tableId, deadline, hearsController(), this::state);
    }

    @Override
    public CompletableFuture<Void> createTable(TableDefinition table, Deadline deadline) {
        return request(new Command.CreateTable(table), deadline);
    }

    @Override
    public CompletableFuture<Void> alterTable(TableDefinition table, Deadline deadline) {
        return request(new Command.AlterTable(table), deadline);
    }

    @Override
    public CompletableFuture<Void> moveViews(TableDefinition from, TableDefinition to, Deadline deadline) {
        return request(new Command.MoveViews(from, to), deadline);
    }

    @Override
    public CompletableFuture<Void> dropTable(long tableId, long revision, Deadline deadline) {
        return request(new Command.DropTable(tableId, revision), deadline);
    }

    @Override
    public void activate(Map<PartitionId, Integer> epochs) {
        tell(current -> {
            current.activate(epochs);
            return !epochs.isEmpty();
        });
    }

    @Override
    public void requestEpochs(Map<PartitionId, Integer> epochs) {
        tell(current -> {
            current.requestEpochs(epochs);
            return !epochs.isEmpty();
        });
    }

    @Override
    public void suspect(String nodeId) {
        tell(current -> current.suspect(nodeId, nowMillis()));
    }

    @Override
    public void reportCaughtUp(boolean caughtUp) {
        tell(current -> current.setCaughtUp(caughtUp));
    }

    @Override
    public void reportAwaited(List<String> nodeIds) {
        update(view -> view.setAwaited(nodeIds));
    }

    public void reportImpaired(boolean impaired) {
        tell(current -> current.setImpaired(impaired));
    }

    public void reportCold(boolean cold) {
        tell(current -> current.setCold(cold));
    }

    public void reportAnswerTimes(Map<String, Integer> microsByPeer) {
        update(view -> view.setAnswerMicros(microsByPeer));
    }

    @Override
    public void prepareForQueriesBy(Supplier<CompletableFuture<Void>> work) {
        if (self.roles().contains(Member.Role.QUERY)) {
            preparation = work;
        }
    }

    public void reportPressure(int cpuPercent, int backlogPercent) {
        update(view -> view.setPressure(cpuPercent, backlogPercent));
    }

    @Override
    public void reportMirrors(MirrorUsage usage) {
        update(view -> view.setMirrors(usage));
    }

    public void reportWorkTimes(WorkTimes times) {
        update(view -> view.setWorkTimes(times));
    }

    public void reportCpu(int percent) {
        update(view -> view.setCpuPercent(percent));
    }

    /** The controller refuses definitions that a node of this size could not hold. */
    public void reportMemory(long memoryBytes) {
        update(view -> view.setMemoryBytes(memoryBytes));
    }

    public void reportLoad(LeaderLoad load) {
        update(view -> view.setLoad(load));
    }

    @Override
    public void close() {
        closed = true;
        renewer.interrupt();
        applier.shutdownNow();
        notifier.close();
        placement.close();
    }

    private void renew(long runId, ControlProtocol.@Nullable Grant grant) {
        update(view -> view.renew(runId, grant));
    }

    private void update(Consumer<NodeView> change) {
        synchronized (link) {
            change.accept(link);
        }
    }

    private <T> T read(Function<NodeView, T> reader) {
        synchronized (link) {
            return reader.apply(link);
        }
    }

    /** If {@code update} returns true the leader is asked to sync, once for all updates until it does. */
    private void tell(Function<NodeView, Boolean> update) {
        String current = leader;
        if (read(update) && current != null && !nudged.getAndSet(true)) {
            peers.send(current, ControlProtocol.NUDGE, Empty.VALUE);
        }
    }

    private CompletableFuture<SyncReport> sync(ControlProtocol.Sync sync, String from) {
        if (closed) {
            throw Problem.of(ErrorCode.UNAVAILABLE, "Node %s has stopped".formatted(self.id()))
                    .withOutcome(Outcome.NOT_WRITTEN)
                    .toException();
        }
        syncedAtMillis = nowMillis();
        leader = from;
        awaited = sync.awaited();
        voters.noteLeader(from);
        synchronized (link) {
            link.noteAddressee(sync.runId());
            link.renew(sync.runId(), sync.grant());
        }
        // News that comes while other news is being applied is mostly the same. The leader will send the rest again.
        if ((sync.changes().isEmpty() && sync.source() == null) || !read(current -> current.setApplying(true))) {
            return CompletableFuture.completedFuture(report());
        }
        CompletableFuture<Boolean> applied = new CompletableFuture<>();
        obtain(sync).thenAcceptAsync(this::apply, applier).whenComplete((_, failure) -> {
            if (failure != null && !closed) {
                LOG.error("This node cannot apply the controller's news", failure);
            }
            read(current -> current.setApplying(false));
            if (!applied.complete(true)) {
                tell(_ -> true);
            }
        });
        return applied.completeOnTimeout(false, APPLY_MILLIS, TimeUnit.MILLISECONDS)
                .thenApply(_ -> report());
    }

    /** If the source fails there is no news, and the leader then sends it itself. */
    private CompletableFuture<List<byte[]>> obtain(ControlProtocol.Sync sync) {
        ControlProtocol.Source source = sync.source();
        if (source == null) {
            return CompletableFuture.completedFuture(sync.changes());
        }
        return CompletableFuture.runAsync(() -> peers.locate(source.nodeId(), source.address()), applier)
                .thenCompose(_ -> peers.call(
                        source.nodeId(),
                        ControlProtocol.NEWS,
                        read(NodeView::state).version(),
                        FETCH_MILLIS))
                .handle((news, failure) -> failure == null ? news.changes() : List.of());
    }

    private ControlProtocol.News newsFor(ControlProtocol.Known known) {
        if (known.asksForPlacement()) {
            return new ControlProtocol.News(placement.recall(read(NodeView::state)));
        }
        return new ControlProtocol.News(
                known.isHistoryOf(read(NodeView::state)) ? deltas.since(known.version()) : List.of());
    }

    private void askAround() {
        ControlState known = read(NodeView::state);
        boolean asks = leader() == null;
        long pauseMillis = asks ? questionPauseMillis() : QuestionPace.LEAST_MILLIS;
        CompletableFuture<List<byte[]>> news =
                asks ? statePoller.ask(known) : CompletableFuture.completedFuture(List.of());
        news.thenAcceptAsync(
                        changes -> {
                            if (!changes.isEmpty()
                                    && ControlProtocol.Known.of(known).isHistoryOf(read(NodeView::state))) {
                                apply(changes);
                            }
                        },
                        applier)
                .whenComplete((_, _) -> applier.schedule(this::askAround, pauseMillis, TimeUnit.MILLISECONDS));
    }

    private SyncReport report() {
        nudged.set(false);
        SyncReport report = read(current -> current.report(nowMillis()));
        report.suspects().forEach(this::recheck);
        return report;
    }

    /**
     * The log stops pinging a node once that has lost its replicas, so the link is probed here instead. If the broken
     * link were forgotten, the controller would move the replicas back.
     */
    private void recheck(String suspect) {
        ControlState state = published;
        Member member = state.members().get(suspect);
        if (member != null && member.state().isRunning() && !state.ring().contains(suspect)) {
            peers.call(suspect, ControlProtocol.GREET, Empty.VALUE, RECHECK_MILLIS)
                    .whenComplete((_, failure) -> {
                        if (failure != null) {
                            suspect(suspect);
                        }
                    });
        }
    }

    private void apply(List<byte[]> encoded) {
        ControlState next = read(NodeView::state);
        for (byte[] bytes : encoded) {
            StateDelta change = StateDelta.decode(bytes);
            long before = next.version();
            next = deltas.take(change, bytes);
            if (next.version() != before) {
                change.members().stream()
                        .filter(member -> !voterIds.contains(member.id()))
                        .forEach(member -> peers.locate(member.id(), member.nativeAddress()));
            }
        }
        synchronized (link) {
            // Published first, since the new state can bring a lease into force.
            boolean registered = link.isShownIn(next);
            // A registration from before this run's first state can arrive late, at another incarnation's controller.
            if (registered && published.incarnation() != 0 && next.incarnation() != published.incarnation()) {
                replaced.complete(null);
                return;
            }
            if (registered) {
                shown = Duties.show(next, published, shown);
                published = next;
            }
            link.setState(next);
            if (!registered) {
                return;
            }
        }
        placement.note(next);
        notifier.stateChanged();
        if (read(NodeView::mustPrepare) && !preparing.getAndSet(true)) {
            preparation.get().whenComplete((_, _) -> {
                preparing.set(false);
                tell(NodeView::notePrepared);
            });
        }
    }
}
