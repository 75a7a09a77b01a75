package io.tidewater.log.sim;

import io.tidewater.core.Position;
import io.tidewater.log.protocol.LogLimits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The logs fill all disks while nothing is sealed. Nobody frees space afterwards, so they have to make their own room. */
class FullDiskSimulationTest {
    private static final Seeds SEEDS = new Seeds("log", "FullDiskSimulationTest", FullDiskSimulationTest::run);
    private static final int SEGMENT_BYTES = 32 << 10;
    private static final long PURGED_TABLE = 99;

    @Test
    void logsThatHaveFilledTheirDisksDrainAfterRestartsAndScrubs() {
        SEEDS.runFromProperties(60);
    }

    private static long run(long seed) {
        Scheduler scheduler = new Scheduler(seed);
        LogLimits limits = new LogLimits(
                1 << 20,
                100_000,
                scheduler.oneOf(List.of(0, 100)),
                1 << 20,
                1 << 20,
                scheduler.oneOf(List.of(0, 1 << 20)),
                1 << 20,
                SEGMENT_BYTES,
                100,
                256 << 10,
                Position.ROLLOVER_INDEX);
        World world = new World(scheduler, 3, scheduler.between(1, 3), limits, ModelController::new, ModelLake::new);
        ModelLake lake = (ModelLake) world.lake;
        long capacityBytes = scheduler.between(4 * SEGMENT_BYTES, 10 * SEGMENT_BYTES);
        world.nodes.forEach(node -> node.disk.capacityBytes = capacityBytes);
        world.nodes.forEach(SimNode::start);
        scheduler.runFor(20);
        ((ModelController) world.control).createTable(1);
        scheduler.runFor(1_000);

        lake.down = scheduler.chance(0.5);
        lake.seals = _ -> false;
        List<SimProducer> producers = IntStream.range(0, scheduler.between(1, 4))
                .mapToObj(number -> new SimProducer(world, "p" + number, 200))
                .toList();
        for (int faults = scheduler.between(1, 12); faults > 0; faults--) {
            scheduler.runFor(scheduler.between(50, 1_500));
            switch (scheduler.between(0, 3)) {
                case 0 -> world.nodes.forEach(node -> restart(node, scheduler.chance(0.5)));
                case 1 -> restart(scheduler.oneOf(world.nodes), scheduler.chance(0.5));
                case 2 -> world.control.moveLeader(scheduler.between(0, world.partitions - 1));
                default -> world.nodes.forEach(FullDiskSimulationTest::scrub);
            }
        }
        scheduler.runFor(1_000);

        lake.down = false;
        lake.seals = _ -> true;
        new Calm(world).checkProgress(producers, false);
        return scheduler.fingerprint();
    }

    private static void restart(SimNode node, boolean losesPower) {
        node.kill();
        if (losesPower) {
            node.disk.losePower();
        }
        node.start();
    }

    private static void scrub(SimNode node) {
        node.step(log -> log.deleteFilesThrough(log.retireFiles(PURGED_TABLE, List.of())));
    }
}
