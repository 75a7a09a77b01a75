package io.tidewater.control;

import static io.tidewater.core.Deadline.nowMillis;

import io.tidewater.control.leader.Controller;
import io.tidewater.control.leader.ControllerTimeouts;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.VoterResponse;
import io.tidewater.control.raft.LeaderFailureDetector;
import io.tidewater.control.raft.Voter;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.control.store.PendingIncarnation;
import io.tidewater.control.store.RecordKeeper;
import io.tidewater.core.Deadline;
import io.tidewater.core.Problem;
import io.tidewater.spi.cluster.DefinitionsLease;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.ReadPlacement;
import io.tidewater.spi.lake.DurableTables;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.FailureTracker;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Performs the effects of one {@link Controller}, and runs its {@link RecordKeeper} on a thread of its own. */
final class ControllerTerm implements Controller.Effects, RecordKeeper.Leader {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerTerm.class);

    private static final long STORE_RETRY_MILLIS = 250;

    /** Nodes that were started together register within moments, and the record need not be read again for each. */
    private static final long SURVEY_MILLIS = 1_000;

    /** A new leader first does what needs no store, such as failovers. */
    private static final long YIELD_INTERVAL_MILLIS = 2_000;

    /** What a leadership works with. {@code thread} is the one that owns the controller, and {@code hurry} asks it for a tick. */
    record Dependencies(
            NodeContext context,
            Voter voter,
            StandbyConnections standbyConnections,
            ObjectStore store,
            StoreIdentityMonitor storeMonitor,
            Supplier<DurableTables> tables,
            RecordKeeper.Times times,
            PendingIncarnation pendingIncarnation,
            PendingIncarnationCalls incarnationCalls,
            String place,
            BooleanSupplier holdsLease,
            Executor thread,
            Runnable hurry) {}

    private final Dependencies dependencies;
    private final SyncCalls calls;
    private final Voter.Term term;

    private final Controller controller;
    private final Thread keeper;
    private final FailureTracker keeping;

    private final LongAdder changes;
    private final LongAdder syncs;
    private final LongAdder syncBytes;

    private long yieldedAtMillis = nowMillis();
    private volatile ControlState state;

    /** The start time of the keeper's last finished read of the record, whether or not it succeeded. */
    private volatile long lookedAtMillis = nowMillis() - DefinitionsLease.MILLIS;

    private volatile Map<String, String> forgottenPlaces = Map.of();
    private volatile @Nullable String storeTrouble;
    private volatile boolean ended;

    /** Owned by the keeper. */
    private boolean hasSeenOwnRecord;

    ControllerTerm(Dependencies dependencies, Voter.Term term, List<String> voters, ControllerTimeouts timeouts) {

        this.dependencies = dependencies;
        this.calls = new SyncCalls(dependencies.context().peers(), timeouts.failureTimeoutMillis());
        this.term = term;
        state = term.state();
        Metrics metrics = dependencies.context().metrics();
        changes = metrics.counter(
                "controller_changes_total", "Changes that this node proposed as the controller's leader");
        syncs = metrics.counter(
                "controller_syncs_total", "Heartbeats and news that it sent as the controller's leader");
        syncBytes = metrics.counter("controller_sync_bytes_total", "Bytes of news in those");
        controller = new Controller(
                state,
                voters,
                timeouts,
                ControlSettings.logNodes(dependencies.context().settings()),
                term.inDoubt(),
                this,
                nowMillis());
        controller.noteVoterAddresses(dependencies.context().settings().get(ControlSettings.VOTERS));
        dependencies.standbyConnections().downSinceMillis().forEach(controller::noteDownSince);
        LeaderFailureDetector.Loss predecessor = term.predecessor();
        if (predecessor != null) {
            // It gets a short chance to answer, in case only the other voters could not reach it.
            long latestMillis = nowMillis() - timeouts.failureTimeoutMillis() * 4 / 5;
            controller.noteSilence(
                    predecessor.leader(),
                    Math.max(predecessor.silentSinceMillis(), latestMillis),
                    predecessor.refused());
        }
        keeping = dependencies.context().background().failureTracker("Keeping the cluster record", Background.NO_TABLE);
        keeper = Thread.ofVirtual().name("cluster-record").unstarted(this::keepRecord);
    }

    void start() {
        LOG.info(
                "Node {} leads the controller in term {}",
                dependencies.context().nodeId(),
                term.number());
        keeper.start();
    }

    boolean continuesIn(Voter.@Nullable Term current) {
        return !ended && current != null && current.number() == term.number();
    }

    /** Gives the controller an event. Only the controller's thread may call. */
    void handle(Consumer<Controller> event) {
        if (ended) {
            return;
        }
        try {
            controller.advanceTo(nowMillis());
            controller.awaitRecord(mayBeReplaced() || invitesRestore());
            event.accept(controller);
            controller.act();
            if (!controller.isQuiet()) {
                dependencies.hurry().run();
            }
        } catch (RuntimeException e) {
            LOG.error("The controller failed, and starts over from its replicated state", e);
            end();
        }
    }

    /** Like {@link #handle}, with an answer. It is cancelled if the leadership has ended. */
    <T> CompletableFuture<T> ask(Function<Controller, CompletableFuture<T>> question) {
        AtomicReference<CompletableFuture<T>> answer =
                new AtomicReference<>(CompletableFuture.failedFuture(new CancellationException()));
        handle(current -> answer.set(question.apply(current)));
        return Objects.requireNonNull(answer.get());
    }

    /**
     * Definitions and the epoch ceiling reach the store only through the leader. So a leader hands over if it alone
     * cannot reach the store, or if it needs the store before it can serve and cannot reach it. It does so too if its own
     * disk or network holds up the changes, but only to a voter that is better off, so that two never pass the lead back and forth.
     */
    void yieldIfCutOff() {
        boolean isCutOff = dependencies.store().isKnownDown()
                && isIn(Member.State.LEAVING, dependencies.context().nodeId());
        if (nowMillis() - yieldedAtMillis < YIELD_INTERVAL_MILLIS) {
            return;
        }
        Map<String, Member> members = controller.state().members();
        Member self = members.get(dependencies.context().nodeId());
        if (isCutOff || invitesRestore()) {
            yieldedAtMillis = nowMillis();
            Thread.startVirtualThread(dependencies.voter()::yieldLead);
        } else if (self != null && handicapOf(self) > 0) {
            yieldedAtMillis = nowMillis();
            Thread.startVirtualThread(() -> dependencies.voter().yieldLeadTo(id -> isBetterOff(members.get(id), self)));
        } else if (dependencies.storeMonitor().isLost() || (controller.isInDoubt() && storeTrouble != null)) {
            yieldedAtMillis = nowMillis();
            // A new leader grants leases before it reads the record. Handing over to just any voter could therefore
            // keep a cluster serving after a restore has replaced it.
            Thread.startVirtualThread(() -> dependencies
                    .voter()
                    .yieldLeadTo(voter -> dependencies.storeMonitor().isReachedBy(voter) && !ended));
        }
    }

    static boolean isBetterOff(@Nullable Member voter, Member leader) {
        return voter != null && voter.state() == Member.State.UP && handicapOf(voter) < handicapOf(leader);
    }

    /** How badly it would lead. A slow disk delays changes, a lost store stops those of definitions, and a broken network stops any. */
    private static int handicapOf(Member voter) {
        return switch (voter.slowAt()) {
            case null -> 0;
            case ANSWERS -> 0;
            case DISK -> 1;
            case STORE -> 2;
            case NETWORK -> 3;
        };
    }

    /** Adds why the store is not answering, if it is not. */
    VoterResponse explain(VoterResponse answer) {
        String trouble = storeTrouble;
        String waitingFor = answer.waitingFor();
        return waitingFor == null || trouble == null
                ? answer
                : answer.withWaitingFor("%s (%s)".formatted(waitingFor, trouble));
    }

    void end() {
        ended = true;
        keeping.close();
        controller.abandon();
        keeper.interrupt();
    }

    @Override
    public void propose(byte[] change) {
        changes.increment();
        dependencies
                .voter()
                .propose(change)
                .thenAcceptAsync(
                        applied -> {
                            if (applied) {
                                handle(_ -> settle());
                            } else {
                                end();
                            }
                        },
                        dependencies.thread());
    }

    @Override
    public void sync(Member member, ControlProtocol.Sync sync, long timeoutMillis) {
        syncs.increment();
        sync.changes().forEach(change -> syncBytes.add(change.length));
        dependencies.standbyConnections().locate(member);
        calls.send(member, sync, timeoutMillis)
                .whenCompleteAsync(
                        (report, failure) -> handle(current -> {
                            if (failure == null) {
                                current.answered(member, report);
                            } else {
                                current.failed(member, ControlProtocol.isRefusal(failure));
                            }
                        }),
                        dependencies.thread());
    }

    @Override
    public boolean isStoreKnownDown() {
        return dependencies.store().isKnownDown();
    }

    @Override
    public ControlState state() {
        return call(current -> CompletableFuture.completedFuture(current.state()));
    }

    @Override
    public ControlState confirm() {
        return call(Controller::confirm);
    }

    @Override
    public boolean isInDoubt() {
        return call(current -> CompletableFuture.completedFuture(current.isInDoubt()));
    }

    @Override
    public Map<String, String> places() {
        return call(current -> CompletableFuture.completedFuture(current.places()));
    }

    @Override
    public boolean hasLeftPlaces(ControlState current) {
        return isAway(current)
                || current.metadata().places().entrySet().stream().anyMatch(vouched -> {
                    Member voter = current.members().get(vouched.getKey());
                    return voter != null && !voter.place().equals(vouched.getValue());
                });
    }

    @Override
    public void placesForgotten(Map<String, String> places) {
        forgottenPlaces = places;
        dependencies.thread().execute(() -> handle(current -> current.placesForgotten(places)));
    }

    @Override
    public long prepareBootstrap(ClusterRecord stored, @Nullable String objection) {
        return call(current -> CompletableFuture.completedFuture(current.prepareBootstrap(stored, objection)));
    }

    @Override
    public boolean prepareLeap(ClusterRecord record) {
        Deadline patience = Deadline.afterMillis(SURVEY_MILLIS);
        while (!call(current -> CompletableFuture.completedFuture(current.prepareLeap(record)))) {
            if (patience.hasPassed() || !isInDoubt()) {
                return false;
            }
            askForPlacements();
            pause(2 * Controller.TICK_MILLIS);
        }
        return true;
    }

    @Override
    public long listingVersion() {
        return call(current -> CompletableFuture.completedFuture(current.listingVersion()));
    }

    @Override
    public void adopt(ClusterRecord record, int epochFloor) {
        call(current -> current.adopt(record, epochFloor));
        LOG.info(
                "The cluster is at incarnation {}, with {} tables from the store",
                record.incarnation(),
                record.tables().size());
    }

    @Override
    public void notReplacedAt(long millis) {
        lookedAtMillis = millis;
        hasSeenOwnRecord = true;
        dependencies.thread().execute(() -> handle(current -> current.noteReplaced(false)));
    }

    @Override
    public void foundSuccessor() {
        dependencies.thread().execute(() -> handle(current -> current.noteReplaced(true)));
    }

    @Override
    public void recordStored(ClusterRecord record) {
        dependencies.thread().execute(() -> handle(current -> current.recordStored(record)));
    }

    @Override
    public void requireShared(long version) {
        dependencies.storeMonitor().requireShared(version);
    }

    @Override
    public void editStored(long requestId, @Nullable Problem refusal) {
        dependencies.thread().execute(() -> handle(current -> current.editStored(requestId, refusal)));
    }

    /** Blocks for one round of the survey. */
    private void askForPlacements() {
        call(current -> CompletableFuture.allOf(current.survey().toAsk().stream()
                        .map(this::askForPlacement)
                        .toArray(CompletableFuture[]::new))
                .thenApply(_ -> true));
    }

    private CompletableFuture<?> askForPlacement(Member node) {
        dependencies.standbyConnections().locate(node);
        return calls.askForPlacement(node.id(), state)
                .thenAcceptAsync(
                        placement -> handle(current -> current.survey().hear(node.id(), placement.orElse(null))),
                        dependencies.thread())
                .handle((_, failure) -> failure == null);
    }

    private boolean isIn(Member.State wanted, String nodeId) {
        Member member = state.members().get(nodeId);
        return member != null && member.state() == wanted;
    }

    private void settle() {
        ControlState before = state;
        controller.committed();
        state = controller.state();
        state.members().forEach((nodeId, member) -> {
            Member known = before.members().get(nodeId);
            if (known == null || known.state() != member.state() || known.runId() != member.runId()) {
                LOG.info("Node {} is {}", nodeId, member.state().name().toLowerCase(Locale.ROOT));
            } else if (known.duty() != member.duty()) {
                LOG.info(
                        "The duty of node {} is now {}",
                        nodeId,
                        member.duty().name().toLowerCase(Locale.ROOT));
            }
        });
        if (!describeRoles(state).equals(describeRoles(before))) {
            LOG.info("The cluster now has {}", describeRoles(state));
        }
        LockSupport.unpark(keeper);
    }

    private static String describeRoles(ControlState state) {
        ReadPlacement reads = state.cluster().reads();
        return "%s nodes with logs, %s readers and %s hubs"
                        .formatted(
                                state.ring().size(),
                                reads.readers().isEmpty()
                                        ? "all query nodes as"
                                        : reads.readers().size(),
                                reads.hubs().size())
                + reads.tables().stream()
                        .map(table -> "; table %s has %s shards"
                                .formatted(table.tableId(), table.owners().size()))
                        .collect(Collectors.joining());
    }

    private <T> T call(Function<Controller, CompletableFuture<T>> question) {
        return Deadline.afterMillis(Long.MAX_VALUE)
                .await(CompletableFuture.supplyAsync(() -> ask(question), dependencies.thread())
                        .thenCompose(answer -> answer));
    }

    /**
     * After a restart or a long pause, a restore may have happened meanwhile. A restore waits out every lease, so a leader
     * whose own node has one need not look, and a failover never waits for the store.
     */
    private boolean mayBeReplaced() {
        return nowMillis() - lookedAtMillis >= DefinitionsLease.MILLIS
                && !dependencies.holdsLease().getAsBoolean()
                && !dependencies.store().isKnownDown();
    }

    /**
     * Voters with empty disks restore without an operator if they run at all the places that the record lists. So a
     * leader that has left its listed place must not serve until the record has dropped them.
     */
    private boolean invitesRestore() {
        return isAway(state) && !forgottenPlaces.equals(state.metadata().places());
    }

    private boolean isAway(ControlState current) {
        return isAway(current, dependencies.context().nodeId(), dependencies.place());
    }

    static boolean isAway(ControlState state, String voter, String place) {
        Map<String, String> vouched = state.metadata().places();
        return !vouched.isEmpty() && !place.equals(vouched.get(voter));
    }

    private void keepRecord() {
        RecordKeeper records = new RecordKeeper(new RecordKeeper.Dependencies(
                dependencies.store(),
                dependencies.tables(),
                this,
                dependencies.context().settings().get(ControlSettings.VOTERS),
                dependencies.context().settings().get(ControlSettings.INITIAL_LEVEL),
                dependencies.times(),
                dependencies.pendingIncarnation(),
                dependencies.incarnationCalls(),
                Deadline::nowMillis,
                InstantSource.system(),
                new SecureRandom()));
        while (!ended) {
            long beganMillis = nowMillis();
            try {

                long version = state.version();
                long waitMillis = records.step();
                long dueMillis = nowMillis() + waitMillis;
                storeTrouble = null;
                keeping.succeeded();
                // A keeper that can wait has acted on all that it has read.
                if (waitMillis > 0) {
                    lookedAtMillis = Math.max(lookedAtMillis, beganMillis);
                }
                // Blocking calls inside a step can use up a wake-up, so the version decides.
                while (!ended && state.version() == version && nowMillis() < dueMillis) {
                    pause(dueMillis - nowMillis());
                }
            } catch (RuntimeException e) {
                keeping.failed(e);
                storeTrouble = e.getMessage();
                lookedAtMillis = beganMillis;
                // The disks may be from before a restore. Until the store can say, another voter's word counts.
                if (!hasSeenOwnRecord && dependencies.voter().hearsOfLaterIncarnation()) {
                    foundSuccessor();
                }
                pause(STORE_RETRY_MILLIS);
            }
        }
    }

    private static void pause(long millis) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
    }
}
