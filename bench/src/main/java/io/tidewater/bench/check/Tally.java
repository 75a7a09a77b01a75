package io.tidewater.bench.check;

import io.tidewater.core.Cut;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The expected answers to one kind of read, at any cut that a read may return. Any thread may call.
 *
 * <p>It keeps running totals of everything acknowledged, and a journal of the latest batches with their positions. The
 * answer at a cut is the totals less the batches beyond that cut. Every read has a floor that its cut must cover, so
 * batches under the floor of the oldest open read leave the journal.
 */
final class Tally {
    /** An open read. */
    static final class Pin {
        final long[] floor;

        private Pin(long[] floor) {
            this.floor = floor;
        }
    }

    private record Entry(int partition, long position, Cells cells) {}

    private final long bucketsKept;
    private final Map<Long, NavigableMap<Long, Total>> subjects = new HashMap<>();
    private final List<Entry> journal = new ArrayList<>();
    private final SequencedSet<Pin> pins = new LinkedHashSet<>();

    /** A subject's buckets are dropped when they lie more than {@code bucketsKept} before one that is added. */
    Tally(long bucketsKept) {
        this.bucketsKept = bucketsKept;
    }

    synchronized void add(int partition, long position, Cells cells) {
        journal.add(new Entry(partition, position, cells));
        for (int cell = 0; cell < cells.size(); cell++) {
            NavigableMap<Long, Total> buckets = subjects.computeIfAbsent(cells.subject(cell), _ -> new TreeMap<>());
            buckets.merge(cells.bucket(cell), new Total(cells.rows(cell), cells.sum(cell)), Total::plus);
            while (cells.bucket(cell) - buckets.firstKey() > bucketsKept) {
                buckets.pollFirstEntry();
            }
        }
    }

    /** Opens a read. Floors must never fall from one call to the next. */
    synchronized Pin pin(Supplier<long[]> floor) {
        pins.add(new Pin(floor.get()));
        return pins.getLast();
    }

    synchronized void release(Pin pin) {
        if (pins.getFirst().equals(pin)) {
            journal.removeIf(entry -> entry.position() <= pin.floor[entry.partition()]);
        }
        pins.remove(pin);
    }

    /** Right for a cut that covers an open pin's floor, once every batch inside the cut has been added. */
    synchronized Totals expect(long subject, long fromBucket, Cut cut) {
        Totals totals = new Totals(
                new TreeMap<>(subjects.getOrDefault(subject, new TreeMap<>()).tailMap(fromBucket)));
        for (Entry entry : journal) {
            Cells cells = entry.cells();
            for (int cell = 0; entry.position() > cut.position(entry.partition()) && cell < cells.size(); cell++) {
                if (cells.subject(cell) == subject && cells.bucket(cell) >= fromBucket) {
                    totals.add(cells.bucket(cell), -cells.rows(cell), -cells.sum(cell));
                }
            }
        }
        return totals;
    }

    synchronized int journalSize() {
        return journal.size();
    }
}
