package io.tidewater.lake.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.lake.catalog.PinnedVersion;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestCodec;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.table.TableDefinition;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutdatedFilesTest {
    @ParameterizedTest
    @CsvSource({"temp.max, temp.max, true", "temp.max, temp_max, true", "temp_max, temp_max, false"})
    void anEarlierReleasesFileIsOutdatedIfItMayHaveADotInAName(String first, String renamed, boolean isOutdated) {
        try (LoneTable table = new LoneTable(with(with(Tables.readings(1), first), renamed), new FaultyStore())) {
            table.append(Tables.file(table.root().version(), 0, 1, 0, 0));
            String key = ObjectKeys.table(Tables.ID)
                    + "data/07/%012x-0000000000000007-0-n_1.parquet"
                            .formatted(table.root().version());
            DataFile old =
                    table.append(ObjectKeys.describe(key, 8, 1, List.of())).file();

            try (PinnedVersion version = table.pin()) {
                assertThat(new OutdatedFiles(table::commit).next(version.known()))
                        .extracting(FileEntry::key)
                        .isEqualTo(isOutdated ? List.of(old.key()) : List.of());
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"19, 0, , true", "19, 1, , false", "19, 0, 5, false", "18, 0, 5, false"})
    void aFileIsOutdatedIfItsWideDecimalsHaveNoBounds(int precision, int nulls, Byte value, boolean isOutdated) {
        TableDefinition table = Tables.withColumns(
                Tables.readings(1),
                List.of(Tables.KEY, Tables.TIME, new Column(5, "price", ColumnType.decimal(precision, 2), true)));
        byte[] bound = value == null ? null : new byte[] {value};
        try (LoneTable lone = new LoneTable(table, new FaultyStore())) {
            String key = ObjectKeys.dataFile(Tables.ID, lone.root().version(), 7, 0, "n1");
            lone.append(ObjectKeys.describe(key, 8, 1, List.of(new ColumnBounds(5, nulls, bound, bound))));

            try (PinnedVersion version = lone.pin()) {
                assertThat(new OutdatedFiles(lone::commit).next(version.known()))
                        .hasSize(isOutdated ? 1 : 0);
            }
        }
    }

    @Test
    void aManifestWithPaddedNegativeDecimalsIsWrittenAgainOnce() {
        byte[] lower = new byte[16];
        Arrays.fill(lower, (byte) -1);
        TableDefinition table = Tables.withColumns(
                Tables.readings(1),
                List.of(Tables.KEY, Tables.TIME, new Column(5, "price", ColumnType.decimal(9, 2), true)));
        List<ColumnBounds> bounds = List.of(new ColumnBounds(5, 0, lower, new byte[] {7}));
        try (LoneTable lone = new LoneTable(Tables.readings(1), new FaultyStore())) {
            // The column comes later, so a full manifest keeps its bounds as an earlier release wrote them.
            lone.addHistory(
                    0, 4_096, file -> ObjectKeys.describe(file.key(), file.sizeBytes(), file.rowCount(), bounds));
            lone.commit(new TableUpdate.Define(table));
            assertThat(storedBounds(lone)).allMatch(stored -> stored.getFirst().lower().length == 16);
            long before = lone.root().version();

            OutdatedFiles outdated = new OutdatedFiles(lone::commit);
            for (int round = 0; round < 3; round++) {
                try (PinnedVersion version = lone.pin()) {
                    assertThat(outdated.next(version.known())).isEmpty();
                }
            }

            assertThat(lone.root().version()).isEqualTo(before + 1);
            assertThat(storedBounds(lone))
                    .hasSize(4_096)
                    .allMatch(stored -> Arrays.equals(stored.getFirst().lower(), new byte[] {-1}));
        }
    }

    @Test
    void boundsThatReadersMisreadAreSeenInColumnsThatOnlyEarlierReleasesListed() {
        TableDefinition table = Tables.withColumns(
                Tables.readings(1),
                List.of(
                        Tables.KEY,
                        Tables.TIME,
                        new Column(50, "wide", ColumnType.decimal(30, 2), true),
                        new Column(51, "debt", ColumnType.decimal(9, 2), true),
                        new Column(52, "price", ColumnType.decimal(9, 2), true)));
        List<ColumnBounds> bounds = List.of(
                new ColumnBounds(50, 0, null, null),
                new ColumnBounds(51, 0, new byte[] {-1, -7}, new byte[] {7}),
                new ColumnBounds(52, 0, new byte[] {7}, new byte[] {7}));
        try (LoneTable lone = new LoneTable(Tables.readings(1), new FaultyStore())) {
            lone.addHistory(0, 1, file -> ObjectKeys.describe(file.key(), file.sizeBytes(), file.rowCount(), bounds));
            ManifestRef ref = lone.root().manifests().getFirst();
            byte[] manifest = lone.store
                    .get(ref.key(), LakeCluster.deadline())
                    .orElseThrow()
                    .bytes();

            FileEntry entry = ManifestCodec.decode(table, ref, manifest).getFirst();

            assertThat(entry.file().bounds()).extracting(ColumnBounds::fieldId).containsExactly(50, 51);
            assertThat(OutdatedFiles.isOutdated(table, entry)).isTrue();
            assertThat(ManifestCodec.asListed(table, entry)).isNotEqualTo(entry);
        }
    }

    private static List<List<ColumnBounds>> storedBounds(LoneTable lone) {
        return lone.root().manifests().stream()
                .flatMap(ref -> ManifestCodec.decode(
                        lone.root().table(),
                        ref,
                        lone.store
                                .get(ref.key(), LakeCluster.deadline())
                                .orElseThrow()
                                .bytes())
                        .stream())
                .map(entry -> entry.file().bounds())
                .toList();
    }

    private static TableDefinition with(TableDefinition table, String name) {
        return Tables.withColumns(
                table, List.of(Tables.KEY, Tables.TIME, new Column(5, name, ColumnType.INTEGER, true)));
    }
}
