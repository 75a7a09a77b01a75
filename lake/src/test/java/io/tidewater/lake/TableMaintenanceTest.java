package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.await;
import static io.tidewater.lake.testing.LakeCluster.deadline;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.format.MetadataJson;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.OutsideReader;
import io.tidewater.lake.testing.Row;
import io.tidewater.lake.testing.Tables;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.Threads;
import io.tidewater.spi.testing.TestPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableMaintenanceTest {
    private static final String[] HARD_COLLECTION = {
        "gc.grace", "0ms", "gc.sweep_interval", "50ms", "catalog.snapshot_retention", "0ms", "seal.interval", "1s"
    };

    /** A seal that its timer starts is not announced. */
    private static final String[] NO_TRICKLE = {"seal.interval", "1h", "compaction.enabled", "false"};

    @TempDir
    Path directory;

    private LakeCluster cluster;

    /**
     * Has no key, so merges alone decide its files, and a quiet day always ends as one. With a key, a past day may be sorted just before
     * its last small file joins it, and that file then stays beside the sorted one as late rows.
     */
    private static TableDefinition neverSorted(int partitions, long retentionMillis) {
        TableDefinition keyed = Tables.readings(partitions, retentionMillis);
        return new TableDefinition(
                keyed.id(),
                keyed.name(),
                keyed.revision(),
                partitions,
                keyed.schemas(),
                Tables.TIME.fieldId(),
                TableDefinition.NO_FIELD,
                retentionMillis,
                List.of(),
                List.of());
    }

    private void start(TableDefinition table, String... settings) {
        cluster = new LakeCluster(
                directory,
                3,
                table,
                Stream.concat(Stream.of(HARD_COLLECTION), Stream.of(settings)).toArray(String[]::new));
        cluster.awaitDurable();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    private void writeFiles(int count) {
        IntStream.range(0, count).forEach(file -> cluster.writeDurably(file % 3, file, file + 1));
    }

    private void awaitFiles(int count) {
        await(
                "there are %d files".formatted(count),
                () -> cluster.currentFiles().size() == count);
    }

    @Test
    void smallFilesOfAQuietTableBecomeOneAndTheRestIsDeleted() {
        start(neverSorted(3, 0));
        writeFiles(40);
        awaitFiles(1);
        cluster.awaitNoGarbage();
        cluster.assertAllDurable();
        assertThat(OutsideReader.readable(cluster.outside.current())).hasSize(1);
    }

    @Test
    void aTricklesGarbageIsDeletedWhileItLastsAndWhollyAfterward() {
        start(neverSorted(3, 0), "seal.interval", "200ms");
        Set<String> seen = new HashSet<>();
        for (int row = 0; row < 12; row++) {
            // Nobody hurries these, so each is sealed as a trickle.
            cluster.write(row % 3, row);
            cluster.awaitDurable();
            seen.addAll(cluster.store.keys(ObjectKeys.table(Tables.ID)));
        }
        assertThat(cluster.store.keys(ObjectKeys.table(Tables.ID))).hasSizeLessThan(seen.size() - 30);

        awaitFiles(1);
        cluster.awaitNoGarbage();
        cluster.assertAllDurable();
    }

    @Test
    void aMergeFetchesDamagedCopiesAfresh() {
        start(neverSorted(3, 0));
        cluster.nodes().forEach(node -> node.files().copiesDamaged = true);
        writeFiles(6);
        awaitFiles(1);
        cluster.assertAllDurable();
    }

    @Test
    void aMergeLeavesAWorkerThatIsUpButCannotBeReached() throws IOException {
        start(neverSorted(3, 0));
        // The only query node accepts connections and never answers.
        try (ServerSocket silent = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            cluster.node(0).host().context().peers().locate("n9", "127.0.0.1:" + silent.getLocalPort());
            IntStream.range(0, 3).forEach(node -> cluster.setState(node, Member.State.UP, Set.of(Member.Role.INGEST)));
            cluster.setState(9, Member.State.UP);
            cluster.publish();
            writeFiles(6);
            await("a merge is due", () -> cluster.node(0).metric("lake_compaction_debt_bytes") > 0);
            Threads.backOff(2_000);
            cluster.setState(1, Member.State.UP);
            cluster.publish();
            awaitFiles(1);
        }
        cluster.assertAllDurable();
    }

    @Test
    void aMergeReachesItsWorkerAroundABrokenLink() {
        start(neverSorted(3, 0));
        Stream.of(0, 2).forEach(node -> cluster.setState(node, Member.State.UP, Set.of(Member.Role.INGEST)));
        cluster.publish();
        cluster.node(0).host().context().peers().locate("n1", "127.0.0.1:" + TestPorts.take(1));
        writeFiles(6);
        awaitFiles(1);
        cluster.assertAllDurable();
    }

    @Test
    void anOlderVersionIsRememberedForRangesThatItCovers() {
        start(Tables.readings(3), "compaction.enabled", "false");
        writeFiles(4);
        long[] early = cluster.node(1).lake().catalog().knownBoundary(Tables.ID);
        PositionRanges ranges = PositionRanges.between(new long[3], early);
        writeFiles(40);
        try (TableVersion older = cluster.node(1).lake().catalog().oldestVersionWith(Tables.ID, ranges)) {
            assertThat(ranges.liesWithin(older.boundary())).isTrue();
            assertThat(cluster.files(older)).hasSizeBetween(4, 24);
            cluster.assertExact(older);
        }
    }

    @Test
    void aNewLeaderSealsItsRowsWithoutWaitingForTheInterval() {
        start(Tables.readings(3), "seal.interval", "1h");
        cluster.write(1, 7);
        cluster.assignments = IntStream.range(0, 3)
                .mapToObj(partition -> new Assignment(partition == 1 ? 2 : 1, "n" + partition, 1, List.of(), List.of()))
                .toList();
        cluster.publish();
        cluster.awaitDurable();
        cluster.assertAllDurable();
    }

    @Test
    void largeMergesSplitByDayAndOutsideReadersPruneByIt() {
        start(Tables.readings(3), "compaction.target_bytes", "16KiB", "gc.grace", "1h");
        for (int file = 0; file < 6; file++) {
            cluster.writeDurably(
                    0,
                    LongStream.range(0, 30)
                            .map(row -> (row % 3 - 1) * Tables.DAY + row)
                            .toArray());
        }
        await("all files are split", () -> cluster.currentFiles().stream().allMatch(file -> file.level() > 0));
        cluster.assertAllDurable();
        var scan = cluster.outside.current().newScan().filter(Expressions.lessThan("ts", 0L));
        assertThat(cluster.outside.rows(scan)).hasSize(60).allMatch(row -> row.timeMicros() < 0);
    }

    @Test
    void stateSurvivesCompactionExpiryAndTheLossOfEveryNode() {
        start(neverSorted(3, 0));
        cluster.log.fence(1);
        cluster.log.startEpoch(2);
        writeFiles(80);
        await(
                "the state is checkpointed",
                () -> !cluster.store
                        .keys(ObjectKeys.table(Tables.ID) + "state/")
                        .isEmpty());
        awaitFiles(1);
        cluster.awaitNoGarbage();
        cluster.close();
        cluster.launch(0);
        cluster.publish();
        cluster.assertAllDurable();
    }

    @Test
    void aPinOnAnyNodeKeepsItsFilesAndNoOthers() {
        start(neverSorted(3, 0));
        writeFiles(3);
        List<String> held;
        try (TableVersion version = cluster.pinCurrent(2)) {
            held = cluster.files(version).stream().map(DataFile::key).toList();
            writeFiles(20);
            awaitFiles(1);
            await(
                    "only the pinned files and the merged one are left",
                    () -> dataKeys().size() == held.size() + 1);
            cluster.assertExact(version);
        }
        cluster.awaitNoGarbage();
        assertThat(dataKeys()).doesNotContainAnyElementsOf(held);
    }

    @Test
    void aNodeThatIsDownKeepsWhatItMayBeReadingUntilItIsGone() {
        start(neverSorted(2, 0));
        cluster.writeDurably(0, 1);
        try (TableVersion version = cluster.pinCurrent(2)) {
            cluster.kill(2);
            cluster.publish();
            IntStream.range(0, 40).forEach(file -> cluster.writeDurably(1, file));
            awaitFiles(1);
            await("newer garbage is deleted", () -> dataKeys().size() < 40);
            cluster.assertExact(version);
        }
        cluster.setState(2, Member.State.GONE);
        cluster.publish();
        cluster.awaitNoGarbage();
    }

    @Test
    void anOutsideReaderKeepsTheStableSnapshot() {
        start(neverSorted(3, 0), "catalog.snapshot_retention", "1h");
        writeFiles(10);
        awaitFiles(1);
        await("the small files after the first are deleted", () -> dataKeys().size() == 2);
        var table = cluster.outside.current();
        assertThat(OutsideReader.readable(table)).hasSize(3);
        assertThat(cluster.outside.rows(table.newScan().useRef(MetadataJson.STABLE_TAG)))
                .hasSize(2);
        assertThat(cluster.outside.rows(table.newScan())).hasSize(20);
    }

    @Test
    void anUploadThatOutlastsSeveralSweepsIsCommitted() {
        start(Tables.readings(3), "compaction.enabled", "false");
        CompletableFuture<Void> release = new CompletableFuture<>();
        String key = holdAnUpload(release);
        awaitSweeps();
        release.complete(null);

        cluster.awaitDurable();
        assertThat(cluster.currentFiles()).extracting(DataFile::key).contains(key);
    }

    @Test
    void anUploadedSealThatWaitsForItsCommitterOutlastsSeveralSweeps() {
        start(Tables.readings(3), "compaction.enabled", "false");
        ClusterState right = cluster.state();
        TablePlacement misled = new TablePlacement(right.table(Tables.ID).definition(), List.of(), "n2", 0);
        cluster.node(1).cluster().publish(new ClusterState(0, 1, right.members(), Map.of(Tables.ID, misled)));
        String key = holdAnUpload(CompletableFuture.completedFuture(null));
        awaitSweeps();
        cluster.publish();

        cluster.awaitDurable();
        assertThat(cluster.currentFiles()).extracting(DataFile::key).contains(key);
    }

    @Test
    void aRunningNodeThatDoesNotAnswerTheSweeperKeepsItsUpload() {
        start(Tables.readings(3), "compaction.enabled", "false");
        String nowhere = "127.0.0.1:" + TestPorts.take(1);
        IntStream.of(0, 2)
                .forEach(node -> cluster.node(node).host().context().peers().locate("n1", nowhere));
        CompletableFuture<Void> release = new CompletableFuture<>();
        String key = holdAnUpload(release);
        awaitSweeps();
        LoopbackNode.introduce(
                cluster.nodes().stream().map(LakeCluster.Node::host).toList());
        release.complete(null);

        cluster.awaitDurable();
        assertThat(cluster.currentFiles()).extracting(DataFile::key).contains(key);
    }

    private void awaitSweeps() {
        AtomicInteger sweeps = new AtomicInteger();
        cluster.store.beforeListing = prefix -> sweeps.addAndGet(prefix.equals(ObjectKeys.table(Tables.ID)) ? 1 : 0);
        await("the file has been seen again and again", () -> sweeps.get() >= 5);
    }

    private String holdAnUpload(CompletableFuture<Void> release) {
        // A seal's first upload is announced, and would be committed while its answer is held. So this holds the
        // second.
        cluster.store.beforeUpload = _ -> {
            cluster.store.beforeUpload = _ -> {};
            throw FaultyStore.unavailable();
        };
        return holdTheNextUpload(release);
    }

    private String holdTheNextUpload(CompletableFuture<Void> release) {
        CompletableFuture<String> uploaded = new CompletableFuture<>();
        cluster.store.afterPut = key -> {
            if (key.contains("/data/") && uploaded.complete(key)) {
                release.join();
            }
        };
        cluster.write(1, 1, 2, 3);
        cluster.sealNow();
        return deadline().await(uploaded);
    }

    @Test
    void anUploadThatIsHeldPastItsCondemnationIsSealedAgain() {
        start(Tables.readings(3));
        CompletableFuture<Void> release = new CompletableFuture<>();
        assertCondemnedAndSealedAgain(holdAnUpload(release), release);
    }

    @Test
    void anAnnouncedUploadThatMissedItsCommitIsCondemnedAndSealedAgain() {
        start(Tables.readings(3), NO_TRICKLE);
        CompletableFuture<Void> release = new CompletableFuture<>();
        CompletableFuture<String> missed = new CompletableFuture<>();
        cluster.store.beforeLook = key -> {
            if (key.contains("/data/") && !release.isDone()) {
                missed.complete(key);
                throw new TidewaterException(ErrorCode.NOT_FOUND, "No object " + key);
            }
        };
        String key = holdTheNextUpload(release);
        assertThat(deadline().await(missed)).isEqualTo(key);

        assertCondemnedAndSealedAgain(key, release);
    }

    @Test
    void anAnnouncedUploadWhoseAnswerIsHeldIsCommittedOnce() {
        start(Tables.readings(3), NO_TRICKLE);
        CompletableFuture<Void> release = new CompletableFuture<>();
        String key = holdTheNextUpload(release);
        awaitFiles(1);
        cluster.setState(1, Member.State.GONE);
        cluster.publish();
        awaitSweeps();
        release.complete(null);

        cluster.writeDurably(1, 4);

        cluster.assertAllDurable();
        assertThat(cluster.currentFiles()).extracting(DataFile::key).hasSize(2).contains(key);
        assertThat(cluster.node(1).metric("lake_lost_seals_total")).isZero();
    }

    @Test
    void aNewCommitterSparesTheObjectsOfAnEditThatIsRunning() {
        start(Tables.readings(3), NO_TRICKLE);
        cluster.writeDurably(0, 1);
        EditStore edits = cluster.node(1).lake().catalog().edits();
        String key;
        try (EditStore.Turn turn = edits.takeTurn(Tables.ID, EditStore.Queue.POSITIONS, deadline())) {
            long version = deadline().await(turn.start());
            key = edits.storePage(Tables.ID, version, EditLog.EMPTY, deadline()).key();
            cluster.writeDurably(0, 2);

            cluster.setCommitter(2);
            cluster.publish();
            awaitSweeps();
            cluster.writeDurably(1, 3);

            assertThat(edits.hasCondemned(Tables.ID, version)).isFalse();
        }
        await("the turn's object is deleted", () -> cluster.store.keys(key).isEmpty());
    }

    private void assertCondemnedAndSealedAgain(String key, CompletableFuture<Void> release) {
        // The committer then no longer asks that node about its uploads.
        cluster.setState(1, Member.State.GONE);
        cluster.publish();
        await("the held file is deleted", () -> !dataKeys().contains(key));
        release.complete(null);
        cluster.awaitDurable();
        cluster.assertAllDurable();
        assertThat(cluster.node(1).metric("lake_lost_seals_total")).isPositive();
    }

    @Test
    void garbageGoesAlthoughNoCommitterLastsAsLongAsTheSnapshots() {
        start(Tables.readings(3), "catalog.snapshot_retention", "2s");
        writeFiles(2);
        Set<String> early = new HashSet<>(cluster.store.keys(ObjectKeys.table(Tables.ID)));
        early.removeIf(key -> !key.endsWith(".metadata.json") && !ObjectKeys.isDataFile(key));
        AtomicInteger terms = new AtomicInteger();
        await("the first files and their metadata are gone", () -> {
            cluster.setCommitter(terms.incrementAndGet() % 3);
            cluster.publish();
            writeFiles(1);
            awaitSweeps();
            return cluster.store.keys(ObjectKeys.table(Tables.ID)).stream().noneMatch(early::contains);
        });
        cluster.assertAllDurable();
    }

    @Test
    void aNewCommitterDeletesWhatTheOldOneLeft() {
        start(neverSorted(3, 0), "gc.grace", "300ms");
        writeFiles(12);
        cluster.setCommitter(1);
        cluster.publish();
        awaitFiles(1);
        cluster.awaitNoGarbage();
        cluster.assertAllDurable();
    }

    @Test
    void retentionRemovesOldRowsAndPublishesItsFloor() {
        start(Tables.readings(3, TimeUnit.DAYS.toMillis(10)), "compaction.enabled", "false");
        long now = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
        cluster.writeDurably(0, now - 9 * Tables.DAY);
        try (TableVersion untouched = cluster.pinCurrent(0)) {
            assertThat(untouched.floors()).isEqualTo(Floors.NONE);
        }
        cluster.writeDurably(1, now - 30 * Tables.DAY);
        cluster.writeDurably(2, now - 20 * Tables.DAY, now);
        await(
                "the old rows are gone",
                () -> cluster.currentFiles().stream()
                                .mapToLong(DataFile::rowCount)
                                .sum()
                        == 2);
        try (TableVersion version = cluster.pinCurrent(0)) {
            assertThat(version.floors().highest()).isBetween(now - 11 * Tables.DAY, now - 9 * Tables.DAY);
            assertThat(cluster.rows(version))
                    .extracting(Row::timeMicros)
                    .containsExactlyInAnyOrder(now - 9 * Tables.DAY, now);
        }
    }

    @Test
    void expiredRowsAreMergedWhileTheirFloorWaitsForTheController() {
        start(neverSorted(3, TimeUnit.DAYS.toMillis(10)));
        cluster.hasQuorum = false;
        writeFiles(12);
        awaitFiles(1);
        cluster.assertAllDurable();

        cluster.hasQuorum = true;
        awaitFiles(0);
    }

    @Test
    void filesAreMergedWhileRetentionLacksItsClocks() {
        start(neverSorted(3, TimeUnit.DAYS.toMillis(10)));
        cluster.kill(1);
        cluster.kill(2);
        cluster.publish();
        IntStream.range(0, 12).forEach(file -> cluster.writeDurably(0, file));
        awaitFiles(1);
        cluster.assertAllDurable();
    }

    @Test
    void aPurgeGoesOnWhileAnotherTablesDropCannotBeTimed() {
        start(Tables.readings(3));
        cluster.hasQuorum = false;
        cluster.alter(Tables.readings(3).withDropped(new TableDefinition.Dropped("admin", 1, 2, true)));

        long purged = Tables.ID + 1;
        cluster.node(0).lake().durableTables().drop(purged, deadline());

        await(
                "it is finished with",
                () -> cluster.store.keys(ObjectKeys.DROPPED).isEmpty());
    }

    @Test
    void aKeyThatTheStoreKeepsIsNamedAndHoldsUpNoOtherPurge() {
        start(Tables.readings(3));
        List<Long> tables = LongStream.rangeClosed(1, 6)
                .map(number -> Tables.ID + number)
                .boxed()
                .toList();
        List<String> files = tables.stream()
                .map(id -> ObjectKeys.dataFile(id, 1, 7, 0, "n1"))
                .toList();
        List<String> held = List.of(files.get(0), files.get(2), files.get(4));
        files.forEach(key -> cluster.store.put(key, new byte[1], deadline()));
        cluster.store.isHeld = held::contains;

        tables.forEach(id -> cluster.node(0).lake().durableTables().drop(id, deadline()));

        await(
                "the others are finished with",
                () -> cluster.store.keys(ObjectKeys.DROPPED).size() == held.size());
        assertThat(cluster.store.keys("tables/"))
                .containsAll(held)
                .doesNotContain(files.get(1), files.get(3), files.get(5));
        Background background = cluster.node(0).host().context().background();
        await(
                "the key is named",
                () -> background.failing().toString().contains(held.getFirst() + " (under a legal hold)"));
        cluster.store.isHeld = _ -> false;
        await(
                "all are finished with",
                () -> cluster.store.keys(ObjectKeys.DROPPED).isEmpty()
                        && background.failing().isEmpty());
    }

    @Test
    void aDroppedTableIsDeletedOnceNoQueryUsesItAndCannotComeBack() {
        start(Tables.readings(3), "compaction.enabled", "false");
        writeFiles(3);
        cluster.node(1).lake().lease(Tables.ID, deadline());
        try (TableVersion version = cluster.pinCurrent(2)) {
            cluster.drop();
            // Several of the janitor's rounds.
            Threads.backOff(600);
            cluster.assertExact(version);
        }
        await(
                "only the tombstone is left",
                () -> cluster.store.keys("tables/").equals(List.of(ObjectKeys.pointer(Tables.ID))));
        assertThatThrownBy(() -> cluster.node(0).lake().durableTables().define(Tables.readings(3), 1, deadline()))
                .hasMessageContaining("dropped");
        assertThatThrownBy(() -> cluster.pinCurrent(0)).hasMessageContaining("dropped");
    }

    @Test
    void aDropThatOneClockHasTimedIsKeptForItsWholeTime() {
        start(Tables.readings(3));
        long week = TimeUnit.DAYS.toMillis(7);
        long before = System.currentTimeMillis();
        cluster.alter(Tables.readings(3).withDropped(new TableDefinition.Dropped("admin", 1, 1 + week, true)));

        Supplier<TableDefinition.Dropped> dropped =
                () -> cluster.state().table(Tables.ID).definition().dropped();
        await("a majority has timed it", () -> !dropped.get().unconfirmed());
        assertThat(dropped.get().untilMillis()).isGreaterThanOrEqualTo(before + week);
    }

    private List<String> dataKeys() {
        return cluster.store.keys(ObjectKeys.table(Tables.ID) + "data/");
    }
}
