package io.tidewater.log.sim;

import io.tidewater.core.Level;
import io.tidewater.log.sim.Promises.Invariant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Producers that write once under a fresh ID and go, so that the replicas spill them. Now and then one retries. */
final class PassingProducers {
    boolean stopped;

    private final World world;
    private final Requests requests;
    private final List<Write> written = new ArrayList<>();
    private final Set<Write> unconfirmed = new LinkedHashSet<>();
    private int count;

    PassingProducers(World world) {
        this.world = world;
        this.requests = new Requests(world);
        world.scheduler.every(50, 150, () -> {
            if (!stopped) {
                step();
            }
        });
    }

    /** At most, which is with a producer page for each. */
    long stateBytes() {
        return 100L * count;
    }

    void checkNoneIsForgotten() {
        unconfirmed.addAll(written);
        world.scheduler.every(200, 200, () -> List.copyOf(unconfirmed).forEach(this::retry));
        Calm calm = new Calm(world);
        calm.expect("every producer is remembered", unconfirmed::isEmpty);
        calm.expect(
                "producers keep to their memory",
                () -> world.nodes.stream()
                        .allMatch(node -> node.isUp() && node.log().producersOnHeap() <= world.limits.producers()));
    }

    private void step() {
        String name = "once" + count++;
        Write write = world.promises.newWrite(requests.partitionOf(name), name, 0, 1);
        requests.write(world.leader(write.partition), write, 0, Level.REPLICATED, reply -> {
            if (reply.problem() == null) {
                written.add(write);
            }
        });
        if (!written.isEmpty()) {
            retry(world.scheduler.oneOf(written));
        }
    }

    private void retry(Write write) {
        requests.write(world.leader(write.partition), write, 0, Level.REPLICATED, reply -> {
            Invariant.RETRIES_NEVER_DUPLICATE.require(
                    reply.problem() == null
                            ? reply.value().duplicate()
                            : reply.problem().code().isTransient(),
                    () -> "A retry of " + write + " got " + reply);
            if (reply.problem() == null) {
                unconfirmed.remove(write);
            }
        });
    }
}
