package io.tidewater.control.leader;

import io.tidewater.control.plan.CpuLoad;
import io.tidewater.control.protocol.SyncReport;
import io.tidewater.spi.cluster.Member.Work;
import io.tidewater.spi.cluster.WorkTimes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the few nodes at which some kind of {@link Work} takes far longer than at the others, or does not advance at all. A fault that many
 * share is nobody's. It reads no clock. See journal/slow-nodes.md and journal/half-failed-nodes.md.
 */
final class SlowNodeDetector {
    /**
     * @param lateMillis a node is late from this time on, if that is also {@link #LATE_RATIO} times the median node's
     * @param lastingMillis longer than a pause, a seal or the end of an outage keeps one node behind the others
     * @param oneIn if more than one node in so many is late, the cause is shared, and moving their work would overload the rest
     */
    private record Rule(long lateMillis, long lastingMillis, int oneIn) {
        static Rule of(Work work) {
            return switch (work) {
                case ANSWERS -> new Rule(16, 3_000, 5);
                case NETWORK -> new Rule(500, 750, 3);
                case DISK -> new Rule(250, 2_000, 3);
                case STORE -> new Rule(3_000, 8_000, 3);
            };
        }

        int mostSlowAmong(Collection<String> nodeIds) {
            return Math.max(1, nodeIds.size() / oneIn);
        }
    }

    private static final int LATE_RATIO = 6;
    /**
     * How long a slow node must be prompt before it gets work again. It may be prompt only because it is idle, so
     * this doubles each time that it is found slow again.
     */
    private static final long FIRST_PROBATION_MILLIS = 15_000;

    private static final int MAX_DOUBLINGS = 6;
    private static final long FORGIVE_AFTER_MILLIS = 600_000;

    private static final class Status {
        final Map<Work, Long> lateSinceMillis = new EnumMap<>(Work.class);

        @Nullable
        Work slowAt;

        int relapses;
        long clearedAtMillis = NodeSession.NEVER;
        long doubtedAtMillis;

        void clear(long nowMillis) {
            slowAt = null;
            clearedAtMillis = nowMillis;
        }
    }

    private final Map<String, Status> statuses = new TreeMap<>();
    private boolean watching;

    /** Whether a report's times might make some node late. */
    static boolean raisesDoubt(SyncReport report) {
        WorkTimes times = report.workTimes();
        return times != null
                && (times.diskMillis() >= Rule.of(Work.DISK).lateMillis()
                        || times.networkMillis().values().stream()
                                .anyMatch(millis ->
                                        millis >= Rule.of(Work.NETWORK).lateMillis()));
    }

    /** Starts to judge a run, from the verdict that the state has on it. */
    void admit(String nodeId, @Nullable Work slowAt, long nowMillis) {
        Status status = new Status();
        status.slowAt = slowAt;
        status.doubtedAtMillis = nowMillis;
        statuses.put(nodeId, status);
    }

    void forget(String nodeId) {
        statuses.remove(nodeId);
    }

    @Nullable
    Work slowAt(String nodeId) {
        Status status = statuses.get(nodeId);
        return status == null ? null : status.slowAt;
    }

    /** Whether writes may be stalled by a node that has not been late for long enough yet. */
    boolean isWatching() {
        return watching;
    }

    /**
     * @param reports by node, its latest
     * @param runs whether a node is answering the controller right now. One that has stopped is for the failure detector
     * @param roles groups of nodes that do the same work. All of one may be late beside the idle rest, with nothing wrong in any
     * @param isOverloaded whether the load makes nodes late, so that taking one off duty would only fill the next
     */
    void judge(
            Map<String, SyncReport> reports,
            Predicate<String> runs,
            List<List<String>> roles,
            boolean isOverloaded,
            long nowMillis) {
        List<Collection<String>> groups = new ArrayList<>(roles);
        groups.add(statuses.keySet());
        Map<String, Long> answers =
                agreed(reports.values().stream().map(SyncReport::answerMicros).toList(), 1);
        Set<String> late = new HashSet<>();
        watching = false;
        for (Work work : Work.values()) {
            Map<String, Long> micros = work == Work.ANSWERS ? answers : microsOf(work, reports, runs);
            // Where all links lose packets, any of them may stall for a while.
            long leastMicros = work == Work.NETWORK && !answers.isEmpty() ? 2 * lowerMedian(answers.values()) : 0;
            Set<String> lateAtThis = new HashSet<>(lateOf(work, micros, leastMicros));
            late.addAll(lateAtThis);
            if (work == Work.ANSWERS && !areMostSaturated(statuses.keySet(), reports)) {
                // Among machines that are all full, some answer later than others by chance.
                roles.stream().filter(role -> areMostSaturated(role, reports)).forEach(lateAtThis::removeAll);
            }
            if (isOverloaded) {
                // A node whose disk, link or store has failed sooner or later has CPU to spare.
                lateAtThis.removeIf(id -> work == Work.ANSWERS || isFull(reports.get(id)));
            }
            noteLate(work, lateAtThis, groups, nowMillis);
        }
        statuses.forEach((nodeId, status) -> {
            if (late.contains(nodeId) || !answers.containsKey(nodeId)) {
                status.doubtedAtMillis = nowMillis;
            } else if (status.slowAt != null
                    && nowMillis - status.doubtedAtMillis >= FIRST_PROBATION_MILLIS << status.relapses) {
                status.clear(nowMillis);
            }
            status.lateSinceMillis.forEach((work, sinceMillis) -> {
                if (status.slowAt != null && (status.slowAt != Work.ANSWERS || work == Work.ANSWERS)) {
                    return;
                }
                if (nowMillis - sinceMillis < Rule.of(work).lastingMillis()) {
                    watching |= work == Work.NETWORK || work == Work.DISK;
                } else if (groups.stream()
                        .filter(group -> group.contains(nodeId))
                        .allMatch(group -> makePlace(work, group, reports.keySet(), late, nowMillis))) {
                    status.relapses = status.slowAt != null
                            ? status.relapses
                            : nowMillis - status.clearedAtMillis > FORGIVE_AFTER_MILLIS
                                    ? 0
                                    : Math.min(status.relapses + 1, MAX_DOUBLINGS);
                    status.slowAt = work;
                }
            });
        });
    }

    /** Whether several are, and a quarter of all. */
    static boolean areManyFull(List<String> nodeIds, Map<String, SyncReport> reports) {
        long full = nodeIds.stream().filter(id -> isFull(reports.get(id))).count();
        return full > 1 && 4 * full >= nodeIds.size();
    }

    private static boolean isFull(@Nullable SyncReport report) {
        return report != null && report.cpuPercent() > CpuLoad.SPARE_PERCENT;
    }

    private static boolean areMostSaturated(Collection<String> nodeIds, Map<String, SyncReport> reports) {
        long saturated = nodeIds.stream()
                .map(reports::get)
                .filter(report -> report != null && report.cpuPercent() >= CpuLoad.SATURATED_PERCENT)
                .count();
        return 2 * saturated > nodeIds.size();
    }

    private void noteLate(Work work, Set<String> late, List<Collection<String>> groups, long nowMillis) {
        Set<String> excused = groups.stream()
                .filter(group -> late.stream().filter(group::contains).count()
                        > Rule.of(work).mostSlowAmong(group))
                .flatMap(Collection::stream)
                .collect(Collectors.toSet());
        statuses.forEach((nodeId, status) -> {
            if (late.contains(nodeId) && !excused.contains(nodeId)) {
                status.lateSinceMillis.putIfAbsent(work, nowMillis);
            } else {
                status.lateSinceMillis.remove(work);
            }
        });
    }

    /**
     * Whether one more of the group may be slow. A node whose work does not advance comes before those that only answer late, and
     * ends the probation of one that has recovered.
     */
    private boolean makePlace(
            Work work, Collection<String> group, Set<String> running, Set<String> late, long nowMillis) {
        List<String> slow = group.stream()
                .filter(id -> running.contains(id) && slowAt(id) != null)
                .filter(id -> work == Work.ANSWERS || slowAt(id) != Work.ANSWERS)
                .toList();
        if (slow.size() < Rule.of(work).mostSlowAmong(group)) {
            return true;
        }
        for (String nodeId : slow) {
            if (work != Work.ANSWERS && !late.contains(nodeId)) {
                Objects.requireNonNull(statuses.get(nodeId)).clear(nowMillis);
                return true;
            }
        }
        return false;
    }

    /** Peers' figures need a third node to tell which end is late. A node's own need only one other to compare with. */
    private static Set<String> lateOf(Work work, Map<String, Long> micros, long leastMedianMicros) {
        if (micros.size() < (work == Work.ANSWERS || work == Work.NETWORK ? 3 : 2)) {
            return Set.of();
        }
        long limitMicros = Math.max(
                1_000 * Rule.of(work).lateMillis(),
                LATE_RATIO * Math.max(leastMedianMicros, lowerMedian(micros.values())));
        return micros.keySet().stream()
                .filter(id -> micros.getOrDefault(id, 0L) >= limitMicros)
                .collect(Collectors.toSet());
    }

    private static Map<String, Long> microsOf(Work work, Map<String, SyncReport> reports, Predicate<String> runs) {
        Map<String, Long> micros = new HashMap<>();
        List<Map<String, Integer>> links = new ArrayList<>();
        reports.forEach((nodeId, report) -> {
            WorkTimes times = report.workTimes();
            if (times != null && work == Work.NETWORK) {
                links.add(times.networkMillis());
            } else if (times != null) {
                micros.put(nodeId, 1_000L * (work == Work.DISK ? times.diskMillis() : times.storeMillis()));
            }
        });
        micros.putAll(agreed(links, 1_000));
        micros.entrySet()
                .removeIf(entry -> entry.getValue() < 0 || (work == Work.NETWORK && !runs.test(entry.getKey())));
        return micros;
    }

    /** A slow node finds all its peers late, and a bad link makes one late, so most of at least two must agree. */
    private static Map<String, Long> agreed(List<Map<String, Integer>> measurements, long unitMicros) {
        Map<String, List<Long>> byNode = new HashMap<>();
        measurements.forEach(peers -> peers.forEach((nodeId, time) ->
                byNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(time * unitMicros)));
        return byNode.entrySet().stream()
                .filter(entry -> entry.getValue().size() >= 2)
                .collect(Collectors.toMap(Map.Entry::getKey, entry -> lowerMedian(entry.getValue())));
    }

    private static long lowerMedian(Collection<Long> values) {
        return values.stream().sorted().toList().get((values.size() - 1) / 2);
    }
}
