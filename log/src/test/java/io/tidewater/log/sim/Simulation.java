package io.tidewater.log.sim;

import static io.tidewater.log.sim.World.TABLE;

import io.tidewater.core.Position;
import io.tidewater.log.protocol.Limits;
import io.tidewater.log.sim.Promises.Invariant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** One seeded run: load under faults, and then calm, in which everything must be written, caught up, sealed and trimmed. */
public final class Simulation {
    private static final int FAULT_MILLIS = 10_000;
    private static final int CALM_MILLIS = 30_000;

    private final Scheduler scheduler;
    private final World world;
    private final ModelController controller;
    private final ModelLake lake;

    private Simulation(long seed) {
        scheduler = new Scheduler(seed);
        Limits limits = new Limits(
                scheduler.oneOf(List.of(32L << 10, 1L << 20)),
                100_000,
                100,
                scheduler.oneOf(List.of(8L << 10, 1L << 20)),
                scheduler.oneOf(List.of(0L, 16L << 10)),
                1 << 20,
                scheduler.oneOf(List.of(1 << 10, 8 << 10)),
                100,
                scheduler.oneOf(List.of(64, 256 << 10)),
                scheduler.oneOf(List.of(2_000L, Position.ROLLOVER_INDEX)));
        world = new World(
                scheduler,
                scheduler.between(3, 5),
                scheduler.between(1, 3),
                limits,
                ModelController::new,
                ModelLake::new);
        controller = (ModelController) world.control;
        lake = (ModelLake) world.lake;
    }

    /** Runs a number of seeds (the second argument) from a first one, and stops at the first failure. */
    public static void main(String[] arguments) {
        long first = Long.parseLong(arguments[0]);
        long end = first + Long.parseLong(arguments[1]);
        AtomicLong next = new AtomicLong(first);
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .forEach(_ -> {
                    for (long seed = next.getAndIncrement(); seed < end; seed = next.getAndIncrement()) {
                        try {
                            run(seed);
                        } catch (AssertionError e) {
                            System.out.println("seed " + seed + ": " + e.getMessage());
                            System.exit(1);
                        }
                    }
                });
        System.out.println("No violation in " + arguments[1] + " seeds");
    }

    /** Returns the run's fingerprint, or throws an error that says how to replay it. */
    public static long run(long seed) {
        try {
            return new Simulation(seed).run();
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(
                    "%s%nReplay: ./mvnw -Dquick -pl log -am test -Dtest=SimulationTest -Dsim.first=%d -Dsim.seeds=1 -Dsim.trace=true"
                            .formatted(e, seed),
                    e);
        }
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
        boolean plannedOnly = scheduler.chance(0.1);
        Faults faults = new Faults(world, controller, lake, plannedOnly);
        scheduler.runFor(FAULT_MILLIS);
        faults.stop();
        lake.seals = _ -> true;
        lake.maxSealBytes = Integer.MAX_VALUE;
        checkProgress(producers);
        Invariant.ACKNOWLEDGED_ROWS_ARE_KEPT.require(
                !plannedOnly || producers.stream().allMatch(producer -> producer.lostTokens() == 0),
                () -> "A planned move lost accepted rows");
        return scheduler.fingerprint();
    }

    private void checkProgress(List<SimProducer> producers) {
        for (SimProducer producer : producers) {
            int before = producer.writtenBatches();
            expect("writes go on", () -> producer.writtenBatches() > before + 3);
            producer.stopped = true;
        }
        expect("every write is settled", () -> producers.stream().allMatch(SimProducer::isSettled));
        expect("every replica counts", () -> world.nodes.stream().allMatch(SimNode::isCaughtUp));
        expect(
                "all is durable",
                () -> lake.durable(TABLE).stream()
                        .allMatch(state -> state.to().position() == world.promises.replicated(state.partition())));
        long allowedBytes = world.limits.windowBytes() + 3L * world.limits.segmentBytes() + (24 << 10);
        expect(
                "every log is trimmed",
                () -> world.nodes.stream()
                        .allMatch(node -> node.isUp()
                                && node.log().load().backlogBytes() == 0
                                && node.log().load().diskBytes() <= allowedBytes));
    }

    private void expect(String what, BooleanSupplier condition) {
        Invariant.PROGRESS_RESUMES.require(scheduler.runUntil(condition, CALM_MILLIS), () -> "Not so: " + what);
    }
}
