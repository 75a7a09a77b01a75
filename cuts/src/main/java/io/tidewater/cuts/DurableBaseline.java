package io.tidewater.cuts;

import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A table's durable boundary as the catalog once confirmed it. It lets a new leader prove {@code durable} while the store is down: any
 * later figure was fsynced on a majority of the replicas before it was given out, so the recovery has found it unless two disks have gone
 * back. A disk goes back only in a restart.
 *
 * @param runs see {@link #runsOf}. They are from before the catalog was read
 */
record DurableBaseline(Map<String, Long> runs, long[] boundary) {
    /** By node, its run, or 0 if its disk has been declared gone. */
    static Map<String, Long> runsOf(ClusterState state) {
        return state.members().values().stream()
                .collect(Collectors.toUnmodifiableMap(
                        Member::id, member -> member.state() == Member.State.GONE ? 0 : member.runId()));
    }

    /** Whether at most one node has since restarted, joined or gone. */
    boolean holdsWith(Map<String, Long> current) {
        long otherRuns = current.entrySet().stream()
                .filter(run -> !run.getValue().equals(runs.get(run.getKey())))
                .count();
        long removed = runs.keySet().stream()
                .filter(nodeId -> !current.containsKey(nodeId))
                .count();
        return otherRuns + removed <= 1;
    }
}
