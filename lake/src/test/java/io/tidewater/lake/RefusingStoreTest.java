package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.testing.Waiting;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefusingStoreTest {
    @Test
    void refusedUploadsAndDeletionsAreReportedUntilTheyWork(@TempDir Path directory) {
        try (LakeCluster cluster = new LakeCluster(
                directory, 1, Tables.readings(1), "gc.grace", "0ms", "catalog.snapshot_retention", "0ms")) {
            LakeCluster.Node node = cluster.node(0);
            Background background = node.host().context().background();
            cluster.store.refusesDeletions = true;
            cluster.writeDurably(0, 1);
            cluster.writeDurably(0, 2);
            cluster.store.refusesUploads = true;
            cluster.write(0, 3);
            cluster.sealNow();

            await(
                    "both are reported",
                    () -> background.failing().stream()
                            .map(Background.Failing::work)
                            .toList()
                            .containsAll(List.of("Uploading sealed rows", "Deleting garbage")));
            assertThat(background.failing())
                    .allMatch(failing ->
                            failing.tableId() == Tables.ID && failing.error().contains("Access denied"));
            assertThat(node.lake().catalog().sealingError(Tables.ID)).isEqualTo("Access denied");

            cluster.store.refusesUploads = false;
            cluster.store.refusesDeletions = false;
            cluster.awaitDurable();
            await("nothing fails", () -> background.failing().isEmpty());
            cluster.assertAllDurable();
        }
    }

    @Test
    void anUploadThatGetsNoAnswerIsReportedUntilItDoes(@TempDir Path directory) {
        try (LakeCluster cluster = new LakeCluster(directory, 1, Tables.readings(1))) {
            Background background = cluster.node(0).host().context().background();
            cluster.writeDurably(0, 1);
            CompletableFuture<Void> answer = new CompletableFuture<>();
            cluster.store.afterPut = _ -> answer.join();
            cluster.write(0, 2);
            cluster.sealNow();

            try {
                Waiting.await(
                        "it is reported",
                        Deadline.afterMillis(90_000),
                        () -> background.failing().stream()
                                .anyMatch(failing -> failing.work().equals("Uploading sealed rows")));
            } finally {
                answer.complete(null);
            }

            cluster.awaitDurable();
            await("nothing fails", () -> background.failing().isEmpty());
            cluster.assertAllDurable();
        }
    }
}
