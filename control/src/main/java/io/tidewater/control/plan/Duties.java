package io.tidewater.control.plan;

import io.tidewater.control.state.ControlState;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Which of its roles a member is used in. A large cluster leaves its voters to the controller, so that no overload
 * delays an election, and the loss of the controller's leader moves no partition and no mirror. Where most nodes are
 * outside the ring, those inside are left to their logs, unless they are needed as readers.
 * A member that is not on duty gets no queries.
 */
public final class Duties {
    /** With this many others in a role, three voters add little to it. */
    private static final int MIN_OTHERS = 45;

    /** Far enough below {@link #MIN_OTHERS} that a failure seldom changes which nodes are used. */
    private static final int MIN_RUNNING_OTHERS = 16;

    /** A smaller cluster would miss the ring in its scans. */
    private static final int MIN_MEMBERS_TO_DIVIDE = 64;

    static final Set<Member.Role> WORK = Set.of(Member.Role.INGEST, Member.Role.QUERY);

    private Duties() {}

    /** The state for a node's other parts, in which members have only the roles that they are used in. */
    @SuppressWarnings("ReferenceEquality")
    public static ClusterState show(ControlState state, ControlState last, ClusterState lastShown) {
        Map<String, Member> members = state.members() == last.members()
                        && state.ring() == last.ring()
                        && state.cluster()
                                .reads()
                                .readers()
                                .equals(last.cluster().reads().readers())
                ? lastShown.members()
                : used(state);
        return new ClusterState(
                state.version(),
                state.incarnation(),
                members,
                state.tables(),
                state.cluster().history(),
                state.cluster().reads());
    }

    public static Member without(Member member, Member.Role role) {
        return new Member(
                member.id(),
                member.runId(),
                member.nativeAddress(),
                member.httpAddress(),
                member.zone(),
                member.roles().stream().filter(held -> held != role).collect(Collectors.toUnmodifiableSet()),
                member.state(),
                member.caughtUp(),
                member.place(),
                member.folderId(),
                member.cold(),
                member.duty(),
                member.build(),
                member.slowAt());
    }

    static boolean isSpared(Member member, Member.Role role, Collection<Member> members) {
        if (!member.roles().contains(Member.Role.CONTROLLER)) {
            return false;
        }
        List<Member.State> others = members.stream()
                .filter(other -> other.roles().contains(role) && !other.roles().contains(Member.Role.CONTROLLER))
                .map(Member::state)
                .filter(state -> state != Member.State.GONE)
                .toList();
        return others.size() >= MIN_OTHERS
                && others.stream().filter(Member.State::isRunning).count() >= MIN_RUNNING_OTHERS;
    }

    private static Map<String, Member> used(ControlState state) {
        Collection<Member> all = state.members().values();
        Map<String, Member> used = new TreeMap<>(state.members());
        for (Member.Role role : WORK) {
            used.replaceAll((_, member) -> isSpared(member, role, all) ? without(member, role) : member);
        }
        Set<String> ring = Set.copyOf(state.ring());
        long outside = used.values().stream()
                .filter(member -> member.state() == Member.State.UP
                        && member.roles().containsAll(WORK)
                        && !ring.contains(member.id()))
                .count();
        // The first condition sets the size, and the second is far enough below it that failures seldom cross it.
        if (!ring.isEmpty()
                && all.size() >= Math.max(MIN_MEMBERS_TO_DIVIDE, 2 * ring.size())
                && 4 * outside >= ring.size()) {
            Set<String> both = new HashSet<>(state.cluster().reads().readers());
            both.retainAll(ring);
            used.replaceAll((nodeId, member) -> member.roles().containsAll(WORK) && !both.contains(nodeId)
                    ? without(member, ring.contains(nodeId) ? Member.Role.QUERY : Member.Role.INGEST)
                    : member);
        }
        if (used.values().stream()
                .anyMatch(member -> member.isOnDuty() && member.roles().contains(Member.Role.QUERY))) {
            used.replaceAll(
                    (_, member) -> member.duty() == Member.Duty.ON ? member : without(member, Member.Role.QUERY));
        }
        return Collections.unmodifiableMap(used);
    }
}
