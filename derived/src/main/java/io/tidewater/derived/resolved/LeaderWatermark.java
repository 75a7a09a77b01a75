package io.tidewater.derived.resolved;

import io.tidewater.core.Deadline;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.node.StageSettings;
import io.tidewater.derived.node.StageThreads;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.stage.DerivedStages;
import io.tidewater.spi.task.Task;
import java.util.Arrays;

/**
 * One node's figures for the stage {@code resolved} of one table. While it leads rows beyond them, it keeps asking the resolver, which
 * also keeps that stepping. Any thread may call.
 */
final class LeaderWatermark implements AutoCloseable {
    private static final long CALL_MILLIS = 2_000;

    private final long tableId;
    private final StageDependencies parts;
    private final Runnable announce;
    private final long stepMillis;
    private final Task asking;
    private volatile DerivedStages.Progress known;

    LeaderWatermark(
            long tableId, int partitionCount, StageDependencies parts, StageThreads workers, Runnable announce) {
        this.tableId = tableId;
        this.parts = parts;
        this.announce = announce;
        known = new DerivedStages.Progress(new long[partitionCount], "");
        stepMillis = parts.node().settings().get(StageSettings.STEP);
        asking = parts.node()
                .background()
                .task("Following the resolver", tableId, workers.waiting, this::ask)
                .atMostEvery(stepMillis);
    }

    void wake() {
        asking.wake();
    }

    /** A position of an earlier epoch may be that of a lost row, so it is left out. */
    DerivedStages.Progress progress() {
        DerivedStages.Progress last = known;
        long[] led = parts.hotTier().ledPositions(tableId);
        long[] proved = new long[last.positions().length];
        Arrays.setAll(
                proved,
                partition -> partition < led.length
                                && Position.epoch(led[partition]) == Position.epoch(last.positions()[partition])
                        ? Math.min(led[partition], last.positions()[partition])
                        : Position.NONE);
        return new DerivedStages.Progress(proved, last.reason());
    }

    private long ask() {
        TablePlacement table = parts.cluster().state().findLiveTable(tableId).orElse(null);
        if (table == null
                || PositionRanges.upTo(parts.hotTier().ledPositions(tableId)).liesWithin(known.positions())) {
            return Task.SLEEP;
        }
        DerivedStages.Progress told;
        try {
            told = Deadline.awaitWithoutLimit(parts.node()
                    .peers()
                    .call(
                            table.committer(),
                            ResolverProtocol.PROGRESS,
                            ResolverService.idOf(table.definition()),
                            CALL_MILLIS));
        } catch (TidewaterException e) {
            told = new DerivedStages.Progress(new long[0], e.problem().message());
        }
        long[] before = known.positions();
        long[] reached = Arrays.copyOf(told.positions(), before.length);
        Arrays.setAll(reached, partition -> Math.max(reached[partition], before[partition]));
        known = new DerivedStages.Progress(reached, told.reason());
        if (!Arrays.equals(reached, before)) {
            announce.run();
        }
        return stepMillis;
    }

    @Override
    public void close() {
        asking.close();
    }
}
