package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.testing.FakeFiles;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.task.Threads;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class BoundedWorkTest {
    @Test
    void aBacklogIsPinnedOnlyAsFastAsItIsEncoded(@TempDir Path directory) {
        try (LakeCluster cluster = new LakeCluster(directory, 1, Tables.readings(1), "seal.max_bytes", "1KiB")) {
            LakeCluster.Node node = cluster.node(0);
            CompletableFuture<Void> encoders = new CompletableFuture<>();
            node.files().beforeSeal = encoders::join;
            try {
                for (int batch = 0; batch < 8; batch++) {
                    cluster.write(0, new long[100]);
                }

                await(
                        "two encoders work and one seal waits",
                        () -> node.leader().openTakes.get() >= 3);
                Threads.backOff(400);
                assertThat(node.leader().openTakes).hasValue(3);
            } finally {
                encoders.complete(null);
            }
            cluster.sealNow();
            cluster.awaitDurable();
            cluster.assertAllDurable();
        }
    }

    @Test
    void filesWhoseMergeEndsThreeNodesAreParkedAndNamed(@TempDir Path directory) throws InterruptedException {
        try (LakeCluster cluster = new LakeCluster(directory, 4, Tables.readings(1))) {
            cluster.setState(0, Member.State.UP, Set.of(Member.Role.INGEST));
            cluster.publish();
            BlockingQueue<Integer> merging = new LinkedBlockingQueue<>();
            IntStream.range(0, 4)
                    .forEach(index -> cluster.node(index).files().beforeMerge = () -> {
                        merging.add(index);
                        Threads.backOff(600_000);
                    });
            cluster.writeDurably(0, 1);
            cluster.writeDurably(0, 2);

            for (int deaths = 0; deaths < 3; deaths++) {
                cluster.kill(merging.take());
                cluster.publish();
            }

            String key = cluster.currentFiles().getFirst().key();
            await(
                    "the files are named",
                    () -> cluster.node(0).host().context().background().failing().stream()
                            .anyMatch(failing -> failing.error().contains(key)));
            assertThat(merging).isEmpty();
        }
    }

    @Test
    void filesThatAreLargerThanTheCacheAreStillMerged(@TempDir Path directory) {
        try (LakeCluster cluster = new LakeCluster(directory, 1, Tables.readings(1))) {
            cluster.node(0).files().capacityBytes = 10;
            cluster.writeDurably(0, 1);
            cluster.writeDurably(0, 2);

            await("the files are merged", () -> cluster.currentFiles().size() == 1);
            cluster.assertAllDurable();
        }
    }

    @Test
    void aMergeThatIsTooLargeForItsWorkerIsDoneInParts(@TempDir Path directory) {
        try (LakeCluster cluster = new LakeCluster(directory, 1, Tables.readings(1))) {
            FakeFiles files = cluster.node(0).files();
            files.mergesFail = true;
            files.maxInputs = 2;
            for (int time = 0; time < 4; time++) {
                cluster.writeDurably(0, time);
            }
            files.mergesFail = false;

            await("the files are merged", () -> cluster.currentFiles().size() == 1);
            cluster.assertAllDurable();
        }
    }
}
