package io.tidewater.log.sim;

import java.util.List;
import java.util.stream.IntStream;

/** One seeded run: load under faults, and then calm, in which everything must be written, caught up, sealed and trimmed. */
public final class Simulation {
    static final Seeds SEEDS = new Seeds("log", "SimulationTest", seed -> new Simulation(seed).run());

    private static final int FAULT_MILLIS = 10_000;

    private final Scheduler scheduler;
    private final World world;
    private final ModelController controller;
    private final ModelLake lake;

    private Simulation(long seed) {
        scheduler = new Scheduler(seed);
        world = World.random(scheduler, 3, ModelController::new, ModelLake::new);
        controller = (ModelController) world.control;
        lake = (ModelLake) world.lake;
    }

    public static void main(String[] arguments) {
        SEEDS.runFromCommandLine(arguments);
    }

    private long run() {
        world.nodes.forEach(SimNode::start);
        scheduler.runFor(20);
        controller.createTable(1);
        lake.maxSealBytes = scheduler.oneOf(List.of(20_000, 1 << 20));
        if (scheduler.chance(0.3)) {
            lake.seals = partition -> partition != 0;
        }
        int maxRows = scheduler.oneOf(List.of(3, 40, 200));
        List<SimProducer> producers = IntStream.range(0, scheduler.between(1, 5))
                .mapToObj(number -> new SimProducer(world, "p" + number, maxRows))
                .toList();
        PassingProducers passing = new PassingProducers(world);
        SimReader reader = new SimReader(world);
        reader.keepAsking(scheduler.oneOf(List.of(10, 50, 300)));
        boolean plannedOnly = scheduler.chance(0.1);
        Faults faults = new Faults(world, plannedOnly);
        scheduler.runFor(FAULT_MILLIS);
        faults.stop();
        reader.stop();
        lake.seals = _ -> true;
        lake.maxSealBytes = Integer.MAX_VALUE;
        passing.stopped = true;
        new Calm(world).checkProgress(producers, plannedOnly, passing.stateBytes());
        passing.checkNoneIsForgotten();
        return scheduler.fingerprint();
    }
}
