package io.tidewater.log.sim;

import io.tidewater.core.Position;
import io.tidewater.log.protocol.LogLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One short run in which planned moves are broken off by faults and by further moves, under a reader that never rests. A lease is on
 * loan for only a few milliseconds, which {@link Simulation} seldom hits.
 */
public final class MoveSimulation {
    static final Seeds SEEDS = new Seeds("log", "PlannedMoveTest", seed -> new MoveSimulation(seed).run());

    private final Scheduler scheduler;
    private final World world;
    private final ModelController controller;

    private MoveSimulation(long seed) {
        scheduler = new Scheduler(seed);
        LogLimits limits = new LogLimits(
                1 << 20, 100_000, 10, 1 << 20, 1 << 20, 16 << 10, 1 << 20, 8 << 10, 100, 64, Position.ROLLOVER_INDEX);
        world = new World(scheduler, 5, 1, limits, ModelController::new, ModelLake::new);
        controller = (ModelController) world.control;
        world.nodes.forEach(SimNode::start);
        scheduler.runFor(700);
        controller.createTable(1);
        scheduler.runFor(300);
    }

    public static void main(String[] arguments) {
        SEEDS.runFromCommandLine(arguments);
    }

    private long run() {
        List<SimProducer> producers = IntStream.range(0, scheduler.between(1, 2))
                .mapToObj(number -> new SimProducer(world, "p" + number, 5))
                .toList();
        SimReader reader = new SimReader(world);
        reader.keepAsking(10);
        scheduler.runFor(scheduler.between(50, 300));
        for (int moves = scheduler.between(0, 2); moves > 0; moves--) {
            // A follower that has missed pings has granted less than the leader's lease.
            if (scheduler.chance(0.5)) {
                SimNode leader = world.leader(0);
                world.network.cut(leader, world.node(scheduler.oneOf(replicasBut(leader))));
                scheduler.runFor(scheduler.between(0, 700));
                world.network.heal();
            }
            move();
            scheduler.runFor(scheduler.between(1, 30));
        }
        // The next leader may hold rows that its predecessor has yet to commit, and be replaced in its turn.
        for (int failovers = scheduler.between(1, 2); failovers > 0; failovers--) {
            world.nodes.forEach(node -> node.disk.maxSyncMillis = scheduler.oneOf(List.of(2, 2, 80)));
            replaceTheLeader();
            scheduler.runFor(scheduler.between(1, 60));
            if (scheduler.chance(0.5)) {
                world.network.heal();
            }
        }
        scheduler.runFor(900);

        world.network.heal();
        world.nodes.forEach(node -> {
            node.disk.maxSyncMillis = 2;
            controller.setReachable(node, true);
        });
        scheduler.runFor(100);
        reader.stop();
        new Calm(world).checkProgress(producers, false);
        return scheduler.fingerprint();
    }

    private void move() {
        SimNode leader = world.leader(0);
        switch (scheduler.between(0, 2)) {
            case 0 -> controller.moveLeader(0);
            case 1 -> controller.moveReplica(0);
            default -> {
                List<String> replicas = new ArrayList<>(controller.assignment(0).replicas());
                List<String> spares = world.nodes.stream()
                        .map(SimNode::id)
                        .filter(id -> !replicas.contains(id))
                        .toList();
                replicas.set(replicas.indexOf(scheduler.oneOf(replicasBut(leader))), scheduler.oneOf(spares));
                controller.reassign(0, leader.id(), replicas);
            }
        }
        if (scheduler.chance(0.3)) {
            scheduler.after(6, () -> controller.setQuorum(false));
            scheduler.runFor(scheduler.between(10, 100));
            controller.setReachable(world.leader(0), false);
            controller.setQuorum(true);
        }
        // Its report of the start may still be heard, while it hears nothing of that.
        if (scheduler.chance(0.5)) {
            SimNode next = world.leader(0);
            scheduler.after(scheduler.between(3, 25), () -> controller.setReachable(next, false));
        }
    }

    /** It goes on believing that it is about to lead, and may keep its link to one node. */
    private void replaceTheLeader() {
        SimNode leader = world.leader(0);
        SimNode kept = scheduler.oneOf(world.nodes);
        for (SimNode other : world.nodes) {
            if (!other.equals(kept) && !other.equals(leader)) {
                world.network.cut(leader, other);
                world.network.cut(other, leader);
                other.step(log -> log.onDisconnect(leader.id()));
            }
        }
        controller.setReachable(leader, false);
        controller.replaceLeader(0, world.node(scheduler.oneOf(replicasBut(leader))));
    }

    private List<String> replicasBut(SimNode node) {
        return controller.assignment(0).replicas().stream()
                .filter(id -> !id.equals(node.id()))
                .toList();
    }
}
