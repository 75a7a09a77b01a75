package io.tidewater.lake.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.DataFile;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ManifestHeapTest {
    private final LoneTable table = new LoneTable(Tables.readings(1), new FaultyStore());

    @AfterEach
    void close() {
        table.close();
    }

    @Test
    void aManifestThatListsEveryColumnOfAWideTableIsReadWithoutMostOfThem() {
        List<ColumnBounds> all = IntStream.range(1, 1_000)
                .mapToObj(id -> Tables.bounds(id, 0, 1))
                .toList();
        DataFile file = Tables.file(1, 0, 100, 0, 1);
        table.append(ObjectKeys.describe(file.key(), file.sizeBytes(), file.rowCount(), all));

        KnownVersion known = knownWithRoom(1 << 20);

        assertThat(known.entries(table.root().manifests().getFirst(), LakeCluster.deadline())
                        .getFirst()
                        .file()
                        .bounds())
                .extracting(ColumnBounds::fieldId)
                .hasSizeLessThanOrEqualTo(ColumnBounds.MAX_LISTED)
                .contains(1, 2, 3, 4);
    }

    @Test
    void aNodeWithoutRoomForAllSmallManifestsKeepsTheFreshOnesAndStillReadsTheOthers() {
        table.addHistory(1, 500, file -> file);
        table.append(Tables.file(table.root().version(), 0, 100, 0, 1));

        KnownVersion known = knownWithRoom(100_000);

        assertThat(known.missingResidents()).extracting(ManifestRef::files).containsExactly(1);
        assertThat(known.stream(table.root().manifests(), _ -> true, LakeCluster.deadline()))
                .hasSize(501);
        assertThat(knownWithRoom(1 << 20).missingResidents()).hasSize(2);
    }

    private KnownVersion knownWithRoom(long bytes) {
        return new KnownVersion(table.root(), null, Map.of(), new ManifestCache(new TableStore(table.store), 0, bytes));
    }
}
