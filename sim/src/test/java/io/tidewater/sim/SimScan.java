package io.tidewater.sim;

import static io.tidewater.log.sim.World.TABLE;

import io.tidewater.core.PositionRanges;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.testing.Row;
import io.tidewater.log.sim.Requests;
import io.tidewater.log.sim.Scheduler;
import io.tidewater.log.sim.SimNode;
import io.tidewater.log.sim.World;
import io.tidewater.scan.coordinator.PlannedScan;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.log.HotRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads a cut in rounds, each at the version that the coordinator knows by then, until the planner has nothing left. */
final class SimScan {
    private static final long CACHE_BYTES = 32 << 10;

    private record HotPart(PositionRanges covered, List<Row> rows) {}

    private final World world;
    private final Scheduler scheduler;
    private final LinkedController controller;
    private final CommittedLake lake;
    private final SimNode coordinator;
    private final PlannedScan plan;
    private final Consumer<List<Row>> done;
    private final List<Row> rows = new ArrayList<>();
    private int attempt;
    private int openTasks;

    SimScan(World world, SimNode coordinator, PlannedScan plan, Consumer<List<Row>> done) {
        this.world = world;
        this.scheduler = world.scheduler;
        this.controller = (LinkedController) world.control;
        this.lake = (CommittedLake) world.lake;
        this.coordinator = coordinator;
        this.plan = plan;
        this.done = done;
    }

    void startRound() {
        if (plan.isWhole()) {
            done.accept(rows);
            return;
        }
        ClusterState state = controller.stateOn(coordinator);
        Root known = lake.knownOn(coordinator);
        if (state == null || known == null) {
            scheduler.after(100, this::startRound);
            return;
        }
        Root version = attempt >= 2 && !lake.isDown() ? lake.table.head() : known;
        PlannedScan.Round round = plan.plan(version.boundary(), state, attempt++);
        scheduler.trace("scan", coordinator.id(), version.version(), round);
        lake.pins.add(version);
        openTasks = round.hot().size() + 1;
        Runnable taskEnded = () -> {
            if (--openTasks == 0) {
                lake.pins.remove(version);
                scheduler.after(Math.min(200, 10L * attempt), this::startRound);
            }
        };
        round.hot().forEach((nodeId, ranges) -> readHot(world.node(nodeId), ranges, taskEnded));
        // Sometimes so late that the files have been merged, and would have been deleted but for the pin.
        scheduler.after(scheduler.between(1, scheduler.chance(0.1) ? 1_500 : 10), () -> {
            if (!round.cold().isEmpty() && !lake.isDown()) {
                readFiles(version, round, state);
            }
            taskEnded.run();
        });
    }

    private void readHot(SimNode node, PositionRanges ranges, Runnable ended) {
        // Sometimes so late that the rows have been trimmed.
        scheduler.after(
                scheduler.chance(0.1) ? scheduler.between(1, 1_500) : 0,
                () -> new Requests(world)
                        .ask(
                                node,
                                log -> {
                                    try (HotRows hot = log.reader().pin(TABLE, ranges, Long.MAX_VALUE)) {
                                        return new HotPart(hot.covered(), lake.rowsOf(hot));
                                    }
                                },
                                reply -> {
                                    if (reply.problem() == null) {
                                        rows.addAll(reply.value().rows());
                                        plan.cover(reply.value().covered());
                                    }
                                    ended.run();
                                }));
    }

    private void readFiles(Root version, PlannedScan.Round round, ClusterState state) {
        PositionRanges filter = round.fileFilter();
        for (List<DataFile> task :
                plan.tasks(lake.files(version, round.skippedThrough()), state, coordinator.id(), CACHE_BYTES)) {
            task.stream()
                    .flatMap(file -> lake.table.read(file.key()).stream())
                    .filter(row -> filter == null || filter.contains(row.partition(), row.position()))
                    .forEach(rows::add);
        }
        plan.cover(round.cold());
    }
}
