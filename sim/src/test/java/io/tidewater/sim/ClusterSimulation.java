package io.tidewater.sim;

import io.tidewater.core.Cut;
import io.tidewater.log.sim.Calm;
import io.tidewater.log.sim.Faults;
import io.tidewater.log.sim.Scheduler;
import io.tidewater.log.sim.Seeds;
import io.tidewater.log.sim.SimNode;
import io.tidewater.log.sim.SimProducer;
import io.tidewater.log.sim.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** One seeded run of a whole cluster: writes and queries under faults, and then calm. */
public final class ClusterSimulation {
    static final Seeds SEEDS = new Seeds("sim", "ClusterSimulationTest", seed -> new ClusterSimulation(seed).run());

    private static final int FAULT_MILLIS = 10_000;
    private static final int MAX_PARTITIONS = 4;

    private final Scheduler scheduler;
    private final World world;
    private final Calm calm;

    private ClusterSimulation(long seed) {
        scheduler = new Scheduler(seed);
        world = World.random(scheduler, MAX_PARTITIONS, LinkedController::new, CommittedLake::new);
        calm = new Calm(world);
    }

    public static void main(String[] arguments) {
        SEEDS.runFromCommandLine(arguments);
    }

    private long run() {
        CommittedLake lake = (CommittedLake) world.lake;
        world.nodes.forEach(SimNode::start);
        ((LinkedController) world.control).found(calm);

        int maxRows = scheduler.oneOf(List.of(1, 3, 12));
        List<SimProducer> producers = IntStream.range(0, scheduler.between(1, 4))
                .mapToObj(number -> new SimProducer(world, "p" + number, maxRows))
                .toList();
        List<Cut> cuts = new ArrayList<>();
        List<SimReader> readers = List.of(new SimReader(world, cuts), new SimReader(world, cuts));

        boolean plannedOnly = scheduler.chance(0.1);
        Faults faults = new Faults(world, plannedOnly);
        lake.setFaultRate(scheduler.oneOf(List.of(0.0, 0.02, 0.1)));
        scheduler.runFor(FAULT_MILLIS);
        faults.stop();
        lake.setFaultRate(0);

        calm.checkProgress(producers, plannedOnly);
        for (SimReader reader : readers) {
            int before = reader.answeredQueries();
            calm.expect("queries are answered", () -> reader.answeredQueries() > before + 1);
        }
        return scheduler.fingerprint();
    }
}
