package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.deadline;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.PublishedKeys;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.Tables;
import java.util.List;
import org.junit.jupiter.api.Test;

class LakeScrubbingTest {
    @Test
    void aPurgedTableIsNotGoneWhileALaterPageOfItsListingHasAnObject() {
        FaultyStore store = new FaultyStore() {
            @Override
            public synchronized List<Entry> list(String prefix, String startAfter, Deadline deadline) {
                return super.list(prefix, startAfter, deadline).stream()
                        .limit(1)
                        .toList();
            }
        };
        try (LoneTable table = new LoneTable(Tables.readings(1), store)) {
            new TableStore(store).writeTombstone(Tables.ID, deadline());
            store.delete(store.keys(ObjectKeys.table(Tables.ID) + "metadata/"), deadline());
            store.put(PublishedKeys.current(Tables.ID), new byte[1], deadline());
            LakeScrubbing scrubbing = new LakeScrubbing(null, table.newCatalog(), null, null);

            assertThat(scrubbing.isGone(Tables.ID)).isFalse();

            store.delete(List.of(PublishedKeys.current(Tables.ID)), deadline());
            assertThat(scrubbing.isGone(Tables.ID)).isTrue();
        }
    }
}
