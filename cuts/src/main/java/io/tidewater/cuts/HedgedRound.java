package io.tidewater.cuts;

import io.tidewater.core.TidewaterException;
import io.tidewater.cuts.route.LeaderRound;
import io.tidewater.spi.node.LateNodes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A round in which others stand in for the leaders that fail or are late. Late is measured against the same round's other
 * leaders, since asking more nodes does not help when all are busy.
 */
final class HedgedRound<T> implements LeaderRound<T> {
    private static final long LEAST_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    /** Until enough leaders have answered to go by. */
    private static final long FIRST_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A leader is late when it has taken this many times as long as all but an eighth of them. */
    private static final int LATE_FACTOR = 3;

    /**
     * While more than these, and than an eighth of the leaders, are late, it is the cluster or this node that is busy. Each would cost
     * several followers an exchange on their logs' threads, and the round would still wait for the slowest.
     */
    private static final int FEW = 3;

    /** Asks others about a leader's items, and says whether they answered for all. */
    interface StandIns<T> {
        CompletableFuture<Boolean> ask(String leader, List<T> items);
    }

    private final LeaderRound<T> leaders;
    private final StandIns<T> standIns;
    private final LateNodes lateNodes;
    private final ScheduledExecutorService timer;
    private final LongSupplier clockNanos;

    HedgedRound(LeaderRound<T> leaders, StandIns<T> standIns, LateNodes lateNodes, ScheduledExecutorService timer) {
        this(leaders, standIns, lateNodes, timer, System::nanoTime);
    }

    HedgedRound(
            LeaderRound<T> leaders,
            StandIns<T> standIns,
            LateNodes lateNodes,
            ScheduledExecutorService timer,
            LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        this.leaders = leaders;
        this.standIns = standIns;
        this.lateNodes = lateNodes;
        this.timer = timer;
    }

    @Override
    public Map<String, CompletableFuture<List<T>>> ask(Map<String, List<T>> itemsByLeader) {
        return new Race(itemsByLeader).start();
    }

    private final class Race {
        private final long startNanos = clockNanos.getAsLong();
        private final Map<String, List<T>> itemsByLeader;
        private final Map<String, Part> parts;
        private final int stragglers;
        private final int few;
        private final AtomicInteger hedges = new AtomicInteger();

        // Guarded by this.
        private int unanswered;
        private long patienceNanos;
        private @Nullable Future<?> alarm;

        Race(Map<String, List<T>> itemsByLeader) {
            this.itemsByLeader = itemsByLeader;
            this.parts = HashMap.newHashMap(itemsByLeader.size());
            this.unanswered = itemsByLeader.size();
            this.stragglers = Math.max(1, unanswered / 8);
            this.few = Math.max(FEW, stragglers);
            this.patienceNanos = unanswered <= stragglers ? LEAST_PATIENCE_NANOS : FIRST_PATIENCE_NANOS;
        }

        Map<String, CompletableFuture<List<T>>> start() {
            itemsByLeader.forEach((leader, items) -> parts.put(leader, new Part(leader, items)));
            Set<String> late = lateNodes.late();
            boolean areFewLate = late.stream().filter(parts::containsKey).count() <= few;
            leaders.ask(itemsByLeader).forEach((leader, answer) -> {
                Part part = parts.get(leader);
                if (part != null) {
                    answer.whenComplete(part::onLeader);
                    if (areFewLate && late.contains(leader)) {
                        part.hedge();
                    }
                }
            });
            watch();
            return LeaderRound.each(parts, (_, part) -> part.rest);
        }

        private synchronized void countAnswer() {
            unanswered--;
            if (unanswered == stragglers) {
                patienceNanos = Math.max(LATE_FACTOR * (clockNanos.getAsLong() - startNanos), LEAST_PATIENCE_NANOS);
            } else if (unanswered == 0 && alarm != null) {
                alarm.cancel(false);
            }
        }

        private void watch() {
            synchronized (this) {
                long leftNanos = startNanos + patienceNanos - clockNanos.getAsLong();
                if (unanswered == 0) {
                    return;
                }
                if (leftNanos > 0 || unanswered > few) {
                    long pauseNanos = leftNanos > 0 && patienceNanos <= FIRST_PATIENCE_NANOS
                            ? Math.min(leftNanos, LEAST_PATIENCE_NANOS)
                            : FIRST_PATIENCE_NANOS;
                    alarm = timer.schedule(this::watch, pauseNanos, TimeUnit.NANOSECONDS);
                    return;
                }
            }
            parts.values().forEach(Part::hedge);
        }

        /** One leader's share of the round. */
        private final class Part {
            final CompletableFuture<List<T>> rest = new CompletableFuture<>();

            private final String leader;
            private final List<T> items;
            private final AtomicBoolean hedged = new AtomicBoolean();
            private final CompletableFuture<Void> hedgeEnded = new CompletableFuture<>();

            Part(String leader, List<T> items) {
                this.leader = leader;
                this.items = items;
            }

            void onLeader(List<T> left, @Nullable Throwable failure) {
                if (failure == null) {
                    lateNodes.answered(leader);
                    rest.complete(left);
                } else if (TidewaterException.from(failure).code().isTransient()) {
                    hedge();
                    hedgeEnded.thenRun(() -> rest.completeExceptionally(failure));
                } else {
                    rest.completeExceptionally(failure);
                }
                countAnswer();
            }

            void hedge() {
                if (rest.isDone() || hedged.getAndSet(true)) {
                    return;
                }
                if (hedges.incrementAndGet() > few) {
                    hedgeEnded.complete(null);
                    return;
                }
                standIns.ask(leader, items).whenComplete((whole, failure) -> {
                    if (failure == null && whole && !rest.isDone()) {
                        lateNodes.missed(leader, startNanos);
                        rest.complete(List.of());
                    }
                    hedgeEnded.complete(null);
                });
            }
        }
    }
}
