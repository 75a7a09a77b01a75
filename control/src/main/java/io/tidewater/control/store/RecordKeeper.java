package io.tidewater.control.store;

import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.ControllerMetadata;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.lake.DurableTables;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.TableDefinition;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does the leader's work in the object store, one blocking step at a time, so that the leader itself never waits for the
 * store. It lives as long as one leadership. A deposed leader's keeper does no harm: the record only moves forward.
 */
public final class RecordKeeper {
    /**
     * The reason that a restore gives for waiting, if the only obstacle is that the recorded voters may still be
     * running.
     */
    public static final String UNPROVED =
            "the voters' disks to come back, or an operator, since nothing proves that the store's cluster has stopped."
                    + " Check store.bucket and store.prefix. If all its nodes have stopped, go on with discard-logs";

    private static final Logger LOG = LoggerFactory.getLogger(RecordKeeper.class);
    private static final long DEFINE_MILLIS = 60_000;
    private static final long LOOK_MILLIS = 30_000;
    private static final long SURVEY_MILLIS = 250;
    private static final int PARALLEL_TABLES = 16;

    /** The leader, as its keeper sees it. Calls block, and throw once the leadership has ended. */
    public interface Leader {
        ControlState state();

        /** Proves that it still leads, after the record was read, and returns its state then. */
        ControlState confirm();

        /** Whether its log may lack committed entries, since most voters have restarted or a node knows a later state. */
        boolean isInDoubt();

        /** By ID, the {@link ListenerIdentity}s of the voters that are asking to register. */
        Map<String, String> places();

        /** Whether it, or another voter, has left the place that the record may list for it. */
        boolean hasLeftPlaces(ControlState state);

        /** The store's record no longer lists these places. */
        void placesForgotten(Map<String, String> places);

        /** Stops serving. Returns the next incarnation, or 0 while the nodes, or an objection that no operator has overruled, forbid one. */
        long prepareBootstrap(ClusterRecord stored, @Nullable String objection);

        /**
         * Asks the nodes where the replicas are, and returns whether that is settled. It stops serving if the record is later than its state.
         *
         * @param record what it is to go on from, with the stored record's version
         */
        default boolean prepareLeap(ClusterRecord record) {
            return true;
        }

        /** The version that the record must reach before some nodes may get replicas, or 0. */
        default long listingVersion() {
            return 0;
        }

        /** Goes on from this record, with epochs above {@code epochFloor}. */
        void adopt(ClusterRecord record, int epochFloor);

        /** A read that began at this time has shown that no restore had replaced the leader's state. */
        void notReplacedAt(long millis);

        /** The store holds another cluster or a later incarnation. No leader serves this state until one hears {@link #notReplacedAt}. */
        void foundSuccessor();

        /** The store has this record's epoch ceiling, ID, listed nodes and displaced runs. */
        void recordStored(ClusterRecord record);

        /** Fails if the other nodes' store has another version of the record, since this one may then be a copy. */
        default void requireShared(long version) {}

        /** The pending edit is in the store, or, with a refusal, never can be. */
        void editStored(long requestId, @Nullable Problem refusal);
    }

    /**
     * All of it follows from the length of a node's lease.
     *
     * @param leaseMillis the longest that a node can go on serving after a renewal, drift included
     */
    public record Times(long leaseMillis) {
        /** How often a leader reads the record. */
        long checkMillis() {
            return leaseMillis / 6;
        }

        /** How long a claim stands unanswered before a restore goes ahead. It allows for an election. */
        long claimMillis() {
            return 3 * checkMillis();
        }

        /** A replaced controller renews leases until its next check. */
        long outlastMillis() {
            return checkMillis() + leaseMillis;
        }
    }

    /** @param voters by ID, their native addresses */
    public record Dependencies(
            ObjectStore store,
            Supplier<DurableTables> tables,
            Leader leader,
            Map<String, String> voters,
            int initialLevel,
            Times times,
            PendingIncarnation pendingIncarnation,
            PendingIncarnation.Voters others,
            LongSupplier clockMillis,
            InstantSource wallClock,
            RandomGenerator random) {}

    private final Dependencies dependencies;
    private final RecordStore records;
    private final Supplier<DurableTables> tables;
    private final Leader leader;
    private final long nonce;

    /** The record as last seen, once it is known to belong to the leader's state. */
    private RecordStore.@Nullable Stored stored;

    private long checkAtMillis;
    private @Nullable ClusterBootstrap bootstrap;
    private boolean contested;
    private ControllerMetadata.@Nullable Pending reported;

    public RecordKeeper(Dependencies dependencies) {
        this.dependencies = dependencies;
        this.records = new RecordStore(dependencies.store());
        this.tables = dependencies.tables();
        this.leader = dependencies.leader();
        this.nonce = dependencies.random().nextLong(1, Long.MAX_VALUE);
    }

    /** Returns how long the next step can wait, unless the leader's state changes. After a failure, call it again. */
    public long step() {
        if (bootstrap != null) {
            return found(bootstrap);
        }
        RecordStore.Stored current = leader.isInDoubt() ? null : stored;
        long nowMillis = dependencies.clockMillis().getAsLong();
        if (current == null || nowMillis >= checkAtMillis) {
            RecordStore.Stored read = records.read();
            checkAtMillis = nowMillis + dependencies.times().checkMillis();
            boolean changed = !read.equals(current);
            if (changed) {
                stored = null;
                if (!reconcile(read)) {
                    return SURVEY_MILLIS;
                }
            }
            if (stored != null) {
                leader.notReplacedAt(nowMillis);
            }
            if (changed) {
                return 0;
            }
        }
        return keepLevel(Objects.requireNonNull(current))
                ? Math.max(0, checkAtMillis - dependencies.clockMillis().getAsLong())
                : 0;
    }

    static String needsOperator(String reason) {
        return "an operator, since %s. Check store.bucket and store.prefix, or replace that cluster with discard-logs"
                .formatted(reason);
    }

    /**
     * Returns whether the record was already up to date with the leader's state. Writing the record erases a restore's claim.
     */
    private boolean keepLevel(RecordStore.Stored current) {
        ControlState state = leader.state();
        ClusterRecord held = current.record();
        boolean moved = leader.hasLeftPlaces(state);
        ClusterRecord taken = ClusterRecord.of(state);
        ClusterRecord wanted = ownedAs(moved ? taken.keptAt(Map.of()) : taken, held, state);
        long listingVersion = leader.listingVersion();
        boolean isLevel = held.version() >= Math.min(listingVersion, state.version()) && held.covers(wanted);
        if (!isLevel) {
            stored = null;
            ClusterRecord next =
                    wanted.renumber(wanted.version(), Math.max(wanted.epochCeiling(), held.epochCeiling()));
            RecordStore.Stored after = records.replace(current, next);
            if (!after.record().equals(next)) {
                return false;
            }
            stored = after;
            held = next;
        }

        // On a slow store, every step may find another change to write, so this cannot wait for one that does not.
        report(held, state, moved, listingVersion != 0);
        return isLevel;
    }

    /** Acts on a record that has all of this state. */
    private void report(ClusterRecord held, ControlState state, boolean moved, boolean listsNodes) {
        if (listsNodes
                || held.epochCeiling() > state.metadata().epochCeiling()
                || held.clusterId() != state.metadata().clusterId()
                || state.metadata().displaced().mayServe()) {
            leader.recordStored(held);
        }
        if (moved) {
            leader.placesForgotten(state.metadata().places());
        }
        ControllerMetadata.Pending pending = state.metadata().pending();
        if (pending != null && !pending.equals(reported)) {
            leader.requireShared(held.version());
            leader.editStored(pending.requestId(), applyToCatalog(pending.edit(), state.incarnation()));
            reported = pending;
        }
    }

    /** A cluster without an ID gets one here. The record takes it first, so that two leaders cannot each choose one. */
    private ClusterRecord ownedAs(ClusterRecord next, ClusterRecord held, ControlState state) {
        long known = held.clusterId() != 0 ? held.clusterId() : state.metadata().clusterId();
        return next.ownedBy(known != 0 ? known : nonce, dependencies.voters());
    }

    /**
     * Compares the record with the leader's state. The record is read before leadership is proved, and replaced under
     * the ETag of that read, so a deposed leader cannot start an incarnation over its successor's. It returns false
     * while the leader waits for the nodes.
     */
    private boolean reconcile(RecordStore.Stored read) {
        ClusterRecord record = read.record();
        ControlState state = leader.confirm();
        if (state.incarnation() == 0) {
            bootstrap = new ClusterBootstrap(
                    dependencies, read, nonce, contested ? needsOperator("a live cluster is using this store") : null);
        } else if (record.isOfAnotherCluster(state)) {
            leader.foundSuccessor();
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "%s holds another cluster".formatted(dependencies.store().address()));
        } else if (record.incarnation() > state.incarnation()) {
            leader.foundSuccessor();
            bootstrap = new ClusterBootstrap(
                    dependencies,
                    read,
                    nonce,
                    needsOperator("these nodes of incarnation %s have been replaced by incarnation %s"
                            .formatted(state.incarnation(), record.incarnation())));
        } else if (record.version() > state.version()) {
            return leap(read, record, state);
        } else {
            if (read.etag() == null) {
                requireTablesOf(state);
            }
            if (leader.isInDoubt()) {
                int ceiling = Math.max(record.epochCeiling(), state.metadata().epochCeiling());
                return leap(
                        read,
                        ClusterRecord.of(state)
                                .renumber(state.version(), ceiling)
                                .listingThoseOf(record),
                        state);
            }
            stored = read;
        }
        return true;
    }

    /** A record that has gone is written again only beside the cluster's tables. Otherwise this is the wrong store. */
    private void requireTablesOf(ControlState state) {
        try {
            state.tables().keySet().stream()
                    .findFirst()
                    .ifPresent(id -> tables.get().durableEnds(id, Deadline.afterMillis(LOOK_MILLIS)));
        } catch (TidewaterException e) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "%s shows neither this cluster's record nor its tables"
                            .formatted(dependencies.store().address()),
                    e);
        }
    }

    private long found(ClusterBootstrap attempt) {
        ClusterBootstrap.Status status = attempt.step();
        if (status == ClusterBootstrap.Status.WAITING) {
            return ClusterBootstrap.POLL_MILLIS;
        }
        contested |= status == ClusterBootstrap.Status.CONTESTED;
        if (status == ClusterBootstrap.Status.READY) {
            fitToFiles(attempt.held())
                    .ifPresent(fitted ->
                            takeUp(fitted, fitted.record().tables(), attempt.foundCeiling(), attempt.epochFloor()));
        }
        bootstrap = null;
        return 0;
    }

    /** The new incarnation's record, with definitions that the tables' files can serve. Empty if another has replaced it meanwhile. */
    private Optional<RecordStore.Stored> fitToFiles(RecordStore.Stored written) {
        List<DurableTables.Fallback> fallbacks = written.record().tables().stream()
                .gather(Gatherers.mapConcurrent(
                        PARALLEL_TABLES, table -> tables.get().fallbackFor(table, Deadline.afterMillis(DEFINE_MILLIS))))
                .flatMap(Optional::stream)
                .toList();
        if (fallbacks.isEmpty()) {
            return Optional.of(written);
        }
        ClusterRecord next = written.record();
        for (DurableTables.Fallback fallback : fallbacks) {
            LOG.warn(
                    "The store is an old copy, so table {} goes on without a later ERASE or DELETE. Run those since its version {} again",
                    fallback.table().name(),
                    fallback.sharedVersion());
            next = next.with(fallback);
        }
        RecordStore.Stored after = records.replace(written, next);
        return after.record().equals(next) ? Optional.of(after) : Optional.empty();
    }

    private boolean leap(RecordStore.Stored read, ClusterRecord from, ControlState state) {
        if (!leader.prepareLeap(from.renumber(read.record().version(), from.epochCeiling()))) {
            return false;
        }
        ClusterRecord placed = leader.hasLeftPlaces(state) ? from.keptAt(Map.of()) : from;
        ClusterRecord next = ownedAs(placed.leap(state.incarnation()), read.record(), state);
        RecordStore.Stored after = records.replace(read, next);
        if (after.record().equals(next)) {
            // The state has a definition only once its table has. So a restart waits for no table, not even a damaged
            // one.
            List<TableDefinition> unfinished = next.tables().stream()
                    .filter(table -> !state.tables().containsKey(table.id())
                            || !state.tables().get(table.id()).definition().equals(table))
                    .toList();
            takeUp(after, unfinished, from.epochCeiling(), from.epochCeiling());
        }
        return true;
    }

    /** Brings these tables, and then the leader, up to a record that this keeper has written. */
    private void takeUp(RecordStore.Stored written, List<TableDefinition> behind, int foundCeiling, int epochFloor) {
        ClusterRecord next = written.record();
        next.droppedTables().forEach(id -> tables.get().drop(id, Deadline.afterMillis(DEFINE_MILLIS)));
        next.tables().stream()
                .filter(table -> next.createdTables().contains(table.id()))
                .forEach(table -> create(table, next.incarnation()));
        int seenByCatalog = behind.stream()
                .gather(Gatherers.mapConcurrent(PARALLEL_TABLES, table -> define(table, next.incarnation())))
                .reduce(0, Math::max);
        // The catalog can pass the ceiling only if the record itself was put back from an older copy.
        if (seenByCatalog > foundCeiling) {
            int ceiling = Math.max(Math.addExact(seenByCatalog, ClusterRecord.EPOCH_HEADROOM), next.epochCeiling());
            records.replace(
                    written,
                    next.renumber(next.version(), ceiling)
                            .withHistory(next.history().withUnknownAncestor(seenByCatalog)));
            return;
        }
        leader.adopt(next, epochFloor);
        stored = written;
    }

    private @Nullable Problem applyToCatalog(Command.Edit edit, long incarnation) {
        // A drop may have closed the table already, so it can only go forward. So can a move that is half done.
        boolean mustFinish = edit instanceof Command.DropTable;
        try {
            switch (edit) {
                case Command.CreateTable(TableDefinition table) -> create(table, incarnation);
                case Command.AlterTable(TableDefinition table) -> define(table, incarnation);
                case Command.MoveViews(TableDefinition from, TableDefinition to) -> {
                    define(to, incarnation);
                    mustFinish = true;
                    define(from, incarnation);
                }
                case Command.DropTable(long tableId, long _) ->
                    tables.get().drop(tableId, Deadline.afterMillis(DEFINE_MILLIS));
                case Command.SetCredential _, Command.RaiseLevel _ -> {}
            }
            return null;
        } catch (RuntimeException e) {
            TidewaterException failure = TidewaterException.from(e);
            if (failure.code().isTransient() || mustFinish) {
                throw failure;
            }
            return failure.problem();
        }
    }

    private void create(TableDefinition table, long incarnation) {
        tables.get().create(table, incarnation, Deadline.afterMillis(DEFINE_MILLIS));
    }

    private int define(TableDefinition table, long incarnation) {
        return tables.get().define(table, incarnation, Deadline.afterMillis(DEFINE_MILLIS));
    }
}
