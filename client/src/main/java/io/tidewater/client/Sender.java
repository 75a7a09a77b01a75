package io.tidewater.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchPacker;
import io.tidewater.core.protocol.ClientProtocol;
import io.tidewater.core.protocol.WaitRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.core.wire.Method;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries out the steps of one producer's {@link SendWindow}. All its work runs on the event loop of its connections,
 * so writes leave in order and their answers need no hand-over.
 */
final class Sender implements Router.Follower {
    /**
     * How long a leader may work on a call once it has arrived. Long, since a replaced leader is found by asking, and
     * repeating a write only adds to a slow leader's load.
     */
    private static final int ATTEMPT_MILLIS = 10_000;

    /** The router names a dead leader's successor as soon as there is one, so this is only for a leader that comes back. */
    private static final int UNREACHABLE_MILLIS = 250;

    /** Distant alarms fall on multiples of this power of two, so that thousands of producers wake their thread together. */
    private static final long ALARM_GRID_NANOS = 1 << 23;

    /** As long as the nodes' longest hint. */
    private static final long MOST_BEHIND_NANOS = MILLISECONDS.toNanos(5_000);

    private static final long NOT_BEHIND = Long.MAX_VALUE;

    private final Table table;
    private final ProducerOptions options;
    private final int partition;
    private final Session session;
    private final Router router;
    private final Links links;
    private final ScheduledExecutorService loop;
    private final SendWindow window;
    private final AtomicLong heldBytes = new AtomicLong();
    private volatile @Nullable Problem stoppedBy;

    /** When the retry hint of the latest OVERLOADED ends. */
    private volatile long overloadedUntilNanos = System.nanoTime();

    /** The window's, for other threads. */
    private volatile long behindFromNanos = NOT_BEHIND;

    // Owned by the event loop.
    private @Nullable String leader;
    private boolean advancing;
    private @Nullable Runnable afterBacklog;
    private @Nullable WriteAck lastAck;
    private long lastAckSequence;
    private ProducerClaim lastAckHold;
    private int openCalls;
    /** Since when the open calls have brought no answer. */
    private long answeredNanos;

    private @Nullable Future<?> alarm;
    private long alarmNanos;

    Sender(Table table, ProducerOptions options, ProducerClaim hold, Session session, Router router) {
        this.table = table;
        this.options = options;
        this.partition = table.partitionOf(options.id());
        this.session = session;
        this.router = router;
        this.lastAckHold = hold;
        this.links = options.ownConnection() ? session.nextLinks().separate() : session.nextLinks();
        this.loop = links.loop();
        this.window =
                new SendWindow(options.level(), hold, options.deliveryTimeout().toNanos(), new SplittableRandom());
    }

    void start() {
        router.follow(this);
        leaderChanged();
    }

    ScheduledExecutorService loop() {
        return loop;
    }

    @Nullable
    Problem stoppedBy() {
        return stoppedBy;
    }

    /** Most waiting is done here and not at the leader, which then has nothing to refuse. So that gives a hint too. */
    Duration retryAfter() {
        long nowNanos = System.nanoTime();
        long fromNanos = behindFromNanos;
        long behindNanos = fromNanos == NOT_BEHIND ? 0 : Math.clamp(nowNanos - fromNanos, 0, MOST_BEHIND_NANOS);
        return Duration.ofNanos(Math.max(behindNanos, overloadedUntilNanos - nowNanos));
    }

    /**
     * If batches wait to be sent, runs this on the event loop once none does, instead of any earlier task. Only for that loop.
     *
     * @return false if none waits, and it will not run
     */
    boolean runAfterBacklog(Runnable task) {
        afterBacklog = window.hasBacklog() ? task : null;
        return afterBacklog != null;
    }

    void takeRoom(long bytes) {
        session.memory().take(heldBytes, bytes);
    }

    void releaseRoom(long bytes) {
        session.memory().release(heldBytes, bytes);
    }

    /** Waits until this producer may hand over more rows. */
    void awaitRoom() {
        session.memory().awaitRoom(heldBytes, options.deliveryTimeout());
    }

    /** What the last attempts carried. Any thread may call once {@link #stoppedBy} is set, since it then changes no more. */
    ProducerClaim lastHold() {
        return window.hold();
    }

    /** Any thread may call, one at a time and in the order of the sequences. */
    void submit(HeldBatch batch) {
        takeRoom(batch.sizeBytes());
        loop.execute(() -> {
            window.add(batch, System.nanoTime());
            advance();
        });
    }

    /** Fails every batch that it holds. The event loop runs this before it stops. */
    void abandon(Problem problem) {
        loop.execute(() -> {
            window.abandon(problem, System.nanoTime());
            advance();
        });
    }

    void close() {
        router.unfollow(this);
        if (options.ownConnection()) {
            loop.execute(links::disconnect);
        }
    }

    @Override
    public int partition() {
        return partition;
    }

    @Override
    public void leaderChanged() {
        loop.execute(() -> {
            String latest = router.leader(partition);
            if (Objects.equals(latest, leader)) {
                return;
            }
            leader = latest;
            // In this order, the calls that fail with the old connection belong to an earlier round and start no retry.
            window.onLeaderChanged(System.nanoTime());
            if (options.ownConnection()) {
                links.disconnect();
            }
            if (latest != null) {
                links.connect(latest);
            }
            advance();
        });
    }

    private void advance() {
        // A call that fails at once reports back from inside perform().
        if (advancing) {
            return;
        }
        advancing = true;
        try {
            for (SendStep step = window.next(System.nanoTime()); step != null; step = window.next(System.nanoTime())) {
                perform(step);
            }
        } finally {
            advancing = false;
        }
        behindFromNanos = window.behindFromNanos().orElse(NOT_BEHIND);
        window.wakeNanos().ifPresent(this::wakeBy);
        Runnable task = afterBacklog;
        if (task != null && !window.hasBacklog()) {
            afterBacklog = null;
            task.run();
        }
    }

    /** An alarm that comes too early is harmless, so a busy producer does not set one for every batch. */
    private void wakeBy(long wakeNanos) {
        if (alarm != null) {
            if (alarmNanos - wakeNanos <= 0) {
                return;
            }
            alarm.cancel(false);
        }
        alarmNanos = wakeNanos;
        boolean isDistant = wakeNanos - System.nanoTime() > 8 * ALARM_GRID_NANOS;
        long ringNanos = isDistant ? (wakeNanos + ALARM_GRID_NANOS - 1) & -ALARM_GRID_NANOS : wakeNanos;
        alarm = loop.schedule(
                () -> {
                    alarm = null;
                    advance();
                },
                ringNanos - System.nanoTime(),
                NANOSECONDS);
    }

    private void perform(SendStep step) {
        switch (step) {
            case SendStep.Write write -> write(write);
            case SendStep.Confirm confirm -> confirm(confirm);
            case SendStep.Settle(long sequence) -> settle(sequence);
            case SendStep.FindLeader(boolean silent) -> {
                if (silent && leader != null) {
                    router.refreshAvoiding(leader);
                    if (NANOSECONDS.toMillis(System.nanoTime() - answeredNanos) > ATTEMPT_MILLIS) {
                        links.checkAlive(leader);
                    }
                } else {
                    router.refresh();
                }
            }
            case SendStep.Accepted(HeldBatch batch, WriteAck ack) ->
                batch.acknowledged().complete(ack);
            case SendStep.Replicated(HeldBatch batch, WriteAck ack) -> {
                // Whoever sees the acknowledgment must not be told to pause for this batch.
                behindFromNanos = window.behindFromNanos().orElse(NOT_BEHIND);
                lastAck = ack;
                lastAckSequence = batch.sequence();
                lastAckHold = window.hold();
                finish(batch, ack);
            }
            case SendStep.Failed(HeldBatch batch, Problem problem) -> {
                if (stoppedBy == null) {
                    remember();
                }
                stoppedBy = problem;
                if (problem.outcome() == Outcome.UNKNOWN) {
                    session.unknownOutcomes().add(table.id(), options.id(), batch.sequence(), window.hold());
                }
                releaseRoom(batch.sizeBytes());
                batch.fail(problem);
            }
        }
    }

    private void remember() {
        WriteStatus latest = lastAck == null
                ? null
                : new WriteStatus(
                        true,
                        Level.REPLICATED,
                        lastAck.token(),
                        lastAckSequence + 1,
                        lastAckHold.generation(),
                        lastAckHold.incarnation(),
                        false,
                        null);
        session.stoppedProducers().put(table.id(), options.id(), new StoppedProducers.Memory(window.hold(), latest));
    }

    private void write(SendStep.Write write) {
        WriteRequest request = new WriteRequest(
                table.id(),
                partition,
                options.id(),
                write.batch().sequence(),
                window.hold().generation(),
                window.hold().incarnation(),
                write.level(),
                ATTEMPT_MILLIS,
                // Anew for each attempt, since a restore can lower the cluster's level.
                router.takesPacked()
                        ? BatchPacker.packToSend(write.batch().rows())
                        : write.batch().rows(),
                write.batch().bookmark(),
                write.batch().columns(),
                router.takesNames() ? table.name() : null,
                null);
        callLeader(ClientProtocol.WRITE, request, ack -> window.onAck(write, ack, System.nanoTime()), problem -> {
            if (problem.code() == ErrorCode.OVERLOADED && problem.retryAfterMillis() != null) {
                overloadedUntilNanos = System.nanoTime() + MILLISECONDS.toNanos(problem.retryAfterMillis());
            }
            window.onFailure(write, problem, System.nanoTime());
        });
    }

    private void confirm(SendStep.Confirm confirm) {
        callLeader(
                ClientProtocol.WAIT,
                new WaitRequest(List.of(confirm.accepted().token()), Level.REPLICATED.label(), ATTEMPT_MILLIS),
                _ -> window.onConfirmed(confirm, System.nanoTime()),
                problem -> window.onFailure(confirm, problem, System.nanoTime()));
    }

    /** No time is set for the way there, since a repeat would only queue behind the call. A dead link closes instead. */
    private <Q, R> void callLeader(Method<Q, R> method, Q request, Consumer<R> onAnswer, Consumer<Problem> onFailure) {
        if (leader == null) {
            onFailure.accept(Problem.of(
                            ErrorCode.UNAVAILABLE,
                            "Partition %s of %s has no leader".formatted(partition, table.name()))
                    .withOutcome(Outcome.NOT_WRITTEN));
            return;
        }
        if (links.connect(leader) == null) {
            onFailure.accept(Links.unreachable(leader).withRetryAfterMillis(UNREACHABLE_MILLIS));
            return;
        }
        if (openCalls++ == 0) {
            answeredNanos = System.nanoTime();
        }
        long limitMillis = Math.max(ATTEMPT_MILLIS, options.deliveryTimeout().toMillis()) + Nodes.GRACE_MILLIS;
        String called = leader;
        links.call(called, method, request, limitMillis).handle((answer, failure) -> {
            openCalls--;
            answeredNanos = System.nanoTime();
            if (failure == null) {
                onAnswer.accept(answer);
            } else {
                Problem problem = TidewaterException.from(failure).problem();
                if (problem.code() == ErrorCode.NOT_LEADER && called.equals(router.leader(partition))) {
                    router.askRefuser(called);
                }
                onFailure.accept(problem);
            }
            advance();
            return null;
        });
    }

    private void settle(long sequence) {
        table.status(options.id(), sequence, window.hold(), Level.REPLICATED)
                .whenCompleteAsync(
                        (status, failure) -> {
                            if (failure == null) {
                                window.onStatus(status, System.nanoTime());
                            } else {
                                window.onStatusFailed(System.nanoTime());
                            }
                            advance();
                        },
                        loop);
    }

    /** Durability is waited for apart from the write, so that a slow store does not hold up the window. */
    private void finish(HeldBatch batch, WriteAck ack) {
        if (ack.level().reaches(options.level())) {
            releaseRoom(batch.sizeBytes());
            batch.succeed(ack);
            return;
        }
        whenDurable(ack.token()).whenComplete((_, failure) -> {
            releaseRoom(batch.sizeBytes());
            if (failure == null) {
                batch.succeed(ack.withLevel(Level.DURABLE));
            } else {
                batch.fail(TidewaterException.from(failure).problem());
            }
        });
    }

    /** For replicated rows. Its failure has their outcome. Any thread may call. */
    CompletableFuture<Void> whenDurable(Token token) {
        return session.nodes()
                .whenReached(Level.DURABLE.label(), List.of(token), options.deliveryTimeout())
                .exceptionally(failure -> {
                    Problem problem = TidewaterException.from(failure).problem();
                    throw (problem.code() == ErrorCode.POSITION_LOST
                                    ? problem.withOutcome(Outcome.NOT_WRITTEN)
                                    : problem.withWritten(Level.REPLICATED, token))
                            .toException();
                });
    }
}
