package io.tidewater.control;

import static io.tidewater.control.TestCluster.get;
import static io.tidewater.control.TestCluster.soon;
import static io.tidewater.spi.testing.Waiting.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.DefinitionsLease;
import io.tidewater.spi.table.TableDefinition;
import org.junit.jupiter.api.Test;

/** The quorum goes while a step of a retention floor is in the store's record, and no node has it. */
class FloorsWithoutQuorumTest extends ClusterFixture {
    private static final TableDefinition DUE = READINGS.withFloors(0, true);

    @Test
    void aNodeKeepsItsLeaseAndReadsOnIfTheFloorWasOnlyAnnounced() {
        startWithTable();
        Cluster survivor = loseQuorumDuring(DUE);

        Deadline lapsed = Deadline.afterMillis(DefinitionsLease.MILLIS);
        await("the controller's lease is over", lapsed::hasPassed);
        await("the store has renewed it", survivor::holdsLease);

        assertThat(survivor.state().table(READINGS.id()).definition()).isEqualTo(READINGS);
        assertThat(survivor.isFloorDue(READINGS)).isTrue();
        assertThat(get(survivor.refreshFloors(READINGS.id(), soon()))
                        .table(READINGS.id())
                        .definition()
                        .floorCount())
                .isZero();
    }

    @Test
    void theStoreVouchesForNoReadOnceTheFloorMayBeInForce() {
        startWithTable();
        get(nodes.cluster("n1").alterTable(DUE, soon()));
        Cluster survivor = loseQuorumDuring(DUE.withFloors(1, false));

        assertFails(
                survivor.refreshFloors(READINGS.id(), Deadline.afterMillis(1_500)), ErrorCode.UNAVAILABLE, "Gave up");
    }

    private Cluster loseQuorumDuring(TableDefinition next) {
        String survivor = nodes.votersOtherThan(nodes.leader()).getFirst();
        nodes.catalog.failure = ErrorCode.UNAVAILABLE;
        nodes.cluster(survivor).alterTable(next, soon());
        await("the record has it", () -> nodes.record().tables().contains(next));
        nodes.kill(nodes.votersOtherThan(survivor));
        return nodes.cluster(survivor);
    }
}
