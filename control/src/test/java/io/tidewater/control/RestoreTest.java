package io.tidewater.control;

import static io.tidewater.control.TestCluster.VOTERS;
import static io.tidewater.control.TestCluster.get;
import static io.tidewater.control.TestCluster.soon;
import static io.tidewater.spi.testing.Waiting.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.ErrorCode;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class RestoreTest extends ClusterFixture {
    @Test
    void emptyDisksWaitForTheStoreAndThenRestoreAboveEveryEpoch() throws IOException {
        startWithTable();
        TableDefinition altered = Tables.withView(READINGS, "totals");
        get(nodes.cluster("n1").alterTable(altered, soon()));
        get(nodes.part("n1").putCredential("key", "hash", soon()));
        nodes.create(Tables.table(12, "dropped", 1));
        get(nodes.cluster("n1").dropTable(12, 1, soon()));
        TablePlacement before = nodes.current().table(11);
        loseAllDisks();
        int ceiling = nodes.record().epochCeiling();
        nodes.store.setDown(true);

        nodes.start(VOTERS);
        nodes.awaitWaitingFor("n1", "store is down");
        assertThat(nodes.cluster("n1").state()).isEqualTo(ClusterState.UNKNOWN);

        nodes.store.setDown(false);
        ClusterState after = nodes.awaitLeaders();
        assertThat(after.incarnation()).isGreaterThan(1);
        assertThat(nodes.catalog.incarnations).containsEntry(11L, after.incarnation());
        assertThat(after.tables()).containsOnlyKeys(11L);
        assertThat(after.table(11).definition()).isEqualTo(altered);
        assertThat(after.table(11).committerTerm()).isGreaterThan(before.committerTerm());
        assertThat(Tables.assignments(after)).allMatch(assignment -> assignment.epoch() > ceiling);
        assertThat(nodes.part("n1").credentials()).isEqualTo(Map.of("key", "hash"));
    }

    @Test
    void survivingLogsBlockARestoreUntilTheyAreDiscarded() throws IOException {
        startWithTable();
        loseAllDisks();
        nodes.logs.put("n2", 1L);

        nodes.start(VOTERS);
        nodes.awaitWaitingFor("n1", "logs that survive on n2");
        assertThat(nodes.catalog.incarnations).containsEntry(11L, 1L);

        get(nodes.part("n3").discardLogs(soon()));
        assertThat(nodes.awaitLeaders().incarnation()).isGreaterThan(1);
    }

    @Test
    void aDiskFromBeforeARestoreIsSetAsideAndItsLogsKeepItOut() throws IOException {
        startWithTable();
        for (int i = 0; i < 20; i++) {
            nodes.current();
        }
        nodes.killAll();
        nodes.saveDisk("n3");
        loseAllDisks();
        nodes.start(VOTERS);
        nodes.create(Tables.table(12, "notes", 3));
        long incarnation = nodes.awaitLeaders().incarnation();
        nodes.killAll();
        nodes.putBackDisk("n3");
        nodes.logs.put("n3", 1L);

        nodes.start(VOTERS);
        nodes.awaitWaitingFor("n3", "discard the logs on node n3");
        get(nodes.part("n1").discardLogs(soon()));

        ClusterState after = get(nodes.cluster("n3").refresh(soon()));
        assertThat(after.incarnation()).isEqualTo(incarnation);
        assertThat(after.tables()).containsOnlyKeys(11L, 12L);
    }

    @Test
    void aRunThatOutlivesARestoreHearsNothingOfItAndOnlyANewOneJoins() throws IOException {
        startWithTable();
        nodes.start("n4");
        ClusterState before = get(nodes.cluster("n4").refresh(soon()));
        List<Long> heard = new CopyOnWriteArrayList<>();
        nodes.cluster("n4").subscribe(state -> heard.add(state.incarnation()));
        nodes.loseDisks(VOTERS);
        nodes.start(VOTERS);
        nodes.awaitWaitingFor("n1", "logs that survive on n4");

        get(nodes.part("n4").discardLogs(soon()));
        get(nodes.part("n4").whenReplaced());

        assertThat(nodes.awaitLeaders().members()).containsOnlyKeys(VOTERS);
        assertThat(nodes.cluster("n4").holdsLease()).isFalse();
        assertThat(heard).containsOnly(before.incarnation());
        nodes.kill("n4");
        nodes.start("n4");
        assertThat(get(nodes.cluster("n4").refresh(soon())).incarnation()).isGreaterThan(before.incarnation());
    }

    @Test
    void votersOnAnotherMachineWaitForAnOperatorAndThenThatMachineIsTheirs() throws IOException {
        startWithTable();
        loseAllDisks();
        nodes.machine = "second";

        nodes.start(VOTERS);
        nodes.awaitWaitingFor("n1", "nothing proves that the store's cluster has stopped");
        assertThat(nodes.record().incarnation()).isEqualTo(1);
        get(nodes.part("n1").discardLogs(soon()));
        assertThat(nodes.awaitLeaders().incarnation()).isEqualTo(2);

        nodes.killAll();
        nodes.machine = "third";
        nodes.start(VOTERS);
        await("the record has the move", () -> nodes.isVouchedFor("third"));
        loseAllDisks();
        nodes.start(VOTERS);
        assertThat(nodes.awaitLeaders().incarnation()).isEqualTo(3);
    }

    @Test
    void votersOnSeveralMachinesRestartElsewhereInAnOutageAndNeverRestoreUnasked() throws IOException {
        VOTERS.forEach(id -> nodes.machines.put(id, "own-" + id));
        startWithTable();
        await("all have joined", () -> VOTERS.stream().allMatch(id -> Files.exists(root.resolve(id + "/membership"))));
        nodes.killAll();
        nodes.cutFromStore.addAll(VOTERS);
        VOTERS.forEach(id -> nodes.machines.put(id, "rebooted-" + id));
        nodes.start(VOTERS);
        nodes.trustDisks();
        nodes.awaitLeaders();

        loseAllDisks();
        nodes.cutFromStore.clear();
        VOTERS.forEach(id -> nodes.machines.put(id, "own-" + id));
        nodes.start(VOTERS);
        nodes.awaitWaitingFor("n1", "nothing proves that the store's cluster has stopped");
    }

    @Test
    void aRestoreCreatesOnlyTheTableThatWasBeingCreated() throws IOException {
        startWithTable();
        nodes.catalog.failure = ErrorCode.UNAVAILABLE;
        nodes.cluster("n1").createTable(Tables.table(12, "notes", 3), soon());
        await("the record has it", () -> nodes.record().tables().size() == 2);
        loseAllDisks();
        nodes.catalog.created.clear();
        nodes.catalog.failure = null;

        nodes.start(VOTERS);

        assertThat(nodes.awaitLeaders().tables()).containsOnlyKeys(11L, 12L);
        assertThat(nodes.catalog.created).containsOnly(12L);
        await(
                "the record no longer calls it new",
                () -> nodes.record().createdTables().isEmpty());
    }

    private void loseAllDisks() throws IOException {
        nodes.killAll();
        nodes.loseDisks(VOTERS);
    }
}
