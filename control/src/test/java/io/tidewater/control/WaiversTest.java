package io.tidewater.control;

import static io.tidewater.control.TestCluster.get;
import static io.tidewater.control.TestCluster.soon;
import static io.tidewater.spi.testing.Waiting.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.ErrorCode;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.PrimaryKey;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A due retention floor of a table with a primary key, through an outage of the store. */
class WaiversTest extends ClusterFixture {
    private static final Erasures.Hold HOLD = new Erasures.Hold(7, 1);
    private static final TableDefinition KEYED = new TableDefinition(
            READINGS.id(),
            READINGS.name(),
            READINGS.revision(),
            1,
            READINGS.schemas(),
            READINGS.timeFieldId(),
            0,
            1_000,
            List.of(),
            List.of(),
            List.of(),
            0,
            false,
            null,
            new PrimaryKey(List.of(READINGS.schema().columns().getFirst().fieldId()), TableDefinition.NO_FIELD),
            List.of(),
            Erasures.NONE.withHolds(List.of(HOLD)),
            0,
            null,
            null);
    private static final TableDefinition DUE = KEYED.withFloors(0, true);
    private static final TableDefinition ENFORCED = DUE.withFloors(1, false);

    private Cluster cluster;

    @BeforeEach
    void announceFloor() {
        nodes.start(TestCluster.VOTERS);
        TestCluster.VOTERS.forEach(nodes::awaitVoting);
        nodes.create(KEYED);
        cluster = nodes.cluster("n1");
        get(cluster.alterTable(DUE, soon()));
    }

    @Test
    void aFloorThatWasGivenUpCanOnlyBeWithdrawn() {
        nodes.store.setDown(true);
        await("it is given up", () -> cluster.isFloorWaived(DUE));
        nodes.store.setDown(false);

        assertFails(cluster.alterTable(ENFORCED, soon()), ErrorCode.UNAVAILABLE, "interrupted");
        get(cluster.alterTable(DUE.withFloors(0, false), soon()));
        assertThat(cluster.isFloorWaived(DUE)).isFalse();
    }

    /** Writes should go on without the store. But the record may have the floor, so leaders refuse its rows until the outage ends. */
    @Test
    void expectedFailureToGiveUpAFloorWhoseLastEditHasStarted() {
        nodes.catalog.failure = ErrorCode.UNAVAILABLE;
        cluster.alterTable(ENFORCED, soon());
        await("the record has it", () -> nodes.record().tables().contains(ENFORCED));

        nodes.store.setDown(true);
        await("the controller knows of the outage", () -> cluster.isWaived(HOLD));

        assertThat(cluster.isFloorWaived(DUE)).isFalse();
    }
}
