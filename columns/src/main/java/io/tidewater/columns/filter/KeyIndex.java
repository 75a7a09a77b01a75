package io.tidewater.columns.filter;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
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

    /** Leaves out none, some or all of the rows that {@code since} excludes. */
    public void add(Column key, HotBatch rows, @Nullable Since since) {
        for (int from = rows.fromRow(); from < rows.toRow(); from += SPAN_ROWS) {
            HotBatch span = rows.withRows(from, Math.min(rows.toRow(), from + SPAN_ROWS));
            int count = since != null && span.rowCount() >= MIN_SIFTED_ROWS && startsBefore(span, since)
                    ? loadRecentKeys(key, span, since)
                    : loadKeys(key, span);
            if (count > 0) {
                if (segments.isEmpty() || segments.getLast().entries + count > MAX_ENTRIES) {
                    segments.add(new Segment());
                }
                segments.getLast().add(span, keys.words, count);
            }
        }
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

    /** Ranges that hold every added row whose key the filter names, and few others. */
    public PositionRanges find(Column key, RowFilter filter) {
        List<Span> found = new ArrayList<>();
        for (long hash : filter.hashesOf(key.fieldId())) {
            segments.forEach(segment -> segment.find(mix(hash), found));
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

    /** Frees what it can of the rows up to these positions. */
    public void forget(long[] positions) {
        segments.removeIf(segment -> segment.liesWithin(positions));
    }

    public long sizeBytes() {
        return segments.stream().mapToLong(Segment::sizeBytes).sum();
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
        private int[] firstEntries = new int[256];
        /** For each span, its partition above its row count, and the position before it. */
        private long[] places = new long[512];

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

        void find(long hash, List<Span> found) {
            for (int entry = heads[slotOf(hash)]; entry != 0; entry = (char) links[entry]) {
                if (links[entry] >>> 16 == tagOf(hash)) {
                    int span = Arrays.binarySearch(firstEntries, 0, spans, entry);
                    found.add(spanAt(span >= 0 ? span : ~span - 1));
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
            return 2L * heads.length + 4L * links.length + 20L * firstEntries.length;
        }

        private Span spanAt(int index) {
            long after = places[2 * index + 1];
            return new Span((int) (places[2 * index] >>> 32), after, after + (int) places[2 * index]);
        }
    }
}
