package io.tidewater.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NetworkTest {
    @Test
    void noLaneOutlivesItEvenIfFirstAskedForAfterItHasClosed() {
        Network network = new Network("test", 1);
        Network early = network.forLane(Method.Lane.LOG);
        assertThat(early.loops().isShuttingDown()).isFalse();

        network.close();

        assertThat(early.loops().isShuttingDown()).isTrue();
        assertThat(network.forLane(Method.Lane.CONTROLLER).loops().isShuttingDown())
                .isTrue();
    }
}
