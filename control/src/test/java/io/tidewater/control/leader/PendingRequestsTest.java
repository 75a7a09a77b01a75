package io.tidewater.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.Tables;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.VoterResponse;
import io.tidewater.control.state.Command;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        var early = new ControlProtocol.Request(2, new Command.CreateTable(Tables.table(2, "t0", 1)));
        var late = new ControlProtocol.Request(3, new Command.CreateTable(Tables.table(3, "t0", 1)));

        cluster.send(early);
        cluster.run(2 * PendingRequests.HOLD_MILLIS);
        assertThat(cluster.state().tables()).isEmpty();
        for (int round = 0; round < 20; round++) {
            cluster.send(late, early);
            cluster.run(2 * PendingRequests.HOLD_MILLIS);
        }

        assertThat(cluster.state().tables()).containsOnlyKeys(2L);
    }

    @ParameterizedTest
    @ValueSource(longs = {400, 800, 2_500})
    void requestsEndAlthoughACommitOutlastsEachAttempt(long syncMillis) {
        Simulation cluster = new Simulation(1, 3, 0);
        Placements.createTables(cluster, 3);
        cluster.settle();
        cluster.slowCommitsBy(syncMillis);

        assertThat(repeat(cluster, 1, new Command.Refresh()).refusal()).isNull();
        assertThat(repeat(cluster, 2, new Command.CreateTable(Tables.table(2, "same", 1)))
                        .refusal())
                .isNull();
        assertThat(repeat(cluster, 3, new Command.CreateTable(Tables.table(3, "same", 1)))
                        .refusal())
                .isNotNull();
        assertThat(cluster.state().tables()).containsOnlyKeys(1L, 2L);
    }

    private static VoterResponse repeat(Simulation cluster, long id, Command command) {
        for (int attempt = 0; attempt < 20; attempt++) {
            var answer = cluster.ask(new ControlProtocol.Request(id, command));
            cluster.runUntil("the attempt is answered", 2 * PendingRequests.HOLD_MILLIS, answer::isDone);
            if (answer.join().waitingFor() == null) {
                return answer.join();
            }
            cluster.run(40);
        }
        throw new AssertionError("No attempt ended " + command);
    }
}
