package io.tidewater.lake.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.catalog.PinnedVersion;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.Tables;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class KeptSnapshotsTest {
    @Test
    void anObjectIsGoneByASnapshotThatLacksItOnlyIfNoLaterVersionCouldAddIt() {
        try (LoneTable table = new LoneTable(Tables.readings(1), new FaultyStore())) {
            String firstMetadata =
                    ObjectKeys.metadata(Tables.ID, table.root().snapshot().commit());
            FileEntry early = table.append(Tables.file(1, 0, 10, 0, 1));
            String orphan = Tables.file(1, 0, 10, 0, 1).key();
            table.commit(new TableUpdate.Condemn(2));
            Root kept = table.root();
            String ownMetadata = ObjectKeys.metadata(Tables.ID, kept.snapshot().commit());
            FileEntry late = table.append(Tables.file(2, 0, 10, 0, 1));
            FileEntry merged = new FileEntry(Tables.file(4, 1, 20, 0, 1), 0, 0, 0);
            table.commit(new TableUpdate.Replace(List.of(early, late), List.of(merged)), new TableUpdate.Condemn(4));
            Set<String> found = Set.of(firstMetadata, ownMetadata, early.key(), orphan, late.key());

            try (PinnedVersion now = table.pin()) {
                assertThat(KeptSnapshots.goneBy(kept, now.known(), found, LakeCluster.deadline()))
                        .containsExactlyInAnyOrder(firstMetadata, orphan);
                assertThat(KeptSnapshots.goneBy(now.root(), now.known(), found, LakeCluster.deadline()))
                        .isEqualTo(found);
            }
        }
    }
}
