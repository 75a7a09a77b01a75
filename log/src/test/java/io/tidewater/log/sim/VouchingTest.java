package io.tidewater.log.sim;

import static io.tidewater.log.sim.World.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 leads partition 0. {@link SimReader} checks every answer against the promises. */
class VouchingTest {
    private final Scene scene = new Scene(2);
    private final SimNode leader = scene.node(0);
    private final SimNetwork network = scene.world.network;
    private final SimReader reader = new SimReader(scene.world);

    @Test
    void keepsThePromisesUnderAimedFaults() {
        VouchingSimulation.SEEDS.runFromProperties(150);
    }

    @Test
    void followersStandInForAPausedLeaderOfAnEmptyPartition() {
        long position = leader.log().prove(TABLE).getFirst().replicated();
        leader.pause(500);
        assertThat(fromFollower(2)).containsExactly(position, -1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theFollowerThatMissedAnAcknowledgedRowIsRepaired(int asked) {
        network.cut(leader, scene.node(1));
        long position = scene.write(0, 5, Level.REPLICATED).value().position();
        leader.pause(500);
        assertThat(fromFollower(asked)[0]).isEqualTo(position);
    }

    @Test
    void aLeaderThatHasNotHeardItsFollowersGivesNoLowerFigure() {
        network.cut(scene.node(1), leader);
        network.cut(scene.node(2), leader);
        long position = scene.write(0, 5, Level.ACCEPTED).value().position();
        scene.scheduler.runFor(5);
        assertThat(fromFollower(1)[0]).isEqualTo(position);
        assertThat(fromLeader()[0]).isEqualTo(-1);

        network.heal();
        scene.until(() -> scene.isServed(0));
        assertThat(fromLeader()[0]).isEqualTo(position);
    }

    @Test
    void slowDisksDoNotHoldUpTheLeadersFigure() {
        long position = scene.write(0, 5, Level.REPLICATED).value().position();
        scene.world.nodes.forEach(node -> node.disk.maxSyncMillis = 50_000);
        scene.write(0, 5, Level.ACCEPTED);
        scene.scheduler.runFor(50);
        assertThat(leader.log().prove(TABLE)).isEmpty();
        assertThat(fromLeader()[0]).isEqualTo(position);
    }

    @Test
    void aLeaderWithUncommittedRowsGivesItsFigureThoughItsFollowersAnswerLate() {
        long position = scene.write(0, 5, Level.REPLICATED).value().position();
        scene.world.nodes.forEach(node -> node.disk.maxSyncMillis = 50_000);
        network.delayMillis = 120;
        scene.write(0, 5, Level.ACCEPTED);
        scene.scheduler.runFor(50);
        assertThat(fromLeader()[0]).isEqualTo(position);
    }

    /** Each lease has ended before its grant arrives. */
    @Test
    void aLeaderGivesItsFigureThoughRoundTripsOutlastItsLease() {
        network.delayMillis = 300;
        scene.scheduler.runFor(2_000);
        long position = scene.write(0, 5, Level.REPLICATED).value().position();
        assertThat(leader.log().prove(TABLE)).isEmpty();
        assertThat(fromLeader()[0]).isEqualTo(position);

        network.cut(leader, scene.node(1));
        network.cut(leader, scene.node(2));
        assertThat(fromLeader()[0]).as("with answers to earlier inquiries only").isEqualTo(-1);
    }

    @Test
    void aFollowerDeclinesWithoutTheOther() {
        scene.node(2).pause(5_000);
        long start = scene.scheduler.now();
        assertThat(fromFollower(1)).containsExactly(-1, -1);
        assertThat(scene.scheduler.now() - start).isLessThan(200);
    }

    @Test
    void followersDoNotStandInForLong() {
        long position = scene.write(0, 5, Level.REPLICATED).value().position();
        scene.controller.setQuorum(false);
        leader.kill();
        scene.scheduler.runFor(2_000);
        assertThat(fromFollower(1)[0]).isEqualTo(position);
        scene.scheduler.runFor(2_000);
        assertThat(fromFollower(1)[0]).isEqualTo(-1);
    }

    private long[] fromFollower(int number) {
        return await(listener -> reader.askFollower(scene.node(number), leader, listener));
    }

    private long[] fromLeader() {
        return await(listener -> reader.askLeader(leader, listener));
    }

    private long[] await(Consumer<Consumer<long[]>> question) {
        List<long[]> answers = new ArrayList<>();
        question.accept(answers::add);
        scene.until(() -> !answers.isEmpty());
        return answers.getFirst();
    }
}
