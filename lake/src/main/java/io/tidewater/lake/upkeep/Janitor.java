package io.tidewater.lake.upkeep;

import io.tidewater.core.Deadline;
import io.tidewater.lake.catalog.NodeCatalog;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.format.Keys;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.Audit;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import io.tidewater.spi.task.Trouble;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Erases dropped tables whose time is up, and deletes the objects of erased ones. The running node with the lowest ID looks
 * for them, as does one that erases.
 */
public final class Janitor implements AutoCloseable {
    private static final long RETRY_MILLIS = 1_000;

    private final NodeContext node;
    private final Cluster cluster;
    private final TableStore store;
    private final LakeSettings settings;
    private final Task task;

    /** It needs the controller and most clocks, and its failure must not hold up deleting, which needs neither. */
    private final Trouble erasing;

    private final AtomicBoolean asked = new AtomicBoolean();

    // Owned by the task.
    private final Map<Long, Dropped> tables = new HashMap<>();

    private static final class Dropped {
        final PinSurvey pins;
        long notBeforeMillis;

        Dropped(PinSurvey pins, long notBeforeMillis) {
            this.pins = pins;
            this.notBeforeMillis = notBeforeMillis;
        }
    }

    public Janitor(NodeContext node, Cluster cluster, ObjectStore store, LakeSettings settings, Threads threads) {
        this.node = node;
        this.cluster = cluster;
        this.store = new TableStore(store.at(ObjectStore.Priority.BACKGROUND));
        this.settings = settings;
        this.erasing = node.background().trouble("Erasing dropped tables", Background.NO_TABLE);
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
                    Keys.DROPPED,
                    CommitterTerm.STORE_TIMEOUT_MILLIS,
                    keys -> keys.forEach(key -> tables.computeIfAbsent(
                            Keys.tableOfDropped(key),
                            id -> new Dropped(new PinSurvey(id, node.peers(), cluster, settings), notBeforeMillis))));
        } else {
            erasing.succeeded();
        }
        tables.entrySet().removeIf(table -> purge(table.getKey(), table.getValue()));
        long pauseMillis =
                tables.isEmpty() ? settings.sweepIntervalMillis() : Math.clamp(settings.graceMillis() / 4, 50, 5_000);
        return erasing.error().isEmpty() ? pauseMillis : Math.min(pauseMillis, RETRY_MILLIS);
    }

    private void eraseExpired() {
        for (TablePlacement placement : cluster.state().tables().values()) {
            TableDefinition table = placement.definition();
            TableDefinition.Dropped dropped = table.dropped();
            if (dropped != null && dropped.unconfirmed()) {
                Clocks.nowMillis(node.peers(), cluster).ifPresent(nowMillis -> {
                    Deadline deadline = Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS);
                    deadline.await(cluster.alterTable(table.withDropped(dropped.confirmedAt(nowMillis)), deadline));
                });
            } else if (dropped != null
                    && dropped.untilMillis() <= System.currentTimeMillis()
                    && dropped.untilMillis() <= Clocks.agreedMillis(node.peers(), cluster)) {
                // The revision keeps a table that has just been brought back from being erased.
                Deadline deadline = Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS);
                Audit.run(
                        Access.ALL,
                        "erase table %s, which %s dropped, since its time is up".formatted(table.name(), dropped.by()),
                        () -> deadline.await(cluster.dropTable(table.id(), table.revision(), deadline)));
            }
        }
    }

    /** Returns whether the table is finished with: a listing, a grace period after the last deletion, found nothing. */
    private boolean purge(long tableId, Dropped table) {
        if (Threads.nowMillis() < table.notBeforeMillis) {
            return false;
        }
        if (!isBuried(tableId)) {
            return true;
        }
        if (!table.pins.ask(NodeCatalog.PinQuery.DROPPED, Long.MAX_VALUE).isEmpty()) {
            return false;
        }
        AtomicBoolean found = new AtomicBoolean();
        store.forEachPage(Keys.table(tableId), CommitterTerm.STORE_TIMEOUT_MILLIS, keys -> {
            List<String> objects = keys.stream().filter(Keys::isVersioned).toList();
            if (!objects.isEmpty()) {
                found.set(true);
                if (isBuried(tableId)) {
                    delete(objects);
                }
            }
        });
        table.notBeforeMillis = Threads.nowMillis() + settings.graceMillis();
        if (!found.get()) {
            delete(List.of(Keys.loans(tableId)));
            delete(List.of(Keys.dropped(tableId)));
        }
        return !found.get();
    }

    /** The store may have gone back to before the drop, or a backup that has the table may be on its way in. */
    private boolean isBuried(long tableId) {
        return store.isBuried(tableId, Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS));
    }

    private void delete(List<String> keys) {
        store.objects().delete(keys, Deadline.afterMillis(CommitterTerm.STORE_TIMEOUT_MILLIS));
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
    }
}
