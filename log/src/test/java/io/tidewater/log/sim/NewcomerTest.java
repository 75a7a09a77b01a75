package io.tidewater.log.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Level;
import io.tidewater.core.Position;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica moves from n2 to n3, which has copied nothing yet when the leader dies. */
class NewcomerTest {
    private final Scene scene = new Scene(4, 1, Position.ROLLOVER_INDEX, 256 << 10);
    private final Write write = scene.world.promises.newWrite(0, "p", 0, 5);

    @BeforeEach
    void move() {
        scene.controller.failsOver = false;
        scene.lake.down = true;
        scene.write(write, Level.REPLICATED);
        scene.world.network.cut(scene.node(0), scene.node(3));
        scene.controller.reassign(0, "n0", List.of("n0", "n1", "n3"));
        scene.until(() -> scene.isServed(0));
        scene.scheduler.runFor(500);
        scene.node(0).kill();
    }

    @Test
    void theOtherTwoTakeOver() {
        scene.controller.elect(0, "n1");
        scene.until(() -> scene.isServed(0));

        assertThat(scene.write(write, Level.REPLICATED).value().duplicate()).isTrue();
    }

    @Test
    void unlessItHasRestartedAndSoMayHaveLostWhatItAcknowledged() {
        scene.node(3).kill();
        scene.node(3).start();
        scene.controller.elect(0, "n1");

        assertThat(scene.scheduler.runUntil(() -> scene.isServed(0), 10_000)).isFalse();
    }
}
