package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.task.Task;

/** Takes one table's {@link FloorStep}s. It has a task of its own, since a step waits for a lease while a node is down. */
final class FloorKeeper implements AutoCloseable {
    private static final long POLL_MILLIS = 50;

    private final CommitterTerm duty;
    private final Task task;

    FloorKeeper(CommitterTerm duty) {
        this.duty = duty;
        this.task = duty.task("Putting a retention floor in force", this::step);
        task.wake();
    }

    void onVersion() {
        task.wake();
    }

    private long step() {
        KnownVersion known = duty.catalog().newest(duty.tableId());
        TablePlacement placement = duty.cluster().state().tables().get(duty.tableId());
        if (known == null || placement == null) {
            return Task.SLEEP;
        }
        Root root = known.root();
        FloorStep step = FloorStep.next(root, placement.definition());
        Deadline deadline = Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS);
        switch (step) {
            case NONE -> {
                return Task.SLEEP;
            }
            case WAIT -> {}
            case ADOPT ->
                duty.committer().commit(new TableUpdate.AdoptFloor(root.table().floorCount()));
            case ANNOUNCE, ENFORCE, WITHDRAW ->
                deadline.await(duty.cluster().alterTable(step.appliedTo(placement.definition()), deadline));
        }
        return POLL_MILLIS;
    }

    @Override
    public void close() {
        task.close();
    }
}
