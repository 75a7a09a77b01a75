package io.tidewater.control.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.Tables;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.Ledger;
import io.tidewater.core.Position;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.table.IndexDefinition;
import io.tidewater.spi.table.Stemming;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Clusters that came from one backup should share no number, but only a clock and a gap keep them apart. */
class RestoredNumbersTest {
    private static final Instant TAKEN_AT = Instant.parse("2027-01-01T00:00:00Z");
    private static final TableDefinition TABLE = Tables.table(11, "readings", 1);
    private static final ClusterRecord BACKUP = ClusterRecord.of(new ControlState(
            new ClusterState(1, 1, Map.of(), Map.of(TABLE.id(), new TablePlacement(TABLE, List.of(), "n1", 1))),
            List.of(),
            Map.of(),
            Ledger.EMPTY));

    /** A known issue, like the next, for Java clients before 0.4.0. Later ones name their columns in each write. */
    @Test
    void expectedFailureOfTheNextFieldIdsOfTwoRestoresAThousandSecondsApart() {
        Schema once = schemaOf(restoredAfter(0));
        Schema twice = schemaOf(restoredAfter(1_000));

        assertThat(twice.version()).isGreaterThan(once.version());
        assertThat(twice.lastFieldId()).isEqualTo(once.lastFieldId());
    }

    @Test
    void expectedFailureOfTheFieldIdsOfOverAThousandColumnsAddedSinceTheBackup() {
        int lastSinceBackup = TABLE.schema().lastFieldId() + 1_001;

        assertThat(schemaOf(restoredAfter(0)).lastFieldId() + 1).isEqualTo(lastSinceBackup);
    }

    /** A known issue. A cluster's epochs start just above the ceiling of the record that it starts from. */
    @Test
    void expectedFailureOfTheEpochsOfARestoreThatMeetsAnEarlierOnesLeap() {
        ClusterRecord first = restoredAfter(0);
        ClusterRecord afterLosingItsDisks = first.leap(first.incarnation() + 1).skippingEpochs(7);

        assertThat(restoredAfter(ClusterRecord.EPOCH_HEADROOM + 7).epochCeiling())
                .isEqualTo(afterLosingItsDisks.epochCeiling());
    }

    /** A known issue. Positions below 2^53 leave room for only so many draws. */
    @Test
    void expectedFailureOfTheEpochsOfTwoClustersFromOnePlainCopyWhoseDrawsMeet() {
        assertThat(BACKUP.skippingEpochs(7).epochCeiling())
                .isEqualTo(BACKUP.skippingEpochs(7 + ClusterRecord.MAX_SKIPPED_EPOCHS)
                        .epochCeiling());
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

    /** Nodes of the backup's cluster may still run on the same store, and save pieces of rows that the backup lacks. */
    @Test
    void viewsAndIndexesOfARestoreHaveIdsOfTheirOwn() {
        TableDefinition table = new TableDefinition(
                11,
                "readings",
                1,
                1,
                TABLE.schemas(),
                TableDefinition.NO_FIELD,
                TableDefinition.NO_FIELD,
                0,
                List.of(new ViewDefinition(100, "totals", "", 1)),
                List.of(new IndexDefinition(200, "words", 3, Stemming.NONE)));

        TableDefinition restored = BACKUP.withTables(List.of(table))
                .planted(7, TAKEN_AT)
                .takenUpAt(TAKEN_AT)
                .tables()
                .getFirst();

        assertThat(restored.views().getFirst().id()).isPositive().isNotEqualTo(100);
        assertThat(restored.indexes().getFirst().id()).isPositive().isNotEqualTo(200);
    }

    private static ClusterRecord restoredAfter(int seconds) {
        Instant now = TAKEN_AT.plusSeconds(seconds);
        return BACKUP.restoredAt(now, TAKEN_AT).planted(1 + seconds, TAKEN_AT).takenUpAt(now);
    }

    private static Schema schemaOf(ClusterRecord record) {
        return record.tables().getFirst().schema();
    }
}
