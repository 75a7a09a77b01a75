package io.tidewater.derived.build;

import io.tidewater.core.Position;
import io.tidewater.spi.cluster.Assignment;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Which of a table's partitions this node leads, and whom it took them over from. It is not thread-safe. */
final class LedPartitions {
    private final String self;
    private final int[] epochs;
    private final String[] leaders;

    /** The change of the controller's that began each epoch with unsaved rows. */
    private final Map<Epoch, Long> moves = new HashMap<>();

    /** By partition, the nodes that have led it since its saved rows end, each with an epoch that is not before its last. */
    private final Map<Integer, Map<String, Integer>> formerLeaders = new HashMap<>();

    /**
     * By partition, the nodes that have yet to be asked what they hold: its former leaders and, since this node may have
     * missed some, its other replicas.
     */
    private final Map<Integer, Set<String>> unasked = new HashMap<>();

    private long era;
    private long changes;

    private record Epoch(int partition, int number) {}

    LedPartitions(int partitionCount, String self) {
        this.self = self;
        this.epochs = new int[partitionCount];
        this.leaders = new String[partitionCount];
        forget();
    }

    /** After a restore, nobody holds anything. */
    void forget() {
        Arrays.fill(epochs, -1);
        Arrays.fill(leaders, "");
        unasked.clear();
        moves.clear();
        formerLeaders.clear();
    }

    void follow(List<Assignment> assignments) {
        changes++;
        for (int partition = 0; partition < epochs.length; partition++) {
            Assignment assignment = assignments.get(partition);
            follow(partition, assignment.epoch(), assignment.leader());
            Set<String> nodes = unasked.get(partition);
            if (nodes != null) {
                nodes.addAll(assignment.replicas());
                nodes.remove(self);
            }
        }
    }

    /** The group of a gap that ends at this position, and may wait for another piece. */
    GapGroup groupOf(int partition, long end) {
        Long move = moves.get(new Epoch(partition, Position.epoch(end)));
        return move == null ? new GapGroup(0, Position.epoch(end)) : new GapGroup(move, 0);
    }

    void onSaved(long[] boundary) {
        moves.keySet().removeIf(epoch -> epoch.number() <= Position.epoch(boundary[epoch.partition()]));
        formerLeaders.forEach(
                (partition, nodes) -> nodes.values().removeIf(epoch -> epoch < Position.epoch(boundary[partition])));
        formerLeaders.values().removeIf(Map::isEmpty);
    }

    /** Takes a partition's leader and epoch from the controller, or from a new leader that has heard it first. */
    void follow(int partition, int epoch, String leader) {
        if (epoch < epochs[partition] || (epoch == epochs[partition] && leader.equals(leaders[partition]))) {
            return;
        }
        boolean led = leads(partition);
        boolean isMove = epochs[partition] >= 0;
        String former = leaders[partition];
        if (!former.isEmpty() && !former.equals(leader) && !led) {
            formerLeaders.computeIfAbsent(partition, _ -> new HashMap<>()).put(former, epoch - 1);
        }
        epochs[partition] = epoch;
        leaders[partition] = leader;
        if (isMove) {
            moves.put(new Epoch(partition, epoch), changes);
        }
        if (led || leads(partition)) {
            era++;
        }
        if (!leads(partition)) {
            unasked.remove(partition);
        } else if (!led && formerLeaders.containsKey(partition)) {
            unasked.put(partition, new HashSet<>(formerLeadersOf(partition)));
        }
    }

    /** Those that may hold unsaved pieces of it, other than this node. */
    Set<String> formerLeadersOf(int partition) {
        return formerLeaders.getOrDefault(partition, Map.of()).keySet();
    }

    boolean leads(int partition) {
        return leaders[partition].equals(self);
    }

    /** Empty if it has none. */
    String leader(int partition) {
        return leaders[partition];
    }

    int epoch(int partition) {
        return epochs[partition];
    }

    /** See {@link UnsavedChain.Series}. */
    long era() {
        return era;
    }

    Map<Integer, Set<String>> unasked() {
        return Collections.unmodifiableMap(unasked);
    }

    void asked(int partition, int epoch) {
        if (epoch == epochs[partition]) {
            unasked.remove(partition);
        }
    }
}
