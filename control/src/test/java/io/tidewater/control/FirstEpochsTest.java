package io.tidewater.control;

import static io.tidewater.control.TestCluster.VOTERS;
import static io.tidewater.control.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.store.ClusterRecord;
import io.tidewater.core.Position;
import io.tidewater.core.Token;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.History;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The numbers from which a cluster goes on after a restore from a backup or a plain copy. */
class FirstEpochsTest extends ClusterFixture {
    /** Each draws its first epoch, so there is a third in case two meet by chance. */
    @Test
    void clustersThatGoOnFromOnePlainCopyStartAtOtherEpochs() throws IOException {
        startWithTable();
        int ceiling = nodes.record().epochCeiling();
        History copied = history();
        byte[] copy = nodes.store.get(RECORD, soon()).orElseThrow().bytes();

        int first = goOnFrom(copy);

        assertThat(first).isGreaterThan(ceiling);
        assertThat(Position.of(first, 0)).isLessThan(1L << 53);
        History once = history();
        assertThat(List.of(goOnFrom(copy), goOnFrom(copy))).anyMatch(later -> later != first);
        assertThat(List.of(Token.NO_HISTORY, copied.id(), once.id(), history().id()))
                .doesNotHaveDuplicates();
        assertThat(history().ancestors())
                .isEqualTo(once.ancestors())
                .containsExactly(new History.Ancestor(copied.id(), ceiling, Map.of(READINGS.id(), 1)));
    }

    /** Those tables' pointers are of the incarnation that the record would lead to. */
    @Test
    void aRecordThatIsOlderThanItsTablesLeadsAboveTheirIncarnationAndEpochs() throws IOException {
        startWithTable();
        // A new cluster's ceiling is as many epochs as any record lets it issue.
        int headroom = nodes.record().epochCeiling();
        int issuedSince = headroom + 1;
        nodes.catalog.highestEpoch = issuedSince;

        int first = goOnFrom(nodes.store.get(RECORD, soon()).orElseThrow().bytes());

        assertThat(first).isGreaterThan(issuedSince + headroom);
        assertThat(nodes.record().incarnation()).isEqualTo(3);
        // Nothing says which history wrote those tables, so none is refused for their rows.
        assertThat(history().shares(5, Position.of(issuedSince, 1))).isTrue();
        assertThat(history().shares(5, Position.of(first, 1))).isFalse();
    }

    @Test
    void aBackupStartsAboveTheEpochsAndSchemasOfItsEarlierRestoresAndOfItsOwnCluster() throws IOException {
        startWithTable();
        ClusterRecord backup = nodes.record();
        Instant takenAt = Instant.now();
        int first = restore(backup, takenAt);
        Schema once = nodes.current().table(11).definition().schema();
        long firstVersion = nodes.current().version();
        assertThat(restore(backup, takenAt)).isGreaterThan(first);
        // Clients keep their routes until they see a higher version, however many changes the first cluster made.
        assertThat(nodes.current().version()).isGreaterThan(firstVersion + 1_000_000);
        Schema twice = nodes.current().table(11).definition().schema();

        assertThat(twice.columns()).isEqualTo(READINGS.schema().columns());
        assertThat(nodes.current().table(11).definition().fieldCount())
                .isEqualTo(READINGS.schema().lastFieldId());
        assertThat(twice.version()).isGreaterThan(once.version());

        // This one's ceiling is ahead of the clock, and its cluster goes on just above that after losing its disks.
        backup = nodes.record();
        assertThat(restore(backup, Instant.now().minusSeconds(100))).isGreaterThan(backup.epochCeiling() + 100);
    }

    private History history() {
        assertThat(nodes.current().history()).isEqualTo(nodes.record().history());
        return nodes.record().history();
    }

    private int restore(ClusterRecord backup, Instant takenAt) throws IOException {
        nodes.loseDisks(VOTERS);
        plant(backup, takenAt);
        return firstEpochAfterStart();
    }

    private int goOnFrom(byte[] copiedRecord) throws IOException {
        nodes.loseDisks(VOTERS);
        nodes.store.put(RECORD, copiedRecord, soon());
        return firstEpochAfterStart();
    }

    private int firstEpochAfterStart() {
        nodes.start(VOTERS);
        return Tables.assignments(nodes.awaitLeaders())
                .mapToInt(Assignment::epoch)
                .min()
                .orElseThrow();
    }
}
