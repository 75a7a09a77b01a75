package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.commit.VersionRetention;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.format.SideFile;
import io.tidewater.lake.format.StateCodec;
import io.tidewater.lake.format.StateMerger;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.task.Task;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Keeps a table's chain of state files short, and its long-lived snapshots fresh. */
final class Checkpointer implements AutoCloseable {
    private static final long ROUND_GAP_MILLIS = 200;
    private static final int CHECKS_PER_RETENTION = 64;
    private static final int MAX_DELTAS = 64;
    private static final long MAX_DELTA_BYTES = 16 << 20;
    private static final long MAX_FOLDED_HEAP_BYTES = 24 << 20;
    private static final long SLICE_HEAP_BYTES = 16 << 20;

    private final CommitterTerm duty;
    private final Task task;

    Checkpointer(CommitterTerm duty) {
        this.duty = duty;
        this.task = duty.task("Writing checkpoints", duty.pinned(this::round)).atMostEvery(ROUND_GAP_MILLIS);
        task.wake();
    }

    void onVersion() {
        task.wake();
    }

    private long round(KnownVersion version) {
        Root root = version.root();
        if (isDue(root.stateFiles())) {
            duty.committer().commit(fold(root));
            return 0;
        }
        long retentionMillis = duty.settings().snapshotRetentionMillis();
        long ownMillis = System.currentTimeMillis();
        if (VersionRetention.isDue(new TableUpdate.RotateSnapshots(ownMillis, ownMillis), root, retentionMillis)) {
            ClusterClock.rotation(duty.node().peers(), duty.cluster())
                    .filter(rotation -> VersionRetention.isDue(rotation, root, retentionMillis))
                    .ifPresent(duty.committer()::commit);
        }
        return Math.max(1_000, retentionMillis / CHECKS_PER_RETENTION);
    }

    /** A recovery reads the whole chain, so what follows the checkpoint may be neither long nor large. */
    private static boolean isDue(List<Root.StateFile> chain) {
        List<Root.StateFile> deltas = chain.subList(countSlices(chain), chain.size());
        return deltas.size() >= MAX_DELTAS
                || deltas.stream().mapToLong(Root.StateFile::sizeBytes).sum() > MAX_DELTA_BYTES;
    }

    private static int countSlices(List<Root.StateFile> chain) {
        return (int) chain.stream()
                .takeWhile(file -> ObjectKeys.isCheckpoint(file.key()))
                .count();
    }

    /** A checkpoint of many slices is rewritten only when enough has changed. Until then the deltas become one. */
    private TableUpdate.Fold fold(Root root) {
        TableStore store = new TableStore(duty.backgroundStore());
        List<Root.StateFile> chain = root.stateFiles();
        int slices = countSlices(chain);
        int end = slices;
        StateMerger folder = new StateMerger();
        Iterator<List<PartitionState>> deltas =
                store.states(chain.subList(slices, chain.size()), CommitterTerm.STORE_TIMEOUT_MILLIS);
        for (; folder.heapBytes() < MAX_FOLDED_HEAP_BYTES && deltas.hasNext(); end++) {
            folder.add(deltas.next());
        }
        if (slices > 1 && folder.heapBytes() < SLICE_HEAP_BYTES / 2) {
            String key = ObjectKeys.foldedDeltas(
                    duty.tableId(), root.version(), ThreadLocalRandom.current().nextLong());
            return new TableUpdate.Fold(chain.subList(slices, end), List.of(put(key, folder.deltas())));
        }
        List<Root.StateFile> written = new ArrayList<>();
        folder.mergeInto(
                store.states(chain.subList(0, slices), CommitterTerm.STORE_TIMEOUT_MILLIS),
                SLICE_HEAP_BYTES,
                slice -> written.add(put(
                        ObjectKeys.checkpoint(
                                duty.tableId(),
                                root.version(),
                                ThreadLocalRandom.current().nextLong()),
                        slice)));
        return new TableUpdate.Fold(chain.subList(0, end), written);
    }

    private Root.StateFile put(String key, List<PartitionState> states) {
        byte[] bytes = SideFile.STATE.wrap(List.of(StateCodec.encode(states)));
        duty.backgroundStore().put(key, bytes, Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS));
        return new Root.StateFile(key, bytes.length);
    }

    @Override
    public void close() {
        task.close();
    }
}
