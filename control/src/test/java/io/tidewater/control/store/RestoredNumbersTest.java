package io.tidewater.control.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.control.Tables;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.ControllerMetadata;
import io.tidewater.control.state.StateDelta;
import io.tidewater.core.Position;
import io.tidewater.core.schema.Schema;
import io.tidewater.core.wire.Records;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.History;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.table.TableDefinition;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Clusters that came from one backup or copy seldom share a number, and their histories keep them apart if they do. */
class RestoredNumbersTest {
    private static final Instant TAKEN_AT = Instant.parse("2027-01-01T00:00:00Z");
    private static final TableDefinition TABLE = Tables.table(11, "readings", 1);
    private static final History FIRST = new History(20, List.of());
    private static final ClusterRecord BACKUP = ClusterRecord.of(new ControlState(
            new ClusterState(1, 1, Map.of(), Map.of(TABLE.id(), new TablePlacement(TABLE, List.of(), "n1", 1)), FIRST),
            List.of(),
            Map.of(),
            ControllerMetadata.EMPTY.withEpochCeiling(ClusterRecord.EPOCH_HEADROOM)));

    /** A native write names its columns, so one for a column that the backup lacks is refused whatever its field ID. */
    @Test
    void aRestoreGoesOnFromTheBackupsFieldIdsUnderASchemaVersionOfItsOwn() {
        Schema once = schemaOf(restoredAfter(0));
        Schema twice = schemaOf(restoredAfter(1_000));

        assertThat(twice.version()).isGreaterThan(once.version());
        assertThat(twice.lastFieldId()).isEqualTo(TABLE.schema().lastFieldId());
    }

    /** A cluster's epochs start just above the ceiling of the record that it starts from. */
    @Test
    void aRestoreThatMeetsTheEpochsOfAnEarlierOneHasNoneOfItsPositions() {
        ClusterRecord first = restoredAfter(0);
        History once = BACKUP.history().fork(21, BACKUP.epochCeiling(), BACKUP.tables());
        ClusterRecord leapt = first.leap(first.incarnation() + 1);
        History afterLosingItsDisks = once.fork(22, leapt.epochCeiling(), leapt.tables());
        History second = BACKUP.history().fork(23, BACKUP.epochCeiling(), BACKUP.tables());
        int epoch = restoredAfter(ClusterRecord.EPOCH_HEADROOM + 7).epochCeiling() + 1;

        assertThat(leapt.skippingEpochs(7).epochCeiling() + 1).isEqualTo(epoch);
        assertThat(second.shares(afterLosingItsDisks.id(), Position.of(epoch, 1)))
                .isFalse();
        assertThat(afterLosingItsDisks.shares(second.id(), Position.of(epoch, 1)))
                .isFalse();
    }

    /** Positions below 2^53 leave room for only so many draws. */
    @Test
    void twoClustersFromOnePlainCopyWhoseDrawsMeetShareOnlyTheCopysPositions() {
        History one = BACKUP.history().fork(21, BACKUP.epochCeiling(), BACKUP.tables());
        History other = BACKUP.history().fork(22, BACKUP.epochCeiling(), BACKUP.tables());
        long position = Position.of(BACKUP.skippingEpochs(7).epochCeiling() + 1, 1);

        assertThat(one.shares(one.id(), position)).isTrue();
        assertThat(one.shares(other.id(), position)).isFalse();
        assertThat(one.shares(FIRST.id(), position)).isFalse();
        assertThat(one.shares(FIRST.id(), Position.of(BACKUP.epochCeiling(), 1)))
                .isTrue();
        assertThat(one.idAt(TABLE.id(), position)).isEqualTo(one.id());
        assertThat(one.idAt(TABLE.id(), Position.of(1, 1))).isEqualTo(FIRST.id());
        assertThat(one.idAt(TABLE.id() + 1, Position.of(1, 1))).isEqualTo(one.id());
    }

    /** The record of such a backup is renamed and renumbered before any node reads it. */
    @Test
    void aBackupOfAnEarlierReleaseIsOfTheHistoryThatItsClusterHasAfterAnUpgrade() {
        ObjectMapper json = Records.configure(new ObjectMapper());
        ObjectNode earlier = json.valueToTree(BACKUP.ownedBy(77, Map.of()));
        earlier.remove("history");
        ControlState upgraded = new StateDelta(
                        0,
                        1,
                        1,
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        null,
                        null,
                        ControllerMetadata.EMPTY.withClusterId(77),
                        null,
                        null)
                .applyTo(ControlState.EMPTY);

        History planted = json.convertValue(earlier, ClusterRecord.class)
                .restoredAt(TAKEN_AT, TAKEN_AT)
                .planted(78, TAKEN_AT)
                .takenUpAt(TAKEN_AT)
                .history();

        assertThat(planted).isEqualTo(upgraded.cluster().history()).isNotEqualTo(History.NONE);
    }

    @Test
    void positionsStayExactAsDoublesThroughThirteenRestoresFromTheStore() {
        ClusterRecord record = BACKUP.leap(1);
        for (int restores = 0; restores < 13; restores++) {
            record = record.skippingEpochs(ClusterRecord.MAX_SKIPPED_EPOCHS - 1).leap(record.incarnation() + 1);
        }

        assertThat(Position.of(record.epochCeiling() + 1, 0)).isLessThan(1L << 53);
    }

    /** Clients keep their routes until they see a higher version. */
    @Test
    void anOlderBackupStartsAboveTheVersionsOfARestoredClustersBackup() {
        ClusterRecord first = restoredAfter(0);
        ClusterRecord second = first.leap(first.incarnation() + 1)
                .restoredAt(TAKEN_AT.plusSeconds(60), TAKEN_AT)
                .planted(2, TAKEN_AT)
                .takenUpAt(TAKEN_AT.plusSeconds(60));

        ClusterRecord third = restoredAfter(80);
        assertThat(third.version())
                .isGreaterThan(second.leap(second.incarnation() + 1).version());
        assertThat(third.incarnation()).isGreaterThan(second.incarnation() + 1);
        assertThat(schemaOf(third).version()).isGreaterThan(schemaOf(second).version());
    }

    @Test
    void aRestoreIsAboveAnEarlierOnesClusterAndStaysSoIfTheVotersClocksAreBehind() {
        ClusterRecord restored = BACKUP.restoredAt(TAKEN_AT.plusSeconds(20), TAKEN_AT);

        assertThat(restored.incarnation()).isGreaterThan(restoredAfter(0).incarnation() + 1);
        assertThat(restored.planted(2, TAKEN_AT).takenUpAt(Instant.EPOCH).incarnation())
                .isEqualTo(restored.incarnation());
    }

    private static ClusterRecord restoredAfter(int seconds) {
        Instant now = TAKEN_AT.plusSeconds(seconds);
        return BACKUP.restoredAt(now, TAKEN_AT).planted(1 + seconds, TAKEN_AT).takenUpAt(now);
    }

    private static Schema schemaOf(ClusterRecord record) {
        return record.tables().getFirst().schema();
    }
}
