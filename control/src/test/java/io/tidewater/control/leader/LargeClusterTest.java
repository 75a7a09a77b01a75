package io.tidewater.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.Tables;
import io.tidewater.control.link.NodeView;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.StateDelta;
import io.tidewater.spi.cluster.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What goes wrong only with many nodes: overload that spreads, news that grows, and placement that drifts. */
class LargeClusterTest {
    @Test
    void nodesThatGetSlowerAreNotFailedOverAndAPauseIsFoundAsSoonAsEverAfterwards() {
        Simulation cluster = withTable(80, 2_000);
        long changes = cluster.changes();

        for (long delayMillis : new long[] {900, 2_000, 4_000}) {
            cluster.nodes.values().forEach(node -> node.maxDelayMillis = delayMillis);
            cluster.run(delayMillis * 5);
        }
        cluster.nodes.values().forEach(node -> node.maxDelayMillis = 0);
        cluster.run(90_000);

        assertThat(cluster.changes()).isEqualTo(changes);
        assertThat(pauseUntilDown(cluster, "n7")).isLessThan(1_350);
    }

    @ParameterizedTest(name = "{0} nodes, {1} ms each")
    @CsvSource({"300, 6", "1000, 3"})
    void aLeaderThatCannotKeepUpWithItsHeartbeatsDeclaresNobodyDownAndStillMakesTables(int size, long millis) {
        Simulation cluster = withTable(size, 256);
        long changes = cluster.changes();

        cluster.millisPerAnswer = millis;
        cluster.run(30_000);
        assertThat(cluster.changes()).isEqualTo(changes);

        long beganMillis = cluster.nowMillis();
        assertThat(cluster.request(new Command.CreateTable(Tables.table(2, "u", 2_000)))
                        .refusal())
                .isNull();
        cluster.runUntil("it serves", 20_000, cluster::isServing);
        assertThat(cluster.nowMillis() - beganMillis).isLessThan(25_000);
        assertThat(cluster.state().members().values()).allMatch(member -> member.state() == Member.State.UP);
    }

    @Test
    void oneSlowNodeEarnsNoTimeForOthersAndPausesEarnNone() {
        Simulation cluster = withTable(12, 100);
        cluster.nodes.get("n3").maxDelayMillis = 950;

        for (int round = 0; round < 4; round++) {
            cluster.run(10_000);
            assertThat(pauseUntilDown(cluster, "n7")).isLessThan(1_350);
            cluster.run(4_000);
            cluster.nodes.get("n7").condition = Simulation.Condition.RUNNING;
        }
    }

    @Test
    void aLogThatStandsStillForAMomentKeepsItsPartitionsAndOneThatIsCutOffDoesNot() {
        Simulation cluster = withTable(3, 30);
        long changes = cluster.changes();
        List.of("n1", "n2").forEach(id -> cluster.nodes.get(id).cutFrom.add("n0"));

        cluster.run(2_000);
        assertThat(cluster.changes()).isEqualTo(changes);

        cluster.nodes.get("n0").cutFrom.addAll(List.of("n1", "n2"));
        cluster.run(700);
        assertThat(Tables.leaderCounts(cluster.state().cluster())).containsOnlyKeys("n1", "n2");
    }

    @Test
    void aSuspectThatHasAnsweredWithinTheTimeoutIsNotDown() {
        NodeSession session = new NodeSession(7, false, null, Simulation.TIMEOUTS, 0);
        ControlProtocol.Sync sync = ControlProtocol.Sync.carrying(List.of(), 7);
        session.sent(sync, 0);
        session.answered(new NodeView("n", 7).report(0), 10);
        session.suspect();
        session.sent(sync, 20);

        session.checkSilence(0, 900);
        assertThat(session.isDown()).isFalse();
        session.checkSilence(0, 1_010);
        assertThat(session.isDown()).isTrue();
    }

    @Test
    void anElectionDoesNotPutOffTheReplacementOfANode() {
        Simulation cluster = withTable(6, 30);
        long killedAtMillis = cluster.nowMillis();
        cluster.kill("n4");
        cluster.run(Simulation.TIMEOUTS.replaceAfterMillis() - 1_000);

        cluster.elect(0);
        cluster.toLeader(leader -> leader.noteDownSince("n4", killedAtMillis));

        cluster.runUntil("it is replaced", 3_000, () -> !cluster.state().ring().contains("n4"));
    }

    @Test
    void aColdNodeGetsOnlyTheLeadershipsThatItCanCarryAndTheRestOnceItIsWarm() {
        Simulation cluster = withTable(12, 288);
        cluster.kill("n4");
        cluster.run(1_000);
        cluster.start("n4", "z1");

        assertThat(runWithCpu(cluster, 60, 5).getMax()).isBetween(7L, 10L);
        runWithCpu(cluster, 60, 1.2);
        Placements.assertEven(cluster, 12);
    }

    @Test
    void aNodeThatStaysSaturatedGivesUpJustEnoughAndThenNothingMoves() {
        Simulation cluster = withTable(12, 288);

        runWithCpu(cluster, 30, 5);
        long changes = cluster.changes();

        assertThat(runWithCpu(cluster, 30, 5).getMax()).isBetween(7L, 9L);
        assertThat(cluster.changes()).isEqualTo(changes);
        assertThat(cluster.isServing()).isTrue();
    }

    @Test
    void nodesThatAreAllSaturatedKeepTheirSharesAndARestartedOneGetsItsOwn() {
        Simulation cluster = withTable(3, 30);
        cluster.kill("n2");
        cluster.run(1_000);
        cluster.start("n2", "z2");
        cluster.nodes.values().forEach(node -> node.link.setCpuPercent(100));

        cluster.settle();
        Placements.assertEven(cluster, 3);
    }

    @Test
    void aFailoverPassesOverASaturatedFollower() {
        Simulation cluster = withTable(3, 30);
        List.of("n0", "n2").forEach(id -> cluster.nodes.get(id).link.setCpuPercent(90));
        cluster.nodes.get("n1").link.setCpuPercent(100);
        cluster.run(5_000);

        cluster.kill("n0");
        cluster.runUntil("it serves", 1_000, cluster::isServing);
        assertThat(Tables.leaderCounts(cluster.state().cluster())).containsEntry("n1", 10L);
    }

    /** Following takes 45% of a machine. Returns the leaderships of n4, to which each costs as given, over that time. */
    private static LongSummaryStatistics runWithCpu(Simulation cluster, int seconds, double percentOnN4) {
        LongSummaryStatistics led = new LongSummaryStatistics();
        for (int second = 0; second < seconds; second++) {
            Map<String, Long> counts = Tables.leaderCounts(cluster.state().cluster());
            cluster.nodes.forEach((id, node) -> node.link.setCpuPercent(
                    45 + (int) (counts.getOrDefault(id, 0L) * (id.equals("n4") ? percentOnN4 : 1))));
            led.accept(counts.getOrDefault("n4", 0L));
            cluster.run(1_000);
        }
        return led;
    }

    @Test
    void nobodySendsLargeNewsToEveryNode() {
        Simulation cluster = withTable(1_000, 2_000);
        long wholeBytes = StateDelta.whole(cluster.state()).encode().length;

        assertThat(cluster.nodes.values())
                .allMatch(node -> node.link.state().version() == cluster.state().version())
                .allMatch(node -> node.servedBytes < 10 * wholeBytes);
        assertThat(cluster.bytes).isLessThan(1_000 * wholeBytes / 4);
    }

    @ParameterizedTest(name = "{1} of {0} nodes")
    @CsvSource({"300, 100", "1000, 10"})
    void manyNodesOfOneZoneMayDieAtOnce(int size, int deaths) {
        Simulation cluster = withTable(size, 2_000);
        long changes = cluster.changes();

        IntStream.range(0, deaths).forEach(i -> cluster.kill("n" + (3 * i + 1)));

        assertThat(cluster.runUntil("it serves", 1_000, cluster::isServing)).isLessThan(400);
        assertThat(cluster.changes() - changes).isLessThanOrEqualTo(2);
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(ints = {1, 2, 3})
    void replicasAreEvenInWhateverOrderNodesComeAndGo(int seed) {
        Simulation cluster = withTable(12, 240);
        List<Integer> arrivals = new ArrayList<>(IntStream.range(12, 24).boxed().toList());
        Collections.shuffle(arrivals, new Random(seed));
        for (int i : arrivals) {
            cluster.start("n" + i, "z" + i % 3);
            cluster.run(1_500);
        }
        cluster.settle();
        assertThat(replicasOnEachNode(cluster).getMin()).isEqualTo(30);
        assertThat(replicasOnEachNode(cluster).getMax()).isEqualTo(30);

        IntStream.range(0, 3)
                .forEach(zone -> cluster.request(new Command.Drain("n" + (3 * (seed + 2 * zone) + zone), true)));
        cluster.settle();
        assertThat(replicasOnEachNode(cluster).getMin()).isGreaterThanOrEqualTo(33);
        assertThat(replicasOnEachNode(cluster).getMax()).isLessThanOrEqualTo(36);
    }

    private static Simulation withTable(int size, int partitions) {
        Simulation cluster = new Simulation(size, size, 3);
        assertThat(cluster.request(new Command.CreateTable(Tables.table(1, "t", partitions)))
                        .refusal())
                .isNull();
        cluster.settle();
        return cluster;
    }

    private static long pauseUntilDown(Simulation cluster, String nodeId) {
        cluster.nodes.get(nodeId).condition = Simulation.Condition.PAUSED;
        return cluster.runUntil(
                "it is down",
                10_000,
                () -> cluster.state().members().get(nodeId).state() == Member.State.DOWN);
    }

    private static LongSummaryStatistics replicasOnEachNode(Simulation cluster) {
        return cluster
                .assignments()
                .flatMap(assignment -> assignment.replicas().stream())
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                .values()
                .stream()
                .collect(Collectors.summarizingLong(Long::longValue));
    }
}
