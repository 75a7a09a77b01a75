package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.await;
import static io.tidewater.lake.testing.LakeCluster.deadline;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.lake.catalog.CatalogIncarnation;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Pointer;
import io.tidewater.lake.testing.FakeLeader;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.DurableTables;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SystemTable;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HandoffTest {
    @TempDir
    Path directory;

    private LakeCluster cluster;

    private void start(int nodes, String... settings) {
        String[] all = Stream.concat(
                        Stream.of("compaction.enabled", "false", "seal.interval", "1h"), Stream.of(settings))
                .toArray(String[]::new);
        cluster = new LakeCluster(directory, nodes, Tables.readings(6), all);
        cluster.awaitDurable();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aNodeSealsOneFileAcrossItsPartitionsWhenSomeoneWaits() {
        start(3);
        IntStream.range(0, 6).forEach(partition -> cluster.write(partition, 1, 40 * Tables.DAY));
        cluster.sealNow();
        cluster.awaitDurable();
        cluster.assertAllDurable();
        assertThat(cluster.currentFiles()).extracting(DataFile::writer).containsExactlyInAnyOrder("n0", "n1", "n2");
        await(
                "all rows are released",
                () -> cluster.nodes().stream()
                        .allMatch(node -> node.leader().openTakes.get() == 0));
    }

    @Test
    void rowsAreSealedAfterTheInterval() {
        start(2, "seal.interval", "100ms");
        cluster.write(1, 7);
        cluster.awaitDurable();
        cluster.assertAllDurable();
    }

    @Test
    void rowsAreSealedUnderPressure() {
        start(2);
        cluster.node(1).leader().budgetBytes = 2_000;
        cluster.write(1, new long[100]);
        cluster.awaitDurable();
        cluster.assertAllDurable();
    }

    @Test
    void recordsWithoutRowsReachTheCatalogUnasked() {
        start(2);
        cluster.log.fence(0);
        cluster.log.startEpoch(1);
        cluster.awaitDurable();
        cluster.assertAllDurable();
        assertThat(cluster.currentFiles()).isEmpty();
    }

    @Test
    void twoLeadersOfOnePartitionCommitEachRowOnce() {
        start(3);
        cluster.node(1).leader().led.add(0);
        for (int round = 0; round < 30; round++) {
            cluster.write(1, round);
            cluster.write(3, round);
            cluster.writeDurably(0, round);
        }
        cluster.assertAllDurable();
    }

    @Test
    void aCommitWhoseReplyIsLostCountsOnce() {
        start(2);
        cluster.store.pointerFault = () -> FaultyStore.Fault.LOSE_REPLY;
        cluster.writeDurably(1, 1, 2);
        cluster.writeDurably(0, 3);
        cluster.assertAllDurable();
        assertThat(cluster.currentFiles()).hasSize(2);
    }

    @Test
    void aPutThatLandsAfterTheReadBackAndAChangeOfCommitterCountsOnce() {
        start(3);
        AtomicInteger attempts = new AtomicInteger();
        cluster.store.pointerFault = () -> {
            attempts.incrementAndGet();
            return FaultyStore.Fault.APPLY_LATE;
        };
        cluster.write(1, 1, 2);
        cluster.sealNow();
        await("the committer has read back and tried again", () -> attempts.get() >= 2);
        cluster.kill(0);
        cluster.setCommitter(2);
        int before = attempts.get();
        cluster.publish();
        await("the new committer has tried too", () -> attempts.get() > before);
        cluster.store.landLatePuts();
        cluster.store.pointerFault = () -> FaultyStore.Fault.NONE;
        cluster.awaitDurable();
        cluster.writeDurably(1, 3);
        cluster.assertAllDurable();
    }

    @Test
    void theLastVersionServesWhileTheStoreIsDownAndTheBacklogDrainsInFewFiles() {
        start(3);
        cluster.writeDurably(1, 5);
        cluster.store.setDown(true);
        for (int round = 0; round < 100; round++) {
            cluster.write(1, round);
            cluster.sealNow();
            Threads.backOff(4);
        }
        cluster.kill(2);
        cluster.launch(2);
        cluster.publish();
        await(
                "the restarted node has a version",
                () -> cluster.node(2).lake().catalog().knownBoundary(Tables.ID) != null);
        for (LakeCluster.Node node : cluster.nodes()) {
            try (TableVersion version =
                    node.lake().catalog().pin(Tables.ID, deadline()).join()) {
                assertThat(cluster.files(version)).hasSize(1);
            }
        }
        assertThatThrownBy(() -> cluster.pinCurrent(1)).hasMessageContaining("down");
        cluster.store.setDown(false);
        cluster.awaitDurable();
        cluster.assertAllDurable();
        assertThat(cluster.currentFiles()).hasSizeLessThanOrEqualTo(3);
    }

    @Test
    void aFullDiskLosesNothing() {
        start(2);
        cluster.node(1).files().diskFull = true;
        cluster.write(1, 1);
        cluster.sealNow();
        cluster.write(0, 1);
        cluster.sealNow();
        await("the other node's file is in", () -> cluster.currentFiles().size() == 1);
        cluster.node(1).files().diskFull = false;
        cluster.awaitDurable();
        cluster.assertAllDurable();
    }

    @Test
    void pinCurrentSeesEveryCommitWithoutACommitter() {
        start(2);
        cluster.writeDurably(1, 5);
        cluster.kill(0);
        cluster.launch(2);
        cluster.publish();
        try (TableVersion version = cluster.pinCurrent(2)) {
            assertThat(cluster.rows(version)).hasSize(1);
        }
    }

    @Test
    void newsReachesNodesBelowTheCommittersChildrenWithoutTheStore() {
        start(20);
        Queue<String> reads = new ConcurrentLinkedQueue<>();
        cluster.store.beforeGet = reads::add;
        cluster.writeDurably(1, 5);
        for (LakeCluster.Node node : cluster.nodes()) {
            try (TableVersion version =
                    node.lake().catalog().pin(Tables.ID, deadline()).join()) {
                assertThat(cluster.rows(version)).hasSize(1);
            }
        }
        assertThat(reads).noneMatch(key -> key.endsWith(".avro"));
    }

    @Test
    void aRestoreClosesTheTableToTheOldIncarnation() {
        start(2);
        cluster.log.startEpoch(3);
        cluster.writeDurably(1, 5);
        cluster.launch(2);
        assertThat(cluster.node(2).lake().durableTables().define(Tables.readings(6), 2, deadline()))
                .isEqualTo(2);

        AtomicInteger pointerReads = new AtomicInteger();
        cluster.store.beforeGet = _ -> pointerReads.incrementAndGet();
        cluster.write(1, 6);
        cluster.sealNow();
        await("the old committer has tried several times", () -> pointerReads.get() >= 4);
        try (Threads threads = Threads.virtual("lake");
                TableVersion restored = LoneTable.newCatalog(cluster.store, threads, CatalogIncarnation.fixed(2))
                        .pinCurrent(Tables.ID, deadline())) {
            assertThat(cluster.files(restored)).hasSize(1);
        }
        assertThatThrownBy(() -> cluster.pinCurrent(1)).hasMessageContaining("incarnation 2");
        assertThatThrownBy(() -> cluster.node(1)
                        .lake()
                        .durableTables()
                        .define(Tables.readings(6), 1, Deadline.afterMillis(1_000)))
                .hasMessageContaining("incarnation 2");

        cluster.restartInIncarnation(2);
        cluster.sealNow();
        cluster.awaitDurable();
        cluster.assertAllDurable();
    }

    @Test
    void aMissingPointerIsNamedAndNeverMadeAnewAndPuttingItBackMendsTheTable() {
        start(2);
        cluster.writeDurably(1, 5);
        cluster.kill(0);
        cluster.kill(1);
        String key = ObjectKeys.pointer(Tables.ID);
        byte[] pointer = cluster.store.get(key, deadline()).orElseThrow().bytes();
        cluster.store.delete(List.of(key), deadline());
        cluster.launch(0);
        cluster.launch(1);
        DurableTables tables = cluster.node(0).lake().durableTables();

        tables.define(Tables.withColumns(Tables.readings(6), List.of(Tables.KEY, Tables.TIME)), 1, deadline());
        tables.define(Tables.readings(6), 2, deadline());

        assertThat(cluster.store.get(key, deadline())).isEmpty();
        cluster.restartInIncarnation(2);
        DurableTables restored = cluster.node(1).lake().durableTables();
        assertThatThrownBy(() -> restored.durableEnds(Tables.ID, deadline())).hasMessageContaining(key + " is missing");

        cluster.store.put(key, pointer, deadline());
        assertThat(restored.durableEnds(Tables.ID, deadline())).anyMatch(end -> end.position() != 0);
        assertThat(Pointer.fromBytes(
                                cluster.store.get(key, deadline()).orElseThrow().bytes())
                        .incarnation())
                .isEqualTo(2);
        cluster.assertAllDurable();
    }

    @Test
    void aStoreThatHasGoneBackIsNoticedByTheFolderAndByTheLog() {
        start(1);
        cluster.writeDurably(0, 5);
        Map<String, byte[]> old = copyOfStore();
        cluster.writeDurably(0, 6);
        FakeLeader leader = cluster.node(0).leader();
        List<LogMark> ends = cluster.node(0).lake().durableTables().durableEnds(Tables.ID, deadline());
        cluster.kill(0);
        old.forEach((key, bytes) -> cluster.store.put(key, bytes, deadline()));

        cluster.launch(0);
        LakeCluster.Node node = cluster.node(0);
        assertThatThrownBy(() -> node.lake().durableTables().requireSeenVersions(deadline()))
                .hasMessageContaining("is an old copy");

        node.leader().led.addAll(leader.led);
        node.leader().markDurable(Tables.ID, ends);
        cluster.publish();
        cluster.write(0, 7);
        cluster.sealNow();
        await(
                "it is named",
                () -> node.host().context().background().failing().stream()
                        .anyMatch(failing -> failing.error().contains("lacks rows that were durable")));
    }

    private Map<String, byte[]> copyOfStore() {
        Map<String, byte[]> objects = new HashMap<>();
        cluster.store
                .list("", "", deadline())
                .forEach(entry -> cluster.store
                        .get(entry.key(), deadline())
                        .ifPresent(found -> objects.put(entry.key(), found.bytes())));
        return objects;
    }

    @Test
    void schemaChangesKeepTheirFieldIds() throws IOException {
        start(2);
        cluster.writeDurably(1, 5);
        TableDefinition second = Tables.withColumns(
                Tables.readings(6), List.of(Tables.KEY, Tables.TIME, new Column(5, "note", ColumnType.TEXT, true)));
        TableDefinition third = Tables.withColumns(
                second,
                List.of(
                        Tables.KEY,
                        new Column(4, "at", ColumnType.TIMESTAMP, true),
                        new Column(6, "note", ColumnType.decimal(9, 2), true)));
        cluster.alter(second);
        cluster.alter(third);
        cluster.node(0).lake().durableTables().define(second, 1, deadline());
        cluster.writeDurably(0, 6);

        assertThat(cluster.outside.current().schema().columns())
                .extracting(field -> field.fieldId() + " " + field.name() + " " + field.type())
                .containsExactly(
                        "3 meter_id long",
                        "4 at timestamp",
                        "6 note decimal(9, 2)",
                        "1 _tidewater_partition int",
                        "2 _position long");
        LakePart.Metadata metadata = cluster.node(1).lake().lease(Tables.ID, deadline());
        // The two differ only in the snapshot that the stable tag names.
        String stableTag = "\"snapshot-id\":\\d+,\"type\":\"tag\"";
        try (InputStream stored =
                cluster.outside.newInputFile(metadata.location()).newStream()) {
            assertThat(metadata.json().replaceFirst(stableTag, ""))
                    .isEqualTo(new String(stored.readAllBytes(), UTF_8).replaceFirst(stableTag, ""));
        }
        cluster.assertAllDurable();
    }

    @Test
    void systemFilesShowsOnlyTablesThatTheCallerMayRead() {
        start(2);
        cluster.writeDurably(1, 5, 6);
        SystemTable files = cluster.node(0).lake().systemTables().getFirst();
        assertThat(files.rows(Access.ALL, deadline()))
                .singleElement()
                .satisfies(row -> assertThat(row)
                        .hasSameSizeAs(files.fields())
                        .startsWith("readings")
                        .contains(2L, "n1"));
        assertThat(files.rows((_, _) -> false, deadline())).isEmpty();
    }
}
