package io.tidewater.cuts;

import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.protocol.Laggard;
import io.tidewater.core.protocol.Watermarks;
import io.tidewater.core.wire.Empty;
import io.tidewater.cuts.route.LeaderRound;
import io.tidewater.cuts.route.LeaderRouter;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.node.Fanout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Gathers one {@link TableProgress} from the leaders. It answers even while some of them do not. */
final class ProgressCollector {
    /** How long to wait for a partition that answered last time. It covers a failover or a new table's start. */
    private static final long PATIENCE_MILLIS = 1_000;

    /** While most leaders are alive and have not answered, the cluster is busy, and figures without them would say nothing. */
    private static final long BUSY_PATIENCE_MILLIS = 10_000;

    private final List<CompletableFuture<?>> calls = new ArrayList<>();
    private final TablePlacement table;
    private final StartRecords starts;
    private final Map<Stage, TableProgress.OfStage> stages = new LinkedHashMap<>();
    private final Map<String, Long> changeCounts = new HashMap<>();
    private final BitSet answered = new BitSet();
    private int schemaVersion;
    private boolean finished;

    private ProgressCollector(TablePlacement table, StartRecords starts) {
        this.starts = starts;
        this.table = table;
        this.schemaVersion = table.definition().schema().version();
        int count = table.definition().partitionCount();
        for (Stage stage : Stage.allOf(table.definition())) {
            long[] positions = new long[count];
            Arrays.fill(positions, Watermarks.UNPROVEN);
            stages.put(stage, new TableProgress.OfStage(stage, positions, new int[count], new String[count]));
        }
    }

    static CompletableFuture<TableProgress> collect(
            Fanout fanout,
            LeaderRouter router,
            TablePlacement table,
            TableCutState memory,
            FloorsInForce floors,
            StartRecords starts,
            Deadline deadline) {
        ProgressCollector collector = new ProgressCollector(table, starts);
        long tableId = table.definition().id();
        CompletableFuture<Floors> inForce =
                floors.orLastKnown(table.definition(), deadline.atMostMillis(PATIENCE_MILLIS));
        long callMillis = Math.clamp(deadline.remainingMillis() / 2, PATIENCE_MILLIS, BUSY_PATIENCE_MILLIS);
        Deadline busyPatience = deadline.atMostMillis(callMillis);
        return memory.silentPartitions
                .ask(
                        router,
                        tableId,
                        memory.allPartitions,
                        deadline.atMostMillis(PATIENCE_MILLIS),
                        asked -> LeaderRound.each(
                                fanout.ask(
                                        StageProtocol.FIGURES,
                                        tableId,
                                        LeaderRound.each(asked, (_, _) -> Empty.VALUE),
                                        Deadline.afterMillis(callMillis)),
                                (nodeId, answer) -> collector.watch(answer.thenApply(figures ->
                                        collector.take(nodeId, figures, asked.getOrDefault(nodeId, List.of()))))))
                .thenCompose(_ -> collector.awaitBusyLeaders(busyPatience))
                .thenCombine(inForce, (_, known) -> collector.finish(memory.silentPartitions, known));
    }

    private synchronized <T> CompletableFuture<T> watch(CompletableFuture<T> call) {
        calls.add(call);
        return call;
    }

    /** The fan-out fails a call to a node that shows no sign of life, so only busy ones are awaited for long. */
    private synchronized CompletableFuture<?> awaitBusyLeaders(Deadline patience) {
        calls.removeIf(CompletableFuture::isDone);
        if (calls.isEmpty() || patience.hasPassed() || calls.size() <= changeCounts.size()) {
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> true)
                .completeOnTimeout(false, patience.remainingMillis(), TimeUnit.MILLISECONDS);
    }

    private synchronized List<Integer> take(String nodeId, StageProtocol.Figures figures, List<Integer> asked) {
        BitSet given = new BitSet();
        Arrays.stream(figures.partitions()).forEach(given::set);
        if (!finished) {
            changeCounts.put(nodeId, figures.changeCount());
            schemaVersion = Math.max(schemaVersion, figures.schemaVersion());
            for (StageProtocol.StageFigures from : figures.stages()) {
                starts.learn(table.definition().id(), figures.partitions(), from.positions(), from.lastRows());
                TableProgress.OfStage to = stages.get(from.stage());
                for (int index = 0; to != null && index < figures.partitions().length; index++) {
                    int partition = figures.partitions()[index];
                    to.positions()[partition] = from.positions()[index];
                    to.lagMillis()[partition] = from.lagMillis()[index];
                    to.reasons()[partition] = from.reason();
                }
            }
            answered.or(given);
        }
        return asked.stream().filter(partition -> !given.get(partition)).toList();
    }

    private synchronized TableProgress finish(SilentPartitions silentPartitions, Floors floors) {
        finished = true;
        for (int partition = answered.nextClearBit(0);
                partition < table.definition().partitionCount();
                partition = answered.nextClearBit(partition + 1)) {
            Laggard laggard = silentPartitions.laggard(table, partition);
            for (TableProgress.OfStage stage : stages.values()) {
                stage.lagMillis()[partition] = (int) Math.min(laggard.lagMillis(), Integer.MAX_VALUE);
                stage.reasons()[partition] = laggard.reason();
            }
        }
        return new TableProgress(table, List.copyOf(stages.values()), schemaVersion, floors, Map.copyOf(changeCounts));
    }
}
