package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.commit.Lender;
import io.tidewater.lake.format.Loans;
import io.tidewater.spi.objects.Undeleted;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;

/**
 * Deletes one table's garbage. Its list is only in memory: after a change of committer, the {@link Sweeper} refills it.
 */
final class Collector implements AutoCloseable {
    private static final int KEYS_PER_DELETE = 1_000;

    /** A deletion takes three requests however few its keys, so a trickle's garbage waits for this many: some five commits' worth. */
    private static final int MIN_TRICKLE_KEYS = 40;

    private final CommitterTerm duty;
    private final Garbage garbage;
    private final PinSurvey pins;
    private final LongAdder deleted;
    private final Lender lender;
    private final Task task;

    /** As they were last read. Owned by the task. */
    private Loans loans = Loans.NONE;

    Collector(CommitterTerm duty, Garbage garbage) {
        this.duty = duty;
        this.garbage = garbage;
        this.pins = new PinSurvey(duty.tableId(), duty.node().peers(), duty.cluster(), duty.settings());
        this.deleted = duty.node().metrics().counter("lake_deleted_objects_total", "Objects deleted as garbage");
        this.lender = new Lender(duty.backgroundStore(), duty.settings().snapshotRetentionMillis());
        this.task = duty.task("Deleting garbage", duty.pinned(this::round));
        task.wake();
    }

    private long round(KnownVersion current) {
        Garbage.Horizon horizon = garbage.observe(current.root(), Threads.nowMillis());
        Erasures erasures = current.root().table().erasures();
        boolean isErasing = erasures.scrubbed() < erasures.removed();
        if (garbage.deletable(horizon, lent()).size()
                >= (duty.committer().isTrickling() && !isErasing ? MIN_TRICKLE_KEYS : 1)) {
            List<Garbage.Versions> inUse = new ArrayList<>(pins.ask(horizon.version(), current.version()));
            // In this order, since a node gives up its pin once it has stored the loan.
            loans = lender.loans(duty.tableId(), Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS));
            inUse.addAll(lent());
            List<String> keys = garbage.deletable(horizon, inUse);
            Undeleted undeleted = keys.stream()
                    .gather(Gatherers.windowFixed(KEYS_PER_DELETE))
                    .map(this::delete)
                    .reduce(Undeleted.NONE, Undeleted::plus);
            undeleted.requireNone();
        }
        return Math.clamp(duty.settings().graceMillis() / 10, 50, 5_000);
    }

    private Undeleted delete(List<String> keys) {
        // The store may have gone back, and a deposed committer may not have known all the nodes to ask.
        duty.committer().confirmStanding();
        Undeleted undeleted =
                duty.backgroundStore().delete(keys, Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS));
        List<String> removed = undeleted.removedOf(keys);
        garbage.deleted(removed);
        deleted.add(removed.size());
        return undeleted;
    }

    private List<Garbage.Versions> lent() {
        return loans.running(System.currentTimeMillis(), duty.settings().snapshotRetentionMillis()).stream()
                .map(loan -> new Garbage.Versions(loan.first(), loan.last()))
                .toList();
    }

    @Override
    public void close() {
        task.close();
    }
}
