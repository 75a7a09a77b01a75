package io.tidewater.control;

import static io.tidewater.control.TestCluster.VOTERS;
import static io.tidewater.control.TestCluster.get;
import static io.tidewater.control.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VoterDiskTest extends ClusterFixture {
    private static final TableDefinition NOTES = Tables.table(12, "notes", 3);

    /** Plain Raft lets n2 and n3 elect a leader here, and the second table is lost. The store is down, so it is no help. */
    @Test
    void anOldDiskCannotOutvoteTheOnlyCopyOfACommit() throws IOException {
        startWithTable();
        nodes.kill("n2");
        nodes.saveDisk("n2");
        nodes.start("n2");
        get(nodes.cluster("n2").refresh(soon()));
        nodes.awaitVoting("n2");
        nodes.kill("n3");
        nodes.create(NOTES);
        nodes.killAll();
        nodes.putBackDisk("n2");
        nodes.store.setDown(true);

        nodes.start(List.of("n2", "n3"));

        assertFails(nodes.cluster("n2").refresh(Deadline.afterMillis(3_000)), ErrorCode.UNAVAILABLE, "Gave up");
        nodes.awaitWaitingFor("n2", "voters n1 to answer");

        nodes.start("n1");
        assertThat(nodes.awaitLeaders().tables()).containsOnlyKeys(11L, 12L);
    }

    @Test
    void anEmptyVoterRejoinsFromASnapshotAndThenCarriesTheQuorum() throws IOException {
        nodes.set("cluster.snapshot_every", "4");
        startWithTable();
        // A restart closes each log's open segment, which lets the snapshots purge it.
        nodes.killAll();
        nodes.start(VOTERS);
        for (int i = 0; i < 10; i++) {
            get(nodes.part("n1").putCredential("key" + i, "hash", soon()));
        }
        String leader = nodes.leader();
        String emptied = nodes.votersOtherThan(leader).getFirst();
        nodes.kill(emptied);
        nodes.wipe(emptied);
        nodes.start(emptied);
        get(nodes.cluster(emptied).refresh(soon()));
        nodes.awaitVoting(emptied);

        nodes.kill(nodes.votersOtherThan(leader).getLast());
        nodes.create(NOTES);
        assertThat(nodes.awaitLeaders().tables()).containsOnlyKeys(11L, 12L);
    }

    @Test
    void aSoleSurvivorThatWasBehindGoesOnAboveEveryEpochThatItMissed() throws IOException {
        startWithTable();
        nodes.kill("n3");
        nodes.create(NOTES);
        int highest = Tables.assignments(nodes.awaitLeaders())
                .mapToInt(Assignment::epoch)
                .max()
                .orElseThrow();
        nodes.killAll();
        nodes.wipe("n1");
        nodes.wipe("n2");

        nodes.start(VOTERS);
        ClusterState after = nodes.awaitLeaders();

        assertThat(after.incarnation()).isEqualTo(1);
        assertThat(after.tables()).containsOnlyKeys(11L, 12L);
        assertThat(Tables.assignments(after)).allMatch(assignment -> assignment.epoch() > highest);
    }

    @Test
    void anOperatorCanDeclareGoneTheVoterThatTheOthersWaitFor() {
        startWithTable();
        nodes.killAll();
        nodes.start(List.of("n1", "n2"));
        nodes.awaitWaitingFor("n1", "voters n3 to answer");

        get(nodes.part("n1").declareGone("n3", soon()));
        assertThat(nodes.awaitLeaders().members().get("n3").state()).isEqualTo(Member.State.GONE);

        nodes.kill("n2");
        nodes.start("n2");
        assertThat(nodes.awaitLeaders().tables()).containsOnlyKeys(11L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"log_", "snapshot.", "raft-meta"})
    void aVoterWithDamagedFilesRejoins(String prefix) throws IOException {
        nodes.set("cluster.snapshot_every", "4");
        startWithTable();
        // Enough entries that the snapshot is ahead of the log's undamaged half.
        for (int i = 0; i < 10; i++) {
            get(nodes.part("n3").putCredential("key" + i, "hash", soon()));
        }
        nodes.kill("n3");
        try (Stream<Path> files = Files.walk(root.resolve("n3"))) {
            List<Path> damaged = files.filter(
                            file -> file.getFileName().toString().startsWith(prefix))
                    .toList();
            assertThat(damaged).isNotEmpty();
            for (Path file : damaged) {
                byte[] bytes = Files.readAllBytes(file);
                Arrays.fill(bytes, bytes.length / 2, bytes.length, (byte) 'x');
                Files.write(file, bytes);
            }
        }
        nodes.start("n3");
        get(nodes.cluster("n3").refresh(soon()));
        nodes.awaitVoting("n3");

        nodes.kill("n1");
        assertThat(nodes.awaitLeaders().tables()).containsOnlyKeys(11L);
    }
}
