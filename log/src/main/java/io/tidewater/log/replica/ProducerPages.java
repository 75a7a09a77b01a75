package io.tidewater.log.replica;

import static java.util.Objects.requireNonNull;

import io.tidewater.core.PartitionId;
import io.tidewater.log.wal.EntryType;
import io.tidewater.log.wal.Wal;
import io.tidewater.spi.log.ProducerState;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The index of a replica's {@link ProducerPage}s in the shared log. They divide all hashes among them, or there are
 * none. A page is never changed: a later one replaces it. Methods that write return false if the disk is full.
 */
final class ProducerPages {
    private record Place(long low, long high, long location, int sizeBytes) {}

    private final PartitionId id;
    private final Wal wal;

    /** Tells these from the producer pages of the logs that this replica had before. */
    private final long lineage;

    private final NavigableMap<Long, Place> byHash = new TreeMap<>();
    private final NavigableMap<Long, Place> byLocation = new TreeMap<>();
    private long sizeBytes;

    ProducerPages(PartitionId id, Wal wal, long lineage) {
        this.id = id;
        this.wal = wal;
        this.lineage = lineage;
    }

    long lineage() {
        return lineage;
    }

    int count() {
        return byHash.size();
    }

    long sizeBytes() {
        return sizeBytes;
    }

    /** Whether no producer page is missing, given that there should be some. */
    boolean coverAll() {
        long covered = -1;
        for (Place place : byHash.values()) {
            if (place.low() != covered + 1) {
                return false;
            }
            covered = place.high();
        }
        return covered == Long.MAX_VALUE;
    }

    @Nullable
    ProducerState find(String name) {
        if (byHash.isEmpty()) {
            return null;
        }
        ProducerPage.Key key = ProducerPage.Key.of(name);
        return read(placeOf(key.hash())).find(key);
    }

    /** The highest hash in the same producer page as this one. */
    long endOfPage(long hash) {
        return byHash.isEmpty() ? Long.MAX_VALUE : placeOf(hash).high();
    }

    /**
     * Adds changes that all belong in one producer page. If it fails some may be stored, and adding those again does no
     * harm.
     */
    boolean store(NavigableMap<ProducerPage.Key, ProducerState> changes, long applied, long maxPageBytes) {
        // An empty producer page comes first, so that a crash between two halves leaves no hash without one.
        if (byHash.isEmpty() && !write(0, Long.MAX_VALUE, 0, Wal.NO_BYTES, false)) {
            return false;
        }
        Place place = placeOf(changes.firstKey().hash());
        NavigableMap<ProducerPage.Key, ProducerState> all = read(place).read(place.low(), place.high());
        changes.forEach((key, change) -> all.merge(key, change, ProducerState::followedBy));
        return writeSplit(List.copyOf(all.entrySet()), place.low(), place.high(), applied, maxPageBytes);
    }

    /** The producer page that was written next after a location. */
    @Nullable
    ProducerPageCopy after(long location) {
        Map.Entry<Long, Place> next = byLocation.higherEntry(location);
        if (next == null) {
            return null;
        }
        Place place = next.getValue();
        return new ProducerPageCopy(
                place.location(), place.low(), place.high(), read(place).body());
    }

    boolean add(ProducerPageCopy copy) {
        return write(copy.low(), copy.high(), 0, copy.producers(), false);
    }

    boolean anyThrough(int segment) {
        return !byLocation.isEmpty() && Wal.segmentOf(byLocation.firstKey()) <= segment;
    }

    /** Copies the oldest producer page to the end of the shared log. */
    boolean moveOldest() {
        ProducerPageCopy oldest = requireNonNull(after(0));
        return write(oldest.low(), oldest.high(), 0, oldest.producers(), true);
    }

    /**
     * Takes note of an entry. Halves are written lowest first, so what is left of an older producer page lies above.
     */
    void note(long low, long high, long location, int bytes) {
        for (Map.Entry<Long, Place> entry = byHash.floorEntry(high);
                entry != null && entry.getValue().high() >= low;
                entry = byHash.floorEntry(high)) {
            Place old = entry.getValue();
            byHash.remove(old.low());
            byLocation.remove(old.location());
            sizeBytes -= old.sizeBytes();
            if (old.high() > high) {
                put(new Place(high + 1, old.high(), old.location(), old.sizeBytes()));
            }
        }
        put(new Place(low, high, location, bytes));
    }

    private boolean writeSplit(
            List<Map.Entry<ProducerPage.Key, ProducerState>> producers,
            long low,
            long high,
            long applied,
            long maxBytes) {
        MemorySegment body = ProducerPage.body(producers);
        int half = producers.size() / 2;
        long middle = producers.get(half).getKey().hash();
        if (body.byteSize() <= maxBytes
                || half == 0
                || producers.get(half - 1).getKey().hash() == middle) {
            return write(low, high, applied, body, false);
        }
        return writeSplit(producers.subList(0, half), low, middle - 1, applied, maxBytes)
                && writeSplit(producers.subList(half, producers.size()), middle, high, applied, maxBytes);
    }

    private boolean write(long low, long high, long applied, MemorySegment body, boolean isForDraining) {
        MemorySegment head = ProducerPage.head(id, lineage, applied, low, high);
        int bytes = Math.toIntExact(head.byteSize() + body.byteSize());
        if (!wal.makeRoom(bytes, isForDraining)) {
            return false;
        }
        note(low, high, wal.append(EntryType.PRODUCER_PAGE, head, body), bytes);
        return true;
    }

    private void put(Place place) {
        byHash.put(place.low(), place);
        byLocation.put(place.location(), place);
        sizeBytes += place.sizeBytes();
    }

    private Place placeOf(long hash) {
        return requireNonNull(byHash.floorEntry(hash)).getValue();
    }

    private ProducerPage read(Place place) {
        return new ProducerPage(wal.read(place.location(), place.sizeBytes()));
    }
}
