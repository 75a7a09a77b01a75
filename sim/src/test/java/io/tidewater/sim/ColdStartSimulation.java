package io.tidewater.sim;

import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControlState;
import io.tidewater.core.Position;
import io.tidewater.log.protocol.LogLimits;
import io.tidewater.log.sim.Calm;
import io.tidewater.log.sim.Scheduler;
import io.tidewater.log.sim.Seeds;
import io.tidewater.log.sim.SimNode;
import io.tidewater.log.sim.SimProducer;
import io.tidewater.log.sim.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One seeded run in which nodes join, replicas move and keys are revoked, with or without the store, and the voters keep restarting on
 * disks from any earlier moment. An operator vouches only for disks that are current.
 */
public final class ColdStartSimulation {
    static final Seeds SEEDS = new Seeds("sim", "ColdStartSimulationTest", seed -> new ColdStartSimulation(seed).run());

    private static final int FAULT_MILLIS = 25_000;
    private static final LogLimits LIMITS = new LogLimits(
            1 << 20, 100_000, 100, 1 << 20, 1 << 20, 0, 1 << 20, 8 << 10, 100, 256 << 10, Position.ROLLOVER_INDEX);

    private final Scheduler scheduler;
    private final World world;
    private final RestartingController control;
    private final List<ControlState> disks = new ArrayList<>();
    private boolean calm;

    private ColdStartSimulation(long seed) {
        scheduler = new Scheduler(seed);
        world = new World(
                scheduler,
                scheduler.between(5, 7),
                scheduler.between(1, 2),
                LIMITS,
                RestartingController::new,
                CommittedLake::new);
        control = (RestartingController) world.control;
    }

    public static void main(String[] arguments) {
        SEEDS.runFromCommandLine(arguments);
    }

    private long run() {
        Calm checks = new Calm(world);
        world.nodes.subList(0, 3).forEach(SimNode::start);
        control.found(checks);
        world.nodes.forEach(node -> scheduler.after(scheduler.between(0, 4_000), node::start));
        List<SimProducer> producers = IntStream.range(0, 2)
                .mapToObj(number -> new SimProducer(world, "p" + number, 3))
                .toList();
        disks.add(control.latest);

        repeat(500, 3_000, () -> disks.add(control.latest));
        repeat(200, 1_500, this::drainForAWhile);
        repeat(500, 5_000, () -> world.lake.setDown(scheduler.chance(0.5)));
        repeat(1_000, 4_000, this::issueAndRevokeKey);
        repeat(2_000, 9_000, this::restartVoters);
        scheduler.every(300, 1_500, this::answerTheWait);
        scheduler.every(20, 20, () -> control.controller.handle(leader -> leader.awaitRecord(false)));
        scheduler.runFor(FAULT_MILLIS);

        calm = true;
        world.lake.setDown(false);
        checks.checkProgress(producers, false);
        return scheduler.fingerprint();
    }

    private void repeat(int lowMillis, int highMillis, Runnable fault) {
        scheduler.every(lowMillis, highMillis, () -> {
            if (!calm) {
                fault.run();
            }
        });
    }

    private void drainForAWhile() {
        String nodeId = scheduler.oneOf(
                control.state().table(World.TABLE).assignments().getFirst().replicas());
        control.request(
                new Command.Drain(nodeId, true),
                () -> !calm,
                () -> scheduler.after(
                        scheduler.between(1_000, 6_000),
                        () -> control.request(new Command.Drain(nodeId, false), () -> true, () -> {})));
    }

    /** The operator goes by what the controller shows, since a refusal ends a request too. */
    private void issueAndRevokeKey() {
        String name = "key" + scheduler.now();
        control.request(
                new Command.SetCredential(name, "hash"),
                () -> !calm,
                () -> scheduler.after(scheduler.between(1, 2_000), () -> {
                    if (control.latest.credentials().containsKey(name)) {
                        control.request(new Command.SetCredential(name, null), () -> !calm, () -> {
                            if (!control.latest.credentials().containsKey(name)) {
                                control.revoked.add(name);
                            }
                        });
                    }
                }));
    }

    /** Most often all other nodes lose power too, and come back one by one. */
    private void restartVoters() {
        restartVotersOn(scheduler.chance(0.3) ? control.latest : scheduler.oneOf(disks));
        double share = scheduler.oneOf(List.of(0.0, 0.5, 1.0, 1.0));
        for (SimNode node : world.nodes) {
            if (node.isUp() && scheduler.chance(share)) {
                node.kill();
                node.disk.losePower();
                scheduler.after(scheduler.between(1, scheduler.oneOf(List.of(50, 50, 2_500))), node::start);
            }
        }
    }

    private void restartVotersOn(ControlState state) {
        scheduler.trace("restart voters", state, "latest", control.latest);
        control.controller.restartVoters(state);
        control.controller.elect(scheduler.between(1, 300));
    }

    private void answerTheWait() {
        String wait = control.hasQuorum() ? control.controller.leader().waitingFor() : null;
        boolean areCurrent = control.controller.state().version() == control.latest.version();
        if (wait != null && wait.contains("Put the latest disks back")) {
            if (areCurrent) {
                throw new AssertionError("Current disks wait for " + wait);
            }
            restartVotersOn(control.latest);
        } else if (wait != null && wait.contains("trust-disks") && areCurrent && !calm) {
            scheduler.trace("trust disks");
            control.controller.handle(leader -> leader.request(
                    new ControlProtocol.Request(scheduler.random().nextLong(), new Command.TrustDisks())));
        }
    }
}
