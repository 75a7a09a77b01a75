package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.commit.ReaderLeaseStore;
import io.tidewater.lake.format.ReaderLeases;
import io.tidewater.spi.objects.FailedDeletes;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;

/**
 * Deletes the objects that one table no longer needs, once no reader can be using them. Its list is only in memory:
 * after a change of committer, the {@link OrphanFileSweeper} refills it.
 */
final class GarbageCollector implements AutoCloseable {
    private static final int KEYS_PER_DELETE = 1_000;

    /** A deletion takes three requests however few its keys, so a trickle's garbage waits for this many: some five commits' worth. */
    private static final int MIN_TRICKLE_KEYS = 40;

    private final CommitterTerm duty;
    private final Garbage garbage;
    private final PinPoller pins;
    private final LongAdder deleted;
    private final ReaderLeaseStore leaseStore;
    private final Task task;

    /** As they were last read. Owned by the task. */
    private ReaderLeases leases = ReaderLeases.NONE;

    GarbageCollector(CommitterTerm duty, Garbage garbage) {
        this.duty = duty;
        this.garbage = garbage;
        this.pins = new PinPoller(duty.tableId(), duty.node().peers(), duty.cluster(), duty.settings());
        this.deleted = duty.node().metrics().counter("lake_deleted_objects_total", "Objects deleted as garbage");
        this.leaseStore =
                new ReaderLeaseStore(duty.backgroundStore(), duty.settings().snapshotRetentionMillis());
        this.task = duty.task("Deleting garbage", duty.pinned(this::round));
        task.wake();
    }

    private long round(KnownVersion current) {
        Garbage.Horizon horizon = garbage.observe(current.root(), Threads.nowMillis());
        Erasures erasures = current.root().table().erasures();
        long retentionMillis = duty.settings().snapshotRetentionMillis();
        boolean isErasing = erasures.scrubbed() < erasures.removed();
        // This node's clock only says when to ask the others.
        if (garbage.deletable(horizon, versionsOf(leases.running(System.currentTimeMillis(), retentionMillis)))
                        .size()
                >= (duty.committer().isTrickling() && !isErasing ? MIN_TRICKLE_KEYS : 1)) {
            List<Garbage.Versions> inUse = new ArrayList<>(pins.ask(horizon.version(), current.version()));
            // In this order, since a node gives up its pin once it has stored the reader lease.
            leases = leaseStore.leases(duty.tableId(), Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS));
            inUse.addAll(versionsOf(
                    ClusterClock.running(leases, retentionMillis, duty.node().peers(), duty.cluster())));
            List<String> keys = garbage.deletable(horizon, inUse);
            FailedDeletes undeleted = keys.stream()
                    .gather(Gatherers.windowFixed(KEYS_PER_DELETE))
                    .map(this::delete)
                    .reduce(FailedDeletes.NONE, FailedDeletes::plus);
            undeleted.requireNone();
        }
        return Math.clamp(duty.settings().graceMillis() / 10, 50, 5_000);
    }

    private FailedDeletes delete(List<String> keys) {
        // The store may have gone back, and a deposed committer may not have known all the nodes to ask.
        duty.committer().confirmNotFenced();
        FailedDeletes undeleted =
                duty.backgroundStore().delete(keys, Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS));
        List<String> removed = undeleted.removedOf(keys);
        garbage.deleted(removed);
        deleted.add(removed.size());
        return undeleted;
    }

    private static List<Garbage.Versions> versionsOf(List<ReaderLeases.Lease> running) {
        return running.stream()
                .map(lease -> new Garbage.Versions(lease.first(), lease.last()))
                .toList();
    }

    @Override
    public void close() {
        task.close();
    }
}
