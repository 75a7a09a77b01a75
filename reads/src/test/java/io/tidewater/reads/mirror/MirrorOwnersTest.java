package io.tidewater.reads.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.History;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.ReadPlacement;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MirrorOwnersTest {
    private static final Subject WHOLE = new Subject(7, 1, 0, null, List.of(), 0, -1, 0, 1);

    @Test
    void whenAZoneOrANodeGoesOrComesEverySubjectKeepsEachOwnerThatRunsAndHasTwoZones() {
        ClusterState healthy = cluster(300, _ -> false);
        for (int table = 0; table < 32; table++) {
            Subject subject = new Subject(table, 1, 0, null, List.of(), 0, -1, 0, 1);
            List<String> before = MirrorOwners.of(healthy, subject);
            List<IntPredicate> losses = List.of(
                    node -> node % 3 == 0,
                    node -> node % 3 == 1,
                    node -> node % 3 == 2,
                    node -> before.getFirst().equals("n" + node),
                    node -> before.getLast().equals("n" + node));
            for (IntPredicate down : losses) {
                List<String> survivors = before.stream()
                        .filter(owner -> !down.test(numberOf(owner)))
                        .toList();
                List<String> after = MirrorOwners.of(cluster(300, down), subject);

                assertThat(survivors).isNotEmpty();
                assertThat(after).hasSize(2).containsAll(survivors).noneMatch(owner -> down.test(numberOf(owner)));
                assertThat(after.stream().map(owner -> numberOf(owner) % 3)).doesNotHaveDuplicates();
            }
        }
    }

    @Test
    void aSubjectWithoutARunningOwnerGetsOthers() {
        for (int size : new int[] {3, 12}) {
            List<String> before = MirrorOwners.of(cluster(size, _ -> false), WHOLE);

            assertThat(MirrorOwners.of(cluster(size, node -> before.contains("n" + node)), WHOLE))
                    .hasSameSizeAs(before)
                    .doesNotContainAnyElementsOf(before);
        }
    }

    @Test
    void shardsHaveTheListedOwnersAndAllElseIsHashedToTheReaders() {
        List<List<String>> owners = List.of(List.of("n1", "n2"), List.of("n3"));
        ReadPlacement placement = new ReadPlacement(
                List.of("n1", "n2", "n3"), List.of(), List.of(new ReadPlacement.Shards(7, owners, List.of(List.of()))));
        ClusterState state =
                new ClusterState(1, 1, cluster(300, _ -> false).members(), Map.of(), History.NONE, placement);
        Subject view = new Subject(7, 1, 9, null, List.of(), 0, -1, 0, 1);

        assertThat(MirrorOwners.shardCount(state, WHOLE)).isEqualTo(2);
        assertThat(MirrorOwners.of(state, WHOLE.inShard(1, 2))).containsExactly("n3");
        assertThat(MirrorOwners.of(state, WHOLE.inShard(1, 4))).isEmpty();
        assertThat(MirrorOwners.shardCount(state, view)).isEqualTo(1);
        assertThat(MirrorOwners.of(state, view)).hasSize(2).isSubsetOf(placement.readers());
        assertThat(MirrorOwners.of(state, WHOLE)).hasSize(2).isSubsetOf(placement.readers());
    }

    @Test
    void newOwnersMostlyFindAFormerOneAfterALostZonesReadersAreReplaced() {
        ClusterState before = withReaders(IntStream.range(0, 30));
        ClusterState after = withReaders(IntStream.range(0, 45).filter(node -> node % 3 != 1));

        long scans = IntStream.range(0, 200)
                .mapToObj(table -> new Subject(table, 1, 0, null, List.of(), 0, -1, 0, 1))
                .filter(subject -> !MirrorOwners.of(before, subject)
                        .contains(MirrorOwners.of(after, subject).getFirst()))
                .filter(subject -> Collections.disjoint(
                        MirrorOwners.donorsFor(
                                MirrorOwners.of(after, subject).getFirst(), subject, after, new Random(1)),
                        MirrorOwners.of(before, subject)))
                .count();

        assertThat(scans).isLessThan(10);
    }

    private static ClusterState withReaders(IntStream readers) {
        ReadPlacement placement =
                new ReadPlacement(readers.mapToObj(node -> "n" + node).toList(), List.of(), List.of());
        return new ClusterState(1, 1, cluster(300, _ -> false).members(), Map.of(), History.NONE, placement);
    }

    private static int numberOf(String node) {
        return Integer.parseInt(node.substring(1));
    }

    static ClusterState cluster(int size, IntPredicate down) {
        Map<String, Member> members = IntStream.range(0, size)
                .mapToObj(node -> new Member(
                        "n" + node,
                        1,
                        "",
                        "",
                        "zone" + node % 3,
                        Set.of(Member.Role.QUERY),
                        down.test(node) ? Member.State.DOWN : Member.State.UP,
                        true))
                .collect(Collectors.toMap(Member::id, member -> member));
        return new ClusterState(1, 1, members, Map.of());
    }
}
