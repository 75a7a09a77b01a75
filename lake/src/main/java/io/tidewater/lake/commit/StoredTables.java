package io.tidewater.lake.commit;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.catalog.NodeCatalog;
import io.tidewater.lake.catalog.PinnedVersion;
import io.tidewater.lake.catalog.SavedVersion;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Pointer;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.DurableTables;
import io.tidewater.spi.lake.StateReader;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.table.StoredObject;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.FailureTracker;
import io.tidewater.spi.task.Threads;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Creates, alters and drops tables in the store, from any node and whether or not they have a committer. */
public final class StoredTables implements DurableTables {
    private static final long COMMITTER_TIMEOUT_MILLIS = 3_000;
    private static final long LOOK_MILLIS = 2_000;

    private final Cluster cluster;
    private final NodeContext node;
    private final NodeCatalog catalog;
    private final TableStore store;
    private final LakeSettings settings;
    private final Runnable onDrop;
    private final Map<Long, FailureTracker> unreadable = new ConcurrentHashMap<>();

    public StoredTables(
            Cluster cluster, NodeContext node, NodeCatalog catalog, LakeSettings settings, Runnable onDrop) {
        this.cluster = cluster;
        this.node = node;
        this.catalog = catalog;
        this.store = catalog.store();
        this.settings = settings;
        this.onDrop = onDrop;
    }

    @Override
    public void create(TableDefinition table, long incarnation, Deadline deadline) {
        StoreRollbackDetector rollbackDetector = new StoreRollbackDetector(table.id(), incarnation, node, cluster);
        new TableWriter(
                        table.id(),
                        catalog.in(incarnation),
                        settings,
                        incarnation,
                        TableWriter.NO_TERM,
                        rollbackDetector)
                .create(table, deadline);
    }

    @Override
    public int define(TableDefinition table, long incarnation, Deadline deadline) {
        try {
            takeOver(table.id(), incarnation, deadline);
            return commitDefinition(table, incarnation, deadline);
        } catch (TidewaterException e) {
            if (!TableStore.isMissingOrDamaged(e)) {
                throw e;
            }
            // The controller must go on for the other tables. This one's committer enters the definition once it can.
            FailureTracker.report("Defining table " + table.name(), e);
            return 0;
        }
    }

    @Override
    public Optional<Fallback> fallbackFor(TableDefinition table, Deadline deadline) {
        if (table.erasures().generation() == 0 && table.objects().findAny().isEmpty()) {
            return Optional.empty();
        }
        return storedDefinition(table.id(), deadline)
                .filter(stored -> stored.revision() < table.revision())
                .flatMap(stored -> {
                    Set<StoredObject> known = stored.objects().collect(Collectors.toSet());
                    // One that both name has gone missing by itself, and is for the operator to put back.
                    List<String> absent = store.objects()
                            .absent(
                                    table.objects()
                                            .filter(object -> !known.contains(object))
                                            .map(StoredObject::key)
                                            .toList(),
                                    deadline.remainingMillis());
                    return absent.isEmpty() && !table.erasures().hasRewriteBeyond(stored.erasures())
                            ? Optional.empty()
                            : Optional.of(new Fallback(
                                    table.backTo(stored, absent),
                                    stored.schema().version()));
                });
    }

    private Optional<TableDefinition> storedDefinition(long tableId, Deadline deadline) {
        try {
            return store.readablePointer(tableId, deadline)
                    .filter(pointer -> !pointer.dropped())
                    .map(pointer ->
                            store.root(tableId, pointer.commit(), deadline).table());
        } catch (TidewaterException e) {
            if (!TableStore.isMissingOrDamaged(e)) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Fails if the store shows in time that it still has rows which this definition calls removed. */
    public void requireRewritesOf(TableDefinition table) {
        if (table.erasures().generation() == 0 || store.objects().isKnownDown()) {
            return;
        }
        Optional<TableDefinition> stored;
        try {
            stored = storedDefinition(table.id(), Deadline.afterMillis(LOOK_MILLIS));
        } catch (TidewaterException _) {
            // An outage takes back no stage that has been reached.
            return;
        }
        if (stored.filter(old -> table.erasures().hasRewriteBeyond(old.erasures()))
                .isPresent()) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "%s has rows that were erased from table %s. Is it an old copy?"
                            .formatted(store.objects().address(), table.name()));
        }
    }

    /** Moving the pointer alone is quick enough to get between the commits of an old incarnation's committer. */
    private Pointer takeOver(long tableId, long incarnation, Deadline deadline) {
        TableStore.Head head = store.requireHead(tableId, deadline);
        while (!head.pointer().dropped() && head.pointer().incarnation() < incarnation) {
            head = store.swap(tableId, head, head.pointer().inIncarnation(incarnation), deadline);
        }
        return head.pointer();
    }

    /** A pointer that was missing at a restore is put back as it was, and must be closed before a log starts from it. */
    private PinnedVersion pinTakenOver(long tableId, Deadline deadline) {
        Pointer pointer = takeOver(tableId, catalog.incarnation().number(), deadline);
        PinnedVersion pinned = catalog.follow(tableId, pointer, deadline) == null ? null : catalog.pinKnown(tableId);
        return pinned != null ? pinned : catalog.pinCurrent(tableId, deadline);
    }

    private int commitDefinition(TableDefinition table, long incarnation, Deadline deadline) {
        NodeCatalog versions = catalog.in(incarnation);
        if (!askCommitter(table, incarnation, deadline)) {
            StoreRollbackDetector rollbackDetector = new StoreRollbackDetector(table.id(), incarnation, node, cluster);
            new TableWriter(table.id(), versions, settings, incarnation, TableWriter.NO_TERM, rollbackDetector)
                    .commit(table, List.of(), deadline);
        }
        try (PinnedVersion current = versions.pinCurrent(table.id(), deadline)) {
            return Position.epoch(Arrays.stream(current.root().boundary()).max().orElse(Position.NONE));
        }
    }

    /** A busy committer would win every race for the pointer, so it makes the change if it can. */
    private boolean askCommitter(TableDefinition table, long incarnation, Deadline deadline) {
        ClusterState state = cluster.state();
        TablePlacement placement = state.tables().get(table.id());
        if (placement == null || state.incarnation() != incarnation) {
            return false;
        }
        long timeoutMillis = Math.min(COMMITTER_TIMEOUT_MILLIS, deadline.remainingMillis() / 2);
        try {
            deadline.await(node.peers()
                    .call(
                            placement.committer(),
                            Committer.DEFINE,
                            new Committer.Definition(table, incarnation),
                            timeoutMillis));
            return true;
        } catch (TidewaterException e) {
            FailureTracker.report("Asking the committer to alter table " + table.name(), e);
            return false;
        }
    }

    @Override
    public void drop(long tableId, Deadline deadline) {
        store.writeTombstone(tableId, deadline);
        store.objects().put(ObjectKeys.dropped(tableId), new byte[0], deadline);
        onDrop.run();
    }

    @Override
    public void requireSeenVersions(Deadline deadline) {
        Threads.inParallel(
                SavedVersion.numbersIn(node.directory(), node.bytesFor(MemoryShare.SAVED_VERSION))
                        .entrySet(),
                seen -> {
                    store.readablePointer(seen.getKey(), deadline)
                            .filter(pointer ->
                                    !pointer.dropped() && pointer.commit().version() < seen.getValue())
                            .ifPresent(pointer -> {
                                throw new TidewaterException(
                                        ErrorCode.INVALID_REQUEST,
                                        "%s is an old copy: it has version %s of table %s, and this node has seen version %s; copy the store again, or correct its settings"
                                                .formatted(
                                                        store.objects().address(),
                                                        pointer.commit().version(),
                                                        seen.getKey(),
                                                        seen.getValue()));
                            });
                    return seen;
                });
    }

    @Override
    public void readState(long tableId, long timeoutMillis, StateReader reader) {
        try (PinnedVersion current = pinTakenOver(tableId, Deadline.afterMillis(timeoutMillis))) {
            Iterator<List<PartitionState>> files = store.states(current.root().stateFiles(), timeoutMillis);
            boolean wanted = reader.onEnds(current.root().ends());
            while (wanted && files.hasNext()) {
                wanted = reader.onDeltas(files.next());
            }
            forgetTrouble(tableId);
        } catch (TidewaterException e) {
            if (TableStore.isMissingOrDamaged(e)) {
                unreadable
                        .computeIfAbsent(
                                tableId, _ -> node.background().failureTracker("Recovering partitions", tableId))
                        .failed(e);
            }
            throw e;
        }
    }

    /** Forgets the troubles of tables that have been erased. */
    public void update(ClusterState state) {
        unreadable.keySet().stream()
                .filter(tableId -> !state.tables().containsKey(tableId))
                .forEach(this::forgetTrouble);
    }

    private void forgetTrouble(long tableId) {
        Optional.ofNullable(unreadable.remove(tableId)).ifPresent(FailureTracker::close);
    }
}
