package io.tidewater.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.testing.FaultyStore;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.task.Threads;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Seals and commits fit themselves to a store that is slow. */
@Timeout(120)
class SlowStoreTest {
    private static final long FITTING_BYTES = 60_000;

    @AutoClose
    private LakeCluster cluster;

    @TempDir
    Path directory;

    private void start(boolean compacts) {
        cluster = new LakeCluster(
                directory,
                1,
                Tables.readings(1),
                "compaction.enabled",
                String.valueOf(compacts),
                "seal.interval",
                "1h");
        cluster.awaitDurable();
    }

    @Test
    void rowsThatANarrowLinkRefusesAreSealedAgainInFilesThatFitIt() {
        turnNarrowAtTheFirstLargeFile();
        IntStream.range(0, 100).forEach(_ -> cluster.write(0, new long[500]));
        cluster.sealNow();
        cluster.awaitDurable();

        cluster.assertAllDurable();
        assertThat(cluster.currentFiles()).allMatch(file -> file.sizeBytes() < 2 * FITTING_BYTES);
    }

    @Test
    void aBatchThatIsTooLargeForTheLinkIsSentAllTheSame() {
        turnNarrowAtTheFirstLargeFile();
        cluster.write(0, 1);
        cluster.writeDurably(0, new long[50_000]);

        cluster.assertAllDurable();
    }

    @Test
    void thePointersPutGetsTheTimeThatTheStoreHasJustNeeded() {
        start(false);
        List<Integer> allowedMillis = new CopyOnWriteArrayList<>();
        cluster.store.beforeLook = _ -> pause(1);
        route(List.of("putIf"), new FaultyStore() {
            @Override
            public synchronized Optional<String> putIf(
                    String key, byte[] bytes, @Nullable String etag, Deadline deadline) {
                if (key.endsWith("pointer")) {
                    allowedMillis.add(deadline.remainingMillis());
                }
                return cluster.store.putIf(key, bytes, etag, deadline);
            }
        });
        cluster.writeDurably(0, 1);

        assertThat(allowedMillis).anyMatch(millis -> millis > 1_000);
    }

    @Test
    void aCommitThatKeepsFailingGetsMoreTime() {
        start(false);
        route(List.of("put"), new FaultyStore() {
            @Override
            public void put(String key, byte[] bytes, Deadline deadline) {
                if (deadline.remainingMillis() < 40_000) {
                    throw unavailable();
                }
                cluster.store.put(key, bytes, deadline);
            }
        });
        cluster.writeDurably(0, 1);

        cluster.assertAllDurable();
    }

    /** A sealer that stopped listening would never hear that a seal was refused. */
    @Test
    void aSealerWaitsForTheVerdictOfASlowCommit() {
        start(false);
        route(List.of("isSlow"), new FaultyStore() {
            @Override
            public boolean isSlow() {
                return true;
            }
        });
        CompletableFuture<String> errorMeanwhile = new CompletableFuture<>();
        cluster.store.beforeLook = key -> {
            if (key.contains("/data/") && !errorMeanwhile.isDone()) {
                pause(11);
                errorMeanwhile.complete(cluster.node(0).lake().catalog().sealingError(Tables.ID));
            }
        };
        cluster.writeDurably(0, 1);

        assertThat(errorMeanwhile).isCompletedWithValue("");
    }

    @Test
    void anUploadThatACommitOvertakesIsNoSignOfACopyOfTheStore() {
        start(false);
        CompletableFuture<String> missed = new CompletableFuture<>();
        cluster.store.beforeUpload = _ -> missed.join();
        // The next request of the committer's follows its look.
        AtomicReference<String> sought = new AtomicReference<>();
        cluster.store.beforeLook = key -> sought.compareAndSet(null, key.contains("/data/") ? key : null);
        cluster.store.beforeGet = key -> {
            if (key.endsWith("pointer") && sought.get() != null) {
                missed.complete(sought.get());
            }
        };
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        PrintStream original = System.err;
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            cluster.writeDurably(0, 1);
        } finally {
            System.setErr(original);
            missed.complete("");
        }

        cluster.assertAllDurable();
        assertThat(missed.join()).contains("/data/");
        assertThat(log.toString(UTF_8)).doesNotContain(missed.join());
    }

    @Test
    void aMergeThatIsLargeForTheLinkIsSentOnlyWhileNoSealsWaitForThat() throws InterruptedException {
        start(true);
        BlockingQueue<Thread> refused = new LinkedBlockingQueue<>();
        route(List.of("at"), new FaultyStore() {
            @Override
            public void offerFile(String key, CheckedFile file, Deadline deadline) {
                refused.add(Thread.currentThread());
                throw new TidewaterException(ErrorCode.TOO_LARGE, "The link is too narrow");
            }

            @Override
            public void putFile(String key, CheckedFile file, Deadline deadline) {
                cluster.store.putFile(key, file, deadline);
            }
        });
        cluster.writeDurably(0, 1);
        cluster.writeDurably(0, 2);
        LakeCluster.await("they are merged", () -> cluster.currentFiles().size() == 1);

        CompletableFuture<Void> merging = new CompletableFuture<>();
        CompletableFuture<Void> sealsHaveWaited = new CompletableFuture<>();
        cluster.node(0).files().beforeMerge = () -> {
            merging.complete(null);
            LakeCluster.deadline().await(sealsHaveWaited);
        };
        cluster.writeDurably(0, 3);
        cluster.writeDurably(0, 4);
        LakeCluster.deadline().await(merging);
        IntStream.range(0, 40).forEach(_ -> cluster.write(0, new long[500]));
        cluster.writeDurably(0, 5);
        double mergedRows = cluster.node(0).metric("lake_merged_rows_total");
        refused.clear();
        sealsHaveWaited.complete(null);
        refused.take().join();

        assertThat(cluster.node(0).metric("lake_merged_rows_total")).isEqualTo(mergedRows);
    }

    /** As when a query reads the pointer while the committer takes its last look. */
    @Test
    void aVersionFromThePointerReplacesTheKnownOneOnlyWithItsManifests() {
        start(false);
        cluster.writeDurably(0, 1);
        long before;
        try (TableVersion version = cluster.pinCurrent(0)) {
            before = version.version();
        }
        cluster.store.beforeGet = key -> pause(key.contains("manifest") ? 1 : 0);
        CompletableFuture<List<DataFile>> atHand = new CompletableFuture<>();
        cluster.store.beforeLook = _ -> {
            try (TableVersion version = cluster.pinCurrent(0)) {
                if (version.version() > before) {
                    atHand.complete(version.filesAtHand(List.of(), 10));
                }
            }
        };
        cluster.writeDurably(0, 2);
        assertThat(atHand.join()).hasSize(2);
    }

    @Test
    void theFileOfASealThatAnotherLeaderHasOvertakenLeavesTheLink() {
        cluster = new LakeCluster(directory, 2, Tables.readings(1), "seal.interval", "1h");
        cluster.awaitDurable();
        CompletableFuture<Void> sending = new CompletableFuture<>();
        CompletableFuture<Void> cancelled = new CompletableFuture<>();
        route(List.of("fittingFileBytes"), new FaultyStore() {
            @Override
            public long fittingFileBytes() {
                return FITTING_BYTES;
            }
        });
        cluster.store.beforeUpload = _ -> {
            if (sending.complete(null)) {
                try {
                    Threads.backOff(3_600_000);
                } finally {
                    cancelled.complete(null);
                }
            }
        };
        cluster.write(0, new long[50_000]);
        cluster.sealNow();
        LakeCluster.deadline().await(sending);

        cluster.nodes().forEach(node -> node.leader().led.add(0));
        cluster.sealNow();
        LakeCluster.deadline().await(cancelled);
        cluster.writeDurably(0, 1);
        cluster.assertAllDurable();
    }

    private static void pause(int seconds) {
        new CompletableFuture<>()
                .completeOnTimeout(null, seconds, TimeUnit.SECONDS)
                .join();
    }

    private void turnNarrowAtTheFirstLargeFile() {
        start(false);
        route(List.of("at", "fittingFileBytes"), new FaultyStore() {
            private volatile long fittingBytes = Long.MAX_VALUE;

            @Override
            public void offerFile(String key, CheckedFile file, Deadline deadline) {
                if (file.sizeBytes() > 3 * FITTING_BYTES) {
                    fittingBytes = FITTING_BYTES;
                    throw new TidewaterException(ErrorCode.TOO_LARGE, "The link is too narrow");
                }
                cluster.store.putFile(key, file, deadline);
            }

            @Override
            public void putFile(String key, CheckedFile file, Deadline deadline) {
                cluster.store.putFile(key, file, deadline);
            }

            @Override
            public long fittingFileBytes() {
                return fittingBytes;
            }
        });
    }

    private void route(List<String> methods, FaultyStore slow) {
        cluster.route = (_, method) -> methods.contains(method) ? slow : cluster.store;
    }
}
