package io.tidewater.lake.upkeep;

import io.tidewater.lake.commit.RetiredObject;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The objects of one table that no future version can name, and which of them may be deleted. Each was needed by a
 * range of versions, and goes once nobody can be reading any of those. It does no I/O and reads no clock.
 */
public final class Garbage {
    /** Beyond this, objects are left for a sweep to find again. */
    static final int MAX_OBJECTS = 500_000;

    /** The versions from {@code first} to {@code last}, inclusive. */
    public record Versions(long first, long last) {
        public static Versions of(long version) {
            return new Versions(version, version);
        }

        Versions intersect(Versions other) {
            return new Versions(Math.max(first, other.first), Math.min(last, other.last));
        }

        boolean overlaps(Versions other) {
            return Math.max(first, other.first) <= Math.min(last, other.last);
        }
    }

    /** Every version below {@code version} was replaced at least a grace period ago, apart from the long-lived ones. */
    public record Horizon(long version, List<Versions> kept) {}

    private record Sighting(Horizon horizon, long atMillis) {}

    private final long graceMillis;

    /** By key, the versions that may need it. */
    private final Map<String, Versions> objects = new HashMap<>();

    private final Deque<Sighting> sightings = new ArrayDeque<>();
    private Horizon horizon = new Horizon(0, List.of());

    public Garbage(long graceMillis) {
        this.graceMillis = graceMillis;
    }

    /** Whether an object that this committed version does not name can ever be named by a later one. */
    public static boolean isCondemned(String key, Root root) {
        return ObjectKeys.belongsToOneCommit(key)
                ? ObjectKeys.version(key) <= root.version()
                : ObjectKeys.version(key) < root.condemnedBelow();
    }

    /** Adds objects that no version from this one on names. */
    public synchronized void add(Collection<RetiredObject> retired, long version) {
        for (RetiredObject object : retired) {
            if (objects.size() < MAX_OBJECTS) {
                objects.merge(object.key(), new Versions(object.firstVersion(), version - 1), Versions::intersect);
            }
        }
    }

    /** Adds a condemned object that was found in the store, and that this version does not name. */
    public void addFound(String key, Root root) {
        // Versions since the last change of files lack it too. Otherwise a quiet table's stable snapshot would keep it.
        add(
                List.of(RetiredObject.of(key)),
                ObjectKeys.isDataFile(key) ? root.snapshot().filesVersion() : root.version());
    }

    public synchronized boolean contains(String key) {
        return objects.containsKey(key);
    }

    public synchronized int size() {
        return objects.size();
    }

    /** Notes that a version is committed by now, and gives the horizon. */
    public synchronized Horizon observe(Root root, long nowMillis) {
        long lastSeen = (sightings.isEmpty() ? horizon : sightings.getLast().horizon()).version();
        if (root.version() > lastSeen) {
            List<Versions> kept = root.kept().stream()
                    .map(snapshot -> Versions.of(snapshot.version()))
                    .toList();
            sightings.add(new Sighting(new Horizon(root.version(), kept), nowMillis));
        }
        while (!sightings.isEmpty() && nowMillis - sightings.getFirst().atMillis() >= graceMillis) {
            horizon = sightings.removeFirst().horizon();
        }
        return horizon;
    }

    /** The objects that neither an outside reader nor a node that uses these versions can need. */
    public synchronized List<String> deletable(Horizon at, List<Versions> inUse) {
        List<Versions> needed =
                Stream.concat(at.kept().stream(), inUse.stream()).distinct().toList();
        List<String> keys = new ArrayList<>();
        objects.forEach((key, life) -> {
            if (life.last() < at.version() && needed.stream().noneMatch(life::overlaps)) {
                keys.add(key);
            }
        });
        return keys;
    }

    public synchronized void deleted(Collection<String> keys) {
        keys.forEach(objects::remove);
    }
}
