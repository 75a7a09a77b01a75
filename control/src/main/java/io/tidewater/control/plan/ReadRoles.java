package io.tidewater.control.plan;

import io.tidewater.control.plan.MoveBudget.Gain;
import io.tidewater.control.state.StateDraft;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.MirrorUsage;
import io.tidewater.spi.cluster.ReadPlacement;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Chooses the readers, the hubs and the owners of shards. A node keeps its role while it is on duty, and one that comes back
 * gets none but by a planned move. One leadership owns it, and it remembers only when it last moved something. See
 * journal/roles-by-load.md.
 */
public final class ReadRoles {
    /** Up to this many query nodes, all are readers. */
    private static final int ALL_READ_UP_TO = 24;

    /** With no more members, a table that no one mirror holds is cheaper to look up on its leaders. */
    private static final int UNDIVIDED_UP_TO = 12;

    private static final int MEMBERS_PER_READER = 10;
    private static final int MIN_READERS = 3;
    private static final int MAX_IDLE_READERS = 30;

    private static final int LOG_NODES_PER_HUB = 10;
    private static final int MIN_HUBS = 3;
    private static final int MAX_HUBS = 12;

    /** After this long, a new owner that is read has reported that it is loading. */
    private static final long REPORTED_MILLIS = 5_000;

    private static final long PLANNED_MOVE_MILLIS = 15_000;

    private final Autoscaler autoscaler;
    private final MoveBudget budget;
    private long movedAtMillis;

    public ReadRoles(Autoscaler autoscaler, MoveBudget budget, long nowMillis) {
        this.budget = budget;
        this.autoscaler = autoscaler;
        this.movedAtMillis = nowMillis;
    }

    /** Replaces the nodes that have gone. Anything else is done only in a round, of which there is one a second. */
    void assign(NodeEligibility nodes, int leastLogNodes, boolean isRound, long nowMillis) {
        StateDraft draft = nodes.draft();
        ReadPlacement before = draft.reads();
        Set<String> ring = Set.copyOf(draft.ring());
        int queryNodes = nodes.countWith(Member.Role.QUERY);
        boolean allRead = queryNodes <= ALL_READ_UP_TO;
        int leastReaders =
                allRead ? queryNodes : Math.clamp(queryNodes / MEMBERS_PER_READER, MIN_READERS, MAX_IDLE_READERS);
        int hubCount = Math.clamp(Math.max(ring.size(), leastLogNodes) / LOG_NODES_PER_HUB, MIN_HUBS, MAX_HUBS);
        List<Member> eligible = eligible(nodes);
        Set<String> committers = nodes.committers();

        // When a cluster grows too large for every query node to be a reader, those that are being read stay readers,
        // and are released slowly.
        List<String> current = before.readers().isEmpty()
                ? eligible.stream().map(Member::id).filter(nodes::isRead).toList()
                : before.readers();
        NodePool readers = new NodePool(
                current, eligible, member -> cost(member, ring, committers, before.hubs()::contains), nodes::isWeak);
        Resize resize = isRound ? autoscaler.resizeReaders(nodes, nowMillis) : Resize.KEEP;
        readers.growTo(Math.max(leastReaders, resize.grown(before.readers().size())));
        NodePool hubs = new NodePool(
                before.hubs(), eligible, member -> cost(member, ring, committers, readers::contains), nodes::isWeak);
        hubs.growTo(hubCount);

        boolean isSettled = isRound
                && nowMillis - movedAtMillis >= REPORTED_MILLIS
                && all(nodes, readers, usage -> !usage.loading());
        boolean mayMove = isSettled && nowMillis - movedAtMillis >= PLANNED_MOVE_MILLIS && budget.allows(Gain.ORDER);
        if (all(nodes, readers, usage -> usage.tables().isEmpty())) {
            // Nothing is read, as while a cluster starts, so moves cost nothing.
            while (readers.improve() || hubs.improve() || hubs.shrinkToward(hubCount)) {
                mayMove = false;
            }
        }
        boolean hasSwapped = mayMove && (hubs.shrinkToward(hubCount) || hubs.improve() || readers.improve());

        if (hasSwapped) {
            budget.spend(Gain.ORDER, MoveBudget.COPY_PRICE);
        }
        ShardPlanner shards = new ShardPlanner(nodes, readers);
        shards.adoptOrphans();
        if (draft.members().size() > UNDIVIDED_UP_TO && shards.split()) {
            autoscaler.noteReadersNeeded(nowMillis);
        }
        if (isSettled && !hasSwapped && shards.placement().equals(before.tables())) {
            shards.forgetUnused();
            shards.relieve();
            boolean mayShrink =
                    mayMove && resize == Resize.SHRINK && shards.placement().equals(before.tables());
            if (mayShrink && !shards.merge() && readers.size() > leastReaders) {
                shards.retireReader();
            }
        }
        if (isRound) {
            shards.restoreSecondOwners();
        }

        draft.setReads(new ReadPlacement(allRead ? List.of() : readers.ids(), hubs.ids(), shards.placement()));
        movedAtMillis = draft.reads().equals(before) ? movedAtMillis : nowMillis;
    }

    private static List<Member> eligible(NodeEligibility nodes) {
        Collection<Member> members = nodes.draft().members().values();
        return members.stream()
                .filter(member -> member.isOnDuty()
                        && member.roles().contains(Member.Role.QUERY)
                        && !nodes.health().isLost(member.id())
                        && !Duties.isSpared(member, Member.Role.QUERY, members))
                .toList();
    }

    /** A node with nothing else to do is best, and one with logs is worst. */
    private static int cost(Member member, Set<String> ring, Set<String> committers, Predicate<String> hasOtherRole) {
        return (ring.contains(member.id()) ? 4 : 0)
                + (hasOtherRole.test(member.id()) ? 2 : 0)
                + (member.roles().contains(Member.Role.CONTROLLER) || committers.contains(member.id()) ? 1 : 0);
    }

    private static boolean all(NodeEligibility nodes, NodePool readers, Predicate<MirrorUsage> reports) {
        return readers.ids().stream()
                .allMatch(reader -> nodes.health().isAnswering(reader)
                        && reports.test(nodes.health().usage(reader).mirrors()));
    }
}
