package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.await;
import static io.tidewater.lake.testing.LakeCluster.deadline;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.format.Keys;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Tables;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second seal arrives during the first one's looks, so its metadata is uploaded before the first pointer has moved. */
class HeadStartTest {
    private static final int METADATA_OBJECTS = 5;

    @TempDir
    Path directory;

    private LakeCluster cluster;
    private long firstVersion;

    @BeforeEach
    void start() {
        cluster =
                new LakeCluster(directory, 2, Tables.readings(2), "compaction.enabled", "false", "seal.interval", "1h");
        cluster.writeDurably(0, 5);
        firstVersion = version() + 1;
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void theEarlyUploadsAreTheOnesCommitted() {
        commitTwo(() -> {});

        assertThat(version()).isEqualTo(firstVersion + 1);
        assertThat(metadataOf(firstVersion + 1)).hasSize(METADATA_OBJECTS);
    }

    /** As after a failover to a copy that lacks it. A look that had been made early too would have passed. */
    @ParameterizedTest
    @ValueSource(strings = {".delta", ".list.avro", ".manifest0.avro", ".metadata.json", ".root"})
    void anEarlyUploadThatTheStoreLacksLaterIsMadeAgain(String ending) {
        commitTwo(() -> cluster.store.delete(
                metadataOf(firstVersion + 1).stream()
                        .filter(key -> key.endsWith(ending))
                        .toList(),
                deadline()));

        assertThat(metadataOf(firstVersion + 1)).hasSize(2 * METADATA_OBJECTS - 1);
    }

    @Test
    void aSealedFileThatTheStoreLacksAfterTheEarlyUploadsIsMadeAgain() {
        commitTwo(() -> cluster.store.delete(
                cluster.store.keys(Keys.table(Tables.ID) + "data/").stream()
                        .filter(key -> key.endsWith("-n1.parquet"))
                        .toList(),
                deadline()));

        assertThat(cluster.node(1).metric("lake_sealed_files_total")).isEqualTo(2);
    }

    /** The first PUT is dropped and its delta is gone, so another commit takes that version. */
    @Test
    void earlyUploadsOnAVersionThatLostAreNotUsed() {
        commitTwo(
                () -> cluster.store.delete(
                        metadataOf(firstVersion).stream()
                                .filter(key -> key.endsWith(".delta"))
                                .toList(),
                        deadline()),
                FaultyStore.Fault.DROP);

        assertThat(metadataOf(firstVersion)).hasSize(2 * METADATA_OBJECTS - 1);
    }

    private void commitTwo(Runnable meanwhile) {
        commitTwo(meanwhile, FaultyStore.Fault.NONE);
    }

    /** @param meanwhile runs between the second commit's uploads and the first one's PUT */
    private void commitTwo(Runnable meanwhile, FaultyStore.Fault firstPut) {
        CompletableFuture<Void> looking = new CompletableFuture<>();
        CompletableFuture<Void> secondHasCome = new CompletableFuture<>();
        AtomicBoolean hasOverlapped = new AtomicBoolean();
        cluster.store.beforeLook = _ -> {
            looking.complete(null);
            deadline().await(secondHasCome);
        };
        cluster.store.pointerFault = () -> {
            if (hasOverlapped.get()) {
                return FaultyStore.Fault.NONE;
            }
            await(
                    "the next version is uploaded",
                    () -> metadataOf(firstVersion + 1).size() == METADATA_OBJECTS);
            meanwhile.run();
            hasOverlapped.set(true);
            return firstPut;
        };
        cluster.write(0, 6);
        cluster.sealNow();
        deadline().await(looking);
        cluster.write(1, 7);
        cluster.sealNow();
        await("the second seal waits", () -> cluster.node(0).metric("lake_waiting_changes") == 1);
        secondHasCome.complete(null);

        cluster.awaitDurable();

        assertThat(hasOverlapped).isTrue();
        cluster.assertAllDurable();
    }

    private long version() {
        return new TableStore(cluster.store)
                .requireHead(Tables.ID, deadline())
                .pointer()
                .commit()
                .version();
    }

    private List<String> metadataOf(long version) {
        return cluster.store.keys(Keys.table(Tables.ID) + "metadata/").stream()
                .filter(key -> Keys.version(key) == version)
                .toList();
    }
}
