package io.tidewater.control;

import static io.tidewater.control.TestCluster.VOTERS;
import static io.tidewater.control.TestCluster.get;
import static io.tidewater.control.TestCluster.soon;
import static io.tidewater.spi.testing.Waiting.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Running nodes whose way to the store leads to another. */
class WrongStoreTest extends ClusterFixture {
    private static final String RECORD = "cluster/record.json";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderThatAloneHasTheWrongStoreGivesWayAndKnowsItUntilThatIsMended(boolean holdsACluster) throws IOException {
        startWithTable();
        MemoryObjectStore wrong = new MemoryObjectStore();
        if (holdsACluster) {
            putAnotherCluster(wrong);
        }
        String misled = misleadTheLeader(wrong);

        await("another voter leads", () -> nodes.votersOtherThan(misled).contains(String.valueOf(nodes.leader())));

        get(nodes.cluster(nodes.votersOtherThan(misled).getFirst()).createTable(Tables.table(12, "notes", 3), soon()));
        assertThat(nodes.part(misled).hasWrongStore()).isTrue();
        assertThat(nodes.votersOtherThan(misled)).noneMatch(id -> nodes.part(id).hasWrongStore());

        nodes.otherStores.remove(misled);
        await("it has its store again", () -> !nodes.part(misled).hasWrongStore());
    }

    /** Each new leader would renew the leases. */
    @Test
    void votersThatAllHaveTheWrongStoreDoNotTakeTurns() throws IOException {
        startWithTable();
        loseTheStoreToAnotherCluster();
    }

    @Test
    void aLeaderThatIsElectedInAnOutageStaysStoppedUntilItsOwnRecordIsBack() throws IOException {
        startWithTable();
        byte[] own = nodes.store.get(RECORD, soon()).orElseThrow().bytes();
        loseTheStoreToAnotherCluster();

        assertStaysStoppedAfterARestartInAnOutage();

        nodes.store.setDown(false);
        nodes.store.put(RECORD, own, soon());
        nodes.create(Tables.table(12, "notes", 3));
        restartInAnOutage();
        nodes.trustDisks();
        nodes.awaitLeaders();
    }

    @Test
    void aLeaderThatIsElectedInAnOutageStaysStoppedBesideALaterIncarnation() {
        startWithTable();
        try (TestCluster second = new TestCluster(root.resolve("second"), nodes.store)) {
            second.start(VOTERS);
            second.awaitWaitingFor("n1", "a cluster whose voters are at");
            get(second.part("n1").discardLogs(soon()));
            second.awaitLeaders();
        }
        awaitNoneServes();

        assertStaysStoppedAfterARestartInAnOutage();
    }

    private void assertStaysStoppedAfterARestartInAnOutage() {
        restartInAnOutage();
        await(
                "one serves, or the leader has tried the store",
                () -> VOTERS.stream()
                        .anyMatch(id -> nodes.cluster(id).holdsLease()
                                || String.valueOf(nodes.part(id).describe().waitingFor())
                                        .contains("the object store to say what it holds (")));
        assertFails(
                nodes.part("n1").trustDisks(soon()), ErrorCode.INVALID_REQUEST, "changes that the voters' disks lack");
        assertThat(VOTERS).noneMatch(id -> nodes.cluster(id).holdsLease());
    }

    private void restartInAnOutage() {
        nodes.store.setDown(true);
        nodes.killAll();
        nodes.start(VOTERS);
    }

    private void loseTheStoreToAnotherCluster() throws IOException {
        putAnotherCluster(nodes.store);

        await(
                "the leader knows",
                () -> VOTERS.stream().anyMatch(id -> nodes.part(id).hasWrongStore()));
        awaitNoneServes();
    }

    private void awaitNoneServes() {
        await(
                "none serves",
                () -> VOTERS.stream().noneMatch(id -> nodes.cluster(id).holdsLease()));
    }

    /** A follower has no reason to look, so this starts again if a chance election comes before the leader's look. */
    private String misleadTheLeader(MemoryObjectStore wrong) {
        Deadline patience = Deadline.afterMillis(120_000);
        while (true) {
            String misled = nodes.leader();
            // The nodes share a model of the catalog, in which this one would find the tables.
            nodes.catalog.definitions.clear();
            nodes.otherStores.put(misled, wrong);
            await(
                    "it knows, or leads no more",
                    () -> nodes.part(misled).hasWrongStore()
                            || nodes.votersOtherThan(misled)
                                    .contains(String.valueOf(
                                            nodes.part(misled).describe().leader())));
            if (nodes.part(misled).hasWrongStore() || patience.hasPassed()) {
                return misled;
            }
            nodes.otherStores.remove(misled);
        }
    }

    private void putAnotherCluster(MemoryObjectStore store) throws IOException {
        ObjectNode record = (ObjectNode) new ObjectMapper()
                .readTree(nodes.store.get(RECORD, soon()).orElseThrow().bytes());
        record.put("clusterId", 7).remove("crc32c");
        store.put(RECORD, record.toString().getBytes(UTF_8), soon());
    }
}
