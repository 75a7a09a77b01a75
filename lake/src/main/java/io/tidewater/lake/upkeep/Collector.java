package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.task.Loop;
import io.tidewater.lake.task.Tasks;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;

/**
 * Deletes one table's garbage. Its list is only in memory: after a change of committer, the {@link Sweeper} refills it.
 */
final class Collector implements AutoCloseable {
    private static final int KEYS_PER_DELETE = 1_000;

    private final CommitterTerm duty;
    private final Garbage garbage;
    private final PinSurvey pins;
    private final LongAdder deleted;
    private final Loop loop;

    Collector(CommitterTerm duty, Garbage garbage) {
        this.duty = duty;
        this.garbage = garbage;
        this.pins = new PinSurvey(duty.tableId(), duty.node().peers(), duty.cluster(), duty.settings());
        this.deleted = duty.node().metrics().counter("lake_deleted_objects_total", "Objects deleted as garbage");
        this.loop = new Loop("Collecting the garbage of table " + duty.tableId());
        loop.start(duty.tasks(), duty.pinned(this::round));
    }

    private long round(KnownVersion current) {
        Garbage.Horizon horizon = garbage.observe(current.root(), Tasks.nowMillis());
        if (!garbage.deletable(horizon, List.of()).isEmpty()) {
            // A committer that is cut off from the controller may not know all the nodes that have to be asked.
            duty.committer().confirmStanding();
            List<String> keys = garbage.deletable(horizon, pins.ask(horizon.version(), current.version()));
            keys.stream().gather(Gatherers.windowFixed(KEYS_PER_DELETE)).forEach(some -> {
                duty.backgroundStore().delete(some, Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS));
                garbage.deleted(some);
                deleted.add(some.size());
            });
        }
        return Math.clamp(duty.settings().graceMillis() / 10, 50, 5_000);
    }

    @Override
    public void close() {
        loop.close();
    }
}
