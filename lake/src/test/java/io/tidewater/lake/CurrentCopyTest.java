package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.await;
import static io.tidewater.lake.testing.LakeCluster.deadline;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node of three reaches an up-to-date copy of the store. Node 0 leads the only partition, and commits. */
class CurrentCopyTest {
    private static final String POINTER = ObjectKeys.pointer(Tables.ID);

    @TempDir
    Path directory;

    private LakeCluster cluster;
    private MemoryObjectStore copy;

    @BeforeEach
    void start() {
        cluster =
                new LakeCluster(directory, 3, Tables.readings(1), "compaction.enabled", "false", "seal.interval", "1h");
        cluster.writeDurably(0, 5);
        copy = cluster.store.copy();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommitterOnTheCopyMakesNoRowDurable(boolean oneIsDown) {
        if (oneIsDown) {
            cluster.kill(2);
            cluster.publish();
        }
        mislead(0);

        assertWaitsForTheRightStore();
    }

    @Test
    void aPointerThatAloneGoesToTheCopyMakesNoRowDurable() {
        AtomicBoolean switched = new AtomicBoolean();
        cluster.route = (node, call) -> {
            if (node == 0 && call.equals("putIf")) {
                switched.set(true);
            }
            return node == 0 && switched.get() ? copy : cluster.store;
        };

        assertWaitsForTheRightStore();
    }

    /** The right store then lacks the last commit too, as an old copy does. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommitThatSlipsIntoTheCopyInAnOutageIsTheLast(boolean oneIsDown) {
        if (oneIsDown) {
            cluster.kill(2);
            cluster.publish();
        }
        cluster.store.setDown(true);
        mislead(0);
        cluster.writeDurably(0, 6);
        cluster.store.setDown(false);

        assertNextRowWaits();
    }

    /** A node compares its store with the others' only while some of its own work fails. */
    @Test
    void aCommitterOnTheCopyThatLeadsNothingNamesTheUploadsThatItMisses() {
        cluster.setCommitter(1);
        cluster.publish();
        mislead(1);
        Background background = cluster.node(1).host().context().background();
        BooleanSupplier isNamed = () ->
                background.failing().stream().anyMatch(failing -> failing.work().equals("Finding uploads"));
        cluster.write(0, 6);
        cluster.sealNow();

        await("it is named", isNamed);

        cluster.route = (_, _) -> cluster.store;
        cluster.awaitDurable();
        await("the failure has ended", () -> !isNamed.getAsBoolean());
    }

    @Test
    void noTableIsCreatedInTheCopy() {
        cluster.kill(0);
        cluster.publish();
        cluster.store.delete(List.of(POINTER), deadline());
        copy = cluster.store.copy();
        mislead(1);

        assertThatThrownBy(() -> cluster.node(1).lake().durableTables().create(Tables.readings(1), 1, deadline()))
                .hasMessageContaining("a copy");
        assertThat(copy.get(POINTER, deadline())).isEmpty();
    }

    @Test
    void anotherNodeOnTheCopyIsOutvoted() {
        mislead(1);

        cluster.writeDurably(0, 6);

        cluster.route = (_, _) -> cluster.store;
        cluster.assertAllDurable();
    }

    /** To the committer this is the same as being on the copy itself, after one commit has slipped into it. */
    @Test
    void aTieWithANodeOnAnOldCopyMakesRowsWait() {
        cluster.writeDurably(0, 6);
        cluster.kill(2);
        cluster.publish();
        mislead(1);

        assertWaitsForTheRightStore();
    }

    /** Their store answers a little later than the committer's. */
    @Test
    void nodesThatWereSilentAreWaitedForOnceTheyAreBack() {
        cluster.kill(1);
        cluster.kill(2);
        cluster.writeDurably(0, 6);
        cluster.launch(1);
        cluster.launch(2);
        cluster.publish();
        copy = cluster.store.copy();
        cluster.route = (node, call) -> {
            if (node != 0 && call.equals("absent")) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(200));
            }
            return node == 0 ? copy : cluster.store;
        };

        assertWaitsForTheRightStore();
    }

    /** A known issue: the row does not wait, since the store that most voters reach counts as the cluster's. */
    @Test
    void expectedFailureOfMostVotersOnOneCopy() {
        byte[] before = cluster.store.bytes(POINTER);
        cluster.route = (node, _) -> node == 2 ? cluster.store : copy;

        cluster.writeDurably(0, 6);

        assertThat(cluster.store.bytes(POINTER)).isEqualTo(before);
    }

    /** They still show as running, as they do without the controller's quorum. */
    @Test
    void nodesThatHaveDiedStopNoCommit() {
        cluster.kill(1);
        cluster.kill(2);

        cluster.writeDurably(0, 6);

        cluster.assertAllDurable();
    }

    /** A known issue: the row does not wait, since to this node all is as if it had the right store and the others could not reach it. */
    @Test
    void expectedFailureOfACommitterOnTheCopyWhileNoOtherNodeReachesTheStore() {
        byte[] before = cluster.store.bytes(POINTER);
        cluster.store.setDown(true);
        mislead(0);

        cluster.writeDurably(0, 6);

        cluster.store.setDown(false);
        assertThat(cluster.store.bytes(POINTER)).isEqualTo(before);
    }

    /** A known issue: the row does not wait, since each look goes to the right store. */
    @Test
    void expectedFailureOfAGatewayThatSendsOnlySomeRequestsToTheCopy() {
        byte[] before = cluster.store.bytes(POINTER);
        cluster.route = (node, call) -> node == 0 && call.equals("putIf") ? copy : cluster.store;

        cluster.writeDurably(0, 6);

        assertThat(cluster.store.bytes(POINTER)).isEqualTo(before);
    }

    private void mislead(int misled) {
        cluster.route = (node, _) -> node == misled ? copy : cluster.store;
    }

    private void assertWaitsForTheRightStore() {
        assertNextRowWaits();

        cluster.route = (_, _) -> cluster.store;
        cluster.awaitDurable();
        cluster.assertAllDurable();
    }

    private void assertNextRowWaits() {
        cluster.write(0, 9);
        cluster.sealNow();
        await(
                "the seal has had its answer",
                () -> !cluster.node(0).lake().catalog().sealingError(Tables.ID).isEmpty()
                        || cluster.node(0).leader().backlogBytes(Tables.ID) == 0);
        assertThat(cluster.node(0).leader().backlogBytes(Tables.ID)).isPositive();
    }
}
