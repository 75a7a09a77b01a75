package io.tidewater.peers.fanout;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.wire.Method;
import io.tidewater.peers.fanout.FanoutProtocol.Answer;
import io.tidewater.peers.fanout.FanoutProtocol.Call;
import io.tidewater.peers.fanout.FanoutProtocol.Question;
import io.tidewater.peers.fanout.FanoutProtocol.Reply;
import io.tidewater.spi.node.Calls;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The calls that this node sends to one neighbour, for itself or for the nodes behind it. A call's future fails only if the
 * neighbour does: any other failure is an {@link Answer}. Any thread may call.
 */
final class FanoutLink {
    /** A relay sends each child at most one bundle in this time. After a pause, the first call does not wait. */
    private static final long PACE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long SUSPECT_MILLIS = 2_000;
    private static final long PROBE_MILLIS = 10_000;

    /** @param silenceMillis for how long the neighbour may say nothing, not even in answer to a probe */
    record Outgoing(Call call, long silenceMillis, CompletableFuture<Answer> answer) {}

    private record Probe(CompletableFuture<Reply> reply, long sentNanos) {}

    private record Delay(long millis, Deadline remembered) {}

    private record Sameness(int methodId, String target, ByteBuffer common, ByteBuffer part) {}

    private final Calls peers;
    private final String neighbour;
    private final Method<List<Call>, Reply> bundleMethod;
    private final Method<Long, Reply> moreMethod;
    private final ScheduledExecutorService timer;
    private final FanoutMetrics traffic;
    private final Set<Bundle> open = ConcurrentHashMap.newKeySet();
    private volatile long quietSinceNanos;
    private volatile @Nullable Probe probe;
    private volatile Deadline slowUntil = Deadline.afterMillis(0);
    private volatile Deadline brokenUntil = slowUntil;
    private volatile Delay delay = new Delay(0, slowUntil);

    // Guarded by this.
    private List<Outgoing> waiting = new ArrayList<>();
    private final Map<Sameness, Outgoing> shareable = new HashMap<>();
    private long waitingBytes;
    private long sentNanos = System.nanoTime() - PACE_NANOS;

    FanoutLink(Calls peers, String neighbour, Method.Lane lane, ScheduledExecutorService timer, FanoutMetrics traffic) {
        this.peers = peers;
        this.neighbour = neighbour;
        this.bundleMethod = FanoutProtocol.bundle(lane);
        this.moreMethod = FanoutProtocol.more(lane);
        this.timer = timer;
        this.traffic = traffic;
    }

    /** Whether the neighbour has lately been silent for as long as a call was willing to wait. */
    boolean isSlow() {
        return !slowUntil.hasPassed();
    }

    /** Whether its connection has lately failed. */
    boolean isBroken() {
        return !brokenUntil.hasPassed();
    }

    /** The longest that the neighbour has lately taken to answer a probe, or 0. */
    long recentDelayMillis() {
        Delay last = delay;
        return last.remembered().hasPassed() ? 0 : last.millis();
    }

    /** Sends the calls now, as one message. */
    void send(List<Outgoing> calls) {
        if (open.isEmpty()) {
            quietSinceNanos = System.nanoTime();
        }
        new Bundle(calls).send();
    }

    /** Sends the call with whichever others come within the pace. */
    void enqueue(Outgoing outgoing) {
        synchronized (this) {
            if (share(outgoing)) {
                return;
            }
            waiting.add(outgoing);
            waitingBytes +=
                    outgoing.call().question().common().length + outgoing.call().part().length;
            long delayNanos = sentNanos + PACE_NANOS - System.nanoTime();
            if (waitingBytes < FanoutProtocol.FULL_BYTES && (waiting.size() > 1 || delayNanos > 0)) {
                if (waiting.size() == 1) {
                    timer.schedule(this::flush, delayNanos, TimeUnit.NANOSECONDS);
                }
                return;
            }
        }
        flush();
    }

    /**
     * Gives up the calls that have waited as long as they may for a frozen neighbour. A busy one answers probes on its
     * network thread.
     *
     * @param excusedMillis how long a probe may take before it counts as unanswered
     * @return whether it still owes any answer
     */
    boolean checkSilence(long excusedMillis) {
        long now = System.nanoTime();
        long quietMillis = TimeUnit.NANOSECONDS.toMillis(now - quietSinceNanos);
        Probe last = probe;
        if (last != null && !last.reply().isDone()) {
            long unansweredMillis = Math.min(quietMillis, TimeUnit.NANOSECONDS.toMillis(now - last.sentNanos()));
            open.forEach(bundle -> bundle.giveUp(2 * (unansweredMillis - excusedMillis)));
        } else if (open.stream().anyMatch(bundle -> 2 * quietMillis >= bundle.leastSilenceMillis)) {
            // Probing only after half of a call's patience keeps a slow cluster from being flooded.
            CompletableFuture<Reply> reply = peers.call(neighbour, bundleMethod, List.of(), PROBE_MILLIS);
            probe = new Probe(reply, now);
            reply.thenRun(() -> {
                quietSinceNanos = System.nanoTime();
                long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - now);
                if (millis >= recentDelayMillis()) {
                    delay = new Delay(millis, Deadline.afterMillis(PROBE_MILLIS));
                }
            });
        }
        synchronized (this) {
            return !open.isEmpty() || !waiting.isEmpty();
        }
    }

    /** Only a call that has not left yet is shared, so its answer is newer than every question that gets it. */
    private boolean share(Outgoing outgoing) {
        Call call = outgoing.call();
        Question question = call.question();
        if (!question.shareable()) {
            return false;
        }
        Outgoing first = shareable.putIfAbsent(
                new Sameness(
                        question.methodId(),
                        call.target(),
                        ByteBuffer.wrap(question.common()),
                        ByteBuffer.wrap(call.part())),
                outgoing);
        if (first == null || first.silenceMillis() != outgoing.silenceMillis()) {
            return false;
        }
        first.answer().whenComplete((answer, failure) -> {
            if (failure == null) {
                outgoing.answer().complete(answer);
            } else {
                outgoing.answer().completeExceptionally(failure);
            }
        });
        return true;
    }

    private void flush() {
        List<Outgoing> calls;
        synchronized (this) {
            calls = waiting;
            waiting = new ArrayList<>();
            shareable.clear();
            waitingBytes = 0;
            sentNanos = System.nanoTime();
        }
        if (!calls.isEmpty()) {
            send(calls);
        }
    }

    private final class Bundle {
        private final List<Outgoing> calls;
        private final List<Call> message;
        private final Deadline deadline;
        private final long leastSilenceMillis;

        Bundle(List<Outgoing> calls) {
            this.calls = calls;
            this.message = new ArrayList<>(calls.size());
            int timeoutMillis = 1;
            long least = Long.MAX_VALUE;
            for (Outgoing outgoing : calls) {
                message.add(outgoing.call());
                least = Math.min(least, outgoing.silenceMillis());
                timeoutMillis =
                        Math.max(timeoutMillis, outgoing.call().question().timeoutMillis());
            }
            this.leastSilenceMillis = least;
            this.deadline = Deadline.afterMillis(timeoutMillis);
        }

        void send() {
            open.add(this);
            traffic.countBundle(message);
            await(peers.call(neighbour, bundleMethod, message, deadline.remainingMillis()));
        }

        void giveUp(long silentMillis) {
            boolean waits = false;
            for (Outgoing outgoing : calls) {
                if (outgoing.silenceMillis() < silentMillis
                        && !outgoing.answer().isDone()) {
                    slowUntil = Deadline.afterMillis(SUSPECT_MILLIS);
                    outgoing.answer()
                            .completeExceptionally(
                                    Problem.of(ErrorCode.UNAVAILABLE, "Node %s stopped answering".formatted(neighbour))
                                            .withOutcome(Outcome.UNKNOWN)
                                            .toException());
                }
                waits |= !outgoing.answer().isDone();
            }
            if (!waits) {
                open.remove(this);
            }
        }

        private void await(CompletableFuture<Reply> next) {
            next.whenComplete((reply, failure) -> {
                if (failure == null) {
                    take(reply);
                } else {
                    fail(failure);
                }
            });
        }

        private void take(Reply reply) {
            quietSinceNanos = System.nanoTime();
            traffic.countReply(reply);
            if (reply.ticket() == FanoutProtocol.NO_MORE) {
                open.remove(this);
            } else {
                await(peers.call(neighbour, moreMethod, reply.ticket(), Math.max(1, deadline.remainingMillis())));
            }
            reply.answers().forEach(one -> calls.get(one.index()).answer().complete(one.answer()));
        }

        private void fail(Throwable failure) {
            open.remove(this);
            if (!deadline.hasPassed()) {
                brokenUntil = Deadline.afterMillis(SUSPECT_MILLIS);
            }
            calls.forEach(outgoing -> outgoing.answer().completeExceptionally(failure));
        }
    }
}
