package io.tidewater.server.route;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.TablePlacement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Takes questions about partitions to their leaders, one message for each leader, and asks again when a leader refuses,
 * fails or is replaced. A paused leader therefore holds a question up only until the controller names another.
 */
public final class LeaderRouter {
    private static final long FIRST_PAUSE_MILLIS = 2;
    private static final long LONGEST_PAUSE_MILLIS = 50;

    /** One attempt. It must be safe to repeat, and an abandoned one may still complete. */
    public interface Ask<T> {
        /** Completes with the items that the node could not answer for. */
        CompletableFuture<List<T>> of(String nodeId, List<T> items);
    }

    private final Cluster cluster;
    private final ScheduledExecutorService timer;
    private final Set<Attempt<?>> inFlight = ConcurrentHashMap.newKeySet();

    public LeaderRouter(Cluster cluster, ScheduledExecutorService timer) {
        this.cluster = cluster;
        this.timer = timer;
        cluster.subscribe(_ -> timer.execute(() -> inFlight.forEach(Attempt::abandonIfMoved)));
    }

    /**
     * Asks until every item is answered, an error is final, or the deadline passes.
     *
     * @return the items that are still unanswered
     */
    public <T> CompletableFuture<List<T>> ask(
            long tableId, List<T> items, ToIntFunction<T> partitionOf, Deadline deadline, Ask<T> ask) {
        return new Errand<>(tableId, partitionOf, deadline, ask).start(items);
    }

    /** The error for partitions that gave no answer. */
    public TidewaterException unreachable(long tableId, List<Integer> partitions) {
        TablePlacement table = cluster.state().table(tableId);
        int first = Collections.min(partitions);
        String more = partitions.size() > 1 ? " (nor could %d more)".formatted(partitions.size() - 1) : "";
        return new TidewaterException(
                ErrorCode.UNAVAILABLE,
                "Table %s, partition %d, led by %s, could not be reached in time%s"
                        .formatted(table.definition().name(), first, table.leader(first), more));
    }

    private final class Errand<T> {
        private final long tableId;
        private final ToIntFunction<T> partitionOf;
        private final Deadline deadline;
        private final Ask<T> ask;
        private final CompletableFuture<List<T>> done = new CompletableFuture<>();
        /** Every unanswered item is in exactly one of these. */
        private final Set<Attempt<T>> open = new HashSet<>();

        Errand(long tableId, ToIntFunction<T> partitionOf, Deadline deadline, Ask<T> ask) {
            this.tableId = tableId;
            this.partitionOf = partitionOf;
            this.deadline = deadline;
            this.ask = ask;
        }

        CompletableFuture<List<T>> start(List<T> items) {
            replace(null, items, 0);
            if (!done.isDone()) {
                var expiry = timer.schedule(this::expire, deadline.remainingMillis(), TimeUnit.MILLISECONDS);
                done.whenComplete((_, _) -> expiry.cancel(false));
            }
            return done;
        }

        /** Puts new attempts for the items in the place of one that has ended. */
        void replace(@Nullable Attempt<T> ended, List<T> items, long pauseMillis) {
            try {
                List<Attempt<T>> attempts = items.isEmpty() || done.isDone() ? List.of() : byLeader(items, pauseMillis);
                boolean finished;
                synchronized (this) {
                    open.remove(ended);
                    open.addAll(attempts);
                    finished = open.isEmpty() && items.isEmpty();
                }
                if (finished) {
                    done.complete(List.of());
                }
                attempts.forEach(Attempt::send);
            } catch (RuntimeException e) {
                done.completeExceptionally(e);
            }
        }

        private List<Attempt<T>> byLeader(List<T> items, long pauseMillis) {
            TablePlacement table = cluster.state().table(tableId);
            Map<String, List<T>> groups = new HashMap<>();
            for (T item : items) {
                groups.computeIfAbsent(table.leader(partitionOf.applyAsInt(item)), _ -> new ArrayList<>())
                        .add(item);
            }
            List<Attempt<T>> attempts = new ArrayList<>(groups.size());
            groups.forEach((leader, group) -> attempts.add(new Attempt<>(this, table, leader, group, pauseMillis)));
            return attempts;
        }

        private void expire() {
            List<Attempt<T>> left;
            synchronized (this) {
                left = List.copyOf(open);
            }
            left.forEach(inFlight::remove);
            done.complete(left.stream()
                    .flatMap(attempt -> attempt.unanswered.stream())
                    .toList());
        }
    }

    private final class Attempt<T> {
        private final Errand<T> errand;
        private final TablePlacement placement;
        private final String leader;
        private final long pauseMillis;
        private final AtomicBoolean ended = new AtomicBoolean();
        private volatile List<T> unanswered;

        Attempt(Errand<T> errand, TablePlacement placement, String leader, List<T> items, long pauseMillis) {
            this.errand = errand;
            this.placement = placement;
            this.leader = leader;
            this.unanswered = items;
            this.pauseMillis = pauseMillis;
        }

        void send() {
            inFlight.add(this);
            errand.ask.of(leader, unanswered).whenComplete((rest, failure) -> {
                if (failure == null) {
                    end(rest);
                } else if (TidewaterException.from(failure).code().isTransient()) {
                    end(unanswered);
                } else if (!ended.getAndSet(true)) {
                    inFlight.remove(this);
                    errand.done.completeExceptionally(TidewaterException.from(failure));
                }
            });
            abandonIfMoved();
        }

        @SuppressWarnings("ReferenceEquality") // Unchanged placements are shared between states.
        void abandonIfMoved() {
            TablePlacement now = cluster.state().tables().get(errand.tableId);
            if (now == null
                    || (now != placement
                            && unanswered.stream()
                                    .anyMatch(item -> !now.leader(errand.partitionOf.applyAsInt(item))
                                            .equals(leader)))) {
                end(unanswered);
            }
        }

        private void end(List<T> rest) {
            if (ended.getAndSet(true)) {
                return;
            }
            inFlight.remove(this);
            unanswered = rest;
            if (rest.isEmpty()) {
                errand.replace(this, rest, 0);
            } else {
                long pause = Math.clamp(pauseMillis * 2, FIRST_PAUSE_MILLIS, LONGEST_PAUSE_MILLIS);
                timer.schedule(() -> errand.replace(this, rest, pause), pause, TimeUnit.MILLISECONDS);
            }
        }
    }
}
