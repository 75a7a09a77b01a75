package io.tidewater.lake.publish;

import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.commit.ReaderLeaseStore;
import io.tidewater.lake.format.Publication;
import io.tidewater.lake.format.PublishedKeys;
import io.tidewater.lake.format.ReaderLeases;
import io.tidewater.lake.upkeep.ClusterClock;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/**
 * Deletes the objects of a table's earlier publications. A publication takes objects only from the one that it replaces, so an
 * earlier object that it lacks is never handed out again, and can go once the last reader's time has passed.
 */
final class PublicationSweeper implements Task.Step {
    private static final int LOOKS_PER_RETENTION = 4;
    private static final int MAX_SIGHTINGS = 2 * LOOKS_PER_RETENTION;

    private record Sighting(long number, long version, Set<String> keys, long atMillis) {}

    private final Publishers.Shared shared;
    private final long tableId;
    private final long keepMillis;

    /** The publications that were found current, oldest first. */
    private final Deque<Sighting> sightings = new ArrayDeque<>();

    private long seenNumber;

    PublicationSweeper(Publishers.Shared shared, long tableId) {
        this.shared = shared;
        this.tableId = tableId;
        this.keepMillis =
                shared.settings().snapshotRetentionMillis() + shared.settings().graceMillis();
    }

    /** The least time between runs. */
    long intervalMillis() {
        return keepMillis / LOOKS_PER_RETENTION + 1;
    }

    @Override
    public long run() {
        Publication current = StoredPublication.read(shared.store(), tableId, Publishers.soon())
                .publication();
        if (current == null || current.number() < seenNumber) {
            // The store has gone back, and numbers may be used again.
            sightings.clear();
            seenNumber = 0;
        }
        if (current == null) {
            return Task.SLEEP;
        }
        if (current.number() > seenNumber && sightings.size() < MAX_SIGHTINGS) {
            seenNumber = current.number();
            sightings.add(new Sighting(seenNumber, current.commit().version(), current.keys(), Threads.nowMillis()));
        }
        if (!sightings.isEmpty() && hasNoEarlierReader(sightings.getFirst())) {
            deleteBefore(sightings.getFirst(), current.keys());
            sightings.removeFirst();
        }
        return sightings.isEmpty() ? Task.SLEEP : intervalMillis();
    }

    /** The node that handed a publication out may keep it for longer than this one would. */
    private boolean hasNoEarlierReader(Sighting sighting) {
        if (Threads.nowMillis() - sighting.atMillis() < keepMillis) {
            return false;
        }
        long retentionMillis = shared.settings().snapshotRetentionMillis();
        ReaderLeases leases = new ReaderLeaseStore(shared.store(), retentionMillis).leases(tableId, Publishers.soon());
        return ClusterClock.running(leases, retentionMillis, shared.node().peers(), shared.cluster()).stream()
                .noneMatch(lease -> lease.first() < sighting.version());
    }

    private void deleteBefore(Sighting old, Set<String> inUse) {
        new TableStore(shared.store()).forEachPage(PublishedKeys.folder(tableId), Publishers.REQUEST_MILLIS, page -> {
            List<String> keys = page.stream()
                    .filter(key -> PublishedKeys.isUpTo(key, old.number())
                            && !old.keys().contains(key)
                            && !inUse.contains(key))
                    .toList();
            if (!keys.isEmpty()) {
                // This fails if a restore has given the store to another cluster.
                shared.catalog().pinCurrent(tableId, Publishers.soon()).close();
                shared.store().delete(keys, Publishers.soon()).requireNone();
            }
        });
    }
}
