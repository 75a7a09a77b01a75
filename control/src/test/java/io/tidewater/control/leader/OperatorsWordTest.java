package io.tidewater.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.ControllerMetadata;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.spi.cluster.ClusterState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OperatorsWordTest {
    @Test
    void aDiscardThatWasGivenDuringAnotherWaitOverrulesNoLaterObjection() {
        ControlState state = new ControlState(
                new ClusterState(1, 1, Map.of(), Map.of()), List.of(), Map.of(), ControllerMetadata.EMPTY);
        Controller controller = new Controller(state, List.of(), Simulation.TIMEOUTS, 4, false, null, 0);
        controller.awaitRecord(true);
        controller.request(new ControlProtocol.Request(1, new Command.DiscardLogs()));
        controller.awaitRecord(false);

        assertThat(controller.prepareBootstrap(ClusterRecord.NONE, "an operator"))
                .isZero();
        assertThat(controller.waitingFor()).isEqualTo("an operator");
    }

    /** Such a node is left from a trial on a copy of the store, which has the cluster's ID and its tables. */
    @Test
    void aCommandThroughANodeOfALaterIncarnationIsNotTaken() {
        Simulation cluster = new Simulation(1, 4, 0);
        cluster.settle();

        cluster.send(new ControlProtocol.Request(
                1, new Command.Drain("n3", true), cluster.state().incarnation() + 1));
        cluster.run(1_000);
        assertThat(cluster.state().metadata().draining()).isEmpty();

        cluster.send(new ControlProtocol.Request(
                2, new Command.Drain("n3", true), cluster.state().incarnation()));
        cluster.run(1_000);
        assertThat(cluster.state().metadata().draining()).containsExactly("n3");
    }
}
