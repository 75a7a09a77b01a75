package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.await;
import static io.tidewater.lake.testing.LakeCluster.deadline;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.catalog.PinnedVersion;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.task.Threads;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An upload is acknowledged by a copy of the store, so the one that takes the commit has never had it. */
class StrayUploadsTest {
    @TempDir
    Path directory;

    private final AtomicBoolean strayed = new AtomicBoolean();

    @ParameterizedTest
    @ValueSource(strings = {".parquet", ".delta", ".list.avro", ".manifest0.avro", ".metadata.json"})
    void aSealOrItsMetadataIsMadeAgain(String ending) {
        try (LakeCluster cluster = start(false)) {
            strayOnce(cluster.store, key -> key.endsWith(ending));

            cluster.writeDurably(1, 5, 6);

            assertWhole(cluster);
        }
    }

    /** As after a failover to a copy that lacks the file. A look that was made when the seal arrived would have passed. */
    @Test
    void aSealThatTheStoreLacksOnlyOnceTheMetadataIsUploadedIsMadeAgain() {
        try (LakeCluster cluster = start(false)) {
            cluster.store.afterPut = key -> {
                List<String> files = cluster.store.keys(ObjectKeys.table(Tables.ID) + "data/");
                if (key.endsWith(".manifest0.avro") && !strayed.getAndSet(true)) {
                    cluster.store.delete(files, deadline());
                }
            };

            cluster.writeDurably(1, 5, 6);

            assertWhole(cluster);
        }
    }

    /** The file's upload starts only once the commit's own have, and may then fail or outlast the committer's patience. */
    @ParameterizedTest
    @ValueSource(strings = {"is quick", "is late", "fails"})
    void anAnnouncedSealIsCommittedOnceAndOnlyWithItsFile(String upload) {
        try (LakeCluster cluster = start(false)) {
            CompletableFuture<Long> manifestMillis = new CompletableFuture<>();
            CompletableFuture<Long> lookMillis = new CompletableFuture<>();
            cluster.store.afterPut = timing(".manifest0.avro", manifestMillis);
            cluster.store.beforeLook = timing(".parquet", lookMillis);
            CompletableFuture<Integer> filesBeforeUpload = new CompletableFuture<>();
            cluster.store.beforeUpload = _ -> {
                if (!strayed.getAndSet(true)) {
                    await(
                            "the commit has begun",
                            upload.equals("is late") ? lookMillis::isDone : manifestMillis::isDone);
                    Threads.backOff(50);
                    filesBeforeUpload.complete(cluster.currentFiles().size());
                    if (upload.equals("fails")) {
                        throw FaultyStore.unavailable();
                    }
                }
            };

            cluster.writeDurably(1, 5, 6);

            if (upload.equals("is late")) {
                assertThat(lookMillis.join() - manifestMillis.join()).isGreaterThan(350);
            }
            assertThat(filesBeforeUpload).isCompletedWithValue(0);
            assertThat(cluster.currentFiles()).hasSize(1);
            assertThat(cluster.node(1).metric("lake_sealed_files_total")).isEqualTo(1);
            assertWhole(cluster);
        }
    }

    @Test
    void aNodeWhoseSealsKeepStrayingSaysWhy() {
        try (LakeCluster cluster = start(false)) {
            cluster.store.afterPut = key -> {
                if (key.contains("/data/")) {
                    cluster.store.delete(List.of(key), deadline());
                }
            };
            Catalog catalog = cluster.node(1).lake().catalog();
            cluster.write(1, 5, 6);
            cluster.sealNow();

            await("it has sealed again", () -> cluster.node(1).metric("lake_sealed_files_total") >= 2);
            assertThat(catalog.sealingError(Tables.ID)).contains("does not find the uploaded file");

            cluster.store.afterPut = _ -> {};
            cluster.awaitDurable();
            cluster.assertAllDurable();
            await("the failure has ended", () -> catalog.sealingError(Tables.ID).isEmpty());
        }
    }

    @Test
    void aMergeIsMadeAgain() {
        try (LakeCluster cluster = start(true)) {
            strayOnce(cluster.store, key -> key.contains("/data/") && !key.contains("-0-n"));

            cluster.writeDurably(0, 5);
            cluster.writeDurably(1, 6);
            await("the files are merged", () -> cluster.currentFiles().size() == 1);

            assertWhole(cluster);
        }
    }

    @Test
    void aCheckpointIsMadeAgain() {
        try (LakeCluster cluster = start(false)) {
            strayOnce(cluster.store, ObjectKeys::isCheckpoint);

            for (int commit = 0; commit < 64; commit++) {
                cluster.writeDurably(1, commit);
            }
            await(
                    "there is a checkpoint",
                    () -> ObjectKeys.isCheckpoint(
                            root(cluster).stateFiles().getFirst().key()));

            assertWhole(cluster);
        }
    }

    @Test
    void aPointerIsNotSentAgainToAStoreThatLacksItsFile() {
        try (LakeCluster cluster = start(false)) {
            cluster.store.pointerFault = () -> {
                List<String> files = cluster.store.keys(ObjectKeys.table(Tables.ID) + "data/");
                if (files.isEmpty() || strayed.getAndSet(true)) {
                    return FaultyStore.Fault.NONE;
                }
                cluster.store.delete(files, deadline());
                return FaultyStore.Fault.DROP;
            };

            cluster.writeDurably(1, 5, 6);

            assertWhole(cluster);
        }
    }

    @Test
    void aNewTablesRootIsWrittenAgain() {
        FaultyStore store = new FaultyStore();
        strayOnce(store, key -> key.endsWith(".root"));
        try (LoneTable _ = new LoneTable(Tables.readings(1), store)) {
            TableStore.Head head = new TableStore(store).requireHead(Tables.ID, deadline());

            assertThat(strayed).isTrue();
            assertThat(store.keys(""))
                    .contains(ObjectKeys.root(Tables.ID, head.pointer().commit()));
        }
    }

    private LakeCluster start(boolean merges) {
        LakeCluster cluster = new LakeCluster(
                directory,
                2,
                Tables.readings(2),
                "compaction.enabled",
                Boolean.toString(merges),
                "seal.interval",
                "1h");
        cluster.sealNow();
        cluster.awaitDurable();
        return cluster;
    }

    private static Consumer<String> timing(String ending, CompletableFuture<Long> firstMillis) {
        return key -> {
            if (key.endsWith(ending)) {
                firstMillis.complete(Threads.nowMillis());
            }
        };
    }

    private void strayOnce(FaultyStore store, Predicate<String> chosen) {
        store.afterPut = key -> {
            if (chosen.test(key) && !strayed.getAndSet(true)) {
                store.delete(List.of(key), deadline());
            }
        };
    }

    private void assertWhole(LakeCluster cluster) {
        assertThat(strayed).isTrue();
        cluster.assertAllDurable();
    }

    private static Root root(LakeCluster cluster) {
        try (TableVersion version = cluster.pinCurrent(0)) {
            return ((PinnedVersion) version).root();
        }
    }
}
