package io.tidewater.control;

import static io.tidewater.control.TestCluster.soon;
import static io.tidewater.spi.testing.Waiting.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import org.junit.jupiter.api.Test;

/** The controller's leader alone reaches a copy of the store, which has the cluster's record. */
class CopiedStoreTest extends ClusterFixture {
    private static final String RECORD = "cluster/record.json";

    private final Deadline patience = Deadline.afterMillis(180_000);

    /** A follower has no reason to look, so this starts again if a chance election comes before the leader's look. */
    @Test
    void aLeaderOnACopyGivesWayAndKnowsItUntilThatIsMended() {
        startWithTable();
        int tableId = 100;
        String misled;
        do {
            nodes.otherStores.clear();
            misled = nodes.leader();
            nodes.otherStores.put(misled, nodes.store.copy());
            createInTheRightStore(tableId++, nodes.votersOtherThan(misled).getFirst());
        } while (!nodes.part(misled).hasWrongStore() && !patience.hasPassed());

        assertKnowsUntilMended(misled);
    }

    private void createInTheRightStore(int tableId, String through) {
        String name = "notes" + tableId;
        patience.await(nodes.cluster(through).createTable(Tables.table(tableId, name, 3), patience));

        assertThat(new String(nodes.store.get(RECORD, soon()).orElseThrow().bytes(), UTF_8))
                .contains(name);
    }

    private void assertKnowsUntilMended(String misled) {
        assertThat(nodes.part(misled).hasWrongStore()).isTrue();
        assertThat(nodes.cluster(misled).doubtsStore()).isTrue();
        assertThat(nodes.votersOtherThan(misled)).noneMatch(id -> nodes.part(id).hasWrongStore());

        nodes.otherStores.clear();
        await("it has its store again", () -> !nodes.part(misled).hasWrongStore());
        await("it may commit", () -> !nodes.cluster(misled).doubtsStore());
    }
}
