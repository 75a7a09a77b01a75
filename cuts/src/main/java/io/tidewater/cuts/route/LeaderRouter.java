package io.tidewater.cuts.route;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes questions about partitions to their leaders, one message for each leader, and asks again when a leader refuses,
 * fails or is replaced. A paused leader therefore holds a question up only until the controller names another.
 */
public final class LeaderRouter {
    private static final long FIRST_PAUSE_MILLIS = 2;

    /** A pause grows by up to this for each call that waits to ask again, or a crowd's retries would keep its leaders from recovering. */
    private static final long PAUSE_MILLIS_PER_CALL = 2;

    private static final long MAX_CROWDED_PAUSE_MILLIS = 1_000;
    private static final int LEAST_ATTEMPTS = 3;

    /** The longest pause is a millisecond for each node, within these limits. A large cluster has many that ask again. */
    private static final long MIN_LONGEST_PAUSE_MILLIS = 50;

    private static final long MAX_LONGEST_PAUSE_MILLIS = 250;

    /**
     * Items that are still refused after this long may be routed by an outdated state, so the controller is asked for
     * the latest.
     */
    private static final long REFUSED_MILLIS = 2_000;

    /** It covers an election. Without the controller this node cannot hear of another leader, so its caller should try elsewhere. */
    private static final long NEWS_MILLIS = 6_000;

    /** A {@link LeaderRound} that takes one leader at a time. */
    public interface Ask<T> {
        /** Completes with the items that the node could not answer for. */
        CompletableFuture<List<T>> of(String nodeId, List<T> items);
    }

    private record Leaders(TablePlacement placement, Map<String, List<Integer>> partitions) {}

    private final Cluster cluster;
    private final ScheduledExecutorService timer;
    private final Set<RoutedCall<?>> calls = ConcurrentHashMap.newKeySet();
    private final Set<RoutedCall<?>> pausing = ConcurrentHashMap.newKeySet();
    private final Map<Long, Leaders> leadersByTable = new ConcurrentHashMap<>();

    /** Whether the controller answered. Guarded by this. */
    private CompletableFuture<Boolean> news = CompletableFuture.completedFuture(true);

    public LeaderRouter(Cluster cluster, ScheduledExecutorService timer) {
        this.cluster = cluster;
        this.timer = timer;
        cluster.subscribe(state -> {
            leadersByTable.keySet().retainAll(state.tables().keySet());
            timer.execute(() -> calls.forEach(RoutedCall::followMoves));
        });
    }

    public <T> CompletableFuture<List<T>> ask(
            long tableId, List<T> items, ToIntFunction<T> partitionOf, Deadline deadline, Ask<T> ask) {
        return askInRounds(tableId, items, partitionOf, deadline, byLeader -> LeaderRound.each(byLeader, ask::of));
    }

    /**
     * Asks until every item is answered, an error is final, or the deadline passes. It fails with UNAVAILABLE sooner if items are
     * refused for seconds on end while the controller cannot be reached.
     *
     * @return the items that are still unanswered
     */
    public <T> CompletableFuture<List<T>> askInRounds(
            long tableId, List<T> items, ToIntFunction<T> partitionOf, Deadline deadline, LeaderRound<T> round) {
        return items.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : new RoutedCall<>(tableId, partitionOf, round)
                        .start(table -> byLeader(table, items, partitionOf), deadline);
    }

    /** The same for every partition of a table. */
    public CompletableFuture<List<Integer>> askAll(long tableId, Deadline deadline, LeaderRound<Integer> round) {
        return new RoutedCall<>(tableId, Integer::intValue, round).start(this::partitionsByLeader, deadline);
    }

    public Map<String, Member> members() {
        return cluster.state().members();
    }

    /** The error for partitions that gave no answer. */
    public TidewaterException unreachable(long tableId, List<Integer> partitions) {
        TablePlacement table = cluster.state().table(tableId);
        int first = Collections.min(partitions);
        String more = partitions.size() > 1 ? " (nor could %s more)".formatted(partitions.size() - 1) : "";
        return new TidewaterException(
                ErrorCode.UNAVAILABLE,
                cluster.explain("Table %s, partition %s, led by %s, could not be reached in time%s"
                        .formatted(table.definition().name(), first, table.leader(first), more)));
    }

    @SuppressWarnings("ReferenceEquality") // Unchanged placements are shared between states.
    private Map<String, List<Integer>> partitionsByLeader(TablePlacement table) {
        Leaders known = leadersByTable.get(table.definition().id());
        if (known == null || known.placement() != table) {
            List<Integer> all =
                    IntStream.range(0, table.assignments().size()).boxed().toList();
            known = new Leaders(table, byLeader(table, all, Integer::intValue));
            leadersByTable.put(table.definition().id(), known);
        }
        return known.partitions();
    }

    private static <T> Map<String, List<T>> byLeader(
            TablePlacement table, List<T> items, ToIntFunction<T> partitionOf) {
        Map<String, List<T>> groups = new HashMap<>();
        for (T item : items) {
            groups.computeIfAbsent(table.leader(partitionOf.applyAsInt(item)), _ -> new ArrayList<>())
                    .add(item);
        }
        return groups;
    }

    private long crowdedPauseMillis(long timeoutMillis) {
        long mostMillis = Math.min(MAX_CROWDED_PAUSE_MILLIS, timeoutMillis / LEAST_ATTEMPTS);
        long millis = Math.min(mostMillis, PAUSE_MILLIS_PER_CALL * pausing.size());
        return ThreadLocalRandom.current().nextLong(millis / 2, millis + 1);
    }

    private synchronized CompletableFuture<Boolean> askForNews() {
        if (news.isDone()) {
            news = cluster.refresh(Deadline.afterMillis(NEWS_MILLIS)).handle((_, failure) -> failure == null);
        }
        return news;
    }

    /** Some items with the node that was taken for their leader. Attempts differ by identity. */
    private static final class Attempt<T> {
        final TablePlacement placement;
        final String leader;
        final List<T> items;

        Attempt(TablePlacement placement, String leader, List<T> items) {
            this.placement = placement;
            this.leader = leader;
            this.items = items;
        }
    }

    private final class RoutedCall<T> {
        private final long tableId;
        private final ToIntFunction<T> partitionOf;
        private final LeaderRound<T> round;
        private final CompletableFuture<List<T>> done = new CompletableFuture<>();

        // Guarded by this. Every unanswered item is in exactly one attempt. Those that have failed rest, and go again
        // together.
        private final Set<Attempt<T>> open = new HashSet<>();
        private final List<Attempt<T>> resting = new ArrayList<>();
        private long pauseMillis;
        private long timeoutMillis;
        private @Nullable Future<?> retry;

        private long retriedAtMillis = Deadline.nowMillis();
        private long refusedSinceMillis = retriedAtMillis;
        private boolean awaitsNews;

        RoutedCall(long tableId, ToIntFunction<T> partitionOf, LeaderRound<T> round) {
            this.tableId = tableId;
            this.partitionOf = partitionOf;
            this.round = round;
        }

        CompletableFuture<List<T>> start(Function<TablePlacement, Map<String, List<T>>> group, Deadline deadline) {
            timeoutMillis = deadline.remainingMillis();
            calls.add(this);
            done.whenComplete((_, _) -> calls.remove(this));
            send(group);
            if (!done.isDone()) {
                var expiry = timer.schedule(this::expire, deadline.remainingMillis(), TimeUnit.MILLISECONDS);
                done.whenComplete((_, _) -> expiry.cancel(false));
            }
            return done;
        }

        /** Gives up the attempts whose leader has been replaced, and cuts their rest short. */
        synchronized void followMoves() {
            TablePlacement now = cluster.state().tables().get(tableId);
            open.removeIf(attempt -> hasMoved(attempt, now) && resting.add(attempt));
            if (resting.stream().anyMatch(attempt -> hasMoved(attempt, now))) {
                pauseMillis = 0;
                scheduleRetry(0);
            }
        }

        @SuppressWarnings("ReferenceEquality")
        private boolean hasMoved(Attempt<T> attempt, @Nullable TablePlacement now) {
            return now == null
                    || (now != attempt.placement
                            && attempt.items.stream()
                                    .anyMatch(item -> !now.leader(partitionOf.applyAsInt(item))
                                            .equals(attempt.leader)));
        }

        @SuppressWarnings("ReferenceEquality")
        private void send(Function<TablePlacement, Map<String, List<T>>> group) {
            try {
                TablePlacement table = cluster.state().table(tableId);
                Map<String, List<T>> groups;
                List<Attempt<T>> attempts = new ArrayList<>();
                synchronized (this) {
                    retry = null;
                    groups = group.apply(table);
                    groups.forEach((leader, items) -> attempts.add(new Attempt<>(table, leader, items)));
                    open.addAll(attempts);
                }
                if (attempts.isEmpty() || done.isDone()) {
                    return;
                }
                Map<String, CompletableFuture<List<T>>> answers = round.ask(groups);
                for (Attempt<T> attempt : attempts) {
                    Objects.requireNonNull(answers.get(attempt.leader))
                            .whenComplete((rest, failure) -> end(attempt, rest, failure));
                }
                if (cluster.state().tables().get(tableId) != table) {
                    followMoves();
                }
            } catch (RuntimeException e) {
                done.completeExceptionally(e);
            }
        }

        private void end(Attempt<T> attempt, List<T> rest, @Nullable Throwable failure) {
            TidewaterException cause = failure == null ? null : TidewaterException.from(failure);
            synchronized (this) {
                if (!open.contains(attempt)) {
                    return;
                }
                if (cause == null || cause.code().isTransient()) {
                    open.remove(attempt);
                    List<T> left = cause == null ? rest : attempt.items;
                    if (!left.isEmpty()) {
                        resting.add(new Attempt<>(attempt.placement, attempt.leader, left));
                        if (retry == null) {
                            scheduleRetry(crowdedPauseMillis(timeoutMillis));
                        }
                    }
                    if (!open.isEmpty() || !resting.isEmpty()) {
                        return;
                    }
                }
            }
            if (cause == null) {
                done.complete(List.of());
            } else {
                done.completeExceptionally(cause);
            }
        }

        private void scheduleRetry(long leastMillis) {
            if (retry != null) {
                retry.cancel(false);
            }
            long longestMillis =
                    Math.clamp(cluster.state().members().size(), MIN_LONGEST_PAUSE_MILLIS, MAX_LONGEST_PAUSE_MILLIS);
            pauseMillis = Math.clamp(pauseMillis * 2, FIRST_PAUSE_MILLIS, longestMillis);
            pausing.add(this);
            retry = timer.schedule(this::sendAgain, Math.max(pauseMillis, leastMillis), TimeUnit.MILLISECONDS);
        }

        private void sendAgain() {
            pausing.remove(this);
            if (isInDoubt()) {
                askForNews().thenAccept(this::hear);
            }
            send(this::takeResting);
        }

        /** True once for each stretch of retries without a pause. */
        private synchronized boolean isInDoubt() {
            long now = Deadline.nowMillis();
            if (now - retriedAtMillis > REFUSED_MILLIS) {
                refusedSinceMillis = now;
            }
            retriedAtMillis = now;
            boolean inDoubt = !awaitsNews && now - refusedSinceMillis >= REFUSED_MILLIS;
            awaitsNews |= inDoubt;
            return inDoubt;
        }

        private void hear(boolean reachedController) {
            boolean isCutOff;
            synchronized (this) {
                awaitsNews = false;
                refusedSinceMillis = Deadline.nowMillis();
                isCutOff = !reachedController && refusedSinceMillis - retriedAtMillis <= REFUSED_MILLIS;
            }
            if (isCutOff) {
                done.completeExceptionally(
                        new TidewaterException(
                                ErrorCode.UNAVAILABLE,
                                cluster.explain(
                                        "This node reaches neither a partition's leader nor the controller; try another node")));
            }
        }

        private Map<String, List<T>> takeResting(TablePlacement table) {
            List<T> items = itemsOf(resting.stream());
            resting.clear();
            return byLeader(table, items, partitionOf);
        }

        private void expire() {
            List<T> left;
            synchronized (this) {
                left = itemsOf(Stream.concat(open.stream(), resting.stream()));
            }
            done.complete(left);
        }

        private List<T> itemsOf(Stream<Attempt<T>> attempts) {
            return attempts.flatMap(attempt -> attempt.items.stream()).toList();
        }
    }
}
