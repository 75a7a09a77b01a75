package io.tidewater.lake.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.core.Floors;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.wire.Records;
import io.tidewater.lake.format.CommitId;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.IcebergSnapshot;
import io.tidewater.lake.format.ManifestCodec;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.OutsideReader;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitPlanTest {
    private final LoneTable table = new LoneTable(Tables.readings(2), new FaultyStore());

    @AfterEach
    void stop() {
        table.close();
    }

    private static PartitionState records(int partition, long from, long to) {
        return new PartitionState(partition, new LogMark(from, from), new LogMark(to, to), new long[0], List.of());
    }

    private static TableUpdate.Append append(PartitionState... deltas) {
        return Tables.append(List.of(deltas), Tables.file(1, 0, 1, 0, 0));
    }

    @Test
    void duplicatesGapsAndOverlapsAreRefusedWhole() {
        TableWriter.Result result = table.commit(
                append(records(0, 0, 5)),
                append(records(0, 0, 5)),
                append(records(0, 6, 7)),
                append(records(1, 0, 2), records(0, 3, 9)),
                append(records(0, 5, 8)));
        assertThat(result.taken()).containsExactly(true, false, false, false, true);
        assertThat(table.root().boundary()).containsExactly(8, 0);
        assertThat(table.root().snapshot().totalFiles()).isEqualTo(2);
    }

    @Test
    void theFloorOfAnEarlierReleaseAppliesToTheRowsOfItsVersion() {
        table.commit(append(records(0, 0, 5)));
        ObjectNode stored = Records.fromBytes(Records.toBytes(table.root()), ObjectNode.class);
        stored.remove("floors");
        for (long micros : List.of(Floors.NO_TIME, 77L)) {
            stored.putObject("floor").put("micros", micros).put("version", 1);
            assertThat(Records.fromBytes(Records.toBytes(stored), Root.class).removed())
                    .isEqualTo(Floors.of(micros, new long[] {5, 0}));
        }
    }

    @Test
    void aRefusalMakesNoVersion() {
        assertThat(table.commit(append(records(0, 1, 2))).version()).isEqualTo(1);
    }

    @Test
    void aCondemnedFileIsRefusedAndALaterOneIsNot() {
        table.commit(new TableUpdate.Condemn(Long.MAX_VALUE));
        assertThat(table.commit(append(records(0, 0, 5))).taken()).containsExactly(false);
        table.append(Tables.file(table.root().version(), 0, 1, 0, 0));
    }

    @Test
    void aMergeMustKeepEveryRowAndCountsOnce() {
        List<FileEntry> inputs =
                List.of(table.append(Tables.file(1, 0, 3, 0, 0)), table.append(Tables.file(1, 0, 4, 0, 0)));
        TableWriter.Result result = table.commit(
                merge(inputs, 6),
                merge(inputs, 8),
                merge(inputs, 7),
                merge(inputs, 7),
                Tables.append(table.root(), Tables.file(1, 0, 1, 0, 0)));
        assertThat(result.taken()).containsExactly(false, false, true, false, true);
        assertThat(table.root().snapshot().totalRows()).isEqualTo(8);
        assertThat(result.retired())
                .contains(
                        new RetiredObject(inputs.getFirst().key(), 2),
                        new RetiredObject(inputs.getLast().key(), 3));
    }

    private static TableUpdate.Replace merge(List<FileEntry> inputs, long rows) {
        return new TableUpdate.Replace(inputs, List.of(new FileEntry(Tables.file(3, 1, rows, 0, 0), 0, 0, 0)));
    }

    @Test
    void wideningAColumnWidensItsBoundsForOutsideReaders() throws IOException {
        TableDefinition narrow = Tables.withColumns(
                Tables.readings(2), List.of(Tables.TIME, new Column(5, "n", ColumnType.INTEGER, true)));
        table.commit(new TableUpdate.Define(narrow));
        ColumnBounds bounds = new ColumnBounds(5, 0, new byte[] {-2, -1, -1, -1}, null);
        table.append(ObjectKeys.describe(Tables.file(1, 0, 1, 0, 0).key(), 1, 1, List.of(bounds)));
        table.commit(new TableUpdate.Define(
                Tables.withColumns(narrow, List.of(Tables.TIME, new Column(5, "n", ColumnType.BIGINT, true)))));
        try (var tasks = new OutsideReader(table.store)
                .current()
                .newScan()
                .includeColumnStats()
                .planFiles()) {
            assertThat(tasks)
                    .singleElement()
                    .satisfies(task -> assertThat(task.file()
                                    .lowerBounds()
                                    .get(5)
                                    .order(ByteOrder.LITTLE_ENDIAN)
                                    .getLong(0))
                            .isEqualTo(-2));
        }
    }

    @Test
    void aScrubGivesUpTheLandmarksSinceTheirRootsHaveEarlierDefinitions() {
        while (table.root().version() < 17) {
            table.append(Tables.file(1, 0, 1, 0, 0));
        }
        assertThat(table.root().landmarks()).isNotEmpty();

        table.commit(new TableUpdate.EndSnapshots());

        assertThat(table.root().landmarks()).isEmpty();
    }

    @Test
    void manifestsAndLandmarksStayFew() {
        for (int commit = 0; commit < 600; commit++) {
            table.append(Tables.file(1, 0, 1, 0, 0));
            assertThat(table.root().manifests()).hasSizeLessThanOrEqualTo(7);
            assertThat(table.root().landmarks()).hasSizeLessThanOrEqualTo(8);
        }
        OutsideReader outside = new OutsideReader(table.store);
        assertThat(outside.locations(outside.current().newScan())).hasSize(600).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(longs = {-86_400_000, 86_400_000})
    void theStableTagGoesOnMovingAfterOneCommitUnderAWrongClock(long errorMillis) {
        long startMillis = 1_000_000_000;
        Root root = Root.beforeFirst(Tables.readings(1));
        for (int minute = 0; minute < 200; minute++) {
            CommitPlan plan = new CommitPlan(root.withManifests(List.of()), _ -> List.of(), Tables.settings());
            plan.offer(Tables.append(root, Tables.file(root.version(), 0, 1, 0, 1)));
            long nowMillis = startMillis + 60_000L * minute;
            // The committer's own clock says when to ask the others.
            long ownMillis = nowMillis + (minute == 70 ? errorMillis : 0);
            if (minute > 0
                    && VersionRetention.isDue(new TableUpdate.RotateSnapshots(ownMillis, ownMillis), root, 3_600_000)) {
                plan.offer(new TableUpdate.RotateSnapshots(nowMillis, nowMillis));
            }
            root = plan.prepare(minute, ownMillis, key -> key).root();

            assertThat(root.version() - root.kept().getLast().version()).isLessThanOrEqualTo(15);
            assertThat(root.kept()).hasSizeLessThanOrEqualTo(7);
            if (minute >= 60) {
                assertThat(root.version() - root.kept().getFirst().version()).isGreaterThanOrEqualTo(60);
            }
        }
    }

    @Test
    void aManifestThatTheStoreHasChangedIsNotBelieved() {
        try (LoneTable lone = new LoneTable(Tables.readings(1), new FaultyStore())) {
            FileEntry entry = lone.append(Tables.file(1, 0, 100, 0, 1));
            ManifestRef ref = lone.root().manifests().getFirst();
            DataFile moved = ObjectKeys.describe(entry.key(), 800, 100, List.of(Tables.bounds(4, 2, 3)));
            byte[] other = ManifestCodec.encode(
                    lone.root().table(),
                    entry.addedVersion(),
                    false,
                    List.of(new FileEntry(moved, entry.day(), entry.sourceVersion(), entry.addedVersion())),
                    lone.store::locationOf);

            assertThat(ManifestCodec.decode(lone.root().table(), ref, lone.store.bytes(ref.key())))
                    .hasSize(1);
            assertThatThrownBy(() -> ManifestCodec.decode(lone.root().table(), ref, other))
                    .hasMessageContaining(ref.key() + " is damaged");
        }
    }

    @Test
    void aStableSnapshotStaysForItsRetentionAfterTheTagHasMovedOn() {
        List<IcebergSnapshot> kept = List.of();
        Map<Long, Long> lastTaggedMinute = new HashMap<>();
        for (long minute = 1; minute < 500; minute++) {
            kept = VersionRetention.keep(
                    kept,
                    new IcebergSnapshot(new CommitId(minute, 0), minute, 1, "append", minute, 0, 0, 0),
                    new TableUpdate.RotateSnapshots(minute, minute),
                    60);
            lastTaggedMinute.put(kept.getLast().version(), minute);
            long now = minute;
            assertThat(kept.stream().map(IcebergSnapshot::version))
                    .hasSizeLessThanOrEqualTo(5)
                    .containsAll(lastTaggedMinute.keySet().stream()
                            .filter(tag -> now - lastTaggedMinute.get(tag) <= 60)
                            .toList());
        }
    }
}
