package io.tidewater.control.leader;

import static io.tidewater.spi.cluster.Member.Role.CONTROLLER;
import static io.tidewater.spi.cluster.Member.Role.INGEST;
import static io.tidewater.spi.cluster.Member.Role.QUERY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.plan.Duties;
import io.tidewater.control.state.ControlState;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DutiesTest {
    private static final Set<String> VOTERS = Set.of("n0", "n1", "n2");

    @Test
    void votersGiveUpTheirOtherWorkOnceTheClusterIsLarge() {
        Simulation cluster = withTable(30);
        assertThat(holders(cluster)).containsAll(VOTERS);
        assertThat(shown(cluster).get("n0").roles()).containsOnly(CONTROLLER, INGEST, QUERY);

        IntStream.range(30, 48).forEach(i -> cluster.start("n" + i, "z" + i % 3));
        cluster.settle();

        assertThat(holders(cluster)).hasSize(45).doesNotContainAnyElementsOf(VOTERS);
        assertThat(shown(cluster).get("n0").roles()).containsOnly(CONTROLLER);
        assertThat(shown(cluster).get("n3").roles()).containsOnly(INGEST, QUERY);

        IntStream.range(3, 12).forEach(i -> cluster.kill("n" + (3 * i + 1)));
        cluster.run(Simulation.TIMING.replaceAfterMillis());
        cluster.settle();
        assertThat(holders(cluster)).hasSize(36).doesNotContainAnyElementsOf(VOTERS);
    }

    private static Simulation withTable(int size) {
        Simulation cluster = new Simulation(
                size, size, 3, id -> VOTERS.contains(id) ? Set.of(CONTROLLER, INGEST, QUERY) : Set.of(INGEST, QUERY));
        Placements.createTables(cluster, 300);
        cluster.settle();
        return cluster;
    }

    private static Set<String> holders(Simulation cluster) {
        return cluster.assignments()
                .flatMap(assignment -> assignment.replicas().stream())
                .collect(Collectors.toSet());
    }

    private static Map<String, Member> shown(Simulation cluster) {
        return Duties.show(cluster.state(), ControlState.EMPTY, ClusterState.UNKNOWN)
                .members();
    }
}
