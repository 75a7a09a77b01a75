package io.tidewater.reads.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OwnersTest {
    private static final Subject WHOLE = new Subject(7, 1, 0, null, List.of(), 0, -1, 0, 1);

    @Test
    void theLossOfAZoneLeavesEveryShardWithAnOwnerThatItHadAndNoNewOne() {
        ClusterState healthy = cluster(300, _ -> false);
        ClusterState withoutZone = cluster(300, node -> node % 3 == 0);
        int count = Owners.shardCount(healthy, WHOLE);

        assertThat(count).isEqualTo(32);
        for (int shard = 0; shard < count; shard++) {
            List<String> before = Owners.of(healthy, WHOLE.inShard(shard, count));
            assertThat(before).hasSize(2);
            assertThat(Owners.of(withoutZone, WHOLE.inShard(shard, count)))
                    .isNotEmpty()
                    .isSubsetOf(before);
        }
    }

    @Test
    void aSubjectWithoutARunningOwnerGetsAnother() {
        for (int size : new int[] {3, 12}) {
            List<String> before = Owners.of(cluster(size, _ -> false), WHOLE);

            assertThat(Owners.of(cluster(size, node -> before.contains("n" + node)), WHOLE))
                    .hasSize(1)
                    .doesNotContainAnyElementsOf(before);
        }
    }

    private static ClusterState cluster(int size, IntPredicate down) {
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
