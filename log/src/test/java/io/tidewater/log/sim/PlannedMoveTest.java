package io.tidewater.log.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Level;
import io.tidewater.core.Position;
import io.tidewater.log.protocol.LogNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 leads partitions 0 and 4, on nodes 0 to 2. Times are simulated, and {@link SimReader} checks every answer. */
class PlannedMoveTest {
    private static final int ONE_WAY_MILLIS = 5;

    /** With the simulation's jitter, and the end of a turn at either node. */
    private static final int ROUND_TRIP_MILLIS = 2 * (ONE_WAY_MILLIS + 3);

    private static final List<String> SWAPPED = List.of("n0", "n1", "n3");

    private final Scene scene = new Scene(4, 5, Position.ROLLOVER_INDEX, 256 << 10);
    private final SimReader reader = new SimReader(scene.world);

    PlannedMoveTest() {
        scene.world.network.delayMillis = ONE_WAY_MILLIS;
        scene.controller.setMaxNewsMillis(1);
        scene.scheduler.runFor(1_000);
    }

    @Test
    void keepsThePromisesUnderAimedFaults() {
        MoveSimulation.SEEDS.runFromProperties(150);
    }

    @Test
    void aNewLeaderGivesThePositionAfterOneRoundTrip() {
        long position = scene.write(0, 5, Level.REPLICATED).value().position();
        scene.controller.elect(0, "n1");
        scene.scheduler.runFor(2);

        List<long[]> answers = new ArrayList<>();
        reader.askLeader(scene.node(1), answers::add);

        assertThat(scene.until(() -> !answers.isEmpty())).isLessThanOrEqualTo(ROUND_TRIP_MILLIS);
        assertThat(answers.getFirst()[0]).isEqualTo(position);
        assertThat(scene.isServed(0)).isFalse();
    }

    @Test
    void aSwapOfReplicasHoldsUpNoReadOrWriteHoweverLongItsActivationTakes() {
        var acks = scene.pour(0, 5, 3);
        scene.scheduler.runFor(100);
        scene.controller.reassign(0, "n0", SWAPPED);
        scene.scheduler.runFor(2);
        scene.controller.setQuorum(false);

        assertThat(unansweredMillis(2_000)).isZero();
        assertThat(scene.controller.assignment(0).isActive()).isFalse();
        assertThat(Position.epoch(acks.getLast().value().position())).isEqualTo(2);
    }

    @Test
    void untilItsActivationASwapCommitsNothingThatTheFormerReplicasLack() {
        scene.controller.reassign(0, "n0", SWAPPED);
        scene.scheduler.runFor(2);
        scene.controller.setQuorum(false);
        scene.until(() -> scene.isServed(0));
        scene.world.network.cut(scene.node(0), scene.node(1));
        long position = scene.write(0, 5, Level.ACCEPTED).value().position();
        scene.scheduler.runFor(300);
        assertThat(scene.world.promises.replicated(0)).isLessThan(position);

        scene.controller.setQuorum(true);
        scene.until(() -> scene.world.promises.replicated(0) == position);
    }

    /** A recovery from the former replicas, by nodes 0 and 2, would fence neither of them. */
    @Test
    void theFollowersOfASwapVouchOnlyOnceItIsActive() {
        scene.controller.reassign(0, "n0", SWAPPED);
        scene.scheduler.runFor(2);
        scene.controller.setQuorum(false);
        scene.scheduler.runFor(300);
        assertThat(vouchedPosition()).isNegative();

        scene.controller.setQuorum(true);
        scene.scheduler.runFor(300);
        assertThat(vouchedPosition()).isEqualTo(Position.of(2, 0));
    }

    /** A recovery from the former replicas would not ask node 3 for the rows that it had accepted. */
    @Test
    void aLeaderThatIsNoFormerReplicaServesOnlyOnceItsSetIsActive() {
        scene.controller.reassign(0, "n3", List.of("n3", "n1", "n2"));
        scene.scheduler.runFor(2);
        scene.controller.setQuorum(false);
        assertThat(scene.scheduler.runUntil(() -> scene.isServed(0), 1_000)).isFalse();

        scene.controller.setQuorum(true);
        scene.until(() -> scene.isServed(0));
    }

    /** Node 3 answers first, but nodes 1 and 2 could have started another epoch without it. */
    @Test
    void untilItsActivationTheNewReplicasAloneConfirmNoPosition() {
        scene.controller.reassign(0, "n0", SWAPPED);
        scene.scheduler.runFor(2);
        scene.controller.setQuorum(false);
        scene.until(() -> scene.isServed(0));
        int lagMillis = 700;
        scene.world.network.delayLine(scene.node(0), scene.node(1), lagMillis);
        scene.scheduler.runFor(2_000);
        assertThat(positionAt(scene.node(0))).as("without a lease").isNegative();

        List<long[]> answers = new ArrayList<>();
        reader.askLeader(scene.node(0), answers::add);

        assertThat(scene.until(() -> !answers.isEmpty())).isGreaterThanOrEqualTo(lagMillis);
        assertThat(answers.getFirst()[0]).isEqualTo(Position.of(2, 0));
    }

    /** The old leader's lease runs out between any two of a tick's readings of the clock. */
    @ParameterizedTest
    @MethodSource("readings")
    void anIdleSwapThatServesHasAskedForItsActivation(int readings) {
        scene.controller.failsOver = false;
        scene.node(0).kill();
        scene.controller.reassign(0, "n1", List.of("n1", "n2", "n3"));
        scene.scheduler.runFor(200);
        assertThat(scene.isServed(0)).isFalse();

        scene.node(1).jumpClock(readings, 450);
        scene.node(1).step(LogNode::tick);
        scene.until(() -> scene.isServed(0));
        scene.scheduler.runFor(3);

        assertThat(scene.controller.assignment(0).isActive()).isTrue();
    }

    static IntStream readings() {
        return IntStream.range(0, 16);
    }

    @Test
    void belowItsFeatureLevelNoLeaseIsLent() {
        scene.world.featureLevel = 7;
        scene.controller.elect(0, "n1");
        scene.until(() -> positionAt(scene.node(1)) >= 0);

        assertThat(scene.isServed(0)).isTrue();
    }

    /** Their next ticks and repeated questions fall differently for each time. */
    @ParameterizedTest
    @ValueSource(ints = {0, 7, 13})
    void aLeaderHandsOverAsSoonAsItsLastWriteIsReplicated(int pauseMillis) {
        scene.scheduler.runFor(pauseMillis);
        scene.world.network.delayTo(scene.node(1), 40);
        scene.world.network.delayTo(scene.node(2), 40);
        scene.write(0, 5, Level.ACCEPTED);
        scene.world.network.delayTo(scene.node(1), 0);
        scene.world.network.delayTo(scene.node(2), 0);
        scene.controller.elect(0, "n1");
        long before = scene.world.promises.replicated(0);
        scene.until(() -> scene.world.promises.replicated(0) > before);

        assertThat(scene.until(() -> !scene.node(0).log().reader().isLed(World.TABLE, 0)))
                .isLessThanOrEqualTo(1);
    }

    /** The follower that is no successor may still be taking the moved partition's last rows. */
    @ParameterizedTest
    @ValueSource(ints = {0, 40})
    void theFormerLeadersOtherPartitionsGoOnAsBefore(int lagMillis) {
        scene.world.network.delayLine(scene.node(0), scene.node(2), lagMillis);
        scene.pour(0, 5, 1);
        scene.pour(4, 5, 1);
        scene.scheduler.runFor(200);
        long before = scene.world.network.endedSessions();

        scene.controller.elect(0, "n1");
        scene.until(() -> scene.isServed(0));
        scene.scheduler.runFor(200);

        assertThat(scene.world.network.endedSessions()).isEqualTo(before);
    }

    @Test
    void aBorrowerThatIsCutOffGivesNothingOnceAnotherServes() {
        scene.controller.elect(0, "n1");
        scene.until(() -> positionAt(scene.node(1)) >= 0);
        scene.world.isolate(scene.node(1));
        scene.controller.setReachable(scene.node(1), false);
        scene.controller.replaceLeader(0, scene.node(0));
        scene.until(() -> scene.isServed(0));

        assertThat(positionAt(scene.node(1))).isNegative();
    }

    @Test
    void afterAFailoverOnlyWritesWaitForTheOldLeadersLease() {
        long position = scene.write(0, 5, Level.REPLICATED).value().position();
        scene.world.isolate(scene.node(0));
        scene.controller.setReachable(scene.node(0), false);
        scene.node(1).step(log -> log.onDisconnect("n0"));
        scene.controller.elect(0, "n1");

        scene.until(() -> positionAt(scene.node(1)) >= 0);

        assertThat(positionAt(scene.node(1))).isEqualTo(position);
        assertThat(positionAt(scene.node(0))).as("under its lease").isEqualTo(position);
        assertThat(scene.isServed(0)).isFalse();
    }

    @Test
    void afterAFailoverNoPositionIsGivenUntilTheStartRecordIsOnAMajority() {
        scene.world.isolate(scene.node(0));
        scene.controller.setReachable(scene.node(0), false);
        scene.node(1).step(log -> log.onDisconnect("n0"));
        scene.node(1).disk.maxSyncMillis = 50_000;
        scene.controller.elect(0, "n1");

        assertThat(scene.scheduler.runUntil(() -> positionAt(scene.node(1)) >= 0, 300))
                .isFalse();
    }

    /** A recovery from the new replicas, by nodes 1 and 3, would not hear of the lease that node 2 granted. */
    @Test
    void aLoanEndsOnceTheNewReplicasMayBeActive() {
        scene.world.network.cut(scene.node(0), scene.node(1));
        scene.controller.reassign(0, "n0", SWAPPED);
        scene.scheduler.runFor(2);
        scene.controller.setQuorum(false);
        scene.scheduler.runFor(ONE_WAY_MILLIS);
        assertThat(positionAt(scene.node(0))).isPositive();

        scene.scheduler.runFor(200);
        assertThat(positionAt(scene.node(0))).isNegative();
    }

    /** For how many of the next milliseconds a question to the partition's leader gets no position. */
    private int unansweredMillis(int millis) {
        List<long[]> answers = new ArrayList<>();
        for (int left = millis; left > 0; left--) {
            reader.askLeader(scene.world.leader(0), answers::add);
            scene.scheduler.runFor(1);
        }
        scene.until(() -> answers.size() == millis);
        return (int) answers.stream().filter(positions -> positions[0] < 0).count();
    }

    private long vouchedPosition() {
        List<long[]> answers = new ArrayList<>();
        reader.askFollower(scene.node(1), scene.node(0), answers::add);
        scene.until(() -> !answers.isEmpty());
        return answers.getFirst()[0];
    }

    private static long positionAt(SimNode node) {
        return node.log().reader().provePositions(World.TABLE, node::clockMillis)[0];
    }
}
