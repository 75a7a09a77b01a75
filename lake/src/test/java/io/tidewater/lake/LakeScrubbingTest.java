package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.deadline;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.PublishedKeys;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.table.TableDefinition;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LakeScrubbingTest {
    @Test
    void aDeposedCommitterIsNotSettledWhileItMayStillWriteADirectoryOfKeys(@TempDir Path directory) {
        TableDefinition plain = Tables.readings(1);
        CompletableFuture<Void> begun = new CompletableFuture<>();
        CompletableFuture<Void> storeAnswers = new CompletableFuture<>();
        try (LakeCluster cluster = new LakeCluster(directory, 2, plain)) {
            cluster.store.beforeListing = prefix -> {
                if (prefix.equals(ObjectKeys.keyDirectories(Tables.ID)) && begun.complete(null)) {
                    storeAnswers.join();
                }
            };
            try {
                cluster.alter(plain.toBuilder()
                        .revision(2)
                        .clusterBy(List.of(Tables.TIME.fieldId()))
                        .build());
                cluster.writeDurably(0, 1);
                deadline().await(begun);
                cluster.setCommitter(1);
                cluster.publish();

                CompletableFuture<?> settled =
                        cluster.node(0).lake().scrubbing().whenMergesEnd();

                assertThat(settled).isNotDone();
                storeAnswers.complete(null);
                deadline().await(settled);
            } finally {
                storeAnswers.complete(null);
            }
        }
    }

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
