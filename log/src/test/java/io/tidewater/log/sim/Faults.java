package io.tidewater.log.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Draws faults, from a mix that differs with each seed. Any number of nodes may crash or lose power, but only one disk is
 * lost at a time, since that is what "replicated" promises to survive.
 */
public final class Faults {
    private static final int MAX_MILLIS = 3_000;

    private final World world;
    private final Scheduler scheduler;
    private final ControlPlane controller;
    private final Lake lake;
    private final List<Runnable> mix = new ArrayList<>();
    private SimNode damaged;
    private boolean writtenOff;
    private boolean active = true;

    /** With {@code plannedOnly}, nothing fails, and leaders and replicas just move. */
    public Faults(World world, boolean plannedOnly) {
        this.world = world;
        this.scheduler = world.scheduler;
        this.controller = world.control;
        this.lake = world.lake;
        mix.addAll(List.of(this::moveLeader, this::moveReplica));
        List<Runnable> failures = List.of(
                this::crash,
                this::crashLeader,
                this::losePowerEverywhere,
                this::loseDisk,
                this::loseDisk,
                this::backUp,
                this::pause,
                this::cutOneWay,
                this::isolateLeader,
                this::starveFollower,
                this::restartJustAfterFence,
                this::writeOffLiveLeader,
                this::crashLeaderDuringCatchUp,
                this::losePowerWithSyncsPending,
                this::garbleNetwork,
                this::delayNews,
                this::restartTwiceUnderLateNews,
                this::moveReplicasUnderLateNews,
                this::loseController,
                this::loseStore,
                this::slowDisk,
                this::fillDisk,
                this::failSync);
        for (Runnable failure : plannedOnly ? List.<Runnable>of() : failures) {
            for (int weight = scheduler.between(-1, 2); weight > 0; weight--) {
                mix.add(failure);
            }
        }
        scheduler.every(1, scheduler.oneOf(List.of(200, 700, 2_000)), () -> {
            if (active) {
                scheduler.oneOf(mix).run();
            }
        });
    }

    /** Faults under way end by themselves within a few seconds. */
    public void stop() {
        active = false;
        // A cut that is made a moment into a fault may come after that fault's healing.
        scheduler.after(MAX_MILLIS, world.network::heal);
    }

    private void moveLeader() {
        controller.moveLeader(anyPartition());
    }

    private void moveReplica() {
        controller.moveReplica(anyPartition());
    }

    private void crash() {
        restart(anyNode(), scheduler.chance(0.5));
    }

    private void crashLeader() {
        restart(world.leader(anyPartition()), true);
    }

    private void losePowerEverywhere() {
        world.nodes.forEach(node -> restart(node, true));
    }

    private void restart(SimNode node, boolean losesPower) {
        node.kill();
        if (losesPower) {
            node.disk.losePower();
        }
        later(node::start);
    }

    private void loseDisk() {
        if (!mayLoseDisk()) {
            return;
        }
        SimNode node = scheduler.chance(0.5) ? anyNode() : world.leader(anyPartition());
        damaged = node;
        restart(node, true);
        int how = scheduler.between(0, 3);
        scheduler.trace("lose disk", node.id(), how);
        switch (how) {
            case 0 -> node.disk.restoreBackup();
            case 1 -> node.disk.corrupt();
            default -> node.disk.wipe();
        }
        if (how == 3 && controller.hasQuorum()) {
            controller.declareGone(node);
        }
    }

    private void backUp() {
        world.nodes.forEach(node -> node.disk.takeBackup());
    }

    private void pause() {
        anyNode().pause(duration());
    }

    private void cutOneWay() {
        world.network.cut(anyNode(), anyNode());
        later(world.network::heal);
    }

    /** It goes on believing that it leads, while another is named at once. One follower may still hear it. */
    private void isolateLeader() {
        int partition = anyPartition();
        List<SimNode> cast = cast(partition);
        if (scheduler.chance(0.5)) {
            world.isolate(cast.get(0));
        }
        hideFromSuccessor(cast.get(0), cast.get(1));
        if (controller.hasQuorum()) {
            controller.replaceLeader(partition, cast.get(1));
        }
    }

    /** Leaves recent rows on just two nodes, then takes the disk or the power of one. */
    private void starveFollower() {
        int partition = anyPartition();
        world.network.cut(world.leader(partition), world.node(scheduler.oneOf(replicas(partition))));
        scheduler.after(scheduler.between(50, 900), () -> {
            if (active) {
                scheduler
                        .oneOf(List.<Runnable>of(this::loseDisk, this::losePowerEverywhere, this::moveLeader))
                        .run();
            }
            later(world.network::heal);
        });
    }

    /** The one replica that both leaders can reach restarts at about the moment that the new one fences it. */
    private void restartJustAfterFence() {
        int partition = anyPartition();
        List<SimNode> cast = cast(partition);
        if (!controller.hasQuorum()) {
            return;
        }
        hideFromSuccessor(cast.get(0), cast.get(1));
        controller.replaceLeader(partition, cast.get(1));
        scheduler.after(scheduler.between(2, 14), () -> {
            world.network.cut(cast.get(1), cast.get(2));
            cast.get(2).kill();
            cast.get(2).start();
        });
    }

    /** An operator declares a leader gone that is only cut off, as the follower that gave it its lease restarts. */
    private void writeOffLiveLeader() {
        List<SimNode> cast = cast(anyPartition());
        SimNode leader = cast.get(0);
        world.network.cut(leader, cast.get(1));
        scheduler.after(scheduler.between(500, 900), () -> {
            later(world.network::heal);
            if (mayLoseDisk() && controller.hasQuorum()) {
                damaged = leader;
                writtenOff = true;
                world.isolate(leader);
                controller.setReachable(leader, false);
                cast.get(2).kill();
                cast.get(2).start();
                controller.declareGone(leader);
                scheduler.after(scheduler.between(500, 1_500), () -> {
                    controller.setReachable(leader, true);
                    restart(leader, true);
                    leader.disk.wipe();
                    writtenOff = false;
                });
            }
        });
    }

    /** Recent rows are on two nodes. One loses its disk, and the other crashes while it copies them back. */
    private void crashLeaderDuringCatchUp() {
        List<SimNode> cast = cast(anyPartition());
        lake.setDown(true);
        world.network.cut(cast.get(0), cast.get(2));
        scheduler.after(scheduler.between(300, 800), () -> {
            if (mayLoseDisk()) {
                damaged = cast.get(1);
                damaged.kill();
                damaged.disk.wipe();
                damaged.start();
                scheduler.after(scheduler.between(0, 140), () -> restart(cast.get(0), true));
            }
            later(world.network::heal);
            later(() -> lake.setDown(false));
        });
    }

    private void losePowerWithSyncsPending() {
        world.nodes.forEach(node -> node.disk.maxSyncMillis = 500);
        scheduler.after(scheduler.between(50, 600), () -> {
            losePowerEverywhere();
            world.nodes.forEach(node -> node.disk.maxSyncMillis = 2);
        });
    }

    private void hideFromSuccessor(SimNode leader, SimNode successor) {
        world.network.cut(leader, successor);
        controller.setReachable(leader, false);
        later(() -> {
            world.network.heal();
            controller.setReachable(leader, true);
        });
    }

    /** The partition's leader, and then its other replicas in any order. */
    private List<SimNode> cast(int partition) {
        List<SimNode> cast =
                new ArrayList<>(replicas(partition).stream().map(world::node).toList());
        Collections.shuffle(cast, scheduler.random());
        cast.remove(world.leader(partition));
        cast.addFirst(world.leader(partition));
        return cast;
    }

    private List<String> replicas(int partition) {
        return controller
                .state()
                .table(World.TABLE)
                .assignments()
                .get(partition)
                .replicas();
    }

    private boolean mayLoseDisk() {
        return damaged == null || (damaged.isCaughtUp() && !writtenOff && !controller.mayYetWriteOff());
    }

    private void garbleNetwork() {
        world.network.faultRate = scheduler.oneOf(List.of(0.005, 0.03, 0.15));
        later(() -> world.network.faultRate = 0);
    }

    private void delayNews() {
        controller.setMaxNewsMillis(scheduler.between(50, 1_000));
        later(() -> controller.setMaxNewsMillis(5));
    }

    /** What the controller sends to one run reaches the next. */
    private void restartTwiceUnderLateNews() {
        SimNode node = anyNode();
        Runnable restart = () -> {
            node.kill();
            node.start();
        };
        restart.run();
        delayNews();
        scheduler.after(scheduler.between(50, 900), restart);
    }

    /** The report that one set of replicas has started is still on its way when the next is chosen. */
    private void moveReplicasUnderLateNews() {
        int partition = anyPartition();
        delayNews();
        controller.moveReplica(partition);
        scheduler.after(scheduler.between(1, 900), () -> controller.moveReplica(partition));
    }

    private void loseController() {
        controller.setQuorum(false);
        later(() -> controller.setQuorum(true));
    }

    private void loseStore() {
        lake.setDown(true);
        later(() -> lake.setDown(false));
    }

    private void slowDisk() {
        SimDisk disk = anyNode().disk;
        disk.maxSyncMillis = scheduler.oneOf(List.of(30, 300, 1_500));
        later(() -> disk.maxSyncMillis = 2);
    }

    private void fillDisk() {
        SimDisk disk = anyNode().disk;
        disk.full = true;
        later(() -> disk.full = false);
    }

    private void failSync() {
        SimNode node = anyNode();
        node.disk.failNextSync = true;
        later(() -> {
            node.disk.failNextSync = false;
            node.start();
        });
    }

    private void later(Runnable undo) {
        scheduler.after(duration(), undo);
    }

    private int duration() {
        return scheduler.between(1, scheduler.oneOf(List.of(50, 800, MAX_MILLIS)));
    }

    private int anyPartition() {
        return scheduler.between(0, world.partitions - 1);
    }

    private SimNode anyNode() {
        return scheduler.oneOf(world.nodes);
    }
}
