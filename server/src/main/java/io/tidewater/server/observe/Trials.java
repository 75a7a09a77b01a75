package io.tidewater.server.observe;

import io.tidewater.control.ControlPart;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.WorkTimes;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.ObjectStore;
import java.util.concurrent.Executor;

/**
 * Tries a small piece of each kind of this node's work, and reports the times. The controller compares all nodes' times, and takes the
 * duties from one that falls far behind. See journal/half-failed-nodes.md.
 */
public final class Trials implements AutoCloseable {
    /** The feature level from which they are reported. */
    static final int LEVEL = 7;

    private static final long REPORT_MILLIS = 200;

    private final DiskTrial disk;

    public Trials(NodeContext node, Cluster cluster, ObjectStore objects, Executor timer, ControlPart control) {
        PeerLatencies peers = PeerLatencies.start(node, cluster, timer, control::reportAnswerTimes);
        StoreTrial store = new StoreTrial(node, cluster, objects);
        disk = new DiskTrial(node.directory());
        node.metrics().gauge("disk_trial_millis", "The time of a small write and sync", disk::millis);
        node.metrics()
                .gauge(
                        "store_trial_millis",
                        "The time of a small write and read in the store, or -1 if nothing has called for one",
                        store::millis);
        node.background().repeat("Trying the store", timer, StoreTrial.PERIOD_MILLIS, () -> {
            if (cluster.featureLevel() >= LEVEL) {
                store.step();
            }
        });
        node.background()
                .repeat(
                        "Reporting the trials",
                        timer,
                        REPORT_MILLIS,
                        () -> control.reportWorkTimes(
                                new WorkTimes(peers.pendingMillis(), disk.millis(), store.millis())));
    }

    @Override
    public void close() {
        disk.close();
    }
}
