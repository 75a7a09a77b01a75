package io.tidewater.bench.check;

import io.tidewater.core.Cut;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;

/**
 * The expected answers to one kind of read, at any cut that a read may return. Any thread may call.
 *
 * <p>It keeps running totals of everything acknowledged, and a journal of the latest batches with their positions. The
 * answer at a cut is the totals less the batches beyond that cut. Every read has a floor that its cut must cover, so
 * batches under the floor of the oldest open read leave the journal.
 *
 * <p>Acknowledgments arrive on the client's event loops and never wait here. If they did, late reads would make
 * acknowledgments late, which lengthens the journal and makes reads later still.
 */
final class Tally {
    /** An open read. */
    static final class Pin {
        final long[] floor;

        private Pin(long[] floor) {
            this.floor = floor;
        }
    }

    private record Batch(int partition, long position, Cells cells) {}

    private record Entry(int partition, long position, long bucket, Total total) {}

    private static final class Subject {
        final NavigableMap<Long, Total> buckets = new TreeMap<>();
        final Queue<Entry> journal = new ArrayDeque<>(0);
    }

    private final long bucketsKept;
    private final Queue<Batch> arrivals = new ConcurrentLinkedQueue<>();
    private final Map<Long, Subject> subjects = new HashMap<>();
    /** Whose journal each entry went to, oldest first. */
    private final Queue<Subject> order = new ArrayDeque<>();

    private final SequencedSet<Pin> pins = new LinkedHashSet<>();

    /** A subject's buckets are dropped when they lie more than {@code bucketsKept} before one that is added. */
    Tally(long bucketsKept) {
        this.bucketsKept = bucketsKept;
    }

    void add(int partition, long position, Cells cells) {
        arrivals.add(new Batch(partition, position, cells));
    }

    /** Opens a read. Floors must never fall from one call to the next. */
    synchronized Pin pin(Supplier<long[]> floor) {
        pins.add(new Pin(floor.get()));
        return pins.getLast();
    }

    synchronized void release(Pin pin) {
        takeArrivals();
        while (pins.getFirst().equals(pin) && !order.isEmpty()) {
            Entry oldest = order.element().journal.element();
            if (oldest.position() > pin.floor[oldest.partition()]) {
                break;
            }
            order.remove().journal.remove();
        }
        pins.remove(pin);
    }

    /** Right for a cut that covers an open pin's floor, once every batch inside the cut has been added. */
    synchronized Totals expect(long subject, long fromBucket, Cut cut) {
        takeArrivals();
        Subject known = subjects.getOrDefault(subject, new Subject());
        Totals totals = new Totals(new TreeMap<>(known.buckets.tailMap(fromBucket)));
        for (Entry entry : known.journal) {
            if (entry.position() > cut.position(entry.partition()) && entry.bucket() >= fromBucket) {
                totals.add(entry.bucket(), -entry.total().rows(), -entry.total().sum());
            }
        }
        return totals;
    }

    /** In batches. */
    synchronized int journalSize() {
        takeArrivals();
        return (int) subjects.values().stream()
                .flatMap(subject -> subject.journal.stream())
                .map(entry -> Map.entry(entry.partition(), entry.position()))
                .distinct()
                .count();
    }

    private void takeArrivals() {
        for (Batch batch = arrivals.poll(); batch != null; batch = arrivals.poll()) {
            Cells cells = batch.cells();
            for (int cell = 0; cell < cells.size(); cell++) {
                Subject subject = subjects.computeIfAbsent(cells.subject(cell), _ -> new Subject());
                long bucket = cells.bucket(cell);
                Total total = new Total(cells.rows(cell), cells.sum(cell));
                subject.journal.add(new Entry(batch.partition(), batch.position(), bucket, total));
                order.add(subject);
                subject.buckets.merge(bucket, total, Total::plus);
                while (bucket - subject.buckets.firstKey() > bucketsKept) {
                    subject.buckets.pollFirstEntry();
                }
            }
        }
    }
}
