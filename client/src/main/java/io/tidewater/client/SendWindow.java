package io.tidewater.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Position;
import io.tidewater.core.Problem;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The write protocol of one producer. It does no I/O and reads no clock: events and time come in, and {@link SendStep}s go
 * out. One thread owns it.
 *
 * <p>Batches leave in <em>rounds</em>. A failure is acted on only when its batch has become the oldest, since later
 * batches fail merely for following it. A new round then sends everything again from the oldest, under the same
 * sequences. Of an earlier round's answers only "replicated" still counts, because it stays true.
 *
 * <p>A batch that cannot be delivered stops the producer for good, so what is written is always a prefix of what was
 * sent.
 */
final class SendWindow {
    private static final long SILENCE_NANOS = MILLISECONDS.toNanos(200);
    private static final long MOST_SILENCE_NANOS = MILLISECONDS.toNanos(2_000);
    /** A deposed leader may report a gap that is none. One that persists means that replicated batches are gone. */
    private static final int MAX_GAPS = 20;

    /** A status call costs the cluster as much as many writes, so an attempt that left just before a deadline gets this long. */
    private static final long ANSWER_NANOS = MILLISECONDS.toNanos(1_000);

    private static final long BEHIND_HINT_MILLIS = 1_000;

    /** A producer is behind once a batch has waited so much longer than its quickest did. */
    private static final long BEHIND_NANOS = MILLISECONDS.toNanos(1_000);

    private enum State {
        UNSENT,
        SENT,
        ACCEPTED,
        REPLICATED,
        FAILED
    }

    private static final class Slot {
        final HeldBatch batch;
        final long deadlineNanos;
        State state = State.UNSENT;
        long sentNanos;
        /** Attempts that may have written it: all but those known to have been refused. */
        int doubts;

        @Nullable
        WriteAck ack;

        @Nullable
        Problem problem;

        Slot(HeldBatch batch, long deadlineNanos) {
            this.batch = batch;
            this.deadlineNanos = deadlineNanos;
        }

        boolean isOverdue(long nowNanos) {
            return nowNanos - deadlineNanos >= 0;
        }
    }

    private final Level firstLevel;
    private final long deliveryNanos;
    private final RandomGenerator random;
    private final Deque<Slot> queued = new ArrayDeque<>(0);
    /** Consecutive sequences that have been sent at least once, or one that is too late to be sent. Oldest first. */
    private final List<Slot> window = new ArrayList<>();

    private final InFlightLimit inFlightLimit;
    private final Deque<SendStep> steps = new ArrayDeque<>(4);

    private ProducerClaim hold;
    private int round;
    private int failures;
    private int gaps;
    private boolean paused;
    private long resumeNanos;
    /** A leader that has just been late twice is not doubted for being so again, since the questions add to a cluster's load. */
    private long silenceNanos = SILENCE_NANOS;

    private long lastTookNanos;
    private long suspectNanos;
    private long lastSentNanos;
    /** The least that a batch has taken from its sending, or 0 before the first. */
    private long quickestNanos;

    private boolean confirming;
    private @Nullable Problem settlingAfter;
    private @Nullable Problem stoppedBy;

    SendWindow(Level level, ProducerClaim hold, long deliveryNanos, RandomGenerator random) {
        this.firstLevel = level == Level.ACCEPTED ? Level.ACCEPTED : Level.REPLICATED;
        this.hold = hold;
        this.deliveryNanos = deliveryNanos;
        this.random = random;
        this.inFlightLimit = new InFlightLimit(deliveryNanos);
        if (hold.generation() > 1) {
            // The ID's last holder may have given up on a full leader, and a whole window would add to that load.
            inFlightLimit.restart();
        }
    }

    /** What a step's request must carry, when the step is taken. */
    ProducerClaim hold() {
        return hold;
    }

    /** Takes the batch with the next sequence. */
    void add(HeldBatch batch, long nowNanos) {
        if (stoppedBy != null) {
            steps.add(new SendStep.Failed(batch, stoppedBy.withOutcome(Outcome.NOT_WRITTEN)));
            return;
        }
        if (window.isEmpty() && queued.isEmpty()) {
            suspectNanos = nowNanos + silenceNanos;
        }
        queued.add(new Slot(batch, nowNanos + deliveryNanos));
    }

    /** The next thing to do. After each event, and at {@link #wakeNanos}, call it until it gives null. */
    @Nullable
    SendStep next(long nowNanos) {
        if (steps.isEmpty() && settlingAfter == null) {
            decide(nowNanos);
        }
        return steps.poll();
    }

    /** When time alone may bring a step. */
    OptionalLong wakeNanos() {
        if (window.isEmpty() || settlingAfter != null) {
            return OptionalLong.empty();
        }
        long wake = paused ? resumeNanos : suspectNanos;
        long deadline = giveUpNanos();
        return OptionalLong.of(deadline - wake < 0 ? deadline : wake);
    }

    /** From when the producer counts as behind, unless its oldest batch is replicated first. Empty if it holds none. */
    OptionalLong behindFromNanos() {
        Slot oldest = window.isEmpty() ? queued.peek() : window.getFirst();
        return oldest == null
                ? OptionalLong.empty()
                : OptionalLong.of(oldest.deadlineNanos - deliveryNanos + quickestNanos + BEHIND_NANOS);
    }

    /** Whether a further batch would have to wait here. */
    boolean hasBacklog() {
        return !queued.isEmpty();
    }

    void onAck(SendStep.Write write, WriteAck ack, long nowNanos) {
        Slot slot = find(write.batch().sequence());
        if (slot == null) {
            return;
        }
        if (ack.level().reaches(Level.REPLICATED)) {
            slot.state = State.REPLICATED;
        } else if (write.round() == round && slot.state == State.SENT) {
            slot.state = State.ACCEPTED;
            steps.add(new SendStep.Accepted(slot.batch, ack));
        } else {
            return;
        }
        slot.ack = ack;
        suspectNanos = nowNanos + silenceNanos;
    }

    void onFailure(SendStep.Write write, Problem problem, long nowNanos) {
        Slot slot = find(write.batch().sequence());
        if (slot == null) {
            return;
        }
        if (problem.outcome() == Outcome.NOT_WRITTEN || problem.code() == ErrorCode.ALREADY_WRITTEN) {
            slot.doubts--;
        }
        if (problem.code() == ErrorCode.ALREADY_WRITTEN && isOurs(slot, problem.nextSequence())) {
            onAck(write, coveredBy(requireNonNull(problem.token()), slot), nowNanos);
        } else if (write.round() == round && slot.state == State.SENT) {
            slot.state = State.FAILED;
            slot.problem = problem;
        }
    }

    void onConfirmed(SendStep.Confirm confirm, long nowNanos) {
        if (confirm.round() != round) {
            return;
        }
        confirming = false;
        suspectNanos = nowNanos + silenceNanos;
        for (Slot slot : window) {
            if (slot.batch.sequence() <= confirm.sequence() && slot.state == State.ACCEPTED) {
                slot.state = State.REPLICATED;
                slot.ack = requireNonNull(slot.ack).withLevel(Level.REPLICATED);
            }
        }
    }

    /** Whether the position was lost or its leader has gone, sending the batches again settles it. */
    void onFailure(SendStep.Confirm confirm, Problem problem, long nowNanos) {
        if (confirm.round() == round) {
            retry(problem, nowNanos);
        }
    }

    void onLeaderChanged(long nowNanos) {
        failures = 0;
        silenceNanos = SILENCE_NANOS;
        if (!window.isEmpty()) {
            startRound(nowNanos);
        }
    }

    /** Stops without a status call, since no answer will be read any more. */
    void abandon(Problem problem, long nowNanos) {
        if (stoppedBy == null) {
            round++;
            stop(problem, nowNanos);
        }
    }

    void onStatus(WriteStatus status, long nowNanos) {
        if (stoppedBy != null) {
            return;
        }
        Problem cause = requireNonNull(settlingAfter);
        settlingAfter = null;
        Slot oldest = window.getFirst();
        if (!status.written() && mayResume(cause, status)) {
            hold = hold.after(status);
            // What the earlier incarnation had replicated beyond the next sequence is lost.
            window.forEach(slot -> slot.state = State.UNSENT);
            startRound(nowNanos);
        } else if (!status.written()) {
            window.forEach(slot -> slot.doubts = 0);
            stop(cause, nowNanos);
        } else if (status.generation() == hold.generation()
                ? isOurs(oldest, status.nextSequence())
                : oldest.doubts > 0) {
            if (oldest.state != State.REPLICATED) {
                oldest.state = State.REPLICATED;
                oldest.ack = coveredBy(requireNonNull(status.token()), oldest);
            }
            startRound(nowNanos);
        } else {
            stop(
                    Problem.of(ErrorCode.FENCED, "Another writer has taken over the producer ID")
                            .withGeneration(status.generation()),
                    nowNanos);
        }
    }

    void onStatusFailed(long nowNanos) {
        Problem cause = requireNonNull(settlingAfter);
        settlingAfter = null;
        stop(cause, nowNanos);
    }

    private void decide(long nowNanos) {
        releaseReplicated(nowNanos);
        if (paused && nowNanos - resumeNanos >= 0) {
            paused = false;
            suspectNanos = nowNanos + silenceNanos;
        }
        if (window.isEmpty() && !queued.isEmpty() && queued.getFirst().isOverdue(nowNanos)) {
            window.add(queued.remove());
        }
        if (!window.isEmpty() && !attendTo(window.getFirst(), nowNanos)) {
            return;
        }
        if (!paused) {
            confirm();
            if (window.isEmpty() || !window.getFirst().isOverdue(nowNanos)) {
                send(nowNanos);
            }
        }
    }

    private void releaseReplicated(long nowNanos) {
        while (!window.isEmpty() && window.getFirst().state == State.REPLICATED) {
            Slot done = window.removeFirst();
            steps.add(new SendStep.Replicated(done.batch, requireNonNull(done.ack)));
            inFlightLimit.onReplicated(done.sentNanos, nowNanos, window.size() + 1, done.batch.sizeBytes());
            long tookNanos = nowNanos - done.sentNanos;
            quickestNanos = quickestNanos == 0 ? tookNanos : Math.min(quickestNanos, tookNanos);
            silenceNanos = Math.clamp(2 * Math.min(tookNanos, lastTookNanos), SILENCE_NANOS, MOST_SILENCE_NANOS);
            lastTookNanos = tookNanos;
            suspectNanos = nowNanos + silenceNanos;
            failures = 0;
            gaps = 0;
        }
    }

    /** Deals with whatever keeps the oldest batch from being replicated. False if the producer is giving up. */
    private boolean attendTo(Slot oldest, long nowNanos) {
        if (oldest.state == State.FAILED) {
            Problem problem = requireNonNull(oldest.problem);
            if (!problem.code().isTransient() && !(problem.code() == ErrorCode.SEQUENCE_GAP && ++gaps <= MAX_GAPS)) {
                giveUp(problem, nowNanos);
                return false;
            }
            retry(problem, nowNanos);
        }
        if (nowNanos - giveUpNanos() >= 0) {
            giveUp(timeoutOf(oldest), nowNanos);
            return false;
        }
        if (!paused && nowNanos - suspectNanos >= 0) {
            suspectNanos = nowNanos + silenceNanos / 2;
            steps.add(new SendStep.FindLeader(true));
        }
        return true;
    }

    /** The oldest batch's deadline, or a little later while answers may still settle what is in doubt. */
    private long giveUpNanos() {
        long deadline = window.getFirst().deadlineNanos;
        // At a leader that has been late, a status call would wait in the same queues as those answers.
        long lateNanos = Math.min(2 * (silenceNanos - SILENCE_NANOS), deliveryNanos / 2);
        long answeredBy = lastSentNanos + Math.max(lateNanos, Math.min(ANSWER_NANOS, deliveryNanos / 4));
        return answeredBy - deadline > 0 && isInDoubt() ? answeredBy : deadline;
    }

    private boolean isInDoubt() {
        return window.stream().anyMatch(slot -> slot.doubts != 0);
    }

    private static Problem timeoutOf(Slot slot) {
        String start = "Batch %s was not replicated within the delivery timeout: ".formatted(slot.batch.sequence());
        Problem last = slot.problem;
        if (last != null) {
            Problem timeout = Problem.of(ErrorCode.TIMEOUT, start + last.message());
            Long hintMillis = last.retryAfterMillis();
            return hintMillis == null ? timeout : timeout.withRetryAfterMillis(hintMillis);
        }
        return slot.doubts > 0
                ? Problem.of(ErrorCode.TIMEOUT, start + "its leader did not answer")
                : Problem.of(ErrorCode.TIMEOUT, start + "its leader took the batches before it too slowly")
                        .withRetryAfterMillis(BEHIND_HINT_MILLIS);
    }

    /** One wait covers the accepted batches at the front, as long as they are of one epoch. */
    private void confirm() {
        if (confirming || window.isEmpty() || window.getFirst().state != State.ACCEPTED) {
            return;
        }
        Slot last = window.getFirst();
        for (Slot slot : window) {
            if (slot.state != State.ACCEPTED || epoch(slot) != epoch(last)) {
                break;
            }
            last = slot;
        }
        confirming = true;
        steps.add(new SendStep.Confirm(last.batch.sequence(), requireNonNull(last.ack), round));
    }

    private void send(long nowNanos) {
        long bytes = 0;
        boolean gathers = inFlightLimit.gathers(window.size(), queued.size());
        for (int index = 0; index < inFlightLimit.batches() && bytes < inFlightLimit.bytes(); index++) {
            boolean first = index == window.size();
            if (first && (queued.isEmpty() || gathers)) {
                return;
            }
            if (first) {
                window.add(queued.remove());
            }
            Slot slot = window.get(index);
            bytes += slot.batch.sizeBytes();
            if (slot.state == State.FAILED) {
                return;
            }
            if (slot.state == State.UNSENT) {
                slot.state = State.SENT;
                slot.sentNanos = nowNanos;
                lastSentNanos = nowNanos;
                slot.doubts++;
                steps.add(new SendStep.Write(slot.batch, first ? firstLevel : Level.REPLICATED, round));
            }
        }
    }

    private void retry(Problem problem, long nowNanos) {
        startRound(nowNanos);
        paused = true;
        resumeNanos = nowNanos + Backoff.delayNanos(problem, failures++, random);
        if (problem.code() == ErrorCode.OVERLOADED) {
            inFlightLimit.onOverloaded(nowNanos);
        } else {
            steps.add(new SendStep.FindLeader(false));
        }
    }

    private void startRound(long nowNanos) {
        round++;
        inFlightLimit.restart();
        paused = false;
        confirming = false;
        suspectNanos = nowNanos + silenceNanos;
        for (Slot slot : window) {
            if (slot.state != State.REPLICATED) {
                slot.state = State.UNSENT;
            }
        }
    }

    private void giveUp(Problem problem, long nowNanos) {
        round++;
        // If another writer uses this very generation, "written" could be about its rows.
        boolean shared = problem.code() == ErrorCode.SEQUENCE_REUSED || problem.code() == ErrorCode.ALREADY_WRITTEN;
        if (shared || (!isRestore(problem) && !isInDoubt())) {
            stop(problem, nowNanos);
        } else {
            settlingAfter = problem;
            steps.add(new SendStep.Settle(window.getFirst().batch.sequence()));
        }
    }

    /** Whether a write was fenced only for naming an earlier incarnation. */
    private boolean isRestore(Problem problem) {
        return problem.code() == ErrorCode.FENCED
                && problem.generation() != null
                && problem.generation() <= hold.generation();
    }

    /** After a restore a producer goes on if the ID is still its own, and none of the batches that it let go is lost. */
    private boolean mayResume(Problem cause, WriteStatus status) {
        return isRestore(cause)
                && status.held()
                && status.nextSequence() == window.getFirst().batch.sequence();
    }

    /** Even a batch that is known to be replicated fails if an earlier one does, since a success vouches for those. */
    private void stop(Problem problem, long nowNanos) {
        releaseReplicated(nowNanos);
        stoppedBy = problem;
        window.addAll(queued);
        queued.clear();
        for (Slot slot : window) {
            Outcome outcome = slot.doubts > 0 ? Outcome.UNKNOWN : Outcome.NOT_WRITTEN;
            steps.add(new SendStep.Failed(slot.batch, problem.withOutcome(outcome)));
        }
        window.clear();
    }

    /** Whether what is written under the slot's sequence is its batch, judging without a checksum. */
    private boolean isOurs(Slot slot, @Nullable Long nextSequence) {
        return slot.doubts > 0
                && nextSequence != null
                && nextSequence <= window.getLast().batch.sequence() + 1;
    }

    private @Nullable Slot find(long sequence) {
        long index = window.isEmpty() ? -1 : sequence - window.getFirst().batch.sequence();
        return index < 0 ? null : window.get((int) index);
    }

    private static WriteAck coveredBy(Token token, Slot slot) {
        Token.Mark mark = token.marks().getFirst();
        int rows = slot.batch.rows().rowCount();
        long historyId = token.byHistory().keySet().iterator().next();
        return new WriteAck(Level.REPLICATED, mark.tableId(), mark.partition(), mark.position(), rows, true, historyId);
    }

    private static int epoch(Slot slot) {
        return Position.epoch(requireNonNull(slot.ack).position());
    }
}
