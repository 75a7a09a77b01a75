package io.tidewater.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.ClientProtocol;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.protocol.WaitRequest;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Makes the calls that any node can take: spreads them, avoids nodes that do not answer, and retries. */
final class Nodes {
    /** Lets the node's own timeout arrive first, since it names what was waited for. */
    static final int GRACE_MILLIS = 500;

    private static final long LIVENESS_CHECK_MILLIS = 1_000;
    private static final long QUICK_ANSWER_MILLIS = 300;

    /** Quick calls come many times a second. They go round a few nodes, or each would open a connection of its own. */
    private static final int NODES_FOR_QUICK_CALLS = 4;

    private static final int CALLS_BEFORE_MOVING_ON = 32;

    private static final int MAX_READERS_WITHOUT_HOMES = 8;

    /** The cluster stops naming a node for reads while it is cold or slow. */
    private static final long RELEARN_NANOS = SECONDS.toNanos(2);

    /** When a call may be made again. */
    enum Retry {
        /** It changes nothing, or is safe to repeat. */
        ALWAYS,
        /** Like {@link #ALWAYS}, and a healthy node answers at once, so a slow one is not waited for. */
        IMPATIENTLY,
        /** Like {@link #ALWAYS}, for a change that takes effect once. Its outcome is that of all its attempts. */
        ONCE,
        /** Only if it is known to have had no effect. */
        IF_REFUSED
    }

    /** An answer, and the node that gave it. */
    record Answer<R>(R value, String address) {}

    private final Links urgent;
    private final Links bulk;
    private final NodeHealth health;
    private final Duration timeout;
    private final AtomicLong relearnNanos = new AtomicLong(System.nanoTime());
    private final AtomicInteger turn =
            new AtomicInteger(ThreadLocalRandom.current().nextInt());
    private final AtomicInteger quickTurn =
            new AtomicInteger(ThreadLocalRandom.current().nextInt());
    private final Set<Call<?, ?>> unanswered = ConcurrentHashMap.newKeySet();

    /** It only grows. Its order is this client's own, so that clients which use few nodes use different ones. */
    private volatile List<String> addresses;

    /** Those of them that the cluster last named for reads, or null while any will do. */
    private volatile @Nullable List<String> readers;

    Nodes(List<String> seeds, Links links, NodeHealth health, Duration timeout) {
        this.addresses = List.copyOf(seeds);
        this.urgent = links;
        this.bulk = links.separate();
        this.health = health;
        this.timeout = timeout;
    }

    Duration timeout() {
        return timeout;
    }

    ScheduledExecutorService loop() {
        return urgent.loop();
    }

    synchronized void learn(List<String> others) {
        Set<String> fresh = new HashSet<>(others);
        addresses.forEach(fresh::remove);
        List<String> all = new ArrayList<>(addresses);
        fresh.forEach(address -> all.add(ThreadLocalRandom.current().nextInt(all.size() + 1), address));
        addresses = List.copyOf(all);
    }

    /** Goes round so many nodes, with others in place of those that do not answer. Now and then it asks for new ones. */
    String chooseAmong(int count, int round, long nowNanos) {
        long dueNanos = relearnNanos.get();
        if (nowNanos - dueNanos >= 0 && relearnNanos.compareAndSet(dueNanos, nowNanos + RELEARN_NANOS)) {
            call(ClientProtocol.NODES, _ -> Empty.VALUE, Retry.IMPATIENTLY, Duration.ofNanos(RELEARN_NANOS))
                    .thenAccept(answer -> learnReaders(List.of(answer.value())));
        }
        List<String> known = Objects.requireNonNullElse(readers, addresses);
        String chosen = answeringFrom(known, Math.floorMod(round, Math.min(count, known.size())));
        return health.isSuspect(chosen) ? answeringFrom(addresses, round) : chosen;
    }

    /**
     * Where this client sends a statement while that node is not busy, or null if there are so few that any will do. A node keeps an
     * aggregate's last answer for a few seconds, and then reads only the rows since.
     */
    @Nullable
    String homeOf(String statement) {
        List<String> named = readers;
        if (named == null || named.size() <= MAX_READERS_WITHOUT_HOMES) {
            return null;
        }
        String home = named.get(Math.floorMod(statement.hashCode(), NODES_FOR_QUICK_CALLS));
        return health.isSuspect(home) ? null : home;
    }

    private synchronized void learnReaders(List<String> named) {
        learn(named);
        readers = named.isEmpty()
                ? null
                : addresses.stream().filter(Set.copyOf(named)::contains).toList();
    }

    /** A result whose later pages come from the node that gave the first. */
    QueryResult resultOf(QueryPage first, String address, Duration limit) {
        return new QueryResult(
                first, next -> callOnce(address, ClientProtocol.NEXT_PAGE, next, limit.toMillis() + GRACE_MILLIS));
    }

    /** Calls with the client's timeout. */
    <Q, R> CompletableFuture<R> call(Method<Q, R> method, IntFunction<Q> request, Retry retry) {
        return call(method, request, retry, timeout).thenApply(Answer::value);
    }

    /** {@code request} is given the milliseconds that remain. */
    <Q, R> CompletableFuture<Answer<R>> call(Method<Q, R> method, IntFunction<Q> request, Retry retry, Duration limit) {
        Call<Q, R> call = new Call<>(method, request, retry, Deadline.afterMillis(limit.toMillis()));
        unanswered.add(call);
        call.answer.whenComplete((_, _) -> unanswered.remove(call));
        call.attempt();
        return call.answer;
    }

    /** One attempt on one node. It ends early if the node stops showing signs of life. */
    <Q, R> CompletableFuture<R> callOnce(String address, Method<Q, R> method, Q request, long timeoutMillis) {
        Links links = method.lane() == Method.Lane.BULK ? bulk : urgent;
        try {
            Future<?> watch = loop().scheduleAtFixedRate(
                            () -> links.checkAlive(address),
                            LIVENESS_CHECK_MILLIS,
                            LIVENESS_CHECK_MILLIS,
                            MILLISECONDS);
            return links.call(address, method, request, timeoutMillis).whenComplete((_, _) -> watch.cancel(false));
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(closed());
        }
    }

    CompletableFuture<Void> whenReached(String stage, List<Token> tokens, Duration limit) {
        return call(ClientProtocol.WAIT, millis -> new WaitRequest(tokens, stage, millis), Retry.ALWAYS, limit)
                .thenAccept(_ -> {});
    }

    /** Fails the calls that were waiting for a retry when the event loop stopped. */
    void abandonCalls() {
        unanswered.forEach(call -> call.answer.completeExceptionally(closed()));
    }

    static TidewaterException withRetryHint(TidewaterException failure) {
        Problem hinted = failure.problem().withRetryHint();
        return hinted.equals(failure.problem()) ? failure : hinted.toException();
    }

    /** A node's "not written" speaks of one attempt. */
    static TidewaterException afterUnknownOutcome(TidewaterException failure) {
        return failure.problem().outcome() == Outcome.NOT_WRITTEN
                ? new TidewaterException(failure.problem().withOutcome(Outcome.UNKNOWN), failure)
                : failure;
    }

    static TidewaterException closed() {
        return new TidewaterException(ErrorCode.INVALID_REQUEST, "The client is closed");
    }

    /** A question goes first to the nodes that serve reads, whose code is compiled and whose connections are open. */
    private String choose(Retry retry, int failures) {
        List<String> named = readers;
        if (named != null && failures == 0 && retry != Retry.IF_REFUSED) {
            String reader = chooseFrom(named, retry);
            if (!health.isSuspect(reader)) {
                return reader;
            }
        }
        return chooseFrom(addresses, retry);
    }

    private String chooseFrom(List<String> known, Retry retry) {
        if (retry != Retry.IMPATIENTLY) {
            return answeringFrom(known, turn.getAndIncrement());
        }
        int quick = quickTurn.getAndIncrement();
        return answeringFrom(known, quick / CALLS_BEFORE_MOVING_ON + quick % NODES_FOR_QUICK_CALLS);
    }

    /** A suspect's share goes to the next few, and not to its neighbour alone. */
    private String answeringFrom(List<String> known, int index) {
        String first = known.get(Math.floorMod(index, known.size()));
        if (!health.isSuspect(first)) {
            return first;
        }
        int start =
                Math.floorMod(index, known.size()) + ThreadLocalRandom.current().nextInt(1, NODES_FOR_QUICK_CALLS);
        for (int tried = 0; tried < known.size(); tried++) {
            String address = known.get((start + tried) % known.size());
            if (!health.isSuspect(address)) {
                return address;
            }
        }
        return known.get(ThreadLocalRandom.current().nextInt(known.size()));
    }

    /** Its attempts follow one another, so one thread at a time uses it. */
    private final class Call<Q, R> {
        final CompletableFuture<Answer<R>> answer = new CompletableFuture<>();
        private final Method<Q, R> method;
        private final IntFunction<Q> request;
        private final Retry retry;
        private final Deadline deadline;
        private int failures;
        private boolean mayHaveTakenEffect;

        Call(Method<Q, R> method, IntFunction<Q> request, Retry retry, Deadline deadline) {
            this.method = method;
            this.request = request;
            this.retry = retry;
            this.deadline = deadline;
        }

        void attempt() {
            String address = choose(retry, failures);
            int millis = Math.max(1, deadline.remainingMillis());
            long patienceMillis = retry == Retry.IMPATIENTLY
                    ? Math.min(millis, QUICK_ANSWER_MILLIS * (failures + 1))
                    : (long) millis + GRACE_MILLIS;
            callOnce(address, method, request.apply(millis), patienceMillis).whenComplete((value, failure) -> {
                if (failure == null) {
                    answer.complete(new Answer<>(value, address));
                } else {
                    retryOrFail(TidewaterException.from(failure));
                }
            });
        }

        private void retryOrFail(TidewaterException failure) {
            Problem problem = failure.problem();
            boolean safe = retry != Retry.IF_REFUSED || problem.outcome() == Outcome.NOT_WRITTEN;
            mayHaveTakenEffect |= retry == Retry.ONCE && problem.outcome() != Outcome.NOT_WRITTEN;
            long delayNanos = Backoff.delayNanos(problem, failures++, ThreadLocalRandom.current());
            if (safe && problem.code().isTransient() && NANOSECONDS.toMillis(delayNanos) < deadline.remainingMillis()) {
                loop().schedule(this::attempt, delayNanos, NANOSECONDS);
            } else {
                answer.completeExceptionally(
                        withRetryHint(mayHaveTakenEffect ? afterUnknownOutcome(failure) : failure));
            }
        }
    }
}
