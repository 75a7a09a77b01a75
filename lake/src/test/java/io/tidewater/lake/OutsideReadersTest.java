package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.await;
import static io.tidewater.lake.testing.LakeCluster.deadline;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.lake.commit.TableImages;
import io.tidewater.lake.format.MetadataJson;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.ReaderLeases;
import io.tidewater.lake.testing.FakeFiles;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.OutsideReader;
import io.tidewater.lake.testing.Row;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.lake.PositionDeletes;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SystemTable;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.TableDefinition;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.iceberg.IncrementalScan;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutsideReadersTest {
    @TempDir
    Path directory;

    @Test
    void aLeasedSnapshotOutlastsCompactionAndTheNodeThatLeasedIt() {
        try (LakeCluster cluster =
                new LakeCluster(directory, 3, Tables.readings(1), "gc.grace", "0ms", "gc.sweep_interval", "50ms")) {
            IntStream.range(0, 3).forEach(row -> cluster.writeDurably(0, row));
            Table leased = cluster.outside.open(cluster.node(2).lake().lease(Tables.ID, deadline()));
            cluster.kill(2);
            cluster.setState(2, Member.State.GONE);
            cluster.setCommitter(1);
            cluster.publish();
            cluster.writeDurably(0, 3);
            List<String> later = cluster.currentFiles().stream()
                    .map(DataFile::key)
                    .filter(key ->
                            ObjectKeys.version(key) >= leased.currentSnapshot().snapshotId())
                    .toList();
            IntStream.range(4, 8).forEach(row -> cluster.writeDurably(0, row));

            await(
                    "files that only later versions had are deleted",
                    () -> cluster.currentFiles().size() == 1
                            && cluster.store.keys("tables/").stream().noneMatch(later::contains));

            assertThat(cluster.outside.rows(leased.newScan())).hasSize(3);
            assertThat(cluster.outside.rows(leased.newScan().useRef(MetadataJson.STABLE_TAG)))
                    .hasSize(3);
        }
    }

    @Test
    void anIncrementalReadFailsSinceItCannotGetAllRows() {
        try (LakeCluster cluster = new LakeCluster(directory, 1, Tables.readings(1), "compaction.enabled", "false")) {
            cluster.writeDurably(0, 1);
            long consumed = cluster.outside.current().currentSnapshot().snapshotId();
            cluster.writeDurably(0, 2);
            Table leased = cluster.outside.open(cluster.node(0).lake().lease(Tables.ID, deadline()));

            for (Table table : List.of(leased, cluster.outside.current())) {
                assertThat(cluster.outside.rows(table.newScan())).hasSize(2);
                assertHasNoHistory(table);
                assertThatThrownBy(() -> table.newIncrementalAppendScan()
                                .fromSnapshotExclusive(consumed)
                                .planFiles())
                        .hasMessageContaining("is not a parent ancestor");
            }
        }
    }

    private static void assertHasNoHistory(Table table) {
        assertThat(table.snapshots()).allMatch(snapshot -> snapshot.summary().containsKey("total-records"));
        for (IncrementalScan<?, ?, ?> scan :
                List.of(table.newIncrementalAppendScan(), table.newIncrementalChangelogScan())) {
            assertThatThrownBy(() -> scan.planFiles().forEach(_ -> {}))
                    .hasMessageMatching(
                            ".*(incremental reads are not supported|Delete files are currently not supported).*");
        }
        // Spark's streams begin at one of these two.
        assertThatThrownBy(() -> SnapshotUtil.oldestAncestor(table).dataManifests(table.io()))
                .hasMessageContaining("incremental reads are not supported");
        assertThatThrownBy(() -> SnapshotUtil.oldestAncestorAfter(table, 1))
                .hasMessageContaining("Cannot find snapshot older than");
    }

    @Test
    void rowsThatRetentionHidesGetPositionDeletesUntilTheirFileIsRewritten() throws Exception {
        try (LakeCluster cluster = new LakeCluster(directory, 1, Tables.readings(1, TimeUnit.DAYS.toMillis(10)))) {
            LakePart lake = cluster.node(0).lake();
            FakeFiles files = cluster.node(0).files();
            try (var _ = lake.startPublishing(hidingFirstRows(files))) {
                files.mergesFail = true;
                long nowMicros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
                cluster.writeDurably(0, nowMicros - 30 * Tables.DAY, nowMicros);
                await(
                        "the floor is in force",
                        () -> cluster.state().table(Tables.ID).definition().floorCount() > 0);

                Table published = cluster.outside.open(lake.lease(Tables.ID, deadline()));
                assertThat(published.newScan().planFiles())
                        .singleElement()
                        .satisfies(task -> assertThat(task.deletes()).hasSize(1));
                assertHasNoHistory(published);

                files.mergesFail = false;
                await(
                        "the file is rewritten",
                        () -> cluster.currentFiles().stream()
                                        .mapToLong(DataFile::rowCount)
                                        .sum()
                                == 1);
                assertThat(lake.lease(Tables.ID, deadline()).location()).doesNotContain("/published/");
            }
        }
    }

    private static PositionDeletes hidingFirstRows(FakeFiles files) {
        return new PositionDeletes() {
            @Override
            public Hidden at(TableDefinition table, Cut cut, Deadline deadline) {
                return new Hidden() {
                    @Override
                    public UUID fingerprintOf(DataFile file) {
                        return cut.floors().equals(Floors.NONE) ? null : new UUID(0, 1);
                    }

                    @Override
                    public BitSet rowsOf(DataFile file, Deadline deadline) {
                        return BitSet.valueOf(new long[] {1});
                    }
                };
            }

            @Override
            public Hidden erasedBy(TableDefinition table, Erasure erasure, Deadline deadline) {
                throw new AssertionError("Nothing is erased");
            }

            @Override
            public ParquetFiles.Written write(TableDefinition table, String location, BitSet rows) {
                return files.write(List.of(new Row(0, 1, 1, 1)), null);
            }
        };
    }

    @Test
    void aRestoredImageIsReadWhereItNowLies() {
        FaultyStore elsewhere = new FaultyStore() {
            @Override
            public String locationOf(String key) {
                return "s3://another-bucket/restored/" + key;
            }
        };
        Settings settings = new Settings(Map.of());
        try (LakeCluster cluster = new LakeCluster(directory, 1, Tables.readings(1), "compaction.enabled", "false")) {
            IntStream.range(0, 3).forEach(row -> cluster.writeDurably(0, row));
            TableImages images = new TableImages(cluster.store, settings);
            TableImages.Image image = images.lease(Tables.ID);
            images.partsOf(image, _ -> {})
                    .map(TableImages.Part::key)
                    .forEach(key -> elsewhere.put(key, cluster.store.bytes(key), deadline()));
            new TableImages(elsewhere, settings).install(image, 2, () -> {});
        }
        OutsideReader reader = new OutsideReader(elsewhere);
        assertThat(reader.locations(reader.current().newScan()))
                .allMatch(file -> file.startsWith("s3://another-bucket/restored/"));
        assertThat(reader.rows(reader.current().newScan())).hasSize(3);
        assertThat(reader.rows(reader.current().newScan().useRef(MetadataJson.STABLE_TAG)))
                .hasSize(3);
    }

    @Test
    void aStoreThatHasBeenCopiedIsReadWhereItNowLies() {
        FaultyStore elsewhere = new FaultyStore() {
            @Override
            public String locationOf(String key) {
                return "s3://another-bucket/moved/" + key;
            }
        };
        try (LakeCluster cluster = new LakeCluster(directory, 1, Tables.readings(1), "compaction.enabled", "false")) {
            IntStream.range(0, 3).forEach(row -> cluster.writeDurably(0, row));
            cluster.kill(0);
            cluster.store.keys("").forEach(key -> elsewhere.put(key, cluster.store.bytes(key), deadline()));
        }
        try (LoneTable moved = new LoneTable(Tables.readings(1), elsewhere)) {
            moved.commit();
        }

        OutsideReader reader = new OutsideReader(elsewhere);
        assertThat(reader.locations(reader.current().newScan()))
                .allMatch(file -> file.startsWith("s3://another-bucket/moved/"));
        assertThat(reader.rows(reader.current().newScan())).hasSize(3);
        assertThat(reader.rows(reader.current().newScan().useRef(MetadataJson.STABLE_TAG)))
                .hasSize(3);
    }

    @Test
    void aLeaseRunsForTheRetentionTimeAndAtMostAQuarterMore() {
        ReaderLeases leases = ReaderLeases.NONE;
        for (long minute = 1; minute < 500; minute++) {
            leases = leases.with(minute, minute, 60);
            assertThat(leases.with(minute, minute, 60)).isEqualTo(leases);
            List<ReaderLeases.Lease> running = leases.running(minute, 60);
            assertThat(running.getFirst().first()).isBetween(minute - 75, Math.max(1, minute - 60));
            assertThat(running.stream()
                            .mapToLong(lease -> lease.last() - lease.first() + 1)
                            .sum())
                    .isEqualTo(minute - running.getFirst().first() + 1);
        }
        assertThat(leases.with(500, 100_000, 60).running(500, 60)).isEqualTo(leases.running(500, 60));
        assertThat(leases.all()).hasSizeLessThan(20);
    }

    @Test
    void aLeaseRunsForItsGrantorsRetentionTimeThoughTheCollectorsIsShorter() {
        long day = 24 * 60;
        ReaderLeases leases = ReaderLeases.NONE.with(1, 0, day).with(2, 300, day);

        assertThat(leases.running(300 + day, 60)).anyMatch(lease -> lease.last() == 2);
        assertThat(leases.running(2 * day, 60)).isEmpty();
    }

    @Test
    void backupsWithAShorterRetentionTimeDoNotEndALongLease() {
        long day = 24 * 60;
        ReaderLeases leases = ReaderLeases.NONE.with(1, 0, day);
        for (long minute = 15; minute < day; minute += 15) {
            leases = leases.with(minute, minute, 60);
        }

        assertThat(leases.running(day, day)).anyMatch(lease -> lease.first() == 1);
        assertThat(leases.all()).hasSizeLessThan(20);
    }

    @Test
    void noColumnHasANameThatIcebergReserves() {
        TableDefinition table = Tables.withColumns(
                Tables.readings(1),
                List.of(
                        Tables.KEY,
                        new Column(4, "_pos", ColumnType.TIMESTAMP, true),
                        new Column(5, "_File", ColumnType.TEXT, true),
                        new Column(6, "_tidewater_partition", ColumnType.TEXT, true)));
        try (LakeCluster cluster = new LakeCluster(directory, 1, table)) {
            Table outside = cluster.outside.current();
            assertThat(outside.schema().columns())
                    .extracting(Types.NestedField::name)
                    .noneMatch(MetadataColumns::isMetadataColumn)
                    .containsExactly(
                            "meter_id",
                            "_tidewater_pos",
                            "_tidewater_File",
                            "_tidewater_partition",
                            "__tidewater_partition",
                            "_position");
            assertThat(outside.spec().fields().getFirst().sourceId()).isEqualTo(4);
            assertThat(outside.properties()).containsEntry("read.parquet.vectorization.enabled", "false");
        }
    }

    @Test
    void filesOfEarlierReleasesWithUuidsAreWrittenAgain() {
        TableDefinition table = Tables.withColumns(
                Tables.readings(1), List.of(Tables.KEY, Tables.TIME, new Column(5, "id", ColumnType.UUID, true)));
        try (LakeCluster cluster = new LakeCluster(directory, 1, table, "compaction.enabled", "false")) {
            cluster.node(0).files().mergesFail = true;
            cluster.writeDurably(0, 1);
            cluster.node(0).files().moreBounds.set(List.of(new ColumnBounds(5, 0, null, null)));
            cluster.writeDurably(0, 2, 3);
            assertThat(outdated(cluster)).containsExactlyInAnyOrder(false, true);
            cluster.node(0).files().mergesFail = false;

            await("a file is rewritten", () -> cluster.currentFiles().stream().anyMatch(file -> file.level() > 0));

            assertThat(cluster.currentFiles())
                    .extracting(file -> file.rowCount() + " at level " + file.level())
                    .containsExactlyInAnyOrder("1 at level 0", "2 at level 1");
            assertThat(outdated(cluster)).containsExactly(false, false);
            cluster.assertAllDurable();
        }
    }

    private static List<Object> outdated(LakeCluster cluster) {
        SystemTable files = cluster.node(0).lake().systemTables().getFirst();
        try (var rows = files.rows(Access.ALL, LakeCluster.deadline())) {
            return rows.map(row -> row.get(row.size() - 2)).toList();
        }
    }
}
