package io.tidewater.control.plan;

import io.tidewater.control.state.StateDraft;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Member;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What each node is fit for, by the draft and by its health. */
record NodeEligibility(StateDraft draft, ObservedHealth health) {
    /** A machine stands out if it is this much busier than the ring's median one. */
    private static final int EXCESS_PERCENT = 20;

    /** What a robbed machine's load has beyond its work, with stolen time counted twice. */
    private static final int ROBBED_PERCENT = 30;

    /** A full machine on which the log's work gets less than this is compiling, is robbed by its host, or is full of reads. */
    private static final int OWN_WORK_PERCENT = 60;

    boolean isRunning(Member member) {
        return member.state().isRunning() && health.isAnswering(member.id());
    }

    /** Whether its log can take part in a recovery now. One that has lost the ingest role runs its log until that is drained. */
    boolean isLive(String nodeId) {
        return matches(nodeId, this::isRunning);
    }

    /** A live ingest node that is not about to leave. */
    boolean isStaying(String nodeId) {
        return isLive(nodeId)
                && matches(
                        nodeId,
                        member -> member.state() == Member.State.UP
                                && member.roles().contains(Member.Role.INGEST));
    }

    boolean isOnDuty(String nodeId) {
        return matches(nodeId, Member::isOnDuty);
    }

    /** Whether work may be moved to it for balance, once it has caught up. */
    boolean mayGainReplicas(String nodeId) {
        return isStaying(nodeId) && !health.isSlow(nodeId) && health.isSteady(nodeId) && !health.isStrained(nodeId);
    }

    /** Of the ring's nodes that run. */
    int medianCpuPercent() {
        List<Integer> percents = draft.ring().stream()
                .filter(this::isLive)
                .map(id -> health.cpu(id).percent())
                .sorted()
                .toList();
        return percents.isEmpty() ? 0 : percents.get(percents.size() / 2);
    }

    /** Whether a quarter of the nodes meet the condition. Fewer would mean skewed load, which more nodes do not fix. */
    static boolean areMany(List<String> nodeIds, Predicate<String> condition) {
        return !nodeIds.isEmpty() && 4 * nodeIds.stream().filter(condition).count() >= nodeIds.size();
    }

    /** Whether its machine has no CPU to spare, whatever takes it. */
    boolean isFull(String nodeId) {
        return health.cpu(nodeId).percent() > CpuLoad.SPARE_PERCENT;
    }

    boolean isFilledByRows(String nodeId) {
        return isFull(nodeId) && health.usage(nodeId).cpuPercent() > OWN_WORK_PERCENT;
    }

    boolean isRingFull() {
        return areMany(draft.ring(), this::isFull);
    }

    /** Whether the ring is full while it takes rows, and not only because its nodes share a busy machine. */
    boolean isSurging() {
        return health.weights().haveWeight() && isRingFull();
    }

    boolean isShortOfDisk(String nodeId) {
        return health.usage(nodeId).backlogPercent() > Autoscaler.FULL_BACKLOG_PERCENT;
    }

    /** Whether its own work leaves it too little CPU or disk for a neighbour's partitions. */
    boolean isShortOfRoom(String nodeId) {
        return health.usage(nodeId).cpuPercent() > Autoscaler.BUSY_LOG_PERCENT
                || isFilledByRows(nodeId)
                || isShortOfDisk(nodeId);
    }

    /** Whether it gains from leading less. In a large cluster, a node that is mostly idle does no harm with three times its share. */
    boolean isWorthRelieving(String nodeId) {
        return !movesSparingly() || health.usage(nodeId).cpuPercent() > CpuLoad.BUSY_PERCENT || isShortOfDisk(nodeId);
    }

    boolean isFarBusierThanMost(String nodeId) {
        return health.cpu(nodeId).percent() >= medianCpuPercent() + EXCESS_PERCENT;
    }

    /** Whether it gives up all its leaderships in one round. Its neighbours can carry them, since its rows are not what fills it. */
    boolean isRobbed(String nodeId) {
        CpuLoad cpu = health.cpu(nodeId);
        return movesSparingly()
                && cpu.saturated()
                && cpu.percent() - health.usage(nodeId).cpuPercent() >= ROBBED_PERCENT;
    }

    /** Whether it is slow, or has lately been out of CPU, and so is the last choice for any role. */
    boolean isWeak(String nodeId) {
        return health.isSlow(nodeId) || health.cpu(nodeId).latelySaturated();
    }

    /** Whether its machine has room, or is no worse off than the other node's. */
    boolean hasCpuToTake(String nodeId, String fromId) {
        CpuLoad cpu = health.cpu(nodeId);
        CpuLoad from = health.cpu(fromId);
        return cpu.mayTakeFrom(from) && !(movesSparingly() && cpu.latelySaturated() && !from.latelySaturated());
    }

    /** Whether it has lately had reads of the kind that mirrors answer. */
    boolean isRead(String nodeId) {
        return !health.usage(nodeId).mirrors().tables().isEmpty();
    }

    /**
     * Whether the cluster is so large that partitions should move seldom. Every read waits for each round that moves
     * any partition. Among many machines one is always short of CPU, so balancing as finely as a small cluster does
     * would never stop.
     */
    boolean movesSparingly() {
        return !draft.reads().readers().isEmpty();
    }

    Set<String> committers() {
        return draft.tables().values().stream().map(StateDraft.Table::committer).collect(Collectors.toSet());
    }

    boolean isWarm(String nodeId) {
        return matches(nodeId, member -> !member.cold());
    }

    /** Those that are down count too, so that a failure changes no size that follows from this. */
    int countWith(Member.Role role) {
        return (int) draft.members().values().stream()
                .filter(member ->
                        member.state() != Member.State.GONE && member.roles().contains(role))
                .count();
    }

    boolean isCaughtUp(String nodeId) {
        return isLive(nodeId) && health.isCaughtUp(nodeId);
    }

    boolean isGone(String nodeId) {
        return !matches(nodeId, member -> member.state() != Member.State.GONE);
    }

    /** Whether the run that an epoch was issued to may still use it. A new leader trusts nodes until they fail it. */
    boolean holdsEpoch(Assignment assignment) {
        return matches(
                assignment.leader(),
                member -> member.runId() == assignment.leaderRunId()
                        && member.state().isRunning());
    }

    /** A node without a zone is a failure domain of its own. */
    String zoneOf(String nodeId) {
        Member member = draft.members().get(nodeId);
        return member == null || member.zone().isEmpty() ? "node " + nodeId : "zone " + member.zone();
    }

    long countZones(Collection<String> nodeIds) {
        return nodeIds.stream().map(this::zoneOf).distinct().count();
    }

    private boolean matches(String nodeId, Predicate<Member> condition) {
        Member member = draft.members().get(nodeId);
        return member != null && condition.test(member);
    }
}
