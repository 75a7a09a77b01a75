package io.tidewater.cuts;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.wire.Empty;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.log.LedPartition;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.stage.DerivedStages;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Waits on the partitions that this node leads. They are woken by the stages' own progress, never by polling. */
final class LeaderWaits {
    /** With its call, its timer and its place in the log. */
    private static final int WAIT_BYTES = 1 << 10;

    private static final long MARK_BYTES = 40;
    private static final long REFRESH_MILLIS = 1_000;

    private record Waiter(List<Token.Mark> marks, Stage stage, Deadline deadline, CompletableFuture<Empty> done) {}

    private record Watcher(CompletableFuture<Empty> done) {}

    private static final class TableWaits {
        final Set<Waiter> waiters = Collections.newSetFromMap(Collections.synchronizedMap(new IdentityHashMap<>()));
        final Set<Watcher> watchers = ConcurrentHashMap.newKeySet();
        final AtomicBoolean wakeIsDue = new AtomicBoolean();
        final AtomicBoolean stagesAdvanced = new AtomicBoolean();
        final AtomicLong changeCount = new AtomicLong();
    }

    private final String nodeId;
    private final Cluster cluster;
    private final StageSources sources;
    private final Executor waker;
    private final HeapBudget memory;
    private final Map<Long, TableWaits> tables = new ConcurrentHashMap<>();
    private final AtomicInteger waiting = new AtomicInteger();

    LeaderWaits(String nodeId, Cluster cluster, StageSources sources, Executor waker, HeapBudget memory) {
        this.memory = memory;
        this.nodeId = nodeId;
        this.cluster = cluster;
        this.sources = sources;
        this.waker = waker;
        sources.hotTier().onProgress(tableId -> changed(tableId, false));
        sources.catalog().onVersion(tableId -> changed(tableId, true));
        sources.derived().onProgress(tableId -> changed(tableId, true));
        cluster.subscribe(_ -> tables.keySet().forEach(tableId -> changed(tableId, true)));
    }

    int waiting() {
        return waiting.get();
    }

    /** Completes when the stage has passed the marks, and this node still leads their partitions. */
    CompletableFuture<Empty> await(long tableId, List<Token.Mark> marks, Stage stage, Deadline deadline) {
        if (marks.isEmpty() || (stage.isInLog() && areReplicated(tableId, marks))) {
            return CompletableFuture.completedFuture(Empty.VALUE);
        }
        CompletableFuture<Empty> done = admit(marks.size(), deadline);
        if (done.isDone()) {
            return done;
        }
        // The log checks each mark against its epoch's end before any figure is compared with it.
        Level level = stage.equals(Stage.ACCEPTED) ? Level.ACCEPTED : Level.REPLICATED;
        requireIssued(tableId, marks, deadline)
                .thenCompose(_ -> sources.logs().await(marks, level, deadline))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        done.completeExceptionally(failure);
                    } else if (stage.isInLog()) {
                        done.complete(Empty.VALUE);
                    } else {
                        enlist(tableId, new Waiter(marks, stage, deadline, done));
                    }
                });
        return done;
    }

    /** The same for the partitions that it serves now, so that one without a quorum does not fail the others. It gives the rest. */
    CompletableFuture<List<Token.Mark>> awaitServed(
            long tableId, List<Token.Mark> marks, Stage stage, Deadline deadline) {
        long[] proved = marks.size() < 2
                ? new long[0]
                : sources.logs().provePositions(tableId).getNow(new long[0]);
        Map<Boolean, List<Token.Mark>> byServed = marks.stream()
                .collect(Collectors.partitioningBy(
                        mark -> mark.partition() < proved.length && proved[mark.partition()] >= 0));
        List<Token.Mark> served = byServed.getOrDefault(true, List.of());
        return served.isEmpty()
                ? await(tableId, marks, stage, deadline).thenApply(_ -> List.of())
                : await(tableId, served, stage, deadline).thenApply(_ -> byServed.getOrDefault(false, List.of()));
    }

    /**
     * A later epoch than this node knows is usually a new leader's. If the controller has not issued it either, it is from
     * another restore of the same backup.
     */
    private CompletableFuture<Void> requireIssued(long tableId, List<Token.Mark> marks, Deadline deadline) {
        if (unissued(cluster.state(), tableId, marks).isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return cluster.refresh(deadline.atMostMillis(REFRESH_MILLIS)).handle((fresh, failure) -> {
            if (failure != null) {
                throw notLeader();
            }
            unissued(fresh, tableId, marks).ifPresent(mark -> {
                throw new TidewaterException(
                        ErrorCode.POSITION_LOST,
                        "Position %s of partition %s is lost: it is not in the backup that this cluster was restored from"
                                .formatted(Position.describe(mark.position()), mark.partition()));
            });
            return null;
        });
    }

    private static Optional<Token.Mark> unissued(ClusterState state, long tableId, List<Token.Mark> marks) {
        TablePlacement table = state.tables().get(tableId);
        return table == null
                ? Optional.empty()
                : marks.stream()
                        .filter(mark -> Position.epoch(mark.position())
                                > table.assignments().get(mark.partition()).epoch())
                        .findFirst();
    }

    /** Only the log's thread knows whether a mark of an earlier epoch survived. */
    private boolean areReplicated(long tableId, List<Token.Mark> marks) {
        long[] proved = sources.logs().provePositions(tableId).getNow(new long[0]);
        return marks.stream()
                .allMatch(mark -> mark.partition() < proved.length
                        && mark.position() <= proved[mark.partition()]
                        && Position.epoch(mark.position()) == Position.epoch(proved[mark.partition()]));
    }

    long changeCount(long tableId) {
        return of(tableId).changeCount.get();
    }

    CompletableFuture<Empty> awaitChange(long tableId, long seenChangeCount, Deadline deadline) {
        TableWaits table = of(tableId);
        CompletableFuture<Empty> done = admit(0, deadline);
        Watcher watcher = new Watcher(done);
        table.watchers.add(watcher);
        done.whenComplete((_, _) -> table.watchers.remove(watcher));
        if (table.changeCount.get() != seenChangeCount) {
            done.complete(Empty.VALUE);
        }
        return done;
    }

    private CompletableFuture<Empty> admit(int marks, Deadline deadline) {
        CompletableFuture<Empty> done = memory.during(WAIT_BYTES + MARK_BYTES * marks, CompletableFuture::new);
        waiting.incrementAndGet();
        done.orTimeout(deadline.remainingMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((_, _) -> waiting.decrementAndGet());
        return done;
    }

    private void enlist(long tableId, Waiter waiter) {
        TableWaits table = of(tableId);
        table.waiters.add(waiter);
        waiter.done().whenComplete((_, _) -> table.waiters.remove(waiter));
        if (waiter.stage().isInCatalog()) {
            DerivedStages.Progress durable = sources.progress(tableId, Stage.DURABLE);
            for (Token.Mark mark : waiter.marks()) {
                if (durable == null || durable.positions()[mark.partition()] < mark.position()) {
                    sources.catalog().sealNow(tableId, mark.partition());
                }
            }
            if (!hasPassed(sources.progress(tableId, Stage.DURABLE), waiter)) {
                return; // The version that passes it will wake it.
            }
        }
        table.stagesAdvanced.set(true);
        scheduleWake(tableId, table);
    }

    private void changed(long tableId, boolean beyondLog) {
        TableWaits table = tables.get(tableId);
        if (table == null) {
            return;
        }
        table.changeCount.incrementAndGet();
        if (beyondLog) {
            table.stagesAdvanced.set(true);
        }
        if (beyondLog || !table.watchers.isEmpty()) {
            scheduleWake(tableId, table);
        }
    }

    private void scheduleWake(long tableId, TableWaits table) {
        if (!table.wakeIsDue.getAndSet(true)) {
            waker.execute(() -> wake(tableId, table));
        }
    }

    private void wake(long tableId, TableWaits table) {
        table.wakeIsDue.set(false);
        table.watchers.forEach(watcher -> watcher.done().complete(Empty.VALUE));
        if (!table.stagesAdvanced.getAndSet(false)) {
            return;
        }
        TablePlacement placement = cluster.state().tables().get(tableId);
        if (placement == null) {
            tables.remove(tableId);
        }
        Map<Stage, DerivedStages.@Nullable Progress> figures = new HashMap<>();
        List<Stage> stages = placement == null ? List.of() : Stage.allOf(placement.definition());
        stages.forEach(stage -> figures.put(stage, stage.isInLog() ? null : sources.progress(tableId, stage)));
        List<Waiter> passed = new ArrayList<>();
        for (Waiter waiter : table.waiters.toArray(new Waiter[0])) {
            if (placement == null
                    || !figures.containsKey(waiter.stage())
                    || waiter.marks().stream()
                            .anyMatch(
                                    mark -> !placement.leader(mark.partition()).equals(nodeId))) {
                waiter.done().completeExceptionally(notLeader());
            } else if (hasPassed(figures.get(waiter.stage()), waiter)) {
                table.waiters.remove(waiter);
                passed.add(waiter);
            }
        }
        if (!passed.isEmpty()) {
            sources.logs()
                    .prove(tableId)
                    .whenCompleteAsync((led, failure) -> release(passed, failure == null ? led : List.of()), waker);
        }
    }

    /** Only a proven leader says yes, so that no watermark given out later lies below a wait that has returned. */
    private void release(List<Waiter> passed, List<LedPartition> led) {
        BitSet proved = new BitSet();
        led.forEach(partition -> proved.set(partition.partition()));
        for (Waiter waiter : passed) {
            if (!waiter.marks().stream().allMatch(mark -> proved.get(mark.partition()))) {
                waiter.done().completeExceptionally(notLeader());
            } else if (waiter.stage().isInCatalog()) {
                // The next leader must know it as well, with or without the store.
                sources.logs()
                        .await(waiter.marks(), Level.DURABLE, waiter.deadline())
                        .whenComplete((_, failure) -> {
                            if (failure == null) {
                                waiter.done().complete(Empty.VALUE);
                            } else {
                                waiter.done().completeExceptionally(failure);
                            }
                        });
            } else {
                waiter.done().complete(Empty.VALUE);
            }
        }
    }

    private static boolean hasPassed(DerivedStages.@Nullable Progress progress, Waiter waiter) {
        return progress != null
                && waiter.marks().stream().allMatch(mark -> progress.positions()[mark.partition()] >= mark.position());
    }

    private TidewaterException notLeader() {
        return new TidewaterException(
                ErrorCode.NOT_LEADER, "Node %s no longer publishes that stage of the partition".formatted(nodeId));
    }

    private TableWaits of(long tableId) {
        return tables.computeIfAbsent(tableId, _ -> new TableWaits());
    }
}
