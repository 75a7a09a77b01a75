package io.tidewater.reads.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.spi.cluster.Assignment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PullRoundsTest {
    private static final HubChoice.Team ALONE = new HubChoice.Team(List.of());
    private static final List<Assignment> TWO_LEADERS = Stream.of("a", "b")
            .map(node -> new Assignment(1, node, 1, List.of(node), List.of(node)))
            .toList();

    @Test
    void aRoundEndsWithEveryRowThatWasReplicatedBeforeItOnce() {
        for (long seed = 0; seed < Long.getLong("sim.seeds", 300); seed++) {
            assertThat(new HubSimulation(seed, 6, true).run(2_000).provedRounds)
                    .as("rounds with seed %d", seed)
                    .isGreaterThan(20);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "h0", "h1", "h2", "h0 a,h1 a,h2 a", "m0 h0,m1 h1,m2 h2"})
    void roundsPassAFrozenLeaderAFrozenHubOrABrokenLinkWithinTensOfMilliseconds(String frozen) {
        HubSimulation simulation = new HubSimulation(1, 6, false).run(500);
        simulation.frozen.addAll(List.of(frozen.split(",", -1)));
        int before = simulation.provedRounds;

        simulation.run(7_000);

        assertThat(simulation.provedRounds).isGreaterThan(5 * before);
        assertThat(simulation.longestRoundMillis).isLessThan(40);
    }

    @ParameterizedTest
    @ValueSource(ints = {35, 60, 2_000})
    void noRoundWaitsForFollowersToVouchTwice(int leaderMillis) {
        HubSimulation simulation = new HubSimulation(1, 6, false).run(500);
        simulation.vouchMillis = 30;
        simulation.slowLeaderMillis = leaderMillis;
        assertThat(simulation.run(3_000).longestRoundMillis).isLessThan(60);
    }

    @Test
    void aLateLeadersAnswerIsTakenThoughItsFollowersWereAsked() {
        HubSimulation simulation = new HubSimulation(1, 1, false).run(500);
        simulation.vouchMillis = 100;
        simulation.slowLeaderMillis = 30;
        assertThat(simulation.run(3_000).longestRoundMillis).isLessThan(45);
    }

    @Test
    void followersAreSeldomAskedWhereLeadersAreOftenALittleLate() {
        HubSimulation simulation = new HubSimulation(1, 6, false);
        simulation.vouchMillis = 30;
        simulation.jitteryShare = 0.1;
        int pulls = simulation.run(5_000).pulls;
        int followerAsks = simulation.followerAsks;

        simulation.run(5_000);

        assertThat(simulation.followerAsks - followerAsks).isLessThan((simulation.pulls - pulls) / 25);
        simulation.slowLeaderMillis = 2_000;
        simulation.jitteryShare = 0;
        assertThat(simulation.run(1_000).longestRoundMillis).isLessThan(90);
    }

    @Test
    void aMirrorThatReachesNoHubPullsForItself() {
        HubSimulation simulation = new HubSimulation(1, 1, false);
        simulation.frozen.addAll(HubSimulation.HUBS);
        assertThat(simulation.run(1_500).provedRounds).isGreaterThan(50);
    }

    @Test
    void theLeadersWorkDoesNotGrowWithTheMirrors() {
        HubSimulation many = new HubSimulation(1, 60, false).run(1_000);
        int pulls = many.pulls;
        int ownParts = many.ownParts;

        many.run(1_000);

        assertThat(many.pulls - pulls)
                .as("one pull of each leader in each tick of 4 ms")
                .isLessThanOrEqualTo(250 * SimulatedTable.NODES.size());
        assertThat(many.ownParts).isEqualTo(ownParts);
    }

    /** A leader would be 60% busy if it read for every mirror alone. */
    @Test
    void roundsRecoverOnceAllHubsHaveBeenSlow() {
        HubSimulation simulation = withBusyReplicas(5);
        simulation.hubDelayMillis = 400;
        simulation.run(1_000).hubDelayMillis = 0;
        assertRecovers(simulation);
    }

    /** Here it would be 120% busy. */
    @Test
    void roundsRecoverOnceALeaderHasBeenSlow() {
        HubSimulation simulation = withBusyReplicas(10);
        simulation.slowLeaderMillis = 300;
        simulation.run(1_000).slowLeaderMillis = 0;
        assertRecovers(simulation);
    }

    @Test
    void whileAllReplicasAreSlowRoundsEndAndEachLeaderReadsOnce() {
        HubSimulation simulation = withBusyReplicas(1);
        simulation.busyMillis = 400;
        simulation.run(5_000).longestRoundMillis = 0;
        int rounds = simulation.provedRounds;
        int ownParts = simulation.ownParts;
        int followerAsks = simulation.followerAsks;

        simulation.run(5_000);

        assertThat(simulation.provedRounds - rounds).as("rounds of 120 mirrors").isGreaterThan(300);
        assertThat(simulation.longestRoundMillis).as("two calls in turn").isLessThan(2_000);
        assertThat(simulation.ownParts).isEqualTo(ownParts);
        assertThat(simulation.followerAsks).isEqualTo(followerAsks);
    }

    /**
     * As measured on full nodes of one core: a single pass over the new rows takes about a third of what a leader's thread gets, a hub's
     * buffer holds a second, and hubs and mirrors wait for their threads for about as long.
     */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void inASurgeRoundsGoOnAndTheLogIsReadAboutOnce(long seed) {
        HubSimulation simulation = inSurge(seed, 300);

        assertThat(simulation.oldestRoundMillis()).isLessThan(10_000);
        assertThat(simulation.passesPerRow()).isLessThan(1.5);
        assertThat(simulation.selfAsks).isZero();

        assertThat(calmFor(simulation, 5_000).oldestRoundMillis()).isLessThan(40);
    }

    /** Twice the cost of that surge leaves the mirrors tens of seconds behind, each at its own positions. */
    @Test
    void mirrorsThatAreFarBehindCatchUpTogether() {
        HubSimulation simulation = inSurge(1, 600);

        assertThat(calmFor(simulation, 12_000).oldestRoundMillis()).isLessThan(40);
    }

    @Test
    void aLateLeaderWhoseFollowersCannotVouchReadsOnceForAllMirrors() {
        HubSimulation simulation = withBusyReplicas(5);
        simulation.canVouch = false;
        simulation.slowLeaderMillis = 40;
        int ownParts = simulation.run(300).ownParts;
        assertThat(simulation.run(1_000).ownParts).isEqualTo(ownParts);
    }

    @Test
    void followersAreAskedLaterWhenManyLeadersAreLate() {
        List<Assignment> assignments = IntStream.range(0, 40)
                .mapToObj(index -> List.of("leader" + index, "follower" + index))
                .map(replicas -> new Assignment(1, replicas.getFirst(), 1, replicas, replicas))
                .toList();
        HubFeed feed = feedWithQuestion(assignments.size());
        List<HubFeed.Request> ofLeaders = feed.due(assignments, 0, 10);
        assertThat(feed.due(assignments, 10, 10)).isEmpty();

        ofLeaders.stream()
                .skip(2)
                .forEach(request -> feed.take(request, List.of(PullProtocol.Result.of(answer(0b1, 0))), 1));
        assertThat(feed.due(assignments, 10, 10))
                .extracting(request -> request.source().node())
                .containsExactly("follower0", "follower1");

        HubFeed stuck = feedWithQuestion(assignments.size());
        stuck.due(assignments, 0, 10);
        assertThat(stuck.due(assignments, 80, 10)).hasSize(assignments.size());
        stuck.add(new HeldQuestion(stuck.held().getFirst().question, "other", assignments.size(), 81, _ -> {}));
        stuck.tick();
        assertThat(stuck.due(assignments, 90, 10)).as("requests that overlap").isEmpty();
    }

    @Test
    void followersThatCouldNotVouchInAMoveAreStillAskedForALateLeader() {
        List<String> replicas = List.of("leader", "follower");
        List<Assignment> assignments = List.of(new Assignment(1, "leader", 1, replicas, replicas));
        List<PullProtocol.Result> unproved = List.of(PullProtocol.Result.of(answer(0, 0)));
        HubFeed feed = feedWithQuestion(1);
        feed.take(feed.due(assignments, 0, 10).getFirst(), unproved, 1);
        HubFeed.Request ofFollower = feed.due(assignments, 1, 10).getFirst();
        feed.take(ofFollower, Collections.nCopies(ofFollower.items().size(), unproved.getFirst()), 2);
        feed.poll();

        assertThat(feed.due(assignments, 3, 10))
                .extracting(request -> request.source().node())
                .containsExactly("leader");
        assertThat(feed.due(assignments, 13, 10))
                .extracting(request -> request.source().node())
                .containsExactly("follower");
    }

    @Test
    void amongRobbedMachinesNoHubHoldsUpARound() {
        RobbedCluster cluster = new RobbedCluster(1, 6, 1.1).run(20);

        assertThat(cluster.readMillis(0.99)).isLessThan(145);
        assertThat(cluster.leaderCalls / 20).isLessThan(8_600);
    }

    @Test
    void aClusterThatIsOftenBusyStaysSoThroughAPromptCallButOnePauseIsForgotten() {
        long milli = 1_000_000;
        LeaderPace pace = new LeaderPace(0);
        List<Boolean> verdicts = new ArrayList<>();
        for (long now = 0; now < 3_000 * milli; now += 100 * milli) {
            pace.note("a", 100 * milli, now);
            pace.note("b", 100 * milli, now);
            pace.isBusy(3, now);
            pace.note("a", milli, now + 50 * milli);
            verdicts.add(pace.isBusy(3, now + 50 * milli));
        }

        assertThat(verdicts).startsWith(false).endsWith(true);
    }

    @Test
    void aRoundThatWaitsForOneLeaderKeepsTakingTheOthersRows() {
        PullRounds rounds = begun();
        rounds.take(next(rounds), answer(0b01, 5, 0), 0);
        assertThat(next(rounds).span().partitions()).containsExactly(1);
        assertThat(rounds.due(TWO_LEADERS, ALONE, 0, 10)).isEmpty();

        rounds.refresh();
        rounds.take(next(rounds), answer(0b1, 9), 0);

        assertThat(rounds.positions()).containsExactly(9, 0);
        assertThat(rounds.isOpen()).isTrue();
    }

    @Test
    void aPartitionThatIsRefreshedIntoABatchIsAwaitedAgain() {
        PullRounds rounds = begun();
        rounds.take(next(rounds), answer(0b01, 5, 0), 0);
        PullRounds.Ask ofSecond = next(rounds);
        rounds.refresh();
        rounds.take(next(rounds), answer(0, 7).torn(), 0);
        rounds.take(ofSecond, answer(0b1, 3), 0);
        assertThat(rounds.isOpen()).isTrue();

        rounds.take(next(rounds), answer(0b1, 9), 0);
        assertThat(rounds.isOpen()).isFalse();
        assertThat(rounds.positions()).containsExactly(9, 3);
    }

    @Test
    void aProofFromBeforeABatchDoesNotEndARoundWithinIt() {
        PullCursor cursor = new PullCursor(new long[1]);
        PullProtocol.Span span = new PullProtocol.Span(new int[1], new long[1]);
        cursor.advance(span, new long[] {7}, new BitSet(), true);
        cursor.advance(span, new long[] {0}, BitSet.valueOf(new long[] {1}), false);

        assertThat(cursor.open.isEmpty()).isFalse();
    }

    private static HubSimulation inSurge(long seed, int microsPerRow) {
        HubSimulation simulation = new HubSimulation(seed, 18, false);
        simulation.bufferBytes = 64 << 10;
        simulation.vouchMillis = 30;
        simulation.run(500).microsPerRow = microsPerRow;
        simulation.hubDelayMillis = 1_200;
        simulation.mirrorDelayMillis = 1_500;
        return simulation.run(30_000);
    }

    /** It then runs for the second that is measured. */
    private static HubSimulation calmFor(HubSimulation simulation, int millis) {
        simulation.microsPerRow = 50;
        simulation.hubDelayMillis = 0;
        simulation.mirrorDelayMillis = 0;
        simulation.run(millis).longestRoundMillis = 0;
        return simulation.run(1_000);
    }

    private static HubSimulation withBusyReplicas(int microsPerRow) {
        HubSimulation simulation = new HubSimulation(1, 120, false).run(300);
        simulation.microsPerRow = microsPerRow;
        simulation.vouchMillis = 30;
        return simulation;
    }

    private static void assertRecovers(HubSimulation simulation) {
        simulation.run(2_000).longestRoundMillis = 0;
        assertThat(simulation.run(1_000).longestRoundMillis).isBetween(1L, 40L);
    }

    private static PullRounds begun() {
        PullRounds rounds = new PullRounds(new long[2], new HubChoice("self", new NodeWatch(_ -> 0), () -> {}, 0));
        rounds.begin();
        return rounds;
    }

    private static PullRounds.Ask next(PullRounds rounds) {
        return rounds.due(TWO_LEADERS, ALONE, 0, 10).getFirst();
    }

    private static PullProtocol.Answer answer(long provedBits, long... through) {
        return new PullProtocol.Answer(through, BitSet.valueOf(new long[] {provedBits}), false, List.of(new byte[0]));
    }

    private static HubFeed feedWithQuestion(int partitionCount) {
        MirrorProtocol.Pull pull = new MirrorProtocol.Pull(new SimulatedTable(new Random(1)).encodedSubject(0), 1, 0);
        PullProtocol.Span all =
                new PullProtocol.Span(IntStream.range(0, partitionCount).toArray(), new long[partitionCount]);
        HubFeed feed = new HubFeed(
                HubFeed.Key.of(pull), partitionCount, new PullBuffer.Budget(1 << 20), new NodeWatch(_ -> 0), 0);
        feed.add(new HeldQuestion(
                new PullProtocol.Question(pull, all, true, true, 1L), "m", partitionCount, 0, _ -> {}));
        feed.tick();
        return feed;
    }
}
