package io.tidewater.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.Tables;
import io.tidewater.control.state.Command;
import io.tidewater.spi.cluster.DefinitionsLease;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are simulated. */
class LeasesTest {
    /** Run more with {@code -Dseeds=1000}. */
    @Test
    void noNodeServesAMeaningThatIsGone() {
        long seeds = Long.getLong("seeds", 20);
        assertThat(LongStream.rangeClosed(1, seeds).map(LeaseSimulation::run).sum())
                .as("meanings changed")
                .isGreaterThan(5 * seeds);
    }

    @ParameterizedTest(name = "{0} nodes")
    @ValueSource(ints = {3, 1_000})
    void oneCommitRenewsAllLeasesAndAnElectionEndsNone(int size) {
        Simulation cluster = new Simulation(1, size, 3);
        cluster.settle();
        long proposals = cluster.proposals();
        for (int step = 0; step < 100; step++) {
            cluster.run(100);
            assertThat(cluster.nodes.values())
                    .noneMatch(node -> node.link.lease().isShort(cluster.nowMillis()));
        }
        assertThat(cluster.proposals() - proposals).isLessThanOrEqualTo(10_000 / Timing.PROOF_MILLIS);

        cluster.elect(Timing.ELECTION_MILLIS);
        for (int step = 0; step < 120; step++) {
            cluster.run(100);
            assertThat(cluster.nodes.values())
                    .allMatch(node -> node.link.lease().isHeld(cluster.nowMillis()));
        }
    }

    @Test
    void onlyASilentMemberMakesAChangeWaitAndNeverANewTable() {
        Simulation cluster = new Simulation(1, 5, 0);
        cluster.request(new Command.CreateTable(Tables.table(1, "a", 1)));
        assertThat(millisToSettle(cluster, new Command.DropTable(1, 1))).isLessThan(100);

        cluster.kill("n4");
        cluster.run(60_000);
        assertThat(millisToSettle(cluster, new Command.CreateTable(Tables.table(2, "a", 1))))
                .isLessThan(100);
        assertThat(millisToSettle(cluster, new Command.DropTable(2, 1)))
                .isBetween(DefinitionsLease.WAIT_OUT_MILLIS, DefinitionsLease.WAIT_OUT_MILLIS + 200);
    }

    private static long millisToSettle(Simulation cluster, Command.Edit edit) {
        long startMillis = cluster.nowMillis();
        long version = cluster.request(edit).version();
        cluster.runUntil("it settles", 20_000, () -> cluster.state().ledger().hasSettled(version));
        return cluster.nowMillis() - startMillis;
    }
}
