package io.tidewater.log.sim;

import io.tidewater.log.protocol.Limits;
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
    public final Limits limits;
    public final Promises promises;
    public final ControlPlane control;
    public final Lake lake;

    /** The nodes are not started yet. The two factories get a world that lacks only their own parts. */
    public World(
            Scheduler scheduler,
            int nodeCount,
            int partitions,
            Limits limits,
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
