package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Tables;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A commit sends its looks twice only if someone waits for it. */
class HurriedCommitTest {
    @TempDir
    Path directory;

    @Test
    void aDurableWriteDoesNotWaitForALookThatHangs() {
        CompletableFuture<Void> end = new CompletableFuture<>();
        Set<String> hanging = ConcurrentHashMap.newKeySet();
        try (LakeCluster cluster = start("1h")) {
            cluster.store.beforeLook = key -> {
                if (key.endsWith(".parquet") && hanging.add(key)) {
                    end.join();
                }
            };
            try {
                cluster.writeDurably(0, 5);
            } finally {
                end.complete(null);
            }

            assertThat(hanging).hasSize(1);
            cluster.assertAllDurable();
        }
    }

    @Test
    void rowsThatNobodyWaitsForCostOneLookForTheirFile() {
        AtomicInteger looks = new AtomicInteger();
        try (LakeCluster cluster = start("50ms")) {
            cluster.store.beforeLook = key -> looks.addAndGet(key.endsWith(".parquet") ? 1 : 0);

            cluster.write(0, 5);
            await("the file is committed", () -> cluster.currentFiles().size() == 1);

            assertThat(looks).hasValue(1);
        }
    }

    private LakeCluster start(String sealInterval) {
        return new LakeCluster(
                directory, 1, Tables.readings(1), "compaction.enabled", "false", "seal.interval", sealInterval);
    }
}
