package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.commit.Change;
import io.tidewater.lake.commit.History;
import io.tidewater.lake.format.Keys;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.format.SideFile;
import io.tidewater.lake.format.StateCodec;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.task.Task;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Keeps a table's chain of state files short, and its long-lived snapshots fresh. */
final class Checkpointer implements AutoCloseable {
    private static final long ROUND_MILLIS = 1_000;
    private static final int MAX_DELTAS = 64;
    private static final long MAX_DELTA_BYTES = 16 << 20;

    private final CommitterTerm duty;
    private final Task task;

    Checkpointer(CommitterTerm duty) {
        this.duty = duty;
        this.task = duty.task("Writing checkpoints", duty.pinned(this::round));
        task.wake();
    }

    private long round(KnownVersion version) {
        Root root = version.root();
        if (isDue(root.stateFiles())) {
            Deadline deadline = Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS);
            ObjectStore store = duty.backgroundStore();
            byte[] bytes = SideFile.STATE.wrap(List.of(StateCodec.encode(new TableStore(store).state(root, deadline))));
            String key = Keys.checkpoint(
                    duty.tableId(), root.version(), ThreadLocalRandom.current().nextLong());
            store.put(key, bytes, deadline);
            duty.committer().commit(new Change.Fold(root.stateFiles(), new Root.StateFile(key, bytes.length)));
            return 0;
        }
        if (History.isRotationDue(
                root, System.currentTimeMillis(), duty.settings().snapshotRetentionMillis())) {
            duty.committer().commit(new Change.RotateSnapshots());
        }
        return ROUND_MILLIS;
    }

    /** A recovery reads the whole chain, so it may be neither long nor much larger than the state itself. */
    private static boolean isDue(List<Root.StateFile> chain) {
        long deltaBytes =
                chain.stream().skip(1).mapToLong(Root.StateFile::sizeBytes).sum();
        return chain.size() > MAX_DELTAS
                || (deltaBytes > MAX_DELTA_BYTES
                        && deltaBytes > 2 * chain.getFirst().sizeBytes());
    }

    @Override
    public void close() {
        task.close();
    }
}
