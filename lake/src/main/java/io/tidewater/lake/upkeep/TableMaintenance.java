package io.tidewater.lake.upkeep;

import io.tidewater.lake.catalog.KnownVersion;
import io.tidewater.lake.commit.EditTurns;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.task.Threads;
import java.util.function.Supplier;

/** Runs the maintenance that a table's committer directs: compaction, retention, checkpoints and garbage collection. */
public final class TableMaintenance implements AutoCloseable {
    private final CommitterTerm duty;
    private final Garbage garbage;
    private final EditTurns positionTurns = new EditTurns(this::newestVersion);
    private final EditTurns commitTurns = new EditTurns(this::newestVersion);
    private final Compactor compactor;
    private final FloorKeeper floors;
    private final Checkpointer checkpointer;
    private final GarbageCollector collector;
    private final OrphanFileSweeper sweeper;
    private final KeyDirectoryKeeper directories;

    /** The committer adds what its commits retire to {@code garbage}. */
    public TableMaintenance(CommitterTerm duty, Garbage garbage) {
        this.duty = duty;
        this.garbage = garbage;
        this.compactor = new Compactor(duty);
        this.floors = new FloorKeeper(duty);
        this.directories = new KeyDirectoryKeeper(duty);
        this.checkpointer = new Checkpointer(duty);
        this.collector = new GarbageCollector(duty, garbage);
        this.sweeper = new OrphanFileSweeper(duty, garbage, this::oldestRunningBasis);
    }

    private long newestVersion() {
        KnownVersion newest = duty.catalog().newest(duty.tableId());
        return newest == null ? 0 : newest.version();
    }

    private long oldestRunningBasis() {
        long nowMillis = Threads.nowMillis();
        return Math.min(
                compactor.oldestBasis(),
                Math.min(positionTurns.oldestBasis(nowMillis), commitTurns.oldestBasis(nowMillis)));
    }

    public EditTurns editTurns(EditStore.Queue queue) {
        return queue == EditStore.Queue.POSITIONS ? positionTurns : commitTurns;
    }

    public void onVersion() {
        compactor.onVersion();
        floors.onVersion();
        checkpointer.onVersion();
        directories.onVersion();
    }

    public ReadSamples readSamples() {
        return compactor.readSamples();
    }

    public long compactionDebtBytes() {
        return compactor.debtBytes();
    }

    /** See {@link ErasedFiles#rewritten}. */
    public int rewrittenErasure() {
        return compactor.rewrittenErasure();
    }

    /** See {@link ErasedFiles#doubt}. */
    public void repeatRewrite() {
        compactor.repeatRewrite();
    }

    /** See {@link StoreScrub}. */
    public Supplier<String> newScrub() {
        return new StoreScrub(duty, garbage, directories, this::oldestRunningBasis);
    }

    public int garbageObjects() {
        return garbage.size();
    }

    @Override
    public void close() {
        compactor.close();
        floors.close();
        checkpointer.close();
        collector.close();
        sweeper.close();
        directories.close();
    }
}
