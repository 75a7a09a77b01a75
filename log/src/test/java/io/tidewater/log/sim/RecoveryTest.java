package io.tidewater.log.sim;

import static io.tidewater.log.sim.World.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Position;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.log.sim.Requests.Reply;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Times here are simulated: they count the protocol's waits and round trips, not a machine's speed. */
class RecoveryTest {
    @Test
    void manyPartitionsFailOverInAFewMessagesOnceTheLeaseIsOut() {
        Scene scene = new Scene(90);
        long messagesBefore = scene.world.network.sentMessages();
        scene.node(0).kill();

        long millis = scene.until(() -> IntStream.range(0, 90).allMatch(scene::isServed));

        assertThat(millis).isBetween(450L, 700L);
        assertThat(scene.world.network.sentMessages() - messagesBefore).isLessThan(200);
    }

    @Test
    void aPausedLeaderIsReplacedAndProvesNothingWhenItWakes() {
        Scene scene = new Scene(1);
        scene.node(0).pause(3_000);

        assertThat(scene.until(() -> scene.isServed(0))).isLessThan(1_300);
        assertThat(scene.write(0, 5, Level.REPLICATED).problem()).isNull();
        scene.until(() -> !scene.node(0).isPaused());
        assertThat(scene.node(0).log().prove(TABLE)).isEmpty();
    }

    @Test
    void aFollowerThatCatchesUpOnOnePartitionStillServesAnother() {
        Scene scene = new Scene(4, Position.ROLLOVER_INDEX, 8 << 10);
        scene.lake.seals = _ -> false;
        scene.controller.failsOver = false;
        scene.world.network.cut(scene.node(0), scene.node(1));
        IntStream.range(0, 80).forEach(_ -> scene.write(0, 1_000, Level.REPLICATED));
        scene.world.network.bytesPerMilli = 500;
        scene.world.network.heal();
        scene.node(2).pause(5_000);
        scene.scheduler.runFor(400);

        long start = scene.scheduler.now();
        assertThat(scene.write(3, 1, Level.REPLICATED).problem()).isNull();
        assertThat(scene.scheduler.now() - start).isLessThan(200);
        scene.until(() -> scene.node(1).log().load().backlogBytes()
                >= scene.node(0).log().load().backlogBytes());
        assertThat(scene.scheduler.now() - start)
                .as("the backlog passes at the speed of the line")
                .isBetween(700L, 1_300L);
    }

    @Test
    void aPauseOfEveryNodeDeposesNobody() {
        Scene scene = new Scene(3);
        scene.world.nodes.forEach(node -> node.pause(5_000));
        scene.scheduler.runFor(7_000);

        assertThat(IntStream.range(0, 3)
                        .map(partition -> scene.controller.assignment(partition).epoch()))
                .containsOnly(1);
    }

    @Test
    void aPlannedMoveWaitsForNoLeaseAndLeavesNoWriteUncertain() {
        Scene scene = new Scene(1);
        List<Reply<WriteAck>> replies = scene.pour(0, 1, 1);
        for (int move = 1; move <= 12; move++) {
            scene.scheduler.runFor(200);
            scene.controller.elect(0, "n" + move % 3);
            assertThat(scene.until(() -> scene.isServed(0))).isLessThan(60);
        }

        assertThat(replies)
                .noneMatch(reply -> reply.problem() != null && reply.problem().outcome() == Outcome.UNKNOWN);
    }

    @Test
    void aFollowerThatIsFarBehindDoesNotSayThatItIsCaughtUp() {
        Scene scene = new Scene(1, Position.ROLLOVER_INDEX, 128);
        scene.pour(0, 10, 5);
        scene.scheduler.runFor(2_000);
        assertThat(scene.node(2).isCaughtUp()).isTrue();

        scene.node(2).disk.maxSyncMillis = 2_000;
        scene.until(() -> !scene.node(2).isCaughtUp());
        assertThat(scene.node(1).isCaughtUp()).isTrue();

        scene.node(2).disk.maxSyncMillis = 2;
        scene.until(() -> scene.node(2).isCaughtUp());
    }

    @Test
    void anOldDiskCannotOutvoteTheOnlyGoodCopy() {
        Scene scene = new Scene(1);
        scene.lake.down = true;
        scene.node(1).disk.takeBackup();
        scene.world.network.cut(scene.node(0), scene.node(2));
        long position = scene.write(0, 5, Level.REPLICATED).value().position();
        scene.node(0).kill();
        scene.node(1).kill();
        scene.node(1).disk.restoreBackup();
        scene.node(1).start();
        scene.world.network.heal();

        assertThat(scene.scheduler.runUntil(() -> scene.isServed(0), 10_000)).isFalse();
        scene.node(0).start();
        scene.settle();
        assertThat(await(scene, position).problem()).isNull();
    }

    @Test
    void anOperatorUnblocksARecoveryWhichThenStartsNoLowerThanTheCatalog() {
        Scene scene = new Scene(1);
        scene.world.network.cut(scene.node(0), scene.node(2));
        scene.controller.failsOver = false;
        Write write = scene.world.promises.newWrite(0, "p", 0, 5);
        long position = scene.write(write, Level.REPLICATED).value().position();
        scene.until(() -> scene.lake.durable(TABLE).getFirst().to().position() == position);
        scene.node(0).kill();
        scene.node(1).kill();
        scene.node(1).disk.wipe();
        scene.node(1).start();
        scene.lake.down = true;
        scene.controller.declareGone(scene.node(0));

        assertThat(scene.scheduler.runUntil(() -> scene.isServed(0), 5_000)).isFalse();
        scene.lake.down = false;
        scene.settle();
        assertThat(scene.write(write, Level.REPLICATED).value().duplicate()).isTrue();
    }

    @Test
    void aLeaderThatMissedACommitLearnsOfItFromTheOthersWhileTheStoreIsDown() {
        Scene scene = new Scene(1);
        scene.controller.failsOver = false;
        scene.node(2).kill();
        Write write = scene.world.promises.newWrite(0, "p", 0, 5);
        scene.write(write, Level.REPLICATED);
        scene.until(() -> scene.node(1).log().load().backlogBytes() > 0);
        scene.until(() -> scene.node(1).log().load().backlogBytes() == 0);
        scene.lake.down = true;
        scene.scheduler.runFor(500);
        scene.world.network.cut(scene.node(0), scene.node(2));
        scene.node(2).start();
        scene.scheduler.runFor(100);
        scene.node(0).kill();
        scene.node(0).start();
        scene.world.network.heal();
        scene.controller.elect(0, "n2");
        scene.settle();

        assertThat(status(scene, 2, write).value().level()).isEqualTo(Level.DURABLE);
    }

    @Test
    void aBatchIsCalledDurableOnlyOnceTheNextLeaderWillKnowSo() {
        Scene scene = new Scene(1);
        scene.controller.failsOver = false;
        Write write = scene.world.promises.newWrite(0, "p", 0, 5);
        long position = scene.write(write, Level.REPLICATED).value().position();
        scene.until(() -> scene.lake.durable(TABLE).getFirst().to().position() == position);
        scene.world.network.cut(scene.node(0), scene.node(1));
        scene.world.network.cut(scene.node(0), scene.node(2));
        scene.until(() -> scene.node(0).log().load().backlogBytes() == 0);
        scene.lake.down = true;

        assertThat(status(scene, 0, write).is(ErrorCode.TIMEOUT)).isTrue();
        scene.world.network.heal();
        scene.settle();
        assertThat(status(scene, 0, write).value().level()).isEqualTo(Level.DURABLE);
        scene.node(0).kill();
        scene.controller.elect(0, "n1");
        scene.settle();
        assertThat(status(scene, 1, write).value().level()).isEqualTo(Level.DURABLE);
    }

    @Test
    void aLeaderWithoutItsLeaseDoesNotCallABatchMerelyReplicated() {
        Scene scene = new Scene(1);
        scene.lake.down = true;
        Write write = scene.world.promises.newWrite(0, "p", 0, 5);
        scene.write(write, Level.REPLICATED);
        scene.world.isolate(scene.node(0));
        scene.controller.unreachable.add("n0");
        scene.scheduler.runFor(2_000);

        assertThat(status(scene, 0, write).is(ErrorCode.UNAVAILABLE)).isTrue();
    }

    private static Reply<WriteStatus> status(Scene scene, int node, Write write) {
        return scene.ask(listener -> scene.requests.status(scene.node(node), write, 0, listener));
    }

    @Test
    void anAcceptedRowThatWasCutOffIsLostForEver() {
        Scene scene = new Scene(1);
        scene.world.isolate(scene.node(0));
        WriteAck ack = scene.write(0, 5, Level.ACCEPTED).value();
        assertThat(ack.level()).isEqualTo(Level.ACCEPTED);
        scene.controller.unreachable.add("n0");
        scene.scheduler.runFor(2_000);
        Write late = scene.world.promises.newWrite(0, "", 0, 5);
        Reply<WriteAck> refused =
                scene.ask(listener -> scene.requests.write(scene.node(0), late, 0, Level.ACCEPTED, listener));
        assertThat(refused.is(ErrorCode.UNAVAILABLE)).isTrue();

        scene.world.network.heal();
        scene.controller.unreachable.clear();
        scene.scheduler.runFor(2_000);
        scene.controller.elect(0, "n0");
        scene.settle();
        assertThat(await(scene, ack.position()).is(ErrorCode.POSITION_LOST)).isTrue();
    }

    @Test
    void aNewIncarnationStartsFromTheCatalogAndIgnoresOldLogs() {
        Scene scene = new Scene(1);
        long durable = scene.write(0, 5, Level.REPLICATED).value().position();
        scene.until(() -> scene.lake.durable(TABLE).getFirst().to().position() == durable);
        scene.lake.seals = _ -> false;
        long replicated = scene.write(0, 5, Level.REPLICATED).value().position();
        scene.world.nodes.forEach(SimNode::kill);
        scene.world.promises.forgetAllBut(scene.lake.durable(TABLE));
        scene.controller.restore(5_000);
        scene.world.nodes.forEach(SimNode::start);
        scene.settle();
        scene.world.nodes.forEach(SimNode::kill);
        scene.world.nodes.forEach(SimNode::start);
        scene.settle();

        assertThat(await(scene, durable).problem()).isNull();
        assertThat(await(scene, replicated).is(ErrorCode.POSITION_LOST)).isTrue();
    }

    @Test
    void restartsDoNotAddUpOnTheDisk() {
        Scene scene = new Scene(1);
        for (int restart = 0; restart < 40; restart++) {
            scene.world.nodes.forEach(SimNode::kill);
            scene.world.nodes.forEach(SimNode::start);
            scene.settle();
            scene.write(0, 1, Level.REPLICATED);
            scene.scheduler.runFor(1_000);
        }

        assertThat(scene.node(0).disk.sizeBytes()).isLessThan(10L * scene.world.limits.segmentBytes());
    }

    @Test
    void writesAndWatermarksNeedNeitherControllerNorStore() {
        Scene scene = new Scene(1);
        scene.controller.hasQuorum = false;
        scene.lake.down = true;
        scene.node(2).kill();
        scene.scheduler.runFor(10_000);

        assertThat(scene.write(0, 5, Level.REPLICATED).problem()).isNull();
        assertThat(scene.isServed(0)).isTrue();
    }

    @Test
    void aLeaderMovesToANewEpochBeforeItsIndexOverflows() {
        Scene scene = new Scene(1, 100);
        scene.write(0, 100, Level.REPLICATED);
        scene.scheduler.runFor(100);

        assertThat(scene.write(0, 5, Level.REPLICATED).value().position()).isEqualTo(Position.of(2, 5));
    }

    static Reply<Void> await(Scene scene, long position) {
        return scene.ask(listener -> scene.requests.await(scene.world.leader(0), 0, position, listener));
    }
}
