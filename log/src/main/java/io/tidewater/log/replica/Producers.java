package io.tidewater.log.replica;

import io.tidewater.spi.log.ProducerState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The producers of one log. The heap holds only what has changed since each was last shelved, so applying a record never
 * reads the disk.
 */
final class Producers {
    /** Keeps one step short, when a partition has few shelves and many producers on the heap. */
    private static final int MAX_SHELVED_AT_ONCE = 256;

    private final Map<String, Producer> changes = new LinkedHashMap<>();

    /** Null for a delta, which stays on the heap. */
    private final @Nullable Shelves shelves;

    private final NavigableSet<Shelf.Key> order = new TreeSet<>();

    /** Going round the shelves finds twice as many changes on each as picking at random would. */
    private Shelf.Key shelvedLast = new Shelf.Key(0, "");

    Producers(@Nullable Shelves shelves) {
        this.shelves = shelves;
    }

    int countOnHeap() {
        return changes.size();
    }

    Producer toChange(String name) {
        Producer producer = changes.get(name);
        if (producer == null) {
            producer = new Producer();
            put(name, producer);
        }
        return producer;
    }

    void add(ProducerState change) {
        String name = change.producer();
        Producer earlier = changes.get(name);
        put(name, new Producer(earlier == null ? change : earlier.toState(name).followedBy(change)));
    }

    Producer copyOf(String name) {
        ProducerState stored = shelves == null ? null : shelves.find(name);
        Producer changed = changes.get(name);
        if (changed == null) {
            return stored == null ? new Producer() : new Producer(stored);
        }
        return new Producer(stored == null ? changed.toState(name) : stored.followedBy(changed.toState(name)));
    }

    List<ProducerState> onHeap() {
        return changes.entrySet().stream()
                .map(entry -> entry.getValue().toState(entry.getKey()))
                .toList();
    }

    /** Moves the changes for one shelf from the heap to the disk. False if there are none, or the disk is full. */
    boolean shelveSome(long applied, long maxShelfBytes, Consumer<String> shelved) {
        if (shelves == null || order.isEmpty()) {
            return false;
        }
        Shelf.Key next = order.higher(shelvedLast);
        Shelf.Key first = next == null ? order.first() : next;
        long end = shelves.endOfShelf(first.hash());
        NavigableMap<Shelf.Key, ProducerState> moved = new TreeMap<>();
        for (Shelf.Key key : order.tailSet(first)) {
            if (key.hash() > end || moved.size() == MAX_SHELVED_AT_ONCE) {
                break;
            }
            moved.put(key, toChange(key.name()).toState(key.name()));
        }
        if (!shelves.store(moved, applied, maxShelfBytes)) {
            return false;
        }
        shelvedLast = moved.lastKey();
        for (Shelf.Key key : moved.keySet()) {
            remove(key);
            shelved.accept(key.name());
        }
        return true;
    }

    /** For a replay: lets go of the changes that a shelf already holds. */
    void forgetThoseOn(Shelf shelf) {
        shelf.read(shelf.low(), shelf.high()).forEach((key, stored) -> {
            Producer changed = changes.get(key.name());
            if (changed != null
                    && changed.nextSequence() == stored.nextSequence()
                    && changed.generation() == stored.generation()) {
                remove(key);
            }
        });
    }

    private void put(String name, Producer producer) {
        if (changes.put(name, producer) == null && shelves != null) {
            order.add(Shelf.Key.of(name));
        }
    }

    private void remove(Shelf.Key key) {
        changes.remove(key.name());
        order.remove(key);
    }
}
