package io.tidewater.control;

import io.tidewater.control.leader.Controller;
import io.tidewater.control.leader.ControllerTimeouts;
import io.tidewater.control.leader.FailoverWarmUp;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.VoterResponse;
import io.tidewater.control.raft.LogScrubber;
import io.tidewater.control.raft.Voter;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.store.PendingIncarnation;
import io.tidewater.control.store.RecordKeeper;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.spi.lake.DurableTables;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.FailureTracker;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the nodes' calls on a voter. While Raft makes this voter the leader it runs a {@link ControllerTerm}, and
 * otherwise it redirects callers to the leader.
 */
final class ControllerService implements AutoCloseable {
    /** Waking a thread is most of what an idle controller costs. */
    private static final long QUIET_TICK_MILLIS = 100;

    /** Ratis says when this voter's role changes, so a follower has little to look out for. */
    private static final long FOLLOWER_TICK_MILLIS = 1_000;

    private final NodeContext context;
    private final List<String> voters;
    private final ControllerTimeouts timeouts;
    private final Voter voter;
    private final LogScrubber scrubber;
    private final StandbyConnections standbyConnections;
    private final BooleanSupplier hearsLeader;
    private final LongSupplier heardVersion;
    private final FailureTracker lagging;
    private final ControllerTerm.Dependencies dependencies;
    /** Its queue is bounded by its callers: each node has one sync, nudge and registration outstanding. */
    private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("controller").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());

    // Owned by the thread.
    private final VoterLag lag = new VoterLag();
    private @Nullable ControllerTerm leadership;
    private boolean warmedUp;
    private @Nullable ScheduledFuture<?> nextTick;

    ControllerService(
            NodeContext context,
            List<String> voters,
            ObjectStore store,
            StoreIdentityMonitor storeMonitor,
            Supplier<DurableTables> tables,
            RecordKeeper.Times times,
            String place,
            BooleanSupplier holdsLease,
            BooleanSupplier hearsLeader,
            LongSupplier heardVersion,
            Voter.Voucher voucher) {
        this.hearsLeader = hearsLeader;
        this.heardVersion = heardVersion;
        lagging = context.background().failureTracker("Following the controller's log", Background.NO_TABLE);
        this.context = context;
        this.voters = voters;
        timeouts = ControlSettings.timeouts(context.settings());
        Predicate<ControlState> canServe = state -> !ControllerTerm.isAway(state, context.nodeId(), place);
        voter = new Voter(
                context,
                voters,
                context.settings().get(ControlSettings.SNAPSHOT_EVERY),
                () -> thread.execute(this::tick),
                canServe,
                voucher);
        scrubber = new LogScrubber(voter, voters, canServe);
        standbyConnections = new StandbyConnections(context.peers(), voters);
        PendingIncarnation pendingIncarnation = new PendingIncarnation(Deadline::nowMillis);
        dependencies = new ControllerTerm.Dependencies(
                context,
                voter,
                standbyConnections,
                store,
                storeMonitor,
                tables,
                times,
                pendingIncarnation,
                new PendingIncarnationCalls(context.peers(), voters, pendingIncarnation),
                place,
                holdsLease,
                thread,
                () -> tickWithin(Controller.TICK_MILLIS));
        thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    /** Joins the Raft group once {@code mayVote} completes. For the result, see {@link Voter#start}. */
    CompletableFuture<Void> start(CompletableFuture<?> mayVote) {
        Peers peers = context.peers();
        peers.serve(
                ControlProtocol.REGISTER,
                (registration, _) ->
                        answer(controller -> CompletableFuture.completedFuture(controller.register(registration))));
        peers.serve(ControlProtocol.REQUEST, (request, _) -> {
            // A lost voter may be the reason why there is no leader, so declaring it gone must work without one. If
            // there is a leader, the leader decides, and may refuse.
            if (request.command() instanceof Command.DeclareGone(String nodeId) && !hearsLeader.getAsBoolean()) {
                voter.excuse(nodeId);
            }
            return answer(controller -> controller.request(request));
        });
        peers.serve(ControlProtocol.NUDGE, (_, from) -> {
            syncSoon(from);
            return CompletableFuture.completedFuture(Empty.VALUE);
        });
        peers.onDisconnect(this::syncSoon);

        thread.execute(this::tick);
        return mayVote.thenCompose(_ -> voter.start());
    }

    @Nullable
    String votingTrouble() {
        String trouble = voter.trouble();
        return trouble != null || lagging.error().isEmpty() ? trouble : voter.catchingUp();
    }

    LogScrubber scrubber() {
        return scrubber;
    }

    /** What this voter has applied so far. */
    ControlState applied() {
        return voter.state();
    }

    /** Stops deciding, and if this voter leads, blocks until another does. */
    void retire() {
        thread.execute(this::resign);
        thread.close();
        voter.handOver();
    }

    @Override
    public void close() {
        thread.close();
        voter.close();
    }

    /** Makes sure of a tick within this time. */
    private void tickWithin(long millis) {
        if (nextTick != null && nextTick.getDelay(TimeUnit.MILLISECONDS) <= millis) {
            return;
        }
        if (nextTick != null) {
            nextTick.cancel(false);
        }
        nextTick = thread.schedule(
                () -> {
                    nextTick = null;
                    tick();
                },
                millis,
                TimeUnit.MILLISECONDS);
    }

    private void tick() {
        boolean elected = context.nodeId().equals(voter.leader());
        tickWithin(leadership != null ? QUIET_TICK_MILLIS : elected ? Controller.TICK_MILLIS : FOLLOWER_TICK_MILLIS);
        standbyConnections.follow(voter.state(), Deadline.nowMillis());
        checkLag();
        Voter.Term term = voter.leadingTerm();
        if (leadership != null && !leadership.continuesIn(term)) {
            resign();
        }
        if (leadership == null && term != null && !thread.isShutdown()) {
            leadership = new ControllerTerm(dependencies, term, voters, timeouts);
            leadership.start();
        }
        if (leadership != null) {
            leadership.handle(_ -> {});
            leadership.yieldIfCutOff();
        } else if (!warmedUp && !voter.state().tables().isEmpty()) {
            warmedUp = true;
            ControlState state = voter.state();
            Thread.startVirtualThread(() -> FailoverWarmUp.play(state, voters, timeouts));
        }
    }

    private void checkLag() {
        if (lag.isBehind(voter.state().version(), heardVersion.getAsLong(), Deadline.nowMillis())) {
            lagging.failed(new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "Voter %s lacks committed changes, so it does not count toward the quorum"
                            .formatted(context.nodeId())));
        } else {
            lagging.succeeded();
        }
    }

    private void resign() {
        if (leadership != null) {
            leadership.end();
            leadership = null;
        }
    }

    private void syncSoon(String nodeId) {
        thread.execute(() -> {
            if (leadership != null) {
                leadership.handle(controller -> controller.syncSoon(nodeId));
            }
        });
    }

    private CompletableFuture<VoterResponse> answer(Function<Controller, CompletableFuture<VoterResponse>> question) {
        return CompletableFuture.supplyAsync(
                        () -> leadership == null
                                ? CompletableFuture.completedFuture(voter.redirect())
                                : leadership
                                        .ask(question)
                                        .thenApply(leadership::explain)
                                        .thenApply(answer -> answer.withLeader(context.nodeId()))
                                        .exceptionally(_ -> voter.redirect()),
                        thread)
                .thenCompose(answer -> answer);
    }
}
