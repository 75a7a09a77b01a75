package io.tidewater.control.plan;

import static io.tidewater.control.plan.NodeEligibility.areMany;

import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.MirrorUsage;
import java.util.List;
import java.util.Set;

/**
 * Says when the ring and the readers get more nodes, which is within seconds, and when fewer, which is after ten calm minutes.
 * One leadership owns it. The next starts the waits again. See journal/roles-by-load.md.
 */
public final class Autoscaler {
    /** The CPU above this is kept free for a neighbour's partitions, in case that node fails. */
    static final int BUSY_LOG_PERCENT = 70;

    /** The CPU above this is kept free for the reads of a zone that fails. */
    private static final int BUSY_READER_PERCENT = 60;

    /** Nodes that share a machine, or a large scan, are all busy together. More of them help only if they are this much less so. */
    private static final int SPARE_MARGIN_PERCENT = 25;

    private static final int CALM_PERCENT = 30;

    /** Just above where seals are hurried. Moving a replica copies its backlog, so it is moved while that is small. */
    static final int FULL_BACKLOG_PERCENT = 35;

    private static final int CALM_BACKLOG_PERCENT = 10;

    /** Moves pause partitions, so the ring does not grow for a shorter peak. */
    private static final long LASTING_MILLIS = 15_000;

    /** A ring that is mostly saturated falls further behind in each second, and its overload feeds itself. */
    private static final long FULL_LASTING_MILLIS = 3_000;
    /** Longer than one measurement, which a single merge or query can fill. */
    private static final long READERS_LASTING_MILLIS = 4_000;

    /** The nodes' reports take this long to show what a step did for them. */
    private static final long RELIEF_MILLIS = 6_000;

    /** New log nodes have their share of the weight after this long. */
    private static final long GROWTH_MILLIS = 20_000;
    /** Moves that are stuck put off the next growth only this long. */
    private static final long STUCK_MILLIS = 120_000;

    private static final long CALM_MILLIS = 600_000;
    private static final long RING_SHRINK_MILLIS = 60_000;

    private final MoveBudget budget;
    private final Growth ringGrowth = new Growth(GROWTH_MILLIS);
    private final Growth readersGrowth = new Growth(RELIEF_MILLIS);

    private long ringHadCpuAtMillis;
    private long ringNotFullAtMillis;
    private long ringNeededAtMillis;

    private long replicasMovedAtMillis;
    private long readersHadCpuAtMillis;
    private long readersNeededAtMillis;

    public Autoscaler(MoveBudget budget, long nowMillis) {
        this.budget = budget;
        ringHadCpuAtMillis = nowMillis;
        ringNotFullAtMillis = nowMillis;
        ringNeededAtMillis = nowMillis;

        replicasMovedAtMillis = nowMillis;
        readersHadCpuAtMillis = nowMillis;
        readersNeededAtMillis = nowMillis;
        readersGrowth.note(0, nowMillis);
    }

    public void noteReplicasMoving(long nowMillis) {
        replicasMovedAtMillis = nowMillis;
    }

    void noteReadersNeeded(long nowMillis) {
        readersNeededAtMillis = nowMillis;
    }

    Resize resizeRing(NodeEligibility nodes, Newcomers newcomers, long nowMillis) {
        List<String> ring = nodes.draft().ring();
        // A cold node needs twice the CPU, which moves to other cold nodes would only prolong.
        if (!areMany(ring, id -> cpu(nodes, id) > BUSY_LOG_PERCENT && nodes.isWarm(id))
                || !haveOthersCpu(nodes, ring, Member.Role.INGEST)) {
            ringHadCpuAtMillis = nowMillis;
        }
        long full = ring.stream()
                .filter(id -> nodes.health().cpu(id).saturated() && nodes.isFilledByRows(id) && nodes.isWarm(id))
                .count();
        if (2 * full <= ring.size() || !haveOthersCpu(nodes, ring, Member.Role.INGEST)) {
            ringNotFullAtMillis = nowMillis;
        }
        if (areMany(ring, id -> cpu(nodes, id) > CALM_PERCENT)
                || ring.stream().anyMatch(id -> backlog(nodes, id) > CALM_BACKLOG_PERCENT || !nodes.isOnDuty(id))) {
            ringNeededAtMillis = nowMillis;
        }
        if (nodes.isSurging() && ring.stream().anyMatch(id -> newcomers.contains(id) && isUnused(nodes, id))) {
            ringNotFullAtMillis = nowMillis;
            ringHadCpuAtMillis = nowMillis;
        }
        long stillMillis = nowMillis - replicasMovedAtMillis;
        double rows = (double) nodes.health().weights().totalRowsPerSecond();
        // Moves within a ring that is short of CPU cannot relieve it, so only those of its last growth are waited for.
        boolean isLongAgo = ringGrowth.millisSince(nowMillis) >= STUCK_MILLIS;
        boolean isSettled = stillMillis >= RELIEF_MILLIS || isLongAgo;
        boolean mayRepeat = ringGrowth.mayRepeat(rows, nowMillis);
        // Nodes without CPU seal late, so their backlog says no more than that.
        boolean lacksDisks = isSettled && areMany(ring, nodes::isShortOfDisk) && (mayRepeat || !nodes.isRingFull());
        boolean mustDouble = lacksDisks || (mayRepeat && nowMillis - ringNotFullAtMillis >= FULL_LASTING_MILLIS);
        boolean lacksCpu = mayRepeat
                && nowMillis - ringHadCpuAtMillis >= LASTING_MILLIS
                && (stillMillis >= LASTING_MILLIS || isLongAgo);
        if ((!budget.isRecovering() && (mustDouble || (isSettled && lacksCpu)))
                || (isSettled && wouldBeBusyWithoutLost(nodes, ring))) {
            ringGrowth.note(rows, nowMillis);
            ringHadCpuAtMillis = nowMillis;
            return mustDouble ? Resize.DOUBLE : Resize.GROW_BY_HALF;
        }
        return nowMillis - ringNeededAtMillis >= CALM_MILLIS && stillMillis >= RING_SHRINK_MILLIS
                ? Resize.SHRINK
                : Resize.KEEP;
    }

    Resize resizeReaders(NodeEligibility nodes, long nowMillis) {
        List<String> readers = nodes.draft().reads().readers();
        if (areMany(readers, id -> Math.max(cpu(nodes, id), hashed(nodes, id)) > CALM_PERCENT)) {
            readersNeededAtMillis = nowMillis;
        }
        // Loading mirrors is what a growth itself costs.
        if (!areMany(readers, id -> cpu(nodes, id) > BUSY_READER_PERCENT && (nodes.isWarm(id) || nodes.isRead(id)))
                || readers.stream()
                        .anyMatch(id -> nodes.health().usage(id).mirrors().loading())
                || !haveOthersCpu(nodes, readers, Member.Role.QUERY)) {
            readersHadCpuAtMillis = nowMillis;
        }
        // Among a few readers, two can be full because of a single mirror, which more readers would not divide.
        boolean areFull = 2
                        * readers.stream()
                                .filter(id -> hashed(nodes, id) > BUSY_READER_PERCENT)
                                .count()
                > readers.size();
        double lookups = nodes.draft().members().keySet().stream()
                .flatMap(id -> nodes.health().usage(id).mirrors().tables().stream())
                .mapToDouble(MirrorUsage.Table::readsPerSecond)
                .sum();
        // New readers load their mirrors from the leaders. While those are full, only a lack of memory is worth that.
        boolean lackCpu = nowMillis - readersHadCpuAtMillis >= READERS_LASTING_MILLIS
                && readersGrowth.mayRepeat(lookups, nowMillis)
                && (!nodes.isSurging() || nowMillis - readersHadCpuAtMillis >= STUCK_MILLIS);
        if (lackCpu || (areFull && readersGrowth.millisSince(nowMillis) >= RELIEF_MILLIS)) {
            readersGrowth.note(lookups, nowMillis);
            return Resize.DOUBLE;
        }
        return nowMillis - readersNeededAtMillis >= CALM_MILLIS ? Resize.SHRINK : Resize.KEEP;
    }

    private static boolean isUnused(NodeEligibility nodes, String nodeId) {
        return nodes.isOnDuty(nodeId) && nodes.mayGainReplicas(nodeId) && !nodes.isFull(nodeId);
    }

    /** The survivors of a zone are about to get its replicas too, and would be overloaded before the ring could grow. */
    private static boolean wouldBeBusyWithoutLost(NodeEligibility nodes, List<String> ring) {
        List<String> live = ring.stream().filter(nodes::isLive).toList();
        return ring.stream().anyMatch(nodes.health()::isLost)
                && areMany(ring, id -> !nodes.isLive(id))
                && areMany(live, id -> cpu(nodes, id) * ring.size() > BUSY_LOG_PERCENT * live.size())
                && haveOthersCpu(nodes, ring, Member.Role.INGEST);
    }

    /** Whether most of the nodes that could join these, or over half as many as these are, have far more CPU to spare than the busy quarter. */
    private static boolean haveOthersCpu(NodeEligibility nodes, List<String> nodeIds, Member.Role role) {
        if (nodeIds.isEmpty()) {
            return false;
        }
        int busyPercent =
                nodeIds.stream().map(id -> load(nodes, id)).sorted().toList().get(3 * nodeIds.size() / 4);
        int sparePercent = Math.min(CpuLoad.SPARE_PERCENT, busyPercent - SPARE_MARGIN_PERCENT);
        Set<String> taken = Set.copyOf(nodeIds);
        List<Member> others = nodes.draft().members().values().stream()
                .filter(member -> member.isOnDuty() && member.roles().contains(role) && !taken.contains(member.id()))
                .toList();
        long spare = others.stream()
                .filter(member -> load(nodes, member.id()) <= sparePercent)
                .count();
        return 2 * spare > Math.min(others.size(), nodeIds.size());
    }

    /** With what the compilers and the host take. */
    private static int load(NodeEligibility nodes, String nodeId) {
        return Math.max(cpu(nodes, nodeId), nodes.health().cpu(nodeId).percent());
    }

    private static int cpu(NodeEligibility nodes, String nodeId) {
        return nodes.health().usage(nodeId).cpuPercent();
    }

    private static int hashed(NodeEligibility nodes, String nodeId) {
        return nodes.health().usage(nodeId).mirrors().hashedPercent();
    }

    private static int backlog(NodeEligibility nodes, String nodeId) {
        return nodes.health().usage(nodeId).backlogPercent();
    }
}
