package io.tidewater.control.leader;

import static io.tidewater.control.leader.Placements.PARTITIONS;
import static io.tidewater.control.leader.Placements.assertEven;
import static io.tidewater.control.leader.Placements.createTables;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.Tables;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.core.PartitionId;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Member;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SimulationTest {
    /** Run more with {@code -Dseeds=1000}. */
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 12));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void randomFaultsBreakNoInvariantAndEndInAnEvenPlacement(long seed) {
        Simulation cluster = runRandomFaults(seed);

        assertThat(cluster.isServing()).isTrue();
        assertEven(cluster, cluster.nodes.size());
        cluster.nodes.values().forEach(node -> assertThat(node.link.state()).isEqualTo(cluster.state()));
    }

    @Test
    void aSeedReplaysExactly() {
        Simulation first = runRandomFaults(3);
        Simulation second = runRandomFaults(3);
        assertThat(second.state()).isEqualTo(first.state());
        assertThat(second.messages).isEqualTo(first.messages);
    }

    @Test
    void losingAZoneLeavesEveryPartitionServing() {
        Simulation cluster = new Simulation(1, 30, 3);
        createTables(cluster, PARTITIONS);
        cluster.settle();

        cluster.nodes.values().stream()
                .filter(node -> node.member.zone().equals("z1"))
                .forEach(node -> cluster.kill(node.member.id()));

        assertThat(cluster.runUntil("it serves", 1_000, cluster::isServing)).isLessThan(400);
    }

    @Test
    void aLeaderCutFromItsPeersLosesItsPartitionsAndDoesNotGetThemBackMeanwhile() {
        Simulation cluster = new Simulation(1, 3, 0);
        createTables(cluster, 30);
        cluster.settle();

        cluster.nodes.get("n0").cutFrom.addAll(List.of("n1", "n2"));
        cluster.settle();
        assertThat(Tables.leaderCounts(cluster.state().cluster())).containsOnlyKeys("n1", "n2");

        cluster.nodes.get("n0").cutFrom.clear();
        cluster.settle();
        assertEven(cluster, 3);
    }

    @Test
    void withNobodyCaughtUpTheReplicaThatReachesAllOthersLeads() {
        Simulation cluster = new Simulation(1, 3, 0);
        createTables(cluster, 30);
        cluster.settle();

        cluster.nodes.values().forEach(node -> node.caughtUp = false);
        cluster.nodes.get("n0").cutFrom.add("n1");
        cluster.settle();

        assertThat(Tables.leaderCounts(cluster.state().cluster())).containsOnlyKeys("n2");
    }

    @Test
    void aLateRegistrationOfADeadRunDoesNotKeepTheLiveOneOut() {
        Simulation cluster = new Simulation(1, 3, 0);
        createTables(cluster, 30);
        Member dead = cluster.nodes.get("n1").member;
        cluster.kill("n1");
        cluster.start("n1", "");
        cluster.settle();

        cluster.register(dead);
        cluster.runUntil(
                "it is displaced",
                100,
                () -> cluster.state().members().get("n1").runId() == dead.runId());
        cluster.settle();

        assertThat(cluster.state().members().get("n1").state()).isEqualTo(Member.State.UP);
        assertThat(cluster.isServing()).isTrue();
    }

    @Test
    void oneBrokenLinkMovesNothing() {
        Simulation cluster = new Simulation(1, 3, 0);
        createTables(cluster, 30);
        cluster.settle();
        ControlState before = cluster.state();

        cluster.nodes.get("n0").cutFrom.add("n1");
        cluster.run(5_000);

        assertThat(cluster.state().tables()).isEqualTo(before.tables());
        assertThat(cluster.state().ring()).isEqualTo(before.ring());
        assertThat(cluster.state().members().values()).allMatch(member -> member.state() == Member.State.UP);
        assertThat(notCaughtUp(cluster)).containsExactly("n0", "n1");

        cluster.nodes.get("n0").cutFrom.clear();
        cluster.settle();
        assertThat(cluster.state().members()).isEqualTo(before.members());
    }

    @Test
    void aNodeCutFromItsPeersIsNotCaughtUpAndIsReplacedUntilItReachesThem() {
        Simulation cluster = new Simulation(1, 5, 0);
        createTables(cluster, 30);
        cluster.settle();

        cluster.nodes.get("n3").cutFrom.addAll(List.of("n0", "n2", "n4"));
        cluster.run(10_000);
        assertThat(notCaughtUp(cluster)).containsExactly("n3");

        cluster.run(Simulation.TIMEOUTS.replaceAfterMillis());
        cluster.settle();
        assertThat(cluster.assignments())
                .noneMatch(assignment -> assignment.replicas().contains("n3"));
        assertThat(cluster.state().ring()).hasSize(4);
        assertThat(notCaughtUp(cluster)).isEmpty();

        cluster.nodes.get("n3").cutFrom.clear();
        cluster.settle();
        assertEven(cluster, 5);
    }

    @Test
    void aNodeThatWasReplacedForItsLinksCommitsNoTable() {
        Simulation cluster = new Simulation(1, 5, 0);
        createTables(cluster, 10, 10, 10, 10, 10);
        cluster.settle();
        assertThat(cluster.state().tables().values())
                .anyMatch(table -> table.committer().equals("n3"));

        cluster.nodes.get("n3").cutFrom.addAll(List.of("n0", "n2", "n4"));
        cluster.run(10_000 + Simulation.TIMEOUTS.replaceAfterMillis());
        cluster.settle();
        assertThat(cluster.request(new Command.CreateTable(Tables.table(6, "later", 10)))
                        .refusal())
                .isNull();

        assertThat(cluster.state().tables().values())
                .hasSize(6)
                .noneMatch(table -> table.committer().equals("n3"));
    }

    @Test
    void aSplitBetweenTwoZonesReplacesNobody() {
        Simulation cluster = new Simulation(1, 6, 3);
        createTables(cluster, 30);
        cluster.settle();

        List.of("n0", "n3").forEach(id -> cluster.nodes.get(id).cutFrom.addAll(List.of("n1", "n4")));
        cluster.run(2 * Simulation.TIMEOUTS.replaceAfterMillis());

        assertThat(cluster.state().ring()).hasSize(6);
    }

    @Test
    void aDrainMovesNoReplicaBehindABrokenLink() {
        Simulation cluster = new Simulation(1, 4, 0);
        createTables(cluster, 32);
        cluster.settle();
        cluster.nodes.get("n0").cutFrom.add("n1");
        cluster.run(5_000);
        Supplier<Long> split = () -> cluster.assignments()
                .filter(assignment -> assignment.replicas().containsAll(List.of("n0", "n1")))
                .count();
        long before = split.get();

        cluster.request(new Command.Drain("n2", true));
        cluster.settle();
        assertThat(split.get()).isEqualTo(before);

        cluster.nodes.get("n0").cutFrom.clear();
        cluster.settle();
        assertThat(cluster.assignments())
                .noneMatch(assignment -> assignment.replicas().contains("n2"));
    }

    private static List<String> notCaughtUp(Simulation cluster) {
        return cluster.state().members().values().stream()
                .filter(member -> !member.caughtUp())
                .map(Member::id)
                .sorted()
                .toList();
    }

    @Test
    void aFlappingNodeGetsNoLeadershipsUntilItHasStayedUp() {
        Simulation cluster = new Simulation(1, 3, 0);
        createTables(cluster, 30);
        cluster.settle();

        for (int round = 0; round < 6; round++) {
            cluster.kill("n2");
            cluster.run(1_000);
            cluster.start("n2", "");
            cluster.run(5_500);
            assertThat(Tables.leaderCounts(cluster.state().cluster()).containsKey("n2"))
                    .isEqualTo(round == 0);
        }
        cluster.run(60_000);
        assertEven(cluster, 3);
    }

    @Test
    void replicasMoveOffNodesThatAreGoneEvenIfTheyWereAQuorum() {
        Simulation cluster = new Simulation(1, 5, 0);
        createTables(cluster, 30);
        cluster.settle();

        for (String id : List.of("n3", "n4")) {
            cluster.kill(id);
        }
        cluster.run(500);
        for (String id : List.of("n3", "n4")) {
            assertThat(cluster.request(new Command.DeclareGone(id)).refusal()).isNull();
        }
        cluster.settle();

        assertThat(cluster.isServing()).isTrue();
        assertThat(cluster.assignments())
                .allMatch(assignment -> List.of("n0", "n1", "n2").containsAll(assignment.replicas()));
    }

    @Test
    void aRequestForEpochsIsMetOnceAndNeverPastTheCeiling() {
        Simulation cluster = new Simulation(1, 3, 0);
        createTables(cluster, 1);
        cluster.settle();
        Supplier<Assignment> assignment =
                () -> cluster.assignments().findFirst().orElseThrow();
        Simulation.Node leader = cluster.nodes.get(assignment.get().leader());

        leader.link.requestEpochs(Map.of(new PartitionId(1, 0), 1));
        cluster.settle();
        assertThat(assignment.get().epoch()).isEqualTo(2);
        assertThat(assignment.get().leaderRunId()).isEqualTo(leader.member.runId());

        int ceiling = cluster.state().metadata().epochCeiling();
        for (int i = 0; i < ceiling + 10; i++) {
            leader.link.requestEpochs(
                    Map.of(new PartitionId(1, 0), assignment.get().epoch()));
            leader.nudge();
            cluster.run(30);
        }
        assertThat(assignment.get().epoch()).isEqualTo(ceiling);
        assertThat(ClusterRecord.of(cluster.state()).epochCeiling()).isGreaterThan(ceiling + 1_000);
    }

    private static Simulation runRandomFaults(long seed) {
        Random shape = new Random(~seed * 0x9E3779B97F4A7C15L);
        Simulation cluster = new Simulation(seed, shape.nextInt(3, 13), shape.nextInt(5));
        createTables(cluster, 100, 16, 1);
        for (int step = 0; step < 40; step++) {
            Simulation.Node node = cluster.nodes.get("n" + cluster.random.nextInt(cluster.nodes.size()));
            String id = node.member.id();
            switch (cluster.random.nextInt(8)) {
                case 0 -> cluster.kill(id);
                case 1 -> {
                    cluster.kill(id);
                    cluster.start(id, node.member.zone());
                }
                case 2 ->
                    node.condition = node.condition == Simulation.Condition.RUNNING
                            ? Simulation.Condition.PAUSED
                            : node.condition;
                case 3 -> node.cutFrom.add("n" + cluster.random.nextInt(cluster.nodes.size()));
                case 4 -> cluster.elect(cluster.random.nextInt(500));
                case 5 -> cluster.request(new Command.Drain(id, cluster.random.nextBoolean()));
                case 6 -> cluster.start("n" + cluster.nodes.size(), node.member.zone());
                default -> heal(cluster, node);
            }
            node.cutFrom.remove(id);
            cluster.run(cluster.random.nextInt(1 << cluster.random.nextInt(1, 16)));
        }
        List.copyOf(cluster.nodes.values()).forEach(node -> heal(cluster, node));
        cluster.run(2_000);
        cluster.nodes.keySet().forEach(id -> cluster.request(new Command.Drain(id, false)));
        cluster.run(50_000);
        cluster.settle();
        return cluster;
    }

    private static void heal(Simulation cluster, Simulation.Node node) {
        node.cutFrom.clear();
        if (node.condition == Simulation.Condition.KILLED) {
            cluster.start(node.member.id(), node.member.zone());
        } else {
            node.condition = Simulation.Condition.RUNNING;
        }
    }
}
