package io.tidewater.sim;

import static io.tidewater.log.sim.World.TABLE;

import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.testing.Row;
import io.tidewater.log.protocol.LogNode;
import io.tidewater.log.sim.Requests;
import io.tidewater.log.sim.Scheduler;
import io.tidewater.log.sim.SimNode;
import io.tidewater.log.sim.World;
import io.tidewater.scan.coordinator.PlannedScan;
import io.tidewater.scan.coordinator.ScanProgress;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.log.HotRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Makes the moves that the real {@link ScanProgress} asks for. A scan that fails is run again, as its client would. */
final class SimScan {
    private static final long CACHE_BYTES = 32 << 10;
    private static final long TIMEOUT_MILLIS = 30_000;
    private static final long RETRY_MILLIS = 100;

    record HotPart(PositionRanges covered, List<Row> rows) {
        static HotPart of(LogNode log, PositionRanges wanted, CommittedLake lake) {
            try (HotRows hot = log.reader().pin(TABLE, wanted, Long.MAX_VALUE)) {
                return new HotPart(hot.covered(), lake.rowsOf(hot));
            }
        }
    }

    private final World world;
    private final Scheduler scheduler;
    private final LinkedController controller;
    private final CommittedLake lake;
    private final SimNode coordinator;
    private final Cut cut;
    private final PositionRanges only;
    private final Consumer<List<Row>> done;
    private final List<Row> rows = new ArrayList<>();
    private ScanProgress progress;
    private int openTasks;

    SimScan(World world, SimNode coordinator, Cut cut, PositionRanges only, Consumer<List<Row>> done) {
        this.world = world;
        this.scheduler = world.scheduler;
        this.controller = (LinkedController) world.control;
        this.lake = (CommittedLake) world.lake;
        this.coordinator = coordinator;
        this.cut = cut;
        this.only = only;
        this.done = done;
    }

    void start() {
        rows.clear();
        progress = PlannedScan.progressOf(cut, only, scheduler.now() + TIMEOUT_MILLIS);
        advance();
    }

    private void advance() {
        orStartAgain(() -> {
            ScanProgress.Move move = progress.next(null, scheduler.now());
            if (move == null) {
                done.accept(rows);
            } else {
                scheduler.after(
                        move instanceof ScanProgress.ReadRound round ? round.pauseMillis() : 0, () -> make(move));
            }
        });
    }

    private void orStartAgain(Runnable step) {
        try {
            step.run();
        } catch (TidewaterException e) {
            if (!e.code().isTransient()) {
                throw e;
            }
            scheduler.after(RETRY_MILLIS, this::start);
        }
    }

    private void make(ScanProgress.Move move) {
        ClusterState state = controller.stateOn(coordinator);
        Root known = lake.knownOn(coordinator);
        if (state == null || known == null) {
            scheduler.after(RETRY_MILLIS, () -> make(move));
            return;
        }
        switch (move) {
            case ScanProgress.ReadHot(int attempt) ->
                runTasks(PlannedScan.assignHot(progress.unread(), state, attempt), 0, () -> {}, this::advance);
            case ScanProgress.ReadRound(int attempt, boolean current, long _) ->
                orStartAgain(() -> readRound(current && !lake.isDown() ? lake.table.head() : known, state, attempt));
            // The simulated catalog remembers no older version.
            case ScanProgress.ReadOlder _ -> advance();
        }
    }

    private void readRound(Root version, ClusterState state, int attempt) {
        PlannedScan.Round round = PlannedScan.begin(progress, version.version(), version.boundary(), state, attempt);
        scheduler.trace("scan", coordinator.id(), version.version(), round);
        lake.pins.add(version);
        int rowsBefore = rows.size();
        boolean[] lostFiles = {false};
        Runnable readCold = () -> {
            lostFiles[0] = !round.cold().isEmpty() && lake.isDown();
            if (!round.cold().isEmpty() && !lake.isDown()) {
                readFiles(version, round, state);
            }
        };
        // Sometimes so late that the files have been merged, and would have been deleted but for the pin.
        runTasks(round.hot(), scheduler.between(1, scheduler.chance(0.1) ? 1_500 : 10), readCold, () -> {
            lake.pins.remove(version);
            if (lostFiles[0]) {
                rows.subList(rowsBefore, rows.size()).clear();
                progress.abandonRound(new TidewaterException(ErrorCode.UNAVAILABLE, "The store is down"));
            } else {
                progress.finishRound();
            }
            advance();
        });
    }

    private void runTasks(Map<String, PositionRanges> hot, long coldMillis, Runnable readCold, Runnable then) {
        openTasks = hot.size() + 1;
        Runnable taskEnded = () -> {
            if (--openTasks == 0) {
                then.run();
            }
        };
        hot.forEach((nodeId, ranges) -> readHot(world.node(nodeId), ranges, taskEnded));
        scheduler.after(coldMillis, () -> {
            readCold.run();
            taskEnded.run();
        });
    }

    private void readHot(SimNode node, PositionRanges ranges, Runnable ended) {
        // Sometimes so late that the rows have been trimmed.
        scheduler.after(
                scheduler.chance(0.1) ? scheduler.between(1, 1_500) : 0,
                () -> new Requests(world).ask(node, log -> HotPart.of(log, ranges, lake), reply -> {
                    if (reply.problem() == null) {
                        rows.addAll(reply.value().rows());
                        progress.coverHot(List.of(reply.value().covered()));
                    }
                    ended.run();
                }));
    }

    private void readFiles(Root version, PlannedScan.Round round, ClusterState state) {
        PositionRanges filter = round.fileFilter();
        for (List<DataFile> task :
                PlannedScan.tasks(lake.files(version, round.skippedThrough()), state, coordinator.id(), CACHE_BYTES)) {
            task.stream()
                    .flatMap(file -> lake.table.read(file.key()).stream())
                    .filter(row -> filter == null || filter.contains(row.partition(), row.position()))
                    .forEach(rows::add);
        }
    }
}
