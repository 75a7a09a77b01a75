package io.tidewater.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.Tables;
import io.tidewater.control.state.Command;
import io.tidewater.spi.cluster.DefinitionsLease;
import io.tidewater.spi.table.TableDefinition;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are simulated. */
class LeaseManagerTest {
    private static final TableDefinition A = Tables.table(1, "a", 1);
    private static final TableDefinition B = Tables.table(2, "b", 1);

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
        assertThat(cluster.proposals() - proposals).isLessThanOrEqualTo(10_000 / ControllerTimeouts.PROOF_MILLIS);

        cluster.elect(ControllerTimeouts.ELECTION_MILLIS);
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

    @Test
    void changesOfDifferentTablesWaitForASilentMemberSideBySide() {
        Simulation cluster = withASilentMember(A, B);

        long startMillis = cluster.nowMillis();
        cluster.request(new Command.AlterTable(Tables.renamed(A, "c")));
        assertThat(millisToSettle(cluster, new Command.AlterTable(Tables.renamed(B, "d"))))
                .isGreaterThanOrEqualTo(DefinitionsLease.WAIT_OUT_MILLIS);
        assertThat(cluster.nowMillis() - startMillis).isLessThan(DefinitionsLease.WAIT_OUT_MILLIS + 1_000);
    }

    @ParameterizedTest(name = "under a new leader: {0}")
    @ValueSource(booleans = {false, true})
    void aNamePassesOnOnlyOnceItsOldMeaningHasGone(boolean elects) {
        Simulation cluster = withASilentMember(A, B);

        long startMillis = cluster.nowMillis();
        cluster.request(new Command.AlterTable(Tables.renamed(A, "c")));
        if (elects) {
            cluster.elect(ControllerTimeouts.ELECTION_MILLIS);
        }
        assertThat(cluster.request(new Command.AlterTable(Tables.renamed(B, "A")))
                        .refusal())
                .isNull();
        assertThat(cluster.nowMillis() - startMillis).isGreaterThanOrEqualTo(DefinitionsLease.WAIT_OUT_MILLIS);
    }

    private static Simulation withASilentMember(TableDefinition... tables) {
        Simulation cluster = new Simulation(1, 5, 0);
        Stream.of(tables).map(Command.CreateTable::new).forEach(cluster::request);
        cluster.kill("n4");
        cluster.run(60_000);
        return cluster;
    }

    @Test
    void retentionFloorsWaitForASilentMemberSideBySideAndHoldUpNoStatement() {
        Simulation cluster = new Simulation(1, 5, 0);
        TableDefinition a = Tables.table(1, "a", 1);
        TableDefinition b = Tables.table(2, "b", 1);
        cluster.request(new Command.CreateTable(a));
        cluster.request(new Command.CreateTable(b));
        cluster.kill("n4");
        cluster.run(60_000);

        long startMillis = cluster.nowMillis();
        cluster.request(new Command.AlterTable(announced(a)));
        cluster.request(new Command.AlterTable(announced(b)));
        assertThat(millisToSettle(cluster, new Command.CreateTable(Tables.table(3, "c", 1))))
                .isLessThan(100);
        cluster.request(new Command.AlterTable(enforced(a)));
        assertThat(cluster.nowMillis() - startMillis).isGreaterThanOrEqualTo(DefinitionsLease.WAIT_OUT_MILLIS);
        cluster.request(new Command.AlterTable(enforced(b)));
        assertThat(cluster.nowMillis() - startMillis).isLessThan(DefinitionsLease.WAIT_OUT_MILLIS + 1_000);
    }

    @Test
    void aFloorWaitsOnlyForASilentMemberAndAgainUnderANewLeader() {
        Simulation cluster = new Simulation(1, 5, 0);
        TableDefinition table = Tables.table(1, "a", 1);
        cluster.request(new Command.CreateTable(table));
        cluster.request(new Command.AlterTable(announced(table)));
        assertThat(millisToSettle(cluster, new Command.AlterTable(enforced(table))))
                .isLessThan(200);

        cluster.kill("n4");
        cluster.run(60_000);
        cluster.request(new Command.AlterTable(announced(enforced(table))));
        cluster.run(5_000);
        cluster.elect(ControllerTimeouts.ELECTION_MILLIS);
        assertThat(millisToSettle(cluster, new Command.AlterTable(enforced(enforced(table)))))
                .isGreaterThanOrEqualTo(DefinitionsLease.WAIT_OUT_MILLIS);
    }

    private static TableDefinition announced(TableDefinition table) {
        return table.withFloors(table.floorCount(), true);
    }

    private static TableDefinition enforced(TableDefinition table) {
        return announced(table).withFloors(table.floorCount() + 1, false);
    }

    private static long millisToSettle(Simulation cluster, Command.Edit edit) {
        long startMillis = cluster.nowMillis();
        long version = cluster.request(edit).version();
        cluster.runUntil("it settles", 20_000, () -> cluster.state().metadata().hasSettled(version));
        return cluster.nowMillis() - startMillis;
    }
}
