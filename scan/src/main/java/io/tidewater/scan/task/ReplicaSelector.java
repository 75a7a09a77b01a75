package io.tidewater.scan.task;

import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which replica reads each hot range, for scans and for batches of reads. It does no I/O and reads no clock. */
public final class ReplicaSelector {
    /** Only a leader has the index and copies of a long backlog. A follower would read all of it, and become slow itself. */
    private static final long MAX_FOLLOWER_ROWS = 10_000_000;

    private ReplicaSelector() {}

    /**
     * Gives each range to its leader, and on later attempts to each of its other replicas in turn. A range with no running
     * replica is left out.
     *
     * @param late nodes to pass over, unless the ranges are too long for a follower
     */
    public static Map<String, PositionRanges> assign(
            PositionRanges hot,
            List<Assignment> assignments,
            Map<String, Member> members,
            Set<String> late,
            int attempt) {
        Set<String> avoided = late.isEmpty() || suitsFollowers(hot) ? late : Set.of();
        return group(hot, partition -> {
            Assignment assignment = assignments.get(partition);
            String leader = assignment.leader();
            if (attempt == 0 && isRunning(members.get(leader)) && !avoided.contains(leader)) {
                return leader;
            }
            List<String> able = runningReplicas(assignment, members)
                    .filter(node -> !avoided.contains(node))
                    .toList();
            return able.isEmpty() ? null : able.get(attempt % able.size());
        });
    }

    /** The ranges of leaders that are avoided are left out. */
    public static Map<String, PositionRanges> assignToLeaders(
            PositionRanges hot, List<Assignment> assignments, Set<String> avoided) {
        Map<String, PositionRanges> byLeader =
                group(hot, partition -> assignments.get(partition).leader());
        byLeader.keySet().removeAll(avoided);
        return byLeader;
    }

    private static Map<String, PositionRanges> group(
            PositionRanges hot, IntFunction<@Nullable String> nodeOfPartition) {
        Map<String, PositionRanges.Builder> builders = new HashMap<>();
        for (int range = 0; range < hot.size(); range++) {
            String node = nodeOfPartition.apply(hot.partition(range));
            if (node != null) {
                builders.computeIfAbsent(node, _ -> new PositionRanges.Builder())
                        .add(hot.partition(range), hot.after(range), hot.through(range));
            }
        }
        Map<String, PositionRanges> byNode = new TreeMap<>();
        builders.forEach((node, builder) -> byNode.put(node, builder.build()));
        return byNode;
    }

    public static Stream<String> runningReplicas(Assignment assignment, Map<String, Member> members) {
        return assignment.readOrder(members).filter(node -> isRunning(members.get(node)));
    }

    public static boolean suitsFollowers(PositionRanges hot) {
        return rowsAtLeast(hot) <= MAX_FOLLOWER_ROWS;
    }

    /** Of a range that spans epochs, only the last is counted. */
    public static long rowsAtLeast(PositionRanges ranges) {
        return IntStream.range(0, ranges.size())
                .mapToLong(at -> Math.min(ranges.through(at) - ranges.after(at), Position.index(ranges.through(at))))
                .sum();
    }

    public static boolean isRunning(@Nullable Member member) {
        return member != null && member.state().isRunning();
    }
}
