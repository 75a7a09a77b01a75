package io.tidewater.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.Tables;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.state.Command;
import org.junit.jupiter.api.Test;

class PendingRequestsTest {
    @Test
    void aRepeatedRequestStaysAheadOfThoseThatCameAfterIt() {
        Simulation cluster = new Simulation(1, 5, 0);
        Placements.createTables(cluster, 3);
        cluster.settle();
        // Tables cannot be created until the dead node's lease on the dropped one has run out.
        cluster.kill("n4");
        cluster.send(new ControlProtocol.Request(
                1,
                new Command.DropTable(
                        1, cluster.state().tables().get(1L).definition().revision())));
        cluster.runUntil("it is dropped", 5_000, () -> cluster.state().tables().isEmpty());
        var early = new ControlProtocol.Request(2, new Command.CreateTable(Tables.table(2, "same", 1)));
        var late = new ControlProtocol.Request(3, new Command.CreateTable(Tables.table(3, "same", 1)));

        cluster.send(early);
        cluster.run(2 * PendingRequests.HOLD_MILLIS);
        assertThat(cluster.state().tables()).isEmpty();
        for (int round = 0; round < 20; round++) {
            cluster.send(late, early);
            cluster.run(2 * PendingRequests.HOLD_MILLIS);
        }

        assertThat(cluster.state().tables()).containsOnlyKeys(2L);
    }
}
