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
 * The state of every producer of one partition, as in Kafka's class of this name. Producers never expire here, so they
 * cannot all stay in memory: they are <em>spilled</em> to {@link ProducerPages} in the shared log. The heap holds only
 * what has changed since each was last spilled, so applying a record never reads the disk.
 */
final class ProducerStateManager {
    /** Keeps one step short, when a partition has few producer pages and many producers on the heap. */
    private static final int MAX_SPILLED_AT_ONCE = 256;

    private final Map<String, ProducerStateEntry> changes = new LinkedHashMap<>();

    /** Null for a delta, which stays on the heap. */
    private final @Nullable ProducerPages pages;

    private final NavigableSet<ProducerPage.Key> order = new TreeSet<>();

    /** Visiting the pages in order finds twice as many changes on each as picking them at random would. */
    private ProducerPage.Key spilledLast = new ProducerPage.Key(0, "");

    ProducerStateManager(@Nullable ProducerPages pages) {
        this.pages = pages;
    }

    int countOnHeap() {
        return changes.size();
    }

    ProducerStateEntry toChange(String name) {
        ProducerStateEntry producer = changes.get(name);
        if (producer == null) {
            producer = new ProducerStateEntry();
            put(name, producer);
        }
        return producer;
    }

    void add(ProducerState change) {
        String name = change.producer();
        ProducerStateEntry earlier = changes.get(name);
        put(
                name,
                new ProducerStateEntry(
                        earlier == null ? change : earlier.toState(name).followedBy(change)));
    }

    ProducerStateEntry copyOf(String name) {
        ProducerState stored = pages == null ? null : pages.find(name);
        ProducerStateEntry changed = changes.get(name);
        if (changed == null) {
            return stored == null ? new ProducerStateEntry() : new ProducerStateEntry(stored);
        }
        return new ProducerStateEntry(
                stored == null ? changed.toState(name) : stored.followedBy(changed.toState(name)));
    }

    List<ProducerState> onHeap() {
        return changes.entrySet().stream()
                .map(entry -> entry.getValue().toState(entry.getKey()))
                .toList();
    }

    /**
     * Moves the changes for one producer page from the heap to the disk. False if there are none, or the disk is full.
     */
    boolean spillSome(long applied, long maxPageBytes, Consumer<String> spilled) {
        if (pages == null || order.isEmpty()) {
            return false;
        }
        ProducerPage.Key next = order.higher(spilledLast);
        ProducerPage.Key first = next == null ? order.first() : next;
        long end = pages.endOfPage(first.hash());
        NavigableMap<ProducerPage.Key, ProducerState> moved = new TreeMap<>();
        for (ProducerPage.Key key : order.tailSet(first)) {
            if (key.hash() > end || moved.size() == MAX_SPILLED_AT_ONCE) {
                break;
            }
            moved.put(key, toChange(key.name()).toState(key.name()));
        }
        if (!pages.store(moved, applied, maxPageBytes)) {
            return false;
        }
        spilledLast = moved.lastKey();
        for (ProducerPage.Key key : moved.keySet()) {
            remove(key);
            spilled.accept(key.name());
        }
        return true;
    }

    /** For a replay: lets go of the changes that a producer page already holds. */
    void forgetThoseOn(ProducerPage page) {
        page.read(page.low(), page.high()).forEach((key, stored) -> {
            ProducerStateEntry changed = changes.get(key.name());
            if (changed != null
                    && changed.nextSequence() == stored.nextSequence()
                    && changed.generation() == stored.generation()) {
                remove(key);
            }
        });
    }

    private void put(String name, ProducerStateEntry producer) {
        if (changes.put(name, producer) == null && pages != null) {
            order.add(ProducerPage.Key.of(name));
        }
    }

    private void remove(ProducerPage.Key key) {
        changes.remove(key.name());
        order.remove(key);
    }
}
