package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.await;
import static io.tidewater.lake.testing.LakeCluster.deadline;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.lake.catalog.SavedVersion;
import io.tidewater.lake.commit.TableImages;
import io.tidewater.lake.format.CommitId;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Pointer;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.Tables;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.testing.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The old copy lacks rows of partition 0, whose leader commits. The other node's partition is whole in it. */
class OldCopyTest {
    private static final String POINTER = ObjectKeys.pointer(Tables.ID);

    @TempDir
    Path directory;

    private LakeCluster cluster;
    private byte[] old;
    private byte[] right;

    @BeforeEach
    void start() {
        cluster = new LakeCluster(
                directory,
                2,
                Tables.readings(2),
                "compaction.enabled",
                "false",
                "seal.interval",
                "1h",
                "gc.grace",
                "1h");
        cluster.writeDurably(1, 5);
        old = cluster.store.bytes(POINTER);
        cluster.writeDurably(0, 6);
        right = cluster.store.bytes(POINTER);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void runningNodesRefuseWritesUntilTheRightStoreIsBack() {
        cluster.store.put(POINTER, old, deadline());

        assertRefusedUntilPutRight();
    }

    @Test
    void nothingIsCommittedToAnOldCopyAfterOneRestartOrTwo() {
        cluster.store.put(POINTER, old, deadline());
        cluster.restartInIncarnation(1);
        cluster.pinCurrent(0).close();
        cluster.restartInIncarnation(1);

        assertRefusedUntilPutRight();
    }

    @Test
    void aRestoreGoesOnFromAnOldCopy() {
        cluster.store.put(POINTER, old, deadline());
        cluster.restartInIncarnation(2);

        cluster.writeDurably(1, 7);

        cluster.assertAllDurable();
    }

    @Test
    void aDamagedPointerKeepsNoNodeFromJoining() {
        cluster.restartInIncarnation(1);
        assertThat(SavedVersion.numbersIn(cluster.directoryOf(0), Long.MAX_VALUE))
                .containsKey(Tables.ID);
        cluster.store.put(POINTER, new byte[0], deadline());

        assertThatCode(() -> cluster.node(0).lake().durableTables().requireSeenVersions(deadline()))
                .doesNotThrowAnyException();
    }

    @Test
    void aTableThatTheOldCopyLacksAltogetherTakesNoWritesUntilItIsBack() {
        cluster.store.delete(List.of(POINTER), deadline());
        cluster.restartInIncarnation(1);

        await("it is named", () -> names(0, "pointer is missing"));
        assertThat(refusesWrites(0)).isTrue();
        await("the other node hears", () -> refusesWrites(1));

        cluster.store.put(POINTER, right, deadline());
        await("writes are taken", () -> !refusesWrites(0) && !refusesWrites(1));
    }

    @Test
    void aCommitterThatHasNotSeenTheLostRowsHearsOfThemFromAnotherNode() throws IOException {
        cluster.store.put(POINTER, old, deadline());
        cluster.kill(0);
        cluster.kill(1);
        Files.delete(cluster.directoryOf(0).resolve("seen-records").resolve(Long.toString(Tables.ID)));
        launchBoth();

        assertRefusedUntilPutRight();
    }

    @Test
    void aCommitterWaitsForASilentNodeThatTheControllerCountsAsRunning() throws IOException {
        cluster.store.put(POINTER, old, deadline());
        AtomicInteger waits = restartWithASilentNode(true);
        cluster.write(0, 7);
        cluster.sealNow();

        await("it waits or commits", () -> waits.get() > 3 || hasMovedFrom(old));
        LoopbackNode.introduce(
                cluster.nodes().stream().map(LakeCluster.Node::host).toList());

        await("it is refused or committed", () -> refusesWrites(0) || hasMovedFrom(old));
        assertThat(cluster.store.bytes(POINTER)).isEqualTo(old);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatNeverAnswersDoesNotStopCommits(boolean hearsController) throws IOException {
        restartWithASilentNode(hearsController);
        cluster.write(0, 7);
        cluster.sealNow();

        await("the row is durable", () -> cluster.node(0).leader().backlogBytes(Tables.ID) == 0);
    }

    /** Only the other node knows how far the table had got. Returns how often the committer has asked whether to wait for it. */
    private AtomicInteger restartWithASilentNode(boolean hearsController) throws IOException {
        cluster.kill(0);
        cluster.kill(1);
        Files.delete(cluster.directoryOf(0).resolve("seen-records").resolve(Long.toString(Tables.ID)));
        cluster.launch(0);
        cluster.launch(1);
        AtomicInteger waits = new AtomicInteger();
        LakeCluster.Node committer = cluster.node(0);
        committer.host().context().peers().locate("n1", "127.0.0.1:" + TestPorts.take(1));
        committer.cluster().hearsController = () -> waits.incrementAndGet() > 0 && hearsController;
        committer.leader().led.add(0);
        cluster.publish();
        return waits;
    }

    /** The committer is held in doubt, so it finds nothing. */
    @Test
    void aNodeThatHasNotSeenTheLostRowsLendsNoVersionWithoutThem() throws IOException {
        cluster.kill(0);
        cluster.kill(1);
        cluster.store.put(POINTER, old, deadline());
        Files.delete(cluster.directoryOf(1).resolve("seen-records").resolve(Long.toString(Tables.ID)));
        cluster.launch(0);
        cluster.launch(1);
        cluster.node(0).cluster().doubtsStore = () -> true;
        cluster.node(1).cluster().hearsController = () -> true;
        cluster.publish();

        assertThatThrownBy(() -> cluster.node(1).lake().lease(Tables.ID, deadline()))
                .hasMessageContaining("old copy");
    }

    /** The disk may hang by then. */
    @Test
    void aNodeSaysWhatItHasSeenWithoutReadingItsDiskAgain() throws IOException {
        cluster.kill(0);
        cluster.kill(1);
        cluster.store.put(POINTER, old, deadline());
        Files.delete(cluster.directoryOf(1).resolve("seen-records").resolve(Long.toString(Tables.ID)));
        cluster.launch(0);
        cluster.launch(1);
        Files.delete(cluster.directoryOf(0).resolve("seen-records").resolve(Long.toString(Tables.ID)));
        cluster.node(0).cluster().doubtsStore = () -> true;
        cluster.node(1).cluster().hearsController = () -> true;
        cluster.publish();

        assertThatThrownBy(() -> cluster.node(1).lake().lease(Tables.ID, deadline()))
                .hasMessageContaining("old copy");
    }

    /** A known issue: the row does not wait for the right store, since no running node knows that this one has gone back. */
    @Test
    void expectedFailureOfACommitterWhileAllThatSawTheLostRowsAreDown() throws IOException {
        cluster.store.put(POINTER, old, deadline());
        cluster.kill(0);
        cluster.kill(1);
        Files.delete(cluster.directoryOf(0).resolve("seen-records").resolve(Long.toString(Tables.ID)));
        cluster.launch(0);
        cluster.node(0).leader().led.add(1);
        cluster.publish();

        cluster.write(1, 7);
        cluster.sealNow();

        await("the row is durable", () -> cluster.node(0).leader().backlogBytes(Tables.ID) == 0);
        assertThat(cluster.store.bytes(POINTER)).isNotEqualTo(old);
    }

    @Test
    void aDefinitionStaysOutOfAnOldCopyAndHoldsUpNoOther() {
        cluster.store.put(POINTER, old, deadline());
        cluster.restartInIncarnation(1);

        cluster.alter(Tables.readings(2).withPlainViews(List.of()));

        assertRefusedUntilPutRight();
    }

    @Test
    void aCopyThatLacksOnlyARetentionFloorDoesNotBringItsRowsBack() {
        cluster.alter(Tables.readings(2, 1_000).withPlainViews(List.of()));
        await("the rows are removed", () -> cluster.currentFiles().isEmpty());
        cluster.kill(0);
        cluster.kill(1);
        cluster.store.put(POINTER, right, deadline());
        launchBoth();

        await("it is refused or committed", () -> refusesWrites(0) || hasMovedFrom(right));
        try (TableVersion version =
                deadline().await(cluster.node(0).lake().catalog().pin(Tables.ID, deadline()))) {
            assertThat(version.floorsUnder(cluster.state().table(Tables.ID).definition()))
                    .isNull();
        }
        assertThat(cluster.store.bytes(POINTER)).isEqualTo(right);
    }

    @Test
    void aCopyThatLacksOnlyAnErasesRewriteDoesNotBringItsRowsBack() {
        TableDefinition table = Tables.readings(1);
        try (LoneTable copy = new LoneTable(table, new FaultyStore())) {
            Erasure.Footprint footprint =
                    new Erasure.Footprint(2, PositionRanges.upTo(new long[] {Position.of(1, 1)}), 0, 0);
            TableDefinition pending = table.withErasure(new Erasure("", 0, 0, footprint));
            TableDefinition removed = pending.withErasures(pending.erasures().rewritingThrough(2))
                    .afterRewrite(List.of(Position.of(1, 1)));

            assertThatThrownBy(() -> copy.writer.commit(removed, List.of(), deadline()))
                    .hasMessageContaining("old copy");
        }
    }

    /** The other node would apply news of that version to its own, and so mix the files of two histories. */
    @Test
    void aRestartedCommitterDoesNotReuseAVersionThatARunningNodeHas() {
        cluster.alter(Tables.readings(2).withPlainViews(List.of()));
        cluster.pinCurrent(1).close();
        cluster.kill(0);
        cluster.store.put(POINTER, right, deadline());
        cluster.launch(0);
        cluster.node(0).cluster().hearsController = () -> true;
        cluster.publish();

        await("it is refused or committed", () -> refusesWrites(0) || hasMovedFrom(right));
        assertThat(cluster.store.bytes(POINTER)).isEqualTo(right);

        cluster.kill(0);
        cluster.kill(1);
        launchBoth();
        cluster.writeDurably(1, 7);
        cluster.assertAllDurable();
    }

    @Test
    void aNodeThatDoubtsItsStoreCommitsNothing() {
        AtomicInteger asked = new AtomicInteger();
        cluster.node(0).cluster().doubtsStore = () -> asked.incrementAndGet() > 0;
        cluster.write(1, 7);
        cluster.sealNow();

        await(
                "it waits or commits",
                () -> asked.get() > 3 || cluster.node(1).leader().backlogBytes(Tables.ID) == 0);
        assertThat(cluster.store.bytes(POINTER)).isEqualTo(right);

        cluster.node(0).cluster().doubtsStore = () -> false;
        cluster.awaitDurable();
    }

    /** The collector asks this before it deletes what its own version no longer needs, and the old copy still does. */
    @Test
    void nothingIsDeletedFromAnOldCopy() {
        FaultyStore store = new FaultyStore();
        try (LoneTable table = new LoneTable(Tables.readings(1), store)) {
            byte[] first = store.bytes(POINTER);
            table.writer.commit(Tables.readings(1).withPlainViews(List.of()), List.of(), deadline());
            store.put(POINTER, first, deadline());

            assertThatThrownBy(() -> table.writer.confirmNotFenced(deadline())).hasMessageContaining("old copy");

            store.put(POINTER, Pointer.to(new CommitId(2, 7), 1, 0, "").toBytes(), deadline());
            assertThatThrownBy(() -> table.writer.confirmNotFenced(deadline())).hasMessageContaining("old copy");
        }
    }

    /** The backup lacks no row, so only its incarnation tells it from the nodes' own table. */
    @Test
    void nodesThatComeUponARestoredBackupAddNothingToIt() {
        cluster.kill(0);
        cluster.kill(1);
        TableImages images = new TableImages(cluster.store, new Settings(Map.of()));
        images.install(images.lease(Tables.ID), 2, () -> {});
        byte[] restored = cluster.store.bytes(POINTER);
        launchBoth();
        cluster.write(1, 7);
        cluster.sealNow();

        await("it is refused or committed", () -> refusesWrites(1) || hasMovedFrom(restored));
        assertThat(cluster.store.bytes(POINTER)).isEqualTo(restored);
    }

    /** A backup's files are restored before its pointer. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPurgedTableThatTheStoreHasAgainIsNotDeleted(boolean withPointer) {
        cluster.close();
        cluster = new LakeCluster(
                directory.resolve("purged"), 2, Tables.readings(2), "gc.grace", "0ms", "gc.sweep_interval", "50ms");
        cluster.writeDurably(0, 5);
        String file = cluster.currentFiles().getFirst().key();
        byte[] live = cluster.store.bytes(POINTER);
        AtomicInteger rounds = new AtomicInteger();
        cluster.store.beforeListing = prefix -> rounds.addAndGet(prefix.equals(ObjectKeys.DROPPED) ? 1 : 0);
        Runnable awaitRounds = () -> {
            int before = rounds.get();
            await("the janitor has been round", () -> rounds.get() > before + 4);
        };

        try (TableVersion _ = cluster.pinCurrent(0)) {
            cluster.drop();
            awaitRounds.run();
            cluster.store.delete(List.of(ObjectKeys.dropped(Tables.ID), POINTER), deadline());
            if (withPointer) {
                cluster.store.put(POINTER, live, deadline());
            }
        }

        awaitRounds.run();
        assertThat(cluster.store.keys(file)).containsExactly(file);
    }

    private void assertRefusedUntilPutRight() {
        cluster.write(1, 7);
        cluster.sealNow();
        await(
                "the seal has had its answer",
                () -> refusesWrites(1)
                        || !cluster.node(1)
                                .lake()
                                .catalog()
                                .sealingError(Tables.ID)
                                .isEmpty()
                        || cluster.node(1).leader().backlogBytes(Tables.ID) == 0);
        assertThat(cluster.store.bytes(POINTER)).isEqualTo(old);
        await("it is named", () -> refusesWrites(1) && names(1, "lacks rows that were durable"));

        cluster.store.put(POINTER, right, deadline());
        cluster.awaitDurable();
        await("writes are taken", () -> !refusesWrites(1));
        cluster.assertAllDurable();
    }

    private void launchBoth() {
        for (int index = 0; index < 2; index++) {
            cluster.launch(index);
            cluster.node(index).leader().led.add(index);
            cluster.node(index).cluster().hearsController = () -> true;
        }
        cluster.publish();
    }

    private boolean hasMovedFrom(byte[] pointer) {
        return !Arrays.equals(cluster.store.bytes(POINTER), pointer);
    }

    private boolean refusesWrites(int node) {
        return cluster.node(node).lake().catalog().lacksDurableRows(Tables.ID);
    }

    private boolean names(int node, String text) {
        return cluster.node(node).host().context().background().failing().stream()
                .anyMatch(failing -> failing.error().contains(text));
    }
}
