package io.tidewater.log.sim;

import io.tidewater.core.Position;
import io.tidewater.log.protocol.LogLimits;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One short run with a fault that is aimed at vouching, under a reader that never rests. What can go wrong there needs
 * several things within milliseconds of each other, which {@link Simulation} seldom draws.
 */
public final class VouchingSimulation {
    static final Seeds SEEDS = new Seeds("log", "VouchingTest", seed -> new VouchingSimulation(seed).run());

    private static final int SLOW_SYNC_MILLIS = 400;

    private final Scheduler scheduler;
    private final World world;
    private final ModelController controller;
    private final SimNode leader;
    private final SimNode one;
    private final SimNode other;

    private VouchingSimulation(long seed) {
        scheduler = new Scheduler(seed);
        LogLimits limits = new LogLimits(
                1 << 20, 100_000, 10, 1 << 20, 1 << 20, 16 << 10, 1 << 20, 8 << 10, 100, 64, Position.ROLLOVER_INDEX);
        world = new World(scheduler, 4, 1, limits, ModelController::new, ModelLake::new);
        controller = (ModelController) world.control;
        world.nodes.forEach(SimNode::start);
        scheduler.runFor(700);
        controller.createTable(1);
        scheduler.runFor(300);
        leader = world.leader(0);
        List<SimNode> followers = controller.assignment(0).replicas().stream()
                .map(world::node)
                .filter(node -> !node.equals(leader))
                .toList();
        one = followers.get(0);
        other = followers.get(1);
    }

    public static void main(String[] arguments) {
        SEEDS.runFromCommandLine(arguments);
    }

    private long run() {
        List<SimProducer> producers = IntStream.range(0, scheduler.between(1, 3))
                .mapToObj(number -> new SimProducer(world, "p" + number, 5))
                .toList();
        SimReader reader = new SimReader(world);
        reader.keepAsking(3);
        scheduler.runFor(scheduler.between(50, 150));
        scheduler
                .oneOf(List.<Runnable>of(
                        this::loseTheOnlySyncedCopy,
                        this::hideAcknowledgments,
                        this::returnOnAnOldDisk,
                        this::replaceLeaderUnderLateNews,
                        this::replaceLeaderWhoseLeasesLapse,
                        this::moveAwayFromACutOffLeader))
                .run();
        world.network.heal();
        controller.setMaxNewsMillis(5);
        world.nodes.forEach(node -> {
            node.disk.maxSyncMillis = 2;
            controller.setReachable(node, true);
            node.start();
        });
        scheduler.runFor(100);
        reader.stop();
        new Calm(world).checkProgress(producers, false);
        return scheduler.fingerprint();
    }

    private void loseTheOnlySyncedCopy() {
        leader.disk.maxSyncMillis = SLOW_SYNC_MILLIS;
        one.disk.maxSyncMillis = SLOW_SYNC_MILLIS;
        scheduler.runFor(scheduler.between(30, 150));
        for (SimNode node : List.of(leader, one, other)) {
            node.kill();
            node.disk.losePower();
        }
        other.disk.wipe();
    }

    /** The leader hears one follower only, which makes no quorum with its own slow disk. That one may restart. */
    private void hideAcknowledgments() {
        leader.disk.maxSyncMillis = SLOW_SYNC_MILLIS;
        world.network.cut(one, leader);
        scheduler.runFor(scheduler.between(0, 60));
        if (scheduler.chance(0.5)) {
            other.kill();
            world.network.cut(one, other);
            world.network.cut(other, one);
            other.start();
        }
        scheduler.runFor(scheduler.between(100, 400));
    }

    /** The only follower that had the latest rows forgets them, and the leader stops while it sends them again. */
    private void returnOnAnOldDisk() {
        other.disk.takeBackup();
        world.lake.setDown(true);
        world.network.cut(leader, one);
        scheduler.runFor(scheduler.between(100, 500));
        other.kill();
        other.disk.restoreBackup();
        other.start();
        scheduler.runUntil(() -> other.log().load().backlogBytes() > 0, 100);
        scheduler.runFor(scheduler.between(0, 110));
        leader.pause(200);
        scheduler.runFor(200);
        world.lake.setDown(false);
    }

    /** One follower hears nothing of the next epoch, and can still reach the other. */
    private void replaceLeaderUnderLateNews() {
        controller.setReachable(one, false);
        world.network.cut(other, one);
        controller.replaceLeader(0, other);
        scheduler.runFor(scheduler.between(20, 100));
        world.network.heal();
        world.network.cut(leader, one);
        scheduler.runFor(200);
    }

    /** The old leader proves by round trips alone, and answers from before the fence reach it after its successor serves. */
    private void replaceLeaderWhoseLeasesLapse() {
        world.network.delayTo(leader, scheduler.between(580, 1_400));
        scheduler.runFor(scheduler.between(700, 2_500));
        controller.setReachable(leader, false);
        world.network.cut(other, leader);
        controller.replaceLeader(0, other);
        scheduler.runFor(3_000);
        world.network.delayTo(leader, 0);
    }

    /** The old leader is no replica of the next epoch, so nothing but time ends its lease. */
    private void moveAwayFromACutOffLeader() {
        world.isolate(leader);
        controller.setReachable(leader, false);
        SimNode spare = world.nodes.stream()
                .filter(node -> !List.of(leader, one, other).contains(node))
                .findAny()
                .orElseThrow();
        controller.replaceLeader(0, one);
        controller.reassign(0, one.id(), List.of(one.id(), other.id(), spare.id()));
        scheduler.runFor(800);
    }
}
