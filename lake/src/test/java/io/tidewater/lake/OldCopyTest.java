package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.await;
import static io.tidewater.lake.testing.LakeCluster.deadline;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidewater.lake.catalog.SavedVersion;
import io.tidewater.lake.format.Keys;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Tables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The old copy lacks rows of partition 0, whose leader commits. The other node's partition is whole in it. */
class OldCopyTest {
    private static final String POINTER = Keys.pointer(Tables.ID);

    @TempDir
    Path directory;

    private LakeCluster cluster;
    private byte[] old;
    private byte[] right;

    @BeforeEach
    void start() {
        cluster = new LakeCluster(
                directory,
                2,
                Tables.readings(2),
                "compaction.enabled",
                "false",
                "seal.interval",
                "1h",
                "gc.grace",
                "1h");
        cluster.writeDurably(1, 5);
        old = cluster.store.bytes(POINTER);
        cluster.writeDurably(0, 6);
        right = cluster.store.bytes(POINTER);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void runningNodesRefuseWritesUntilTheRightStoreIsBack() {
        cluster.store.put(POINTER, old, deadline());

        assertRefusedUntilPutRight();
    }

    @Test
    void nothingIsCommittedToAnOldCopyAfterOneRestartOrTwo() {
        cluster.store.put(POINTER, old, deadline());
        cluster.restartInIncarnation(1);
        cluster.pinCurrent(0).close();
        cluster.restartInIncarnation(1);

        assertRefusedUntilPutRight();
    }

    @Test
    void aRestoreGoesOnFromAnOldCopy() {
        cluster.store.put(POINTER, old, deadline());
        cluster.restartInIncarnation(2);

        cluster.writeDurably(1, 7);

        cluster.assertAllDurable();
    }

    @Test
    void aDamagedPointerKeepsNoNodeFromJoining() {
        cluster.restartInIncarnation(1);
        assertThat(SavedVersion.numbersIn(directory)).containsKey(Tables.ID);
        cluster.store.put(POINTER, new byte[0], deadline());

        assertThatCode(() -> cluster.node(0).lake().durableTables().requireSeenVersions(deadline()))
                .doesNotThrowAnyException();
    }

    @Test
    void expectedFailureOfATableThatTheOldCopyLacksAltogether() {
        cluster.store.delete(List.of(POINTER), deadline());
        cluster.restartInIncarnation(1);
        cluster.write(0, 7);
        cluster.sealNow();

        await("it is named", () -> names(0, "pointer is missing"));

        assertThat(refusesWrites(0)).isFalse();
    }

    @Test
    void expectedFailureOfACommitterThatHasNotSeenTheLostRows() throws IOException {
        cluster.store.put(POINTER, old, deadline());
        cluster.kill(0);
        cluster.kill(1);
        Files.delete(directory.resolve("seen-records").resolve(Long.toString(Tables.ID)));
        cluster.launch(0);
        cluster.node(0).leader().led.add(1);
        cluster.publish();

        cluster.write(1, 7);
        cluster.sealNow();

        await("the row is durable", () -> cluster.node(0).leader().backlogBytes(Tables.ID) == 0);
        assertThat(cluster.store.bytes(POINTER)).isNotEqualTo(old);
    }

    private void assertRefusedUntilPutRight() {
        cluster.write(1, 7);
        cluster.sealNow();
        await(
                "the seal has had its answer",
                () -> refusesWrites(1)
                        || !cluster.node(1)
                                .lake()
                                .catalog()
                                .sealingError(Tables.ID)
                                .isEmpty()
                        || cluster.node(1).leader().backlogBytes(Tables.ID) == 0);
        assertThat(cluster.store.bytes(POINTER)).isEqualTo(old);
        await("it is named", () -> refusesWrites(1) && names(1, "lacks rows that were durable"));

        cluster.store.put(POINTER, right, deadline());
        cluster.awaitDurable();
        await("writes are taken", () -> !refusesWrites(1));
        cluster.assertAllDurable();
    }

    private boolean refusesWrites(int node) {
        return cluster.node(node).lake().catalog().lacksDurableRows(Tables.ID);
    }

    private boolean names(int node, String text) {
        return cluster.node(node).host().context().background().failing().stream()
                .anyMatch(failing -> failing.error().contains(text));
    }
}
