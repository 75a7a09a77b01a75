package io.tidewater.control.plan;

import io.tidewater.spi.cluster.Member;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * Decides each member's {@link Member.Duty}. See journal/cold-nodes.md.
 *
 * <pre>
 * started cold, or down --> STANDBY --(warm, and its turn)--> PREPARING --(has its mirrors)--> ON
 *                              ^                                                               |
 *                              +-------------(prompt again)------------ SLOW <--(an outlier)---+
 * </pre>
 */
final class DutyPlanner {
    /** One member in so many prepares at a time, so a zone that returns takes its mirrors in steps. */
    private static final int PREPARING_ONE_IN = 16;

    /** Fewer warm members than these, or than a third of all, would do worse alone than with the cold ones' help. */
    private static final int MIN_WARM = 2;

    private final Map<String, Member> members;
    private final ObservedHealth health;
    private final boolean allRead;
    /** Whether the feature level lets the state say what a node is slow at. */
    private final boolean namesWork;

    /** Unless {@code allRead}, going on duty brings no mirrors, so nobody prepares. */
    DutyPlanner(Map<String, Member> members, ObservedHealth health, boolean allRead, boolean namesWork) {
        this.namesWork = namesWork;
        this.allRead = allRead;
        this.members = members;
        this.health = health;
    }

    void run() {
        members.replaceAll((_, member) ->
                member.with(member.cold(), judge(member), namesWork ? health.slowAt(member.id()) : null));
        List<Member.Role> needed =
                Duties.WORK.stream().filter(this::lacksWarmMembers).toList();
        long turns = Math.ceilDiv(members.size(), PREPARING_ONE_IN)
                - members.values().stream()
                        .filter(member -> member.duty() == Member.Duty.PREPARING)
                        .count();
        for (Member member : List.copyOf(members.values())) {
            if (member.duty() != Member.Duty.STANDBY || member.state() != Member.State.UP) {
                continue;
            }
            if (!Collections.disjoint(member.roles(), needed) || !(allRead || member.cold())) {
                members.put(member.id(), member.with(member.cold(), Member.Duty.ON));
            } else if (!member.cold() && turns-- > 0) {
                members.put(member.id(), member.with(false, Member.Duty.PREPARING));
            }
        }
    }

    private Member.Duty judge(Member member) {
        if (health.isSlow(member.id())) {
            return Member.Duty.SLOW;
        }
        if (member.duty() == Member.Duty.SLOW || !member.state().isRunning()) {
            return Member.Duty.STANDBY;
        }
        return member.duty() == Member.Duty.PREPARING && health.isPrepared(member.id())
                ? Member.Duty.ON
                : member.duty();
    }

    private boolean lacksWarmMembers(Member.Role role) {
        List<Member> up = members.values().stream()
                .filter(member ->
                        member.state() == Member.State.UP && member.roles().contains(role))
                .toList();
        long warm = up.stream()
                .filter(member -> member.isOnDuty() && !member.cold())
                .count();
        return warm < MIN_WARM || 3 * warm < up.size();
    }
}
