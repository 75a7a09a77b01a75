package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.core.schema.Column;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.catalog.PinnedVersion;
import io.tidewater.lake.commit.EditFences;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.FileBounds;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.table.StagingTables;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Task;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes one table's {@link FloorStep}s. It has a task of its own, since a step waits for a lease while a node is down. */
final class FloorKeeper implements AutoCloseable {
    private static final long POLL_MILLIS = 50;
    private static final long RETRY_MILLIS = 500;

    /** A short retention takes a step every quarter of its length, and must not fall behind. */
    private static final int GRACES_PER_RETENTION = 8;

    /** The time that followers have to read a proposal's rows before this step. */
    private record Grace(long basis, FloorStep step, Deadline end) {}

    private final CommitterTerm duty;
    private final Task task;
    private @Nullable Grace grace;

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
            case ANNOUNCE, CONFIRM, ENFORCE, WITHDRAW -> {
                if (step == FloorStep.ANNOUNCE && !hasHadGrace(root, step)) {
                    return POLL_MILLIS;
                }
                if (root.table().primaryKey() != null && !prepareWithKey(step, root.table(), deadline)) {
                    return RETRY_MILLIS;
                }
                if (step == FloorStep.ENFORCE
                        && root.table().primaryKey() == null
                        && root.table().isEdited()) {
                    // An edit from before the floor was due must not show its copies only after a read has shown the
                    // rows as gone.
                    var _ = deadline.await(duty.cuts().copy()).editCommits().settle(duty.tableId(), deadline);
                }
                deadline.await(duty.cluster().alterTable(step.appliedTo(placement.definition()), deadline));
            }
        }
        return POLL_MILLIS;
    }

    /** Returns whether the step can be taken. Reads cost more while a floor is due, so none is announced that could not be extended now. */
    private boolean prepareWithKey(FloorStep step, TableDefinition table, Deadline deadline) {
        return switch (step) {
            case ANNOUNCE -> makeAllDurable(table, deadline);
            case ENFORCE -> {
                if (!duty.cluster().isFloorWaived(table) && makeAllDurable(table, deadline)) {
                    yield haveLateRowsHadGrace(deadline) && extend(deadline);
                }
                // While it stays due, the partitions that do answer refuse expired rows.
                duty.committer().commit(new TableUpdate.DropFloor());
                yield false;
            }
            default -> true;
        };
    }

    /** The first call for a proposal and a step begins the wait. */
    private boolean hasHadGrace(Root root, FloorStep step) {
        long basis = Objects.requireNonNull(root.proposal()).basis();
        if (grace == null || grace.basis != basis || grace.step != step) {
            long millis = Math.min(
                    duty.settings().retentionGraceMillis(), root.table().retentionMillis() / GRACES_PER_RETENTION);
            grace = new Grace(basis, step, Deadline.afterMillis(millis));
        }
        return grace.end.hasPassed();
    }

    /** Extending a floor adds the rows of its times that have come since it was proposed. Seldom are there any. */
    private boolean haveLateRowsHadGrace(Deadline deadline) {
        try (PinnedVersion current = duty.catalog().pinCurrent(duty.tableId(), deadline)) {
            Root root = current.root();
            Root.Proposal proposal = root.proposal();
            if (proposal == null) {
                return false;
            }
            Column time = root.table().timeColumn().orElseThrow();
            try (Stream<DataFile> later = current.files(List.of(), proposal.through(), deadline)) {
                return later.noneMatch(file -> FileBounds.times(file, time).lower() < proposal.micros())
                        || hasHadGrace(root, FloorStep.ENFORCE);
            }
        }
    }

    /** False if some leader cannot tell the end of its log, or if CREATE TABLE AS is still filling the table. */
    private boolean makeAllDurable(TableDefinition table, Deadline deadline) {
        return !StagingTables.isStaging(table)
                && deadline.await(deadline.await(duty.cuts().copy()).makeAllDurable(table.id(), deadline));
    }

    /** False if that has dropped the floor, or a pending edit must come first. As for a proposal, the clocks are read after the version was chosen. */
    private boolean extend(Deadline deadline) {
        Root root = currentRoot(deadline);
        Root.Proposal due = root.proposal();
        if (due != null && EditFences.haveRowsBefore(root.editsOrNone().pendingFiles(), root.table(), due.micros())) {
            return false;
        }
        long target = Retention.targetMicros(
                root, ClusterClock.agreedMillis(duty.node().peers(), duty.cluster()));
        duty.committer()
                .commit(new TableUpdate.ExtendFloor(
                        new Retention(root, root.table().timeColumn().orElseThrow(), target).newFloor()));
        Root.Proposal extended = currentRoot(deadline).proposal();
        return extended != null && extended.basis() >= root.version();
    }

    private Root currentRoot(Deadline deadline) {
        try (PinnedVersion current = duty.catalog().pinCurrent(duty.tableId(), deadline)) {
            return current.root();
        }
    }

    @Override
    public void close() {
        task.close();
    }
}
