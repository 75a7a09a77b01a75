package io.tidewater.derived.build;

import io.tidewater.core.PositionRanges;
import io.tidewater.spi.cluster.Assignment;
import java.util.BitSet;
import java.util.List;

/**
 * Which of a table's partitions this node leads, and which are in a <i>handover</i>: the few seconds after a leader has
 * moved, in which the old one saves the pieces that it has made and the new one saves none with that partition. Only the
 * work saved depends on it, since the manifest refuses whichever piece comes second. It reads no clock and is not thread-safe.
 */
final class LedPartitions {
    private final long handoverNanos;
    private final int[] epochs;
    private final BitSet led = new BitSet();
    private final BitSet givenUp = new BitSet();
    private final BitSet takenOver = new BitSet();
    private long incarnation;
    private long handoverEndsNanos;

    /** @param broken partitions whose unsaved pieces must go, since they may have had any number of other leaders */
    record Change(boolean hasGained, BitSet broken) {}

    LedPartitions(int partitionCount, long handoverNanos) {
        this.epochs = new int[partitionCount];
        this.handoverNanos = handoverNanos;
    }

    Change follow(List<Assignment> assignments, long newIncarnation, String nodeId, long nowNanos) {
        boolean hasGained = false;
        boolean wasHandingOver = isHandingOver();
        BitSet broken = new BitSet();
        for (int partition = 0; partition < epochs.length; partition++) {
            Assignment assignment = assignments.get(partition);
            boolean leads = assignment.leader().equals(nodeId);
            int step = assignment.epoch() - epochs[partition];
            boolean direct = newIncarnation == incarnation && step <= (givenUp.get(partition) ? 0 : 1);
            broken.set(partition, !direct && (led.get(partition) || givenUp.get(partition)));
            hasGained |= leads && !(direct && led.get(partition));
            givenUp.set(partition, direct && !leads && (led.get(partition) || givenUp.get(partition)));
            takenOver.set(partition, direct && leads && (!led.get(partition) || takenOver.get(partition)));
            led.set(partition, leads);
            epochs[partition] = assignment.epoch();
        }
        incarnation = newIncarnation;
        if (!wasHandingOver) {
            handoverEndsNanos = nowNanos + handoverNanos;
        }
        return new Change(hasGained, broken);
    }

    boolean leads(int partition) {
        return led.get(partition);
    }

    boolean isHandingOver() {
        return !givenUp.isEmpty() || !takenOver.isEmpty();
    }

    boolean hasGivenUpSome(PositionRanges ranges) {
        return !ranges.onlyPartitions(givenUp::get).isEmpty();
    }

    boolean hasTakenOverSome(PositionRanges ranges) {
        return !ranges.onlyPartitions(takenOver::get).isEmpty();
    }

    /** Returns whether the handover has just run out. */
    boolean endHandoverIfDue(long nowNanos) {
        if (!isHandingOver() || nowNanos - handoverEndsNanos < 0) {
            return false;
        }
        givenUp.clear();
        takenOver.clear();
        return true;
    }
}
