package io.tidewater.log.sim;

import io.tidewater.core.Build;
import io.tidewater.core.Position;
import io.tidewater.log.protocol.LogLimits;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A simulated cluster with one table. The promises are checked after every step of every node. */
public final class World {
    public static final long TABLE = 7;

    public final Scheduler scheduler;
    public final SimNetwork network;
    public final List<SimNode> nodes;
    public final int partitions;
    public final LogLimits limits;
    public final Promises promises;
    public final ControlPlane control;
    public final Lake lake;

    int featureLevel = Build.STABLE_LEVEL;

    /** The checks read every partition, which is too slow for thousands. */
    boolean checksEveryStep = true;

    /** The nodes are not started yet. The two factories get a world that lacks only their own parts. */
    public World(
            Scheduler scheduler,
            int nodeCount,
            int partitions,
            LogLimits limits,
            Function<World, ControlPlane> control,
            Function<World, Lake> lake) {
        this.scheduler = scheduler;
        this.network = new SimNetwork(scheduler);
        this.partitions = partitions;
        this.limits = limits;
        this.nodes = IntStream.range(0, nodeCount)
                .mapToObj(number -> new SimNode(this, "n" + number, limits))
                .toList();
        this.promises = new Promises(this);
        this.control = control.apply(this);
        this.lake = lake.apply(this);
    }

    /** Draws the limits, and the numbers of nodes and partitions. */
    public static World random(
            Scheduler scheduler, int maxPartitions, Function<World, ControlPlane> control, Function<World, Lake> lake) {
        LogLimits limits = new LogLimits(
                scheduler.oneOf(List.of(32L << 10, 1L << 20)),
                100_000,
                scheduler.oneOf(List.of(0, 3, 100)),
                scheduler.oneOf(List.of(8L << 10, 1L << 20)),
                1 << 20,
                scheduler.oneOf(List.of(0L, 16L << 10)),
                1 << 20,
                scheduler.oneOf(List.of(1 << 10, 8 << 10)),
                100,
                scheduler.oneOf(List.of(64, 256 << 10)),
                scheduler.oneOf(List.of(2_000L, Position.ROLLOVER_INDEX)));
        return new World(
                scheduler, scheduler.between(3, 5), scheduler.between(1, maxPartitions), limits, control, lake);
    }

    public SimNode node(String id) {
        return nodes.get(Integer.parseInt(id.substring(1)));
    }

    /** The node that the controller names, which may not know it yet. */
    public SimNode leader(int partition) {
        return node(control.state().table(TABLE).leader(partition));
    }

    public void isolate(SimNode node) {
        for (SimNode other : nodes) {
            network.cut(node, other);
            network.cut(other, node);
        }
    }
}
