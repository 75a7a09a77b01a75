package io.tidewater.log.sim;

import static io.tidewater.log.sim.World.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Level;
import io.tidewater.core.Position;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.log.sim.Requests.Listener;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A node has memory for 10 producers. 600 come and go, and their records are trimmed. Messages hold one producer page
 * at most.
 */
class ProducerPagesTest {
    private final Scene scene = new Scene(1, Position.ROLLOVER_INDEX, 64);
    private final List<Write> writes = new ArrayList<>();

    @BeforeEach
    void comeAndGo() {
        for (int number = 0; number < 600; number++) {
            writes.add(scene.world.promises.newWrite(0, "pod-" + number, 0, 1));
            assertThat(scene.write(writes.getLast(), Level.REPLICATED).problem())
                    .isNull();
        }
        for (int batch = 0; batch < 200; batch++) {
            assertThat(scene.write(0, 400, Level.REPLICATED).problem()).isNull();
        }
        scene.until(() ->
                scene.world.nodes.stream().allMatch(node -> node.log().load().backlogBytes() == 0));
        scene.scheduler.runFor(1_000);
        scene.lake.down = true;
    }

    @Test
    void surviveALossOfPowerOnAllNodes() {
        scene.world.nodes.forEach(node -> restart(node, node.disk::losePower));

        assertAllRememberedBy(0);
    }

    @Test
    void reachAFollowerThatHasLostItsDisk() {
        restart(scene.node(1), scene.node(1).disk::wipe);
        scene.settle();
        restart(scene.node(1), scene.node(1).disk::losePower);

        assertAllRememberedBy(1);
    }

    @Test
    void areFetchedByALeaderThatHasLostItsDisk() {
        scene.controller.failsOver = false;
        restart(scene.node(0), scene.node(0).disk::wipe);
        scene.scheduler.runFor(100);
        scene.controller.elect(0, "n0");

        assertAllRememberedBy(0);
    }

    @Test
    void areRebuiltFromTheCatalog() {
        scene.world.promises.forgetAllBut(scene.lake.durable(TABLE));
        scene.world.nodes.forEach(node -> restart(node, node.disk::wipe));
        scene.lake.down = false;

        assertAllRememberedBy(2);
    }

    private static void restart(SimNode node, Runnable meanwhile) {
        node.kill();
        meanwhile.run();
        node.start();
    }

    private void assertAllRememberedBy(int node) {
        scene.settle();
        scene.lake.down = true;
        scene.controller.elect(0, "n" + node);
        scene.settle();
        for (Write write : writes) {
            assertThat(scene.ask((Listener<WriteStatus> listener) ->
                                    scene.requests.status(scene.node(node), write, 0, listener))
                            .value()
                            .written())
                    .isTrue();
            assertThat(scene.write(write, Level.REPLICATED).value().duplicate()).isTrue();
        }
        assertThat(scene.world.nodes).allMatch(each -> each.log().producersOnHeap() <= 10);
    }
}
