package io.tidewater.control;

import static io.tidewater.control.TestCluster.VOTERS;
import static io.tidewater.control.TestCluster.get;
import static io.tidewater.control.TestCluster.soon;
import static io.tidewater.spi.testing.Waiting.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.raft.ChecksummedFile;
import io.tidewater.core.Build;
import io.tidewater.core.Checksums;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.wire.Records;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.table.TableDefinition;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VoterDiskTest extends ClusterFixture {
    private static final TableDefinition NOTES = Tables.table(12, "notes", 3);
    private static final String SNAPSHOT = "snapshot.\\d+_\\d+";

    /** Were it set aside as damaged, a start of all voters on an earlier release would leave only a restore. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStateOfALaterFeatureLevelIsKept(boolean hasUnknownKind) throws IOException {
        startWithPurgedLogs();
        nodes.killAll();
        Map<String, Object> edit = Map.of("kind", hasUnknownKind ? "Unknown" : "RaiseLevel");
        byte[] state = Records.toBytes(Map.of(
                "ledger", Map.of("featureLevel", Build.THIS.newestLevel() + 1, "pending", Map.of("edit", edit))));
        for (Path snapshot : raftFiles("n1", SNAPSHOT)) {
            ChecksummedFile.write(
                    snapshot,
                    ByteBuffer.allocate(1 + state.length)
                            .put((byte) 1)
                            .put(state)
                            .array());
        }

        nodes.start(VOTERS);

        await("n1 names the cause", () -> {
            assertThat(root.resolve("n1")).isDirectoryNotContaining("glob:**control-unused-*");
            return String.valueOf(nodes.part("n1").describe().votingTrouble()).contains("Run a later release");
        });
    }

    @Test
    void everyNodeKeepsNamingTheMissingVoterAndTheCommand() {
        startWithTable();
        nodes.start("n4");
        get(nodes.cluster("n4").refresh(soon()));
        nodes.kill(List.of("n2", "n3", "n4"));
        nodes.start(List.of("n2", "n4"));

        List<String> running = List.of("n1", "n2", "n4");
        running.forEach(id -> nodes.awaitWaitingFor(id, "declare-gone n3 --confirm"));
        Deadline end = Deadline.afterMillis(2_000);
        await("they have asked each voter again", () -> {
            assertThat(running)
                    .allMatch(id -> nodes.cluster(id).explain("Failed").contains("declare-gone n3 --confirm"));
            return end.hasPassed();
        });
    }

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
        nodes.trustDisks();
        assertThat(nodes.awaitLeaders().tables()).containsOnlyKeys(11L, 12L);
    }

    @Test
    void anEmptyVoterRejoinsFromASnapshotAndThenCarriesTheQuorum() throws IOException {
        rebuildAFollowerFromASnapshot(false);
        String leader = nodes.leader();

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

    @Test
    void oneDiskThatComesBackEndsTheWaitOfEmptyVoters() throws IOException {
        startWithTable();
        nodes.start("n4");
        await("n4 has logs", () -> nodes.logs.containsKey("n4"));
        nodes.killAll();
        nodes.saveDisk("n1");
        nodes.loseDisks(VOTERS);
        nodes.start(List.of("n1", "n2", "n3", "n4"));
        nodes.awaitWaitingFor("n1", "logs that survive on n4");

        nodes.kill("n1");
        nodes.putBackDisk("n1");
        nodes.start("n1");

        ClusterState after = nodes.awaitLeaders();
        assertThat(after.incarnation()).isEqualTo(1);
        assertThat(after.tables()).containsOnlyKeys(11L);
    }

    /** A new term needs a new file, and something else has its name. */
    @Test
    void aFollowerWhoseLogFailedOnceTakesEntriesAgain() throws IOException {
        startWithTable();
        String leader = nodes.leader();
        List<String> followers = nodes.votersOtherThan(leader);
        List<Path> obstacles = new ArrayList<>();
        for (String voter : followers) {
            Path current = raftFile(voter, "raft-meta").getParent();
            for (int index = 0; index < 500; index++) {
                Path name = current.resolve("log_inprogress_" + index);
                if (Files.notExists(name)) {
                    obstacles.add(Files.createSymbolicLink(name, root.resolve("nowhere/log")));
                }
            }
        }
        nodes.kill(leader);
        awaitTrouble(followers, "could not be written");

        for (Path obstacle : obstacles) {
            Files.deleteIfExists(obstacle);
        }
        nodes.start(leader);

        nodes.create(NOTES);
        VOTERS.forEach(nodes::awaitVoting);
        nodes.kill(leader);
        nodes.create(Tables.table(13, "more", 3));
    }

    @Test
    void votersWhoseTermsAFullDiskHasErasedKeepTheirLogs() throws IOException {
        startWithTable();
        nodes.killAll();
        for (String voter : VOTERS) {
            Files.write(raftFile(voter, "raft-meta"), new byte[0]);
        }

        nodes.start(VOTERS);

        assertThat(nodes.awaitLeaders().incarnation()).isEqualTo(1);
    }

    @Test
    void aCandidateThatCouldNotWriteItsTermStandsAgainWithoutTheLostLeader() throws IOException {
        startWithTable();
        String leader = nodes.leader();
        List<Path> obstacles = new ArrayList<>();
        for (String voter : nodes.votersOtherThan(leader)) {
            obstacles.add(Files.createDirectories(raftFile(voter, "raft-meta").resolveSibling("raft-meta.tmp/full")));
        }
        nodes.kill(leader);
        awaitTrouble(nodes.votersOtherThan(leader), "");

        for (Path obstacle : obstacles) {
            FileUtils.deleteFully(obstacle.getParent());
        }

        nodes.create(NOTES);
    }

    @Test
    void aFlippedBitInOneVotersListExpelsNobody() throws IOException {
        String rebuilt = rebuildAFollowerFromASnapshot(false);
        String leader = nodes.leader();
        nodes.kill(rebuilt);
        Path list = raftFile(rebuilt, "raft-meta.conf");
        Files.writeString(list, Files.readString(list, ISO_8859_1).replace(leader, "n7"), ISO_8859_1);
        nodes.start(rebuilt);
        nodes.awaitVoting(rebuilt);
        get(nodes.cluster(rebuilt).refresh(soon()));

        assertThat(Files.exists(list) ? Files.readString(list, ISO_8859_1) : "").doesNotContain("n7");
        nodes.kill(leader);
        nodes.create(NOTES);
    }

    @Test
    void aVoterThatTheLogHasAlreadyExpelledIsTakenBack() throws IOException {
        startWithTable();
        // An expelled voter gets no entries, so its log is never the longest.
        nodes.kill("n3");
        get(nodes.part("n1").putCredential("later", "entry", soon()));
        nodes.killAll();
        for (String voter : VOTERS) {
            for (Path segment : raftFiles(voter, "log_.*")) {
                renameInLists(segment, "n3", "n7");
            }
        }
        nodes.start(VOTERS);
        assertThat(nodes.current().tables()).containsOnlyKeys(11L);
        await("the list is mended", () -> Stream.of("n1", "n3").allMatch(this::listsOnlyRealVoters));

        nodes.kill("n2");

        nodes.create(NOTES);
    }

    private boolean listsOnlyRealVoters(String voter) {
        try {
            String list = Files.readString(raftFile(voter, "raft-meta").resolveSibling("raft-meta.conf"), ISO_8859_1);
            return list.contains("n3") && !list.contains("n7");
        } catch (IOException _) {
            return false;
        }
    }

    @Test
    void aLeaderSendsNoDamagedSnapshot() throws IOException {
        String rebuilt = rebuildAFollowerFromASnapshot(true);
        String leader = nodes.leader();
        nodes.kill(nodes.votersOtherThan(rebuilt).stream()
                .filter(voter -> !voter.equals(leader))
                .findFirst()
                .orElseThrow());

        nodes.create(NOTES);

        try (Stream<Path> files = Files.list(root.resolve(rebuilt))) {
            assertThat(files).noneMatch(file -> file.toString().contains("control-unused"));
        }
        File transfers =
                raftFile(rebuilt, "raft-meta").getParent().resolveSibling("tmp").toFile();
        assertThat(transfers.list()).as("failed transfers").isNullOrEmpty();
    }

    /** Each term closes a segment, and Ratis then drops those that it has applied from memory if it has more than two. */
    @Test
    void aSegmentThatIsDamagedUnderTheLeaderKeepsNobodyOut() throws IOException {
        startWithTable();
        for (int term = 0; term < 3; term++) {
            nodes.crashVoters();
            startWithoutNewSnapshots();
            nodes.current();
        }
        String emptied = nodes.leader();
        List<String> others = nodes.votersOtherThan(emptied);
        nodes.loseDisks(List.of(emptied));
        nodes.create(NOTES);
        for (String voter : others) {
            for (Path segment : raftFiles(voter, "log_\\d+-\\d+")) {
                byte[] bytes = Files.readAllBytes(segment);
                bytes[bytes.length - 1] ^= 1;
                Files.write(segment, bytes);
            }
        }
        nodes.start(emptied);
        nodes.awaitVoting(emptied);

        String leader = nodes.leader();
        nodes.kill(others.stream()
                .filter(voter -> !voter.equals(leader))
                .findFirst()
                .orElseThrow());
        nodes.create(Tables.table(13, "more", 3));
    }

    @Test
    void aWrongDigestBesideTheLeadersSnapshotKeepsNobodyOut() throws IOException {
        startWithPurgedLogs();
        nodes.killAll();
        for (String voter : VOTERS) {
            for (Path snapshot : raftFiles(voter, SNAPSHOT)) {
                Files.writeString(Path.of(snapshot + ".md5"), "0".repeat(32) + " *" + snapshot.getFileName());
            }
        }
        startWithoutNewSnapshots();
        String leader = nodes.leader();
        List<String> followers = nodes.votersOtherThan(leader);
        nodes.loseDisks(List.of(followers.getFirst()));
        nodes.start(followers.getFirst());
        nodes.awaitVoting(followers.getFirst());

        nodes.kill(followers.getLast());
        nodes.create(NOTES);
    }

    @Test
    void aVoterThatHasLostItsSnapshotsFolderRejoins() throws IOException {
        startWithPurgedLogs();
        nodes.kill("n3");
        FileUtils.deleteFully(raftFile("n3", SNAPSHOT).getParent());
        nodes.start("n3");
        nodes.awaitVoting("n3");

        nodes.kill("n1");
        nodes.create(NOTES);
    }

    @Test
    void aVoterDoesNotTakeOtherVotersFromItsSettings() {
        startWithTable();
        nodes.kill("n3");
        nodes.set("cluster.voters", nodes.setting("cluster.voters").replace("n2@", "n5@"));
        nodes.start("n3");

        awaitTrouble(List.of("n3"), "voters are n1,n2,n3");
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

    private void startWithPurgedLogs() throws IOException {
        nodes.set("cluster.snapshot_every", "4");
        startWithTable();
        // A restart closes each log's open segment, which lets the snapshots purge it.
        nodes.killAll();
        nodes.start(VOTERS);
        for (int i = 0; i < 10; i++) {
            get(nodes.part("n1").putCredential("key" + i, "hash", soon()));
        }
        for (String voter : VOTERS) {
            while (!raftFiles(voter, "log_0-.*").isEmpty()) {
                nodes.current();
            }
        }
    }

    /** No later snapshot may come to the rescue. */
    private void startWithoutNewSnapshots() {
        nodes.set("cluster.snapshot_every", "1000000");
        nodes.start(VOTERS);
        VOTERS.forEach(nodes::awaitVoting);
    }

    /** Returns that follower. */
    private String rebuildAFollowerFromASnapshot(boolean damaged) throws IOException {
        startWithPurgedLogs();
        if (damaged) {
            nodes.killAll();
            startWithoutNewSnapshots();
        }
        String leader = nodes.leader();
        String emptied = nodes.votersOtherThan(leader).getFirst();
        nodes.kill(emptied);
        nodes.wipe(emptied);
        for (Path snapshot : damaged ? raftFiles(leader, SNAPSHOT) : List.<Path>of()) {
            Files.write(snapshot, new byte[100]);
        }
        nodes.start(emptied);
        get(nodes.cluster(emptied).refresh(soon()));
        nodes.awaitVoting(emptied);
        return emptied;
    }

    /** After a segment's header of 8 bytes, each entry has its length before it and a checksum of both after it. */
    private static void renameInLists(Path segment, String voter, String wrong) throws IOException {
        byte[] bytes = Files.readAllBytes(segment);
        for (int start = 8; start < bytes.length && bytes[start] != 0; ) {
            CodedInputStream in = CodedInputStream.newInstance(bytes, start, bytes.length - start);
            boolean isList = LogEntryProto.parseFrom(in.readByteArray()).hasConfigurationEntry();
            int length = in.getTotalBytesRead();
            if (isList) {
                byte[] entry = new String(bytes, start, length, ISO_8859_1)
                        .replace(voter, wrong)
                        .getBytes(ISO_8859_1);
                ByteBuffer.wrap(bytes).position(start).put(entry).putInt(Checksums.crc32c(entry));
            }
            start += length + Integer.BYTES;
        }
        Files.write(segment, bytes);
    }

    private void awaitTrouble(List<String> voters, String text) {
        await(
                "a voter says " + text,
                () -> voters.stream()
                        .map(voter -> nodes.part(voter).describe().votingTrouble())
                        .anyMatch(trouble -> trouble != null && trouble.contains(text)));
    }

    private Path raftFile(String voter, String name) throws IOException {
        return raftFiles(voter, name).getFirst();
    }

    /** Unlike a walk, this does not mind files that go meanwhile. */
    private List<Path> raftFiles(String voter, String pattern) throws IOException {
        try (Stream<Path> groups = Files.list(root.resolve(voter).resolve("control"))) {
            Path group = groups.filter(Files::isDirectory).findFirst().orElseThrow();
            try (Stream<Path> logs = Files.list(group.resolve("current"));
                    Stream<Path> snapshots = Files.list(group.resolve("sm"))) {
                return Stream.concat(logs, snapshots)
                        .filter(file -> file.getFileName().toString().matches(pattern))
                        .toList();
            }
        }
    }
}
