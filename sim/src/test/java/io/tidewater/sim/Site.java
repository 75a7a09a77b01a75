package io.tidewater.sim;

import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.ControllerMetadata;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.control.store.PendingIncarnation;
import io.tidewater.control.store.RecordCheck;
import io.tidewater.control.store.RecordKeeper;
import io.tidewater.core.Build;
import io.tidewater.core.Deadline;
import io.tidewater.core.Position;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.catalog.CatalogIncarnation;
import io.tidewater.lake.catalog.NodeCatalog;
import io.tidewater.lake.commit.StoredTables;
import io.tidewater.lake.commit.TableWriter;
import io.tidewater.lake.testing.FakeCluster;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.Tables;
import io.tidewater.log.sim.Promises.Invariant;
import io.tidewater.log.sim.Scheduler;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.DefinitionsLease;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.DurableTables;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * One cluster of a {@link RestoreSimulation}: its voters, reduced to a state and a production {@link RecordKeeper}, and one
 * other node, which commits through a production {@link NodeCatalog} and waits for its boundary.
 */
final class Site implements RecordKeeper.Leader, PendingIncarnation.Voters {
    static final TableDefinition TABLE = Tables.readings(1);
    /** A controller that has been without trouble for this long has had time to erase any claim. */
    private static final long LIVE_AFTER_MILLIS = 12_000;

    final Map<String, String> voters;
    final Map<String, String> places;

    /** Of the rows that it has called durable. */
    final List<Long> positions = new ArrayList<>();

    private final Scheduler scheduler;
    private final SharedStore store;
    private final NodeCatalog catalog;
    private final DurableTables tables;

    private ControlState state = ControlState.EMPTY;
    private final PendingIncarnation pendingIncarnation;
    private RecordKeeper keeper;
    private long stepAtMillis;
    private boolean suspended;
    private boolean evicted;
    private boolean overruled;
    private boolean wasOverruled;
    private long troubleUntilMillis;
    private long cutUntilMillis;
    private long pausedUntilMillis;
    private long checkedLeaseUntilMillis;
    private int epoch;

    Site(
            Scheduler scheduler,
            SharedStore store,
            Threads threads,
            Map<String, String> voters,
            Map<String, String> places) {
        this.places = places;
        this.scheduler = scheduler;
        this.store = store;
        this.voters = voters;
        catalog = LoneTable.newCatalog(store, threads, new CatalogIncarnation(this::incarnation, _ -> {}));
        NodeContext node =
                new NodeContext("n4", 1, Path.of(""), 1, 1L << 30, new Settings(Map.of()), new Metrics(), null);
        tables = new StoredTables(new FakeCluster(), node, catalog, Tables.settings(), () -> {});
        pendingIncarnation = new PendingIncarnation(scheduler::now);
        keeper = newKeeper();
        scheduler.every(20, 100, this::stepKeeper);
        scheduler.every(500, 1_500, this::renewLease);
        scheduler.every(1_000, 6_000, this::write);
    }

    static Instant wallClock(Scheduler scheduler) {
        return Instant.parse("2027-01-01T00:00:00Z").plusMillis(scheduler.now());
    }

    /** How many rows the table has in the store. */
    long storedRows() {
        return tables.durableEnds(TABLE.id(), soon()).getFirst().recordNumber();
    }

    long incarnation() {
        return state.incarnation();
    }

    boolean hasDurableRows() {
        return !positions.isEmpty();
    }

    boolean isLive() {
        return keeper != null && scheduler.now() > troubleUntilMillis + LIVE_AFTER_MILLIS;
    }

    /** Nothing can stop a controller that is kept from reading the record, so its leases do not count. */
    boolean holdsCheckedLease() {
        return scheduler.now() < checkedLeaseUntilMillis;
    }

    boolean wasOverruled() {
        return wasOverruled;
    }

    void loseVoters() {
        keeper = null;
    }

    void electLeader() {
        keeper = keeper == null ? null : newKeeper();
    }

    void overrule() {
        overruled = suspended;
        wasOverruled |= overruled;
    }

    void pauseNode(long millis) {
        pausedUntilMillis = scheduler.now() + millis;
    }

    void cutFromStore(long millis) {
        cutUntilMillis = scheduler.now() + millis;
        troubleUntilMillis = Math.max(troubleUntilMillis, cutUntilMillis);
    }

    void noteTrouble() {
        troubleUntilMillis = Math.max(troubleUntilMillis, scheduler.now());
    }

    @Override
    public ControlState state() {
        return state;
    }

    @Override
    public ControlState confirm() {
        return state;
    }

    @Override
    public boolean isInDoubt() {
        return false;
    }

    @Override
    public Map<String, String> places() {
        return places;
    }

    @Override
    public boolean hasLeftPlaces(ControlState current) {
        return false;
    }

    @Override
    public void placesForgotten(Map<String, String> forgotten) {
        throw new AssertionError("No site moves");
    }

    /** No survivor is heard from, which is the worst case. */
    @Override
    public long prepareBootstrap(ClusterRecord stored, String objection) {
        suspended = true;
        return objection == null || overruled ? stored.incarnation() + 1 : 0;
    }

    @Override
    public void adopt(ClusterRecord record, int epochFloor) {
        if (record.tables().isEmpty()) {
            tables.create(TABLE, record.incarnation(), soon());
        }
        tables.define(TABLE, record.incarnation(), soon());
        Map<Long, TablePlacement> placed = Map.of(TABLE.id(), new TablePlacement(TABLE, List.of(), "n4", 1));
        state = new ControlState(
                new ClusterState(record.version() + 1, record.incarnation(), Map.of(), placed),
                List.of(),
                Map.of(),
                ControllerMetadata.EMPTY
                        .withClusterId(record.clusterId())
                        .withEpochCeiling(record.epochCeiling())
                        .withPlaces(places));
        epoch = epochFloor + 1;
        suspended = false;
        evicted = false;
        overruled = false;
        noteTrouble();
    }

    @Override
    public void notReplacedAt(long millis) {
        if (store.record().incarnation() != incarnation()) {
            throw new AssertionError("A replaced leader was told that it may serve");
        }
        evicted = false;
    }

    @Override
    public void foundSuccessor() {
        evicted = true;
    }

    @Override
    public void recordStored(ClusterRecord record) {
        throw new AssertionError("Neither the ID nor the epoch ceiling changes within an incarnation");
    }

    @Override
    public void editStored(long requestId, Problem refusal) {
        throw new AssertionError("No edit was pending");
    }

    private RecordKeeper newKeeper() {
        stepAtMillis = 0;
        suspended = false;
        overruled = false;
        noteTrouble();
        return new RecordKeeper(new RecordKeeper.Dependencies(
                store,
                () -> tables,
                this,
                voters,
                Build.STABLE_LEVEL,
                RestoreSimulation.TIMES,
                pendingIncarnation,
                this,
                scheduler::now,
                () -> wallClock(scheduler),
                scheduler.random()));
    }

    @Override
    public void announce(PendingIncarnation.Id raise) {
        pendingIncarnation.witness(raise);
    }

    @Override
    public boolean haveWitnessed(PendingIncarnation.Id raise) {
        return pendingIncarnation.hasWitnessed(raise);
    }

    @Override
    public OptionalLong askToGiveUp(PendingIncarnation.Id raise) {
        return pendingIncarnation.giveUp(raise);
    }

    private void stepKeeper() {
        if (keeper == null || scheduler.now() < Math.max(stepAtMillis, cutUntilMillis)) {
            return;
        }
        store.caller = this;
        try {
            stepAtMillis = scheduler.now() + keeper.step();
        } catch (TidewaterException _) {
            noteTrouble();
        }
    }

    private void renewLease() {
        if (incarnation() == 0 || scheduler.now() < pausedUntilMillis) {
            return;
        }
        boolean byController = isLive() && !suspended && !evicted;
        if (byController || (scheduler.now() >= cutUntilMillis && RecordCheck.matches(store.record(), state))) {
            checkedLeaseUntilMillis = scheduler.now() + DefinitionsLease.MILLIS;
        }
    }

    /** The write may have come in under a lease that has run out since, so none is asked for. */
    private void write() {
        if (incarnation() == 0 || scheduler.now() < Math.max(pausedUntilMillis, cutUntilMillis)) {
            return;
        }
        long position = Position.of(epoch, positions.size() + 1);
        boolean committed = commit(position);
        try {
            catalog.refresh(TABLE.id(), soon());
        } catch (TidewaterException refused) {
            scheduler.trace("refresh", refused.getMessage());
        }
        long[] boundary = catalog.knownBoundary(TABLE.id());
        if (boundary != null && boundary[0] >= position) {
            Invariant.ACKNOWLEDGED_ROWS_ARE_KEPT.require(
                    committed,
                    () -> "Incarnation %d calls a row durable that is not in the store".formatted(incarnation()));
            positions.add(position);
        }
    }

    private boolean commit(long position) {
        try {
            LogMark from = tables.durableEnds(TABLE.id(), soon()).getFirst();
            PartitionState row =
                    new PartitionState(0, from, new LogMark(from.recordNumber() + 1, position), new long[0], List.of());
            return new TableWriter(TABLE.id(), catalog, Tables.settings(), incarnation(), 1)
                    .commit(TABLE, List.of(Tables.append(List.of(row), null)), soon())
                    .taken()
                    .getFirst();
        } catch (TidewaterException refused) {
            scheduler.trace("commit", refused.getMessage());
            return false;
        }
    }

    private static Deadline soon() {
        return Deadline.afterMillis(60_000);
    }
}
