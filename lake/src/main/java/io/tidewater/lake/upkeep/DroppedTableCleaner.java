package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.lake.catalog.NodeCatalog;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.PublishedKeys;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.CopyNote;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.FailedDeletes;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.AuditLog;
import io.tidewater.spi.table.StagingTables;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.FailureTracker;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Erases dropped tables whose time is up, and deletes the objects of erased ones. The running node with the lowest ID looks
 * for them, as does one that erases.
 */
public final class DroppedTableCleaner implements AutoCloseable {
    private static final long RETRY_MILLIS = 1_000;

    private final NodeContext node;
    private final Cluster cluster;
    private final TableStore store;
    private final LakeSettings settings;
    private final Task task;

    /** It needs the controller and most clocks, and its failure must not hold up deleting, which needs neither. */
    private final FailureTracker erasing;

    private final AtomicBoolean asked = new AtomicBoolean();

    /** Only the task changes it. */
    private final Map<Long, Dropped> tables = new ConcurrentHashMap<>();

    private static final class Dropped {
        final PinPoller pins;
        /** One table's failure must not hold up the others. */
        final FailureTracker failureTracker;

        long notBeforeMillis;

        Dropped(PinPoller pins, FailureTracker failureTracker, long notBeforeMillis) {
            this.pins = pins;
            this.failureTracker = failureTracker;
            this.notBeforeMillis = notBeforeMillis;
        }
    }

    public DroppedTableCleaner(
            NodeContext node, Cluster cluster, ObjectStore store, LakeSettings settings, Threads threads) {
        this.node = node;
        this.cluster = cluster;
        this.store = new TableStore(store.at(ObjectStore.Priority.BACKGROUND));
        this.settings = settings;
        this.erasing = node.background().failureTracker("Erasing dropped tables", Background.NO_TABLE);
        this.task = node.background().task("Deleting dropped tables", Background.NO_TABLE, threads, this::round);
        task.wake();
    }

    public void onDrop() {
        asked.set(true);
        task.wake();
    }

    private long round() {
        if (asked.getAndSet(false) || isLowestNode()) {
            try {
                eraseExpired();
                erasing.succeeded();
            } catch (RuntimeException e) {
                erasing.failed(e);
            }
            long notBeforeMillis = Threads.nowMillis() + settings.graceMillis();
            store.forEachPage(
                    ObjectKeys.DROPPED,
                    CommitterTerm.STORE_TIMEOUT_MILLIS,
                    keys -> keys.forEach(key -> tables.computeIfAbsent(
                            ObjectKeys.tableOfDropped(key),
                            id -> new Dropped(
                                    new PinPoller(id, node.peers(), cluster, settings),
                                    node.background().failureTracker("Deleting a dropped table", Background.NO_TABLE),
                                    notBeforeMillis))));
        } else {
            erasing.succeeded();
        }
        tables.entrySet().removeIf(table -> tryPurge(table.getKey(), table.getValue()));
        long pauseMillis =
                tables.isEmpty() ? settings.sweepIntervalMillis() : Math.clamp(settings.graceMillis() / 4, 50, 5_000);
        return erasing.error().isEmpty() ? pauseMillis : Math.min(pauseMillis, RETRY_MILLIS);
    }

    private void eraseExpired() {
        for (TablePlacement placement : cluster.state().tables().values()) {
            TableDefinition table = placement.definition();
            TableDefinition.Dropped dropped = table.dropped();
            if (StagingTables.isStaging(table) && !isBeingFilled(table)) {
                erase(table, "erase the unfinished table %s, whose node has stopped".formatted(table.name()));
            } else if (dropped != null && dropped.unconfirmed()) {
                ClusterClock.nowMillis(node.peers(), cluster).ifPresent(nowMillis -> {
                    Deadline deadline = Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS);
                    deadline.await(cluster.alterTable(table.withDropped(dropped.confirmedAt(nowMillis)), deadline));
                });
            } else if (dropped != null
                    && dropped.untilMillis() <= System.currentTimeMillis()
                    && dropped.untilMillis() <= ClusterClock.agreedMillis(node.peers(), cluster)) {
                erase(
                        table,
                        "erase table %s, which %s dropped, since its time is up".formatted(table.name(), dropped.by()));
            }
        }
    }

    private boolean isBeingFilled(TableDefinition staging) {
        return cluster.state().members().values().stream()
                .anyMatch(member -> member.state().isRunning() && StagingTables.isFilledBy(staging, member.runId()));
    }

    /** The revision keeps a table that has just been named or brought back from being erased. */
    private void erase(TableDefinition table, String auditLine) {
        Deadline deadline = Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS);
        AuditLog.run(
                Access.ALL, auditLine, () -> deadline.await(cluster.dropTable(table.id(), table.revision(), deadline)));
    }

    /** Returns whether the table is finished with. */
    private boolean tryPurge(long tableId, Dropped table) {
        if (Threads.nowMillis() < table.notBeforeMillis) {
            return false;
        }
        try {
            boolean finished = purge(tableId, table);
            table.failureTracker.succeeded();
            return finished;
        } catch (RuntimeException e) {
            table.failureTracker.failed(e);
            return false;
        }
    }

    /** It is finished when a listing, a grace period after the last deletion, finds nothing. */
    private boolean purge(long tableId, Dropped table) {
        if (!hasTombstone(tableId)) {
            return true;
        }
        if (!table.pins.ask(NodeCatalog.PinQuery.DROPPED, Long.MAX_VALUE).isEmpty()) {
            return false;
        }
        AtomicBoolean found = new AtomicBoolean();
        AtomicReference<FailedDeletes> undeleted = new AtomicReference<>(FailedDeletes.NONE);
        store.forEachPage(ObjectKeys.table(tableId), CommitterTerm.STORE_TIMEOUT_MILLIS, keys -> {
            List<String> objects = keys.stream()
                    .filter(key -> ObjectKeys.isVersioned(key)
                            || ObjectKeys.isOfDefinition(key)
                            || ObjectKeys.asCopyNote(key)
                                    .filter(this::hasSucceeded)
                                    .isPresent()
                            || PublishedKeys.matches(key)
                            || key.startsWith(ObjectKeys.keyDirectories(tableId)))
                    .toList();
            if (!objects.isEmpty()) {
                found.set(true);
                if (hasTombstone(tableId)) {
                    undeleted.accumulateAndGet(delete(objects), FailedDeletes::plus);
                }
            }
        });
        table.notBeforeMillis = Threads.nowMillis() + settings.graceMillis();
        Objects.requireNonNull(undeleted.get()).requireNone();
        if (!found.get()) {
            delete(List.of(ObjectKeys.loans(tableId))).requireNone();
            delete(List.of(ObjectKeys.dropped(tableId))).requireNone();
        }
        return !found.get();
    }

    /** The notes of other statements stay, since the stage {@code erased} finds their files by them. They are empty. */
    private boolean hasSucceeded(CopyNote note) {
        TablePlacement target = cluster.state().tables().get(note.targetId());
        return note.isNewTable() && target != null && !StagingTables.isStaging(target.definition());
    }

    /** The store may have gone back to before the drop, or a backup that has the table may be on its way in. */
    private boolean hasTombstone(long tableId) {
        return store.hasTombstone(tableId, Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS));
    }

    private FailedDeletes delete(List<String> keys) {
        return store.objects().delete(keys, Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS));
    }

    private boolean isLowestNode() {
        return cluster.state().members().values().stream()
                .filter(member -> member.state() == Member.State.UP)
                .map(Member::id)
                .min(Comparator.naturalOrder())
                .equals(Optional.of(node.nodeId()));
    }

    @Override
    public void close() {
        task.close();
        erasing.close();
        tables.values().forEach(table -> table.failureTracker.close());
    }
}
