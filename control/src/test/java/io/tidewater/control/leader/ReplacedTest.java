package io.tidewater.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.ControllerMetadata;
import io.tidewater.control.state.StateDelta;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A leader that has found its cluster's successor in the store. */
class ReplacedTest implements Controller.Effects {
    private ControlState log =
            new ControlState(new ClusterState(1, 1, Map.of(), Map.of()), List.of(), Map.of(), ControllerMetadata.EMPTY);

    @Test
    void itTellsTheNextLeader() {
        findSuccessor(false);

        assertThat(lead(false).waitingFor()).contains("has not been replaced");
    }

    /** The next leader would take the change for a leap past the record, and issue lost epochs again. */
    @Test
    void itChangesNothingWhileItsLogIsInDoubt() {
        findSuccessor(true);

        assertThat(log.version()).isEqualTo(1);
    }

    private void findSuccessor(boolean inDoubt) {
        Controller controller = lead(inDoubt);
        controller.noteReplaced(true);
        controller.advanceTo(1_000);
        controller.act();
    }

    private Controller lead(boolean inDoubt) {
        Controller controller = new Controller(log, List.of(), Simulation.TIMEOUTS, 4, inDoubt, this, 0);
        controller.awaitRecord(false);
        return controller;
    }

    @Override
    public void propose(byte[] change) {
        log = StateDelta.decode(change).advance(log);
    }

    @Override
    public void sync(Member member, ControlProtocol.Sync sync, long timeoutMillis) {
        throw new AssertionError("It has no members");
    }

    @Override
    public boolean isStoreKnownDown() {
        return false;
    }
}
