package io.tidewater.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.FloodThrottle;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.ClientProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Carries reads on one event loop, which owns all its state. A read is retried until its deadline, and one that is
 * refused for overload only while the retry budget lasts. If its node stops
 * showing signs of life, it goes to another as well, and the first answer counts. A slow statement on a living node is
 * never repeated. See {@code journal/cheap-interfaces.md}.
 */
final class ReadLoop {
    /** Of one read. If that many nodes seem to stall, the fault is probably at this end. */
    private static final int MAX_COPIES = 3;

    /** With this much time, a node gets less than all, so that the wait for its own timeout ends by the read's deadline. */
    private static final int AMPLE_MILLIS = 10 * Nodes.GRACE_MILLIS;

    private static final int MAX_THROTTLES = 16;
    private static final int MAX_WAITING_AT_HOME = 3;

    private static final long MAX_WATCH_NANOS = SECONDS.toNanos(1);

    private final Nodes nodes;
    private final Links links;
    private final NodeHealth health;
    private final ScheduledExecutorService loop;
    private final ReadPace pace = new ReadPace(System.nanoTime());
    private final KeyRouter keys;
    private final Set<Read> open = new LinkedHashSet<>();
    private final List<Read> gathered = new ArrayList<>();
    private @Nullable Future<?> gathering;
    private final Map<String, Integer> waitingAt = new HashMap<>();

    /** By statement, for those that have spent the retry budget. */
    private final Map<String, FloodThrottle> throttles = new HashMap<>();

    private int turn;
    private @Nullable Future<?> watch;
    private long watchNanos;

    ReadLoop(Nodes nodes, Links links, NodeHealth health) {
        this.nodes = nodes;
        this.links = links;
        this.health = health;
        this.loop = links.loop();
        this.keys = new KeyRouter(
                query -> nodes.call(ClientProtocol.KEY_OWNERS, query::toRequest, Nodes.Retry.IMPATIENTLY), health);
    }

    /** Any thread may call. */
    CompletableFuture<QueryResult> read(Query query, Duration timeout) {
        Read read = new Read(query, timeout);
        try {
            loop.execute(() -> {
                if (pace.admits(open.size(), System.nanoTime()) && passesThrottle(read)) {
                    open.add(read);
                    gather(read);
                } else {
                    read.result.completeExceptionally(Problem.of(
                                    ErrorCode.OVERLOADED, "This client sends far more reads than the cluster answers")
                            .withRetryHint()
                            .toException());
                }
            });
        } catch (RejectedExecutionException e) {
            read.result.completeExceptionally(Nodes.closed());
        }
        return read.result;
    }

    /** Fails the reads that were waiting for a retry when the event loop stopped. */
    void abandon() {
        List.copyOf(open).forEach(read -> read.result.completeExceptionally(Nodes.closed()));
    }

    private boolean passesThrottle(Read read) {
        FloodThrottle throttle = throttles.isEmpty() ? null : throttles.get(read.query.sql());
        if (throttle == null) {
            return true;
        }
        long nowNanos = System.nanoTime();
        if (throttle.isOver(nowNanos)) {
            throttles.remove(read.query.sql());
            return true;
        }
        read.throttle = throttle;
        return throttle.admits(nowNanos);
    }

    private void beginThrottling(Query query) {
        long nowNanos = System.nanoTime();
        throttles.values().removeIf(throttle -> throttle.isOver(nowNanos));
        if (throttles.size() < MAX_THROTTLES) {
            throttles.computeIfAbsent(query.sql(), _ -> new FloodThrottle(nowNanos));
        }
    }

    private void gather(Read read) {
        // Reads that share a packet save more than a hop would.
        String owner = pace.runLength(open.size()) > 1 ? null : keys.ownerFor(read.query, System.nanoTime());
        if (owner != null) {
            read.attemptOn(owner);
            return;
        }
        gathered.add(read);
        if (gathered.size() >= pace.runLength(open.size())) {
            sendGathered();
        } else if (gathering == null) {
            gathering = loop.schedule(this::sendGathered, pace.gatheringNanos(), NANOSECONDS);
        }
    }

    private void sendGathered() {
        if (gathering != null) {
            gathering.cancel(false);
            gathering = null;
        }
        String chosen = choose(gathered.size());
        String home =
                gathered.size() == 1 ? nodes.homeOf(gathered.getFirst().query.sql()) : null;
        String node = home != null && waitingAt.getOrDefault(home, 0) < MAX_WAITING_AT_HOME ? home : chosen;
        gathered.forEach(read -> read.attemptOn(node));
        gathered.clear();
    }

    /** Of the node whose turn it is and any other, the one with fewer reads waiting. Every read waits for a leader that is overloaded. */
    private String choose(int newReads) {
        long nowNanos = System.nanoTime();
        int count = pace.nodesFor(newReads, open.size(), nowNanos);
        String next = nodes.chooseAmong(count, turn++, nowNanos);
        String other = nodes.chooseAmong(count, ThreadLocalRandom.current().nextInt(), nowNanos);
        if (other.equals(next)) {
            other = nodes.chooseAmong(count, turn, nowNanos);
        }
        return waitingAt.getOrDefault(other, 0) < waitingAt.getOrDefault(next, 0) ? other : next;
    }

    private void watchWithin(long delayNanos, long nowNanos) {
        if (watch != null) {
            if (watchNanos - nowNanos <= 2 * delayNanos) {
                return;
            }
            watch.cancel(false);
        }
        watchNanos = nowNanos + delayNanos;
        watch = loop.schedule(this::lookForStalls, delayNanos, NANOSECONDS);
    }

    private void lookForStalls() {
        watch = null;
        long nowNanos = System.nanoTime();
        long youngestNanos = Long.MAX_VALUE;
        for (Read read : open.toArray(Read[]::new)) {
            youngestNanos = Math.min(youngestNanos, nowNanos - read.sentNanos);
            read.leaveStalledNode(nowNanos);
        }
        if (!open.isEmpty()) {
            watchWithin(Math.clamp(youngestNanos / 8, pace.patienceNanos(), MAX_WATCH_NANOS), nowNanos);
        }
    }

    private final class Read {
        final CompletableFuture<QueryResult> result = new CompletableFuture<>();
        private final Query query;
        private final Duration timeout;
        private final Deadline deadline;
        private int copies;
        private int failures;
        private @Nullable FloodThrottle throttle;
        private @Nullable TidewaterException lastRefusal;

        /** Where the latest copy is waiting. */
        private @Nullable String address;

        private long sentNanos;

        Read(Query query, Duration timeout) {
            this.query = query;
            this.timeout = timeout;
            this.deadline = Deadline.afterMillis(timeout.toMillis());
            this.sentNanos = System.nanoTime();
        }

        void attemptOn(String node) {
            if (result.isDone()) {
                end(false);
            } else {
                sendTo(node);
            }
        }

        void leaveStalledNode(long nowNanos) {
            long ageNanos = nowNanos - sentNanos;
            if (address == null
                    || ageNanos < pace.patienceNanos()
                    || !pace.isStalled(ageNanos, links.unresponsiveNanos(address, nowNanos - pace.patienceNanos()))) {
                return;
            }
            health.silent(address);
            if (copies < MAX_COPIES && !deadline.hasPassed()) {
                String other = choose(1);
                if (!health.isSuspect(other) && pace.mayCopy(nowNanos)) {
                    sendTo(other);
                }
            }
        }

        private void sendTo(String node) {
            long nowNanos = System.nanoTime();
            int millis = Math.max(1, deadline.remainingMillis());
            address = node;
            sentNanos = nowNanos;
            copies++;
            waitingAt.merge(node, 1, Integer::sum);
            watchWithin(pace.patienceNanos(), nowNanos);
            int nodeMillis = millis < AMPLE_MILLIS ? millis : millis - Nodes.GRACE_MILLIS;
            links.call(node, ClientProtocol.QUERY, query.toRequest(nodeMillis), (long) nodeMillis + Nodes.GRACE_MILLIS)
                    .whenComplete((page, failure) -> {
                        copies--;
                        waitingAt.merge(node, -1, Integer::sum);
                        if (failure == null) {
                            pace.answered(System.nanoTime() - nowNanos);
                            succeed(nodes.resultOf(page, node, timeout));
                        } else if (node.equals(address)) {
                            retryOrFail(
                                    node, withHintIfUnanswered(TidewaterException.from(failure), nowNanos, nodeMillis));
                        }
                    });
        }

        /** A node reports a slow statement by the time that it was given. One that has not was too busy even to read it. */
        private TidewaterException withHintIfUnanswered(TidewaterException failure, long askedNanos, int nodeMillis) {
            long lateMillis = NANOSECONDS.toMillis(System.nanoTime() - askedNanos) - nodeMillis;
            return failure.code() == ErrorCode.TIMEOUT && lateMillis >= Nodes.GRACE_MILLIS * 9 / 10
                    ? failure.problem()
                            .withRetryAfterMillis(ThreadLocalRandom.current().nextLong(1_000, 5_000))
                            .toException()
                    : failure;
        }

        private void end(boolean isAnswered) {
            if (open.remove(this) && throttle != null) {
                throttle.ended(isAnswered, System.nanoTime());
            }
        }

        private void succeed(QueryResult rows) {
            address = null;
            end(true);
            if (!result.complete(rows)) {
                rows.close();
            }
        }

        private void retryOrFail(String node, TidewaterException failure) {
            if (failure.code() == ErrorCode.UNAVAILABLE) {
                // It may be cut off from the other nodes.
                health.silent(node);
            }
            address = null;
            long delayNanos = delayNanos(failure.problem());
            failures++;
            boolean isFlood = failure.code() == ErrorCode.OVERLOADED && !pace.mayRetry(System.nanoTime());
            if (isFlood) {
                beginThrottling(query);
            }
            // While it waited for a retry, a throttled read would keep a new one out.
            if (isFlood
                    || (failure.code() == ErrorCode.OVERLOADED && throttle != null)
                    || !failure.code().isTransient()
                    || NANOSECONDS.toMillis(delayNanos) >= deadline.remainingMillis()) {
                end(false);
                result.completeExceptionally(Nodes.withRetryHint(reasonAfter(failure)));
                return;
            }
            lastRefusal = failure.problem().retryAfterMillis() == null ? lastRefusal : failure;
            // A node that refuses at once would otherwise look idle, and be given more.
            waitingAt.merge(node, 1, Integer::sum);
            loop.schedule(
                    () -> {
                        attemptOn(choose(1));
                        waitingAt.merge(node, -1, Integer::sum);
                    },
                    delayNanos,
                    NANOSECONDS);
        }

        /** If refusals have used up much of its time, they are why the last attempt had too little. */
        private TidewaterException reasonAfter(TidewaterException failure) {
            boolean hadLittleTime = NANOSECONDS.toMillis(deadline.nanos() - sentNanos) < timeout.toMillis() / 4 * 3;
            return lastRefusal != null && failure.code() == ErrorCode.TIMEOUT && hadLittleTime ? lastRefusal : failure;
        }

        private long delayNanos(Problem problem) {
            RandomGenerator random = ThreadLocalRandom.current();
            if (problem.code() == ErrorCode.UNAVAILABLE && failures == 0) {
                // The hint is one node's, and the next attempt goes to another.
                return Backoff.delayNanos(failures, random);
            }
            long delayNanos = Backoff.delayNanos(problem, failures, random);
            return problem.code() == ErrorCode.OVERLOADED
                    ? ReadPace.afterRefusalNanos(delayNanos, failures, deadline.nanos() - System.nanoTime())
                    : delayNanos;
        }
    }
}
