package io.tidewater.control;

import static io.tidewater.core.Deadline.nowMillis;

import io.tidewater.control.leader.Controller;
import io.tidewater.control.leader.Timing;
import io.tidewater.control.protocol.Answer;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.raft.LeaderWatch;
import io.tidewater.control.raft.Voter;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.control.store.LastRaise;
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
import io.tidewater.spi.task.Trouble;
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

    /** A new leader first does what needs no store, such as failovers. */
    private static final long YIELD_INTERVAL_MILLIS = 2_000;

    /** What a leadership works with. {@code thread} is the one that owns the controller, and {@code hurry} asks it for a tick. */
    record Surroundings(
            NodeContext context,
            Voter voter,
            Acquaintances acquaintances,
            ObjectStore store,
            OwnStore ownStore,
            Supplier<DurableTables> tables,
            RecordKeeper.Times times,
            LastRaise lastRaise,
            RaiseCalls raiseCalls,
            String place,
            BooleanSupplier holdsLease,
            Executor thread,
            Runnable hurry) {}

    private final Surroundings around;
    private final SyncCalls calls;
    private final Voter.Term term;

    private final Controller controller;
    private final Thread keeper;
    private final Trouble keeping;

    private final LongAdder changes;
    private final LongAdder syncs;
    private final LongAdder syncBytes;

    private long yieldedAtMillis = nowMillis();
    private volatile ControlState state;
    private volatile boolean inDoubt;

    /** When the keeper last began a look at the record that has ended, with an answer or without. */
    private volatile long lookedAtMillis = nowMillis() - DefinitionsLease.MILLIS;

    private volatile Map<String, String> forgottenPlaces = Map.of();
    private volatile @Nullable String storeTrouble;
    private volatile boolean ended;

    /** Owned by the keeper. */
    private boolean hasSeenOwnRecord;

    ControllerTerm(Surroundings around, Voter.Term term, List<String> voters, Timing timing) {

        this.around = around;
        this.calls = new SyncCalls(around.context().peers(), timing.failureTimeoutMillis());
        this.term = term;
        state = term.state();
        inDoubt = term.inDoubt();
        Metrics metrics = around.context().metrics();
        changes = metrics.counter(
                "controller_changes_total", "Changes that this node proposed as the controller's leader");
        syncs = metrics.counter(
                "controller_syncs_total", "Heartbeats and news that it sent as the controller's leader");
        syncBytes = metrics.counter("controller_sync_bytes_total", "Bytes of news in those");
        controller = new Controller(
                state,
                voters,
                timing,
                ControlSettings.logNodes(around.context().settings()),
                inDoubt,
                this,
                nowMillis());
        controller.noteVoterAddresses(around.context().settings().get(ControlSettings.VOTERS));
        around.acquaintances().downSinceMillis().forEach(controller::noteDownSince);
        LeaderWatch.Loss predecessor = term.predecessor();
        if (predecessor != null) {
            // It gets a short chance to answer, in case only the other voters could not reach it.
            long latestMillis = nowMillis() - timing.failureTimeoutMillis() * 4 / 5;
            controller.noteSilence(
                    predecessor.leader(),
                    Math.max(predecessor.silentSinceMillis(), latestMillis),
                    predecessor.refused());
        }
        keeping = around.context().background().trouble("Keeping the cluster record", Background.NO_TABLE);
        keeper = Thread.ofVirtual().name("cluster-record").unstarted(this::keepRecord);
    }

    void start() {
        LOG.info("Node {} leads the controller in term {}", around.context().nodeId(), term.number());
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
                around.hurry().run();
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

    /** Definitions and the epoch ceiling go through the leader to the store, so one that alone cannot reach it gives way. So does one that cannot serve without it. */
    void yieldIfCutOff() {
        boolean isCutOff = around.store().isKnownDown()
                && isIn(Member.State.LEAVING, around.context().nodeId());
        if (nowMillis() - yieldedAtMillis < YIELD_INTERVAL_MILLIS) {
            return;
        }
        if (isCutOff || invitesRestore()) {
            yieldedAtMillis = nowMillis();
            Thread.startVirtualThread(around.voter()::yieldLead);
        } else if (around.ownStore().isLost()) {
            yieldedAtMillis = nowMillis();
            // A new leader grants leases before it reads the record, so taking turns would keep a replaced cluster
            // serving.
            Thread.startVirtualThread(
                    () -> around.voter().yieldLeadTo(voter -> around.ownStore().isReachedBy(voter) && !ended));
        }
    }

    /** Adds why the store is not answering, if it is not. */
    Answer explain(Answer answer) {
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
        around.voter()
                .propose(change)
                .thenAcceptAsync(
                        applied -> {
                            if (applied) {
                                handle(_ -> settle());
                            } else {
                                end();
                            }
                        },
                        around.thread());
    }

    @Override
    public void sync(Member member, ControlProtocol.Sync sync) {
        syncs.increment();
        sync.changes().forEach(change -> syncBytes.add(change.length));
        around.acquaintances().locate(member);
        calls.send(member, sync)
                .whenCompleteAsync(
                        (report, failure) -> handle(current -> {
                            if (failure == null) {
                                current.answered(member, report);
                            } else {
                                current.failed(member, ControlProtocol.isRefusal(failure));
                            }
                        }),
                        around.thread());
    }

    @Override
    public boolean isStoreKnownDown() {
        return around.store().isKnownDown();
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
        return inDoubt;
    }

    @Override
    public Map<String, String> places() {
        return call(current -> CompletableFuture.completedFuture(current.places()));
    }

    @Override
    public boolean hasLeftPlaces(ControlState current) {
        return isAway(current)
                || current.ledger().places().entrySet().stream().anyMatch(vouched -> {
                    Member voter = current.members().get(vouched.getKey());
                    return voter != null && !voter.place().equals(vouched.getValue());
                });
    }

    @Override
    public void placesForgotten(Map<String, String> places) {
        forgottenPlaces = places;
        around.thread().execute(() -> handle(current -> current.placesForgotten(places)));
    }

    @Override
    public long prepareFounding(ClusterRecord stored, @Nullable String objection) {
        return call(current -> CompletableFuture.completedFuture(current.prepareFounding(stored, objection)));
    }

    @Override
    public void adopt(ClusterRecord record, int epochFloor, boolean newerThanState) {
        call(current -> current.adopt(record, epochFloor, newerThanState));
        inDoubt = false;
        LOG.info(
                "The cluster is at incarnation {}, with {} tables from the store",
                record.incarnation(),
                record.tables().size());
    }

    @Override
    public void notReplacedAt(long millis) {
        lookedAtMillis = millis;
        hasSeenOwnRecord = true;
        around.thread().execute(() -> handle(current -> current.noteReplaced(false)));
    }

    @Override
    public void foundSuccessor() {
        around.thread().execute(() -> handle(current -> current.noteReplaced(true)));
    }

    @Override
    public void recordStored(ClusterRecord record) {
        around.thread().execute(() -> handle(current -> current.recordStored(record)));
    }

    @Override
    public void requireShared(long version) {
        around.ownStore().requireShared(version);
    }

    @Override
    public void editStored(long requestId, @Nullable Problem refusal) {
        around.thread().execute(() -> handle(current -> current.editStored(requestId, refusal)));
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
        return "%d nodes with logs, %s readers and %d hubs"
                        .formatted(
                                state.ring().size(),
                                reads.readers().isEmpty()
                                        ? "all query nodes as"
                                        : reads.readers().size(),
                                reads.hubs().size())
                + reads.tables().stream()
                        .map(table -> "; table %d has %d shards"
                                .formatted(table.tableId(), table.owners().size()))
                        .collect(Collectors.joining());
    }

    private <T> T call(Function<Controller, CompletableFuture<T>> question) {
        return Deadline.afterMillis(Long.MAX_VALUE)
                .await(CompletableFuture.supplyAsync(() -> ask(question), around.thread())
                        .thenCompose(answer -> answer));
    }

    /**
     * After a restart or a long pause, a restore may have happened meanwhile. A restore waits out every lease, so a leader
     * whose own node has one need not look, and a failover never waits for the store.
     */
    private boolean mayBeReplaced() {
        return nowMillis() - lookedAtMillis >= DefinitionsLease.MILLIS
                && !around.holdsLease().getAsBoolean()
                && !around.store().isKnownDown();
    }

    /** Empty voters restore unasked if they hold all the places that the store vouches for, so a leader must hold one. */
    private boolean invitesRestore() {
        return isAway(state) && !forgottenPlaces.equals(state.ledger().places());
    }

    private boolean isAway(ControlState current) {
        return isAway(current, around.context().nodeId(), around.place());
    }

    static boolean isAway(ControlState state, String voter, String place) {
        Map<String, String> vouched = state.ledger().places();
        return !vouched.isEmpty() && !place.equals(vouched.get(voter));
    }

    private void keepRecord() {
        RecordKeeper records = new RecordKeeper(new RecordKeeper.Surroundings(
                around.store(),
                around.tables(),
                this,
                around.context().settings().get(ControlSettings.VOTERS),
                around.times(),
                around.lastRaise(),
                around.raiseCalls(),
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
                if (!hasSeenOwnRecord && around.voter().hearsOfLaterIncarnation()) {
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
