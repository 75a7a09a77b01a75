package io.tidewater.control.protocol;

import io.tidewater.control.plan.LeaderLoad;
import io.tidewater.control.plan.NodeUtilization;
import io.tidewater.core.PartitionId;
import io.tidewater.core.Since;
import io.tidewater.spi.cluster.WorkTimes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's answer to the controller's heartbeat. It holds all that the node has to say, so a lost report or a new
 * leader costs nothing.
 *
 * @param version of the node's copy of the state
 * @param askedAtMillis the node's clock. Each report asks for a lease from then, and only the node reads the figure
 * @param leaseShort whether its lease is overdue, and should not wait for the next round of renewals
 * @param applying whether it is still fetching or applying news, and so needs none
 * @param impaired whether it cannot do a leader's work, as with a full disk
 * @param cold whether it is still warming up
 * @param prepared whether it has heard that it is to prepare for duty, and has done so
 * @param cpuPercent how busy its machine is
 * @param answerMicros how long a few of its peers have lately taken to answer it
 * @param suspects its replica peers that are silent
 * @param awaited the nodes that are down, and without which its recoveries cannot go on
 * @param started epochs whose start records are on a quorum of their new replica sets
 * @param exhausted epochs that it cannot go on with
 * @param load a new measurement, sent once; if it is lost, the next one serves as well
 */
public record SyncReport(
        long runId,
        long version,
        long askedAtMillis,
        long memoryBytes,
        boolean leaseShort,
        boolean applying,
        boolean caughtUp,
        boolean leaving,
        boolean impaired,

        boolean cold,
        boolean prepared,
        int cpuPercent,
        NodeUtilization usage,
        Map<String, Integer> answerMicros,
        List<String> suspects,
        List<String> awaited,
        List<Epochs> started,
        List<Epochs> exhausted,
        @Nullable LeaderLoad load,
        @Since(7) @Nullable WorkTimes workTimes) {
    /** Partitions of one table that are at one epoch. */
    public record Epochs(long tableId, int epoch, List<Integer> partitions) {
        public static List<Epochs> group(Map<PartitionId, Integer> epochs) {
            record Key(long tableId, int epoch) {}
            Map<Key, List<Integer>> partitions = new LinkedHashMap<>();
            epochs.forEach((id, epoch) -> partitions
                    .computeIfAbsent(new Key(id.tableId(), epoch), _ -> new ArrayList<>())
                    .add(id.partition()));
            return partitions.entrySet().stream()
                    .map(entry ->
                            new Epochs(entry.getKey().tableId(), entry.getKey().epoch(), entry.getValue()))
                    .toList();
        }
    }
}
