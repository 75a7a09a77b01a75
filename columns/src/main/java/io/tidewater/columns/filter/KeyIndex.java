package io.tidewater.columns.filter;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * For one table's hot rows, which batches may hold a key. It remembers positions and not memory, and a replicated row
 * never changes, so nothing here goes stale. One thread at a time uses it.
 *
 * <p>Rows go into a series of small chained hash tables, so that adding stays within a core's cache and old rows are
 * forgotten a table at a time.
 */
public final class KeyIndex {
    private static final int MAX_ENTRIES = Character.MAX_VALUE;
    private static final int SLOT_BITS = 15;
    /** A larger batch is indexed in spans of this many rows. */
    private static final int SPAN_ROWS = 1024;

    /** Reading the times of fewer rows would cost more than indexing them. */
    private static final int MIN_SIFTED_ROWS = 256;

    /** The keys of a span with more text are not copied, so every lookup reads it. */
    private static final int MAX_SPAN_TEXT_BYTES = 1 << 20;

    /** A lookup whose rows lie in more separate ranges gains little from a list of them. */
    private static final int MAX_FOUND_RANGES = 1 << 16;

    private static final int FIRST_SPANS = 256;
    private static final int BYTES_PER_SPAN = 20;

    /** The least by which an index grows when its newest hash table is full. */
    public static final long SEGMENT_BYTES = (2L << SLOT_BITS) + 4L * (MAX_ENTRIES + 1) + BYTES_PER_SPAN * FIRST_SPANS;

    /** The rows whose time is not null, and at least this. */
    public record Since(Column time, long least) {
        /** Whether the filter wants no other rows. */
        public boolean covers(RowFilter filter) {
            return filter.leastOf(time) >= least;
        }
    }

    private final ColumnValues times = new ColumnValues(true);
    private final List<Segment> segments = new ArrayList<>();
    private final ColumnValues keys = new ColumnValues(true);

    /** Some rows of one batch. */
    private record Span(int partition, long after, long through) {}

    /**
     * Leaves out none, some or all of the rows that {@code since} excludes.
     *
     * @param reserve is asked for so many more bytes before the index grows by them. If it refuses, the other rows are not added
     * @return the row before which it stopped
     */
    public int add(Column key, HotBatch rows, @Nullable Since since, LongPredicate reserve) {
        for (int from = rows.fromRow(); from < rows.toRow(); from += SPAN_ROWS) {
            HotBatch span = rows.withRows(from, Math.min(rows.toRow(), from + SPAN_ROWS));
            if (key.type().hasVariableLength() && textBytes(key, span) > MAX_SPAN_TEXT_BYTES) {
                if (!makeRoom(1, reserve)) {
                    return from;
                }
                segments.getLast().addUnread(span);
                continue;
            }
            int count = since != null && span.rowCount() >= MIN_SIFTED_ROWS && startsBefore(span, since)
                    ? loadRecentKeys(key, span, since)
                    : loadKeys(key, span);
            if (count > 0) {
                if (!makeRoom(count, reserve)) {
                    return from;
                }
                segments.getLast().add(span, keys.words, count);
            }
        }
        return rows.toRow();
    }

    private boolean makeRoom(int entries, LongPredicate reserve) {
        if (!segments.isEmpty() && segments.getLast().entries + entries <= MAX_ENTRIES) {
            long bytes = segments.getLast().growthBytes();
            return bytes == 0 || reserve.test(bytes);
        }
        return reserve.test(SEGMENT_BYTES) && segments.add(new Segment());
    }

    private static int textBytes(Column key, HotBatch span) {
        int index = span.batch().indexOf(key.fieldId());
        ColumnVector texts = index < 0 ? null : span.batch().column(index);
        return texts == null || !texts.type().hasVariableLength()
                ? 0
                : texts.intAt(span.toRow()) - texts.intAt(span.fromRow());
    }

    private boolean startsBefore(HotBatch span, Since since) {
        return timesOf(span.withRows(span.fromRow(), span.fromRow() + 1), since)[0] < since.least();
    }

    private long[] timesOf(HotBatch span, Since since) {
        times.reset(since.time().type()).add(since.time().fieldId(), span);
        return times.words;
    }

    private int loadKeys(Column key, HotBatch span) {
        keys.reset(key.type()).add(key.fieldId(), span);
        if (ColumnValues.isBinary(key.type())) {
            for (int row = 0; row < keys.size; row++) {
                keys.words[row] = keys.hashOf(keys.words[row]);
            }
        }
        return keys.size;
    }

    private int loadRecentKeys(Column key, HotBatch span, Since since) {
        long[] words = timesOf(span, since);
        long least = since.least();
        int rowCount = span.rowCount();
        int row = 0;
        while (row < rowCount && words[row] < least) {
            row++;
        }
        int count = 0;
        for (int end = row < rowCount ? loadKeys(key, span) : 0; row < end; row++) {
            keys.words[count] = keys.words[row];
            count += words[row] >= least ? 1 : 0;
        }
        return count;
    }

    /** Ranges that hold every added row whose key the filter names, and few others. Null if they would be too many. */
    public @Nullable PositionRanges find(Column key, RowFilter filter) {
        long[] hashes = filter.hashesOf(key.fieldId());
        List<Span> found = new ArrayList<>();
        BitSet spans = new BitSet();
        for (Segment segment : segments) {
            spans.clear();
            spans.or(segment.unread);
            for (long hash : hashes) {
                segment.find(mix(hash), spans);
            }
            for (int index = spans.nextSetBit(0); index >= 0; index = spans.nextSetBit(index + 1)) {
                join(segment.spanAt(index), found);
            }
            if (found.size() > MAX_FOUND_RANGES) {
                return null;
            }
        }
        found.sort(Comparator.comparingInt(Span::partition).thenComparingLong(Span::after));
        PositionRanges.Builder ranges = new PositionRanges.Builder();
        Span last = null;
        for (Span span : found) {
            long after = last != null && last.partition() == span.partition()
                    ? Math.max(span.after(), last.through())
                    : span.after();
            if (after < span.through()) {
                ranges.add(span.partition(), after, span.through());
                last = span;
            }
        }
        return ranges.build();
    }

    private static void join(Span span, List<Span> found) {
        boolean follows = !found.isEmpty()
                && found.getLast().partition() == span.partition()
                && found.getLast().through() == span.after();
        found.add(follows ? new Span(span.partition(), found.removeLast().after(), span.through()) : span);
    }

    /** Frees what it can of the rows up to these positions. */
    public void forget(long[] positions) {
        segments.removeIf(segment -> segment.liesWithin(positions));
    }

    public long sizeBytes() {
        return keys.heap.array.length
                + segments.stream().mapToLong(Segment::sizeBytes).sum();
    }

    private static long mix(long key) {
        long hash = key * ColumnValues.GOLDEN_RATIO;
        return (hash ^ hash >>> 32) * ColumnValues.GOLDEN_RATIO;
    }

    private static int slotOf(long hash) {
        return (int) (hash >>> (64 - SLOT_BITS));
    }

    private static int tagOf(long hash) {
        return (char) (hash >>> 32);
    }

    /** Entries count from 1, in the order of their spans. */
    private static final class Segment {
        /** By slot, the newest entry. */
        private final char[] heads = new char[1 << SLOT_BITS];
        /** By entry, more bits of its hash above the entry before it in its slot. */
        private final int[] links = new int[MAX_ENTRIES + 1];

        private int entries;
        private int spans;
        private int[] firstEntries = new int[FIRST_SPANS];
        /** For each span, its partition above its row count, and the position before it. */
        private long[] places = new long[2 * FIRST_SPANS];

        /** The spans that may hold any key. */
        private final BitSet unread = new BitSet(0);

        long growthBytes() {
            return spans == firstEntries.length ? (long) BYTES_PER_SPAN * spans : 0;
        }

        /** It has an entry that no slot leads to. */
        void addUnread(HotBatch span) {
            unread.set(spans);
            add(span, new long[0], 0);
            entries++;
        }

        void add(HotBatch span, long[] keys, int count) {
            if (spans == firstEntries.length) {
                firstEntries = Arrays.copyOf(firstEntries, 2 * spans);
                places = Arrays.copyOf(places, 4 * spans);
            }
            int first = entries + 1;
            int last = entries;
            for (int row = 0; row < count; row++) {
                long hash = mix(keys[row]);
                int head = heads[slotOf(hash)];
                if (head < first || links[head] >>> 16 != tagOf(hash)) {
                    links[++last] = tagOf(hash) << 16 | head;
                    heads[slotOf(hash)] = (char) last;
                }
            }
            entries = last;
            firstEntries[spans] = first;
            places[2 * spans] = (long) span.partition() << 32 | span.rowCount();
            places[2 * spans++ + 1] = span.firstPosition() + span.fromRow() - 1;
        }

        void find(long hash, BitSet found) {
            for (int entry = heads[slotOf(hash)]; entry != 0; entry = (char) links[entry]) {
                if (links[entry] >>> 16 == tagOf(hash)) {
                    int span = Arrays.binarySearch(firstEntries, 0, spans, entry);
                    found.set(span >= 0 ? span : ~span - 1);
                }
            }
        }

        boolean liesWithin(long[] positions) {
            for (int index = spans - 1; index >= 0; index--) {
                Span span = spanAt(index);
                if (span.through() > positions[span.partition()]) {
                    return false;
                }
            }
            return true;
        }

        long sizeBytes() {
            return SEGMENT_BYTES + (long) BYTES_PER_SPAN * (firstEntries.length - FIRST_SPANS);
        }

        private Span spanAt(int index) {
            long after = places[2 * index + 1];
            return new Span((int) (places[2 * index] >>> 32), after, after + (int) places[2 * index]);
        }
    }
}
