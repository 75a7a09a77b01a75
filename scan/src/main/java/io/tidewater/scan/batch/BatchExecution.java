package io.tidewater.scan.batch;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.scan.batch.BatchProgress.Read;
import io.tidewater.scan.batch.BatchProgress.Round;
import io.tidewater.scan.batch.BatchProtocol.Request;
import io.tidewater.scan.batch.BatchProtocol.Response;
import io.tidewater.scan.batch.ReadSource.BaseSnapshot;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.task.ReplicaSelector;
import io.tidewater.scan.task.RetryBackoff;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.node.HedgeDelay;
import io.tidewater.spi.node.LateNodes;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.SpareMemory;
import io.tidewater.spi.stage.Cuts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one batch, round after round, until each of its reads has its rows. Usually the first round is all. Otherwise nothing that has
 * been read is read again: missing positions come from {@link Cuts}, as for any query, and missing rows from other replicas, from
 * other readers of the files, and last from a scan of just those ranges. The scheduler's thread owns it.
 */
final class BatchExecution<S, P> {
    private static final Logger LOG = LoggerFactory.getLogger(BatchExecution.class);

    /** For all responses of a round together, if the node has twice that to spare, and within these limits for each. */
    private static final int ROUND_BYTES = 48 << 20;

    private static final int LEAST_RESPONSE_BYTES = 256 << 10;
    private static final int MOST_RESPONSE_BYTES = 16 << 20;
    private static final long MAX_MILLIS = 10_000;

    /** An awaited node is probed after this long, and has missed its turn if the probe takes as long again. */
    private static final long PROBE_MILLIS = 250;

    /** When more nodes are awaited the cluster is busy, and asking about them would make it busier. */
    private static final int MAX_STRAGGLERS = 8;

    /**
     * What a node's batches work with.
     *
     * @param fetching a permit for each read that waits for the store after its batch has given up its place
     * @param retries counts the reads of every round but a batch's first
     */
    record Dependencies(
            NodeContext node,
            Cluster cluster,
            Supplier<Cuts> cuts,
            EventExecutor loop,
            RemainderScans remainders,
            Semaphore fetching,
            SpareMemory rows,
            LongAdder retries) {}

    private final Dependencies dependencies;
    private final LateNodes lateNodes;
    private final ReadBatcher.Batch<PendingRead<S, P>> batch;
    private final ReadRequest<S, P> first;
    private final BaseSnapshot<P> snapshot;
    private final HedgeDelay hedgeDelay;
    private final BatchProgress<P> progress;
    private final Deadline deadline;

    /** The reads without an answer, each with all who asked for it. */
    private final Map<Read<P>, List<PendingRead<S, P>>> unfinished = new LinkedHashMap<>();

    private final Set<String> failedNodes = new HashSet<>();
    private final CompletableFuture<Void> placeFreed = new CompletableFuture<>();
    private @Nullable CompletableFuture<Cuts.Chosen> chosen;
    private int rounds;
    private int fetchPermits;
    private long rowBytes;
    private String lastNode = "";
    private boolean isCompared;
    private boolean hasEnded;

    /** A table that has just been erased fails the first round. */
    private int logsOf(Cut open, BaseSnapshot<P> base) {
        TablePlacement table = dependencies.cluster().state().tables().get(open.tableId());
        return table == null ? base.positions().length : table.definition().partitionCount();
    }

    /** It owns the snapshot. */
    BatchExecution(
            Dependencies dependencies,
            ReadBatcher.Batch<PendingRead<S, P>> batch,
            BaseSnapshot<P> snapshot,
            HedgeDelay hedgeDelay) {
        this.dependencies = dependencies;
        this.lateNodes = dependencies.node().peers().fanout().lateNodes();
        this.batch = batch;
        this.first = batch.reads.getFirst().request;
        this.snapshot = snapshot;
        this.hedgeDelay = hedgeDelay;
        this.progress = new BatchProgress<>(first.open(), snapshot.positions(), logsOf(first.open(), snapshot));
        Map<ReadParameters, List<PendingRead<S, P>>> byParameters = new LinkedHashMap<>();
        long untilMillis = Long.MIN_VALUE;
        for (PendingRead<S, P> read : batch.reads) {
            byParameters
                    .computeIfAbsent(
                            (first.window() == null ? read.request : first).parameters(), _ -> new ArrayList<>(1))
                    .add(read);
            untilMillis = Math.max(untilMillis, read.untilMillis());
        }
        this.deadline = Deadline.afterMillis(Math.min(MAX_MILLIS, untilMillis - Deadline.nowMillis()));
        byParameters.forEach((parameters, callers) -> {
            List<P> splits = snapshot.splitsFor(parameters);
            if (splits == null) {
                callers.forEach(PendingRead::decline);
            } else {
                unfinished.put(progress.add(splits), callers);
            }
        });
    }

    /** Completes, on the scheduler's thread, once another batch may take this one's place. */
    CompletableFuture<Void> start(Map<String, int[]> leaders) {
        guarded(() -> {
            // With a leader known to be late, choosing the cut first saves its followers a second task.
            if (unfinished.isEmpty() || !Collections.disjoint(leaders.keySet(), lateNodes.late())) {
                advance();
            } else {
                new RoundTrip(leaders).send();
            }
        });
        return placeFreed;
    }

    /** Between rounds, answers the reads that are whole and takes the next step for the others. */
    private void advance() {
        Cut cut = progress.cut();
        if (cut != null && !isCompared) {
            isCompared = true;
            CompletableFuture<?> compared = snapshot.compareWith(cut, deadline);
            if (!compared.isDone()) {
                whenDone(compared, (_, _) -> advance());
                return;
            }
        }
        Token token = cut == null ? null : Token.of(List.of(cut));
        unfinished.entrySet().removeIf(read -> settle(read.getKey(), read.getValue(), token));
        declineExpired();
        if (unfinished.isEmpty() || deadline.hasPassed()) {
            end(PendingRead::decline);
        } else if (cut == null) {
            batch.lacksLeader = true;
            unfinished.values().forEach(callers -> callers.forEach(PendingRead::declineWhenExpired));
            whenDone(chooseCut(), this::completeCut);
        } else {
            Runnable next = () -> new RoundTrip(Map.of()).send();
            dependencies
                    .loop()
                    .schedule(() -> guarded(next), RetryBackoff.pauseMillis(rounds - 2), TimeUnit.MILLISECONDS);
        }
    }

    /** Returns whether the read needs no further round. */
    private boolean settle(Read<P> read, List<PendingRead<S, P>> callers, @Nullable Token token) {
        if (read.isDeclined()) {
            callers.forEach(PendingRead::decline);
            return true;
        }
        if (token == null || !read.hasAllSplits()) {
            return false;
        }
        if (read.unread().isEmpty()) {
            answer(callers, token, read.rows());
            return true;
        }
        // A leader may not yet hold rows for which its followers have just vouched.
        if (read.hotAttempts() < (first.source().readsFromFollowers() ? 2 : 1)) {
            return false;
        }
        CompletableFuture<List<ColumnBatch>> rest = dependencies
                .remainders()
                .tryStart(callers.getFirst().request, token.cuts().getFirst(), read.unread(), deadline);
        if (rest != null) {
            callers.forEach(PendingRead::declineWhenExpired);
            rest.thenAcceptAsync(
                            rows -> {
                                read.rows().addAll(rows);
                                answer(callers, token, read.rows());
                            },
                            dependencies.loop())
                    .whenComplete((_, _) -> callers.forEach(PendingRead::decline));
        }
        return rest != null;
    }

    private void answer(List<PendingRead<S, P>> callers, Token cut, List<ColumnBatch> rows) {
        List<ColumnBatch> whole = snapshot.complete(cut.cuts().getFirst(), rows);
        long start = callers.getFirst().windowStart();
        Map<Long, Optional<ReadResult>> byStart = new HashMap<>(2);
        for (PendingRead<S, P> caller : callers) {
            caller.answer.complete(byStart.computeIfAbsent(
                    caller.windowStart(),
                    own -> Optional.ofNullable(whole)
                            .map(all -> own == start ? all : first.source().narrow(caller.request, start, all))
                            .map(some -> new ReadResult(cut, some, lastNode))));
        }
    }

    /** A batch runs until the latest deadline of its reads, and the others leave it at their own. */
    private void declineExpired() {
        long nowMillis = Deadline.nowMillis();
        unfinished.values().removeIf(callers -> {
            callers.stream().filter(caller -> nowMillis > caller.untilMillis()).forEach(PendingRead::decline);
            return callers.stream().allMatch(caller -> caller.answer.isDone());
        });
    }

    /** It asks only for positions, so it also tells a leader that is late from one that has much to read, in {@link LateNodes}. */
    private CompletableFuture<Cuts.Chosen> chooseCut() {
        if (chosen == null || chosen.isCompletedExceptionally()) {
            chosen = dependencies
                    .cuts()
                    .get()
                    .choose(first.open().tableId(), List.of(), List.of(), false, deadline)
                    .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                            deadline.remainingMillis() <= 1 ? QueryErrors.timedOut() : failure));
        }
        return chosen;
    }

    private void completeCut(Cuts.@Nullable Chosen given, @Nullable Throwable failure) {
        if (given != null) {
            batch.lacksLeader = false;
            progress.completeCut(given.cut());
            advance();
            return;
        }
        TidewaterException cause = TidewaterException.from(Objects.requireNonNull(failure));
        switch (cause.code()) {
            case TIMEOUT -> advance();
            // This node is cut off, and its clients should hear that at once.
            case UNAVAILABLE -> end(read -> read.answer.completeExceptionally(cause));
            default -> end(PendingRead::decline);
        }
    }

    /** @param rest settles the reads that have no answer */
    private void end(Consumer<PendingRead<S, P>> rest) {
        if (!hasEnded) {
            hasEnded = true;
            snapshot.close();
            dependencies.rows().giveBack(rowBytes);
            dependencies.fetching().release(fetchPermits);
            unfinished.values().forEach(callers -> callers.forEach(rest));
            placeFreed.complete(null);
        }
    }

    private <T> void whenDone(CompletableFuture<T> future, BiConsumer<@Nullable T, @Nullable Throwable> step) {
        future.whenCompleteAsync((value, failure) -> guarded(() -> step.accept(value, failure)), dependencies.loop());
    }

    /** Every step runs through this, so that no failure can leave the batch's place taken. */
    private void guarded(Runnable step) {
        try {
            if (!hasEnded) {
                step.run();
            }
        } catch (RuntimeException e) {
            LOG.warn("A batch of reads failed, so each is run by itself", e);
            end(PendingRead::decline);
        }
    }

    /** Sends one round's tasks, and waits for them. A node that is only busy is waited for, since asking again would add work. */
    private final class RoundTrip {
        private final long startNanos = System.nanoTime();
        private final Round<P> round;
        private @Nullable Future<?> alarm;

        /** How long the latest response took. */
        private long heardNanos;

        RoundTrip(Map<String, int[]> leaders) {
            Set<String> silent = withFailed(lateNodes.silent());
            round = progress.beginRound(
                    unfinished.keySet(), leaders, this::assignHot, splits -> snapshot.assign(splits, silent));
        }

        private Map<String, PositionRanges> assignHot(PositionRanges hot) {
            if (hot.isEmpty()) {
                return Map.of();
            }
            ClusterState state = dependencies.cluster().state();
            TablePlacement table = state.table(first.open().tableId());
            if (first.source().readsFromFollowers()) {
                return ReplicaSelector.assign(
                        hot, table.assignments(), state.members(), withFailed(lateNodes.late()), 0);
            }
            return ReplicaSelector.assignToLeaders(hot, table.assignments(), withFailed(lateNodes.silent()));
        }

        private Set<String> withFailed(Set<String> nodes) {
            return failedNodes.isEmpty()
                    ? nodes
                    : Stream.concat(nodes.stream(), failedNodes.stream()).collect(Collectors.toSet());
        }

        void send() {
            boolean isFirst = rounds++ == 0;
            if (round.tasks().isEmpty()) {
                advance();
                return;
            }
            dependencies.retries().add(isFirst ? 0 : round.reads().size());
            List<ReadParameters> reads = new ArrayList<>(round.reads().size());
            round.reads()
                    .forEach(read -> reads.add(Objects.requireNonNull(unfinished.get(read))
                            .getFirst()
                            .request
                            .parameters()));
            long roundBytes = Math.min(ROUND_BYTES, dependencies.rows().roomBytes() / 2);
            Request<S> request = new Request<>(
                    first.open().tableId(),
                    first.shape(),
                    snapshot.version(),
                    reads,
                    Math.clamp(roundBytes / round.tasks().size(), LEAST_RESPONSE_BYTES, MOST_RESPONSE_BYTES),
                    deadline.remainingMillis(),
                    round.fetches());
            watchSoon();
            dependencies
                    .node()
                    .peers()
                    .fanout()
                    .ask(first.source().method(), request, round.tasks(), deadline)
                    .forEach((node, response) -> whenDone(response, (given, failure) -> hear(node, given, failure)));
            // Waiting for the store takes no CPU, so other batches may run meanwhile.
            if (round.fetches()
                    && !placeFreed.isDone()
                    && dependencies.fetching().tryAcquire(reads.size())) {
                fetchPermits = reads.size();
                placeFreed.complete(null);
            }
        }

        private void hear(String node, @Nullable Response response, @Nullable Throwable failure) {
            if (response != null) {
                lateNodes.answered(node);
                heardNanos = System.nanoTime() - startNanos;
                long bytes = response.sizeBytes();
                rowBytes += bytes;
                dependencies.rows().take(bytes);
                if (progress.take(round, node, response)) {
                    endIfLast(node);
                }
                return;
            }
            if (!round.awaited().contains(node)) {
                return;
            }
            LOG.debug("A task of a batch failed on node {}", node, failure);
            ErrorCode code =
                    TidewaterException.from(Objects.requireNonNull(failure)).code();
            if (code == ErrorCode.OVERLOADED) {
                end(read ->
                        read.answer.completeExceptionally(QueryErrors.overloaded("A node has too many reads waiting")));
            } else if (code == ErrorCode.TIMEOUT || !code.isTransient()) {
                end(PendingRead::decline);
            } else {
                failedNodes.add(node);
                lateNodes.missed(node, startNanos);
                abandon(node);
            }
        }

        private void abandon(String node) {
            if (progress.abandon(round, node)) {
                endIfLast(node);
            }
        }

        private void endIfLast(String node) {
            if (round.awaited().isEmpty()) {
                Objects.requireNonNull(alarm).cancel(false);
                if (rounds == 1) {
                    hedgeDelay.record(System.nanoTime() - startNanos);
                    snapshot.noteSlowest(node);
                }
                lastNode = rounds == 1 || round.fetches() ? node : lastNode;
                advance();
            }
        }

        private void watchSoon() {
            alarm = dependencies.loop().schedule(() -> guarded(this::watch), hedgeDelay.nanos(), TimeUnit.NANOSECONDS);
        }

        private void watch() {
            watchSoon();
            declineExpired();
            // A node that has not done its own part may be the slow one.
            if (round.awaited().size() > MAX_STRAGGLERS
                    || round.awaited().contains(dependencies.node().nodeId())) {
                return;
            }
            long waitedNanos = System.nanoTime() - startNanos;
            boolean probes = waitedNanos >= TimeUnit.MILLISECONDS.toNanos(PROBE_MILLIS);
            // Among busy nodes every round has its last few, and a cut for each would ask all leaders twice.
            boolean standOut = waitedNanos >= 2 * heardNanos;
            for (String node : round.awaited()) {
                if (probes && dependencies.node().peers().silentMillis(node) >= PROBE_MILLIS) {
                    lateNodes.missed(node, startNanos);
                } else if (standOut && chosen == null && followersCanReplace(node)) {
                    whenDone(chooseCut(), (_, _) -> abandonLateNodes());
                }
            }
            abandonLateNodes();
        }

        /** As in a scan, hot rows are read elsewhere once their node is late, and files only once it is silent. */
        private void abandonLateNodes() {
            for (String node : lateNodes.late()) {
                if (round.awaited().contains(node)
                        && (followersCanReplace(node) || lateNodes.silent().contains(node))) {
                    abandon(node);
                }
            }
        }

        private boolean followersCanReplace(String node) {
            return first.source().readsFromFollowers()
                    && !Objects.requireNonNull(round.tasks().get(node)).hasSplits();
        }
    }
}
