package io.tidewater.derived.build;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** Which of a table's partitions this node leads, and whom it took them over from. It is not thread-safe. */
final class LedPartitions {
    private final String self;
    private final int[] epochs;
    private final String[] leaders;

    /** By partition, the former leaders that have yet to be asked what they hold. */
    private final Map<Integer, String> unasked = new HashMap<>();

    private long era;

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
    }

    /** Takes news from the controller, or from a new leader that has heard it first. */
    void follow(int partition, int epoch, String leader) {
        if (epoch < epochs[partition] || (epoch == epochs[partition] && leader.equals(leaders[partition]))) {
            return;
        }
        boolean led = leads(partition);
        String former = leaders[partition];
        epochs[partition] = epoch;
        leaders[partition] = leader;
        if (led || leads(partition)) {
            era++;
        }
        if (!leads(partition)) {
            unasked.remove(partition);
        } else if (!led && !former.isEmpty()) {
            unasked.put(partition, former);
        }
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

    /** See {@link Chain.Series}. */
    long era() {
        return era;
    }

    Map<Integer, String> unasked() {
        return Collections.unmodifiableMap(unasked);
    }

    void asked(int partition, int epoch) {
        if (epoch == epochs[partition]) {
            unasked.remove(partition);
        }
    }
}
