package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.Values;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Shares a seal's rows among buckets that can be sorted one at a time, as a sample sort does. A <em>run</em> is the rows of a day, or the
 * recent ones, or all the others. Its buckets are ranges of keys, so it comes out in one order however large it is, and a lookup
 * reads one page of it. The sample decides only how even they are.
 */
final class Buckets {
    /** A bucket's number fits a byte. */
    static final int MAX_COUNT = 128;

    /** In place of a day, for rows that share their file with any others. */
    private static final long ANY_DAY = Days.NONE;

    private static final int SAMPLE_ROWS = 4_096;
    private static final int MIN_DAY_ROWS = 50_000;

    /** With a recent run for each, and the rest, they take about half of the buckets. */
    private static final int MAX_DAYS = 32;

    private static final int DAY_SLOTS = 512;
    private static final int MAX_SAMPLED_KEY_BYTES = 256;

    private final List<HotBatch> batches;
    private final FileColumns columns;
    private final long rowCount;
    private final HotLoader loader;

    /** By batch, the bucket of each row, or null if it is {@link #ofAllRows} for all. They hold runs until those are cut. */
    private final byte[] @Nullable [] ofRows;

    private final byte[] ofAllRows;

    /** By bucket. */
    private long[] days = {ANY_DAY};

    Buckets(List<HotBatch> batches, FileColumns columns) {
        this.batches = batches;
        this.columns = columns;
        this.rowCount = batches.stream().mapToLong(HotBatch::rowCount).sum();
        this.loader = HotLoader.ofWhole(batches, columns);
        this.ofRows = new byte[batches.size()][];
        this.ofAllRows = new byte[batches.size()];
    }

    int count() {
        return days.length;
    }

    /** {@link Days#NONE} if its rows get no file of their own. */
    long dayOf(int bucket) {
        return days[bucket];
    }

    /** Null if all are in one bucket. */
    byte @Nullable [] ofRows(int batch) {
        return ofRows[batch];
    }

    int of(int batch, int row) {
        byte[] each = ofRows[batch];
        return each == null ? ofAllRows[batch] : each[row];
    }

    /** Makes the runs. Rows after {@code sinceMicros} get their own, so that queries of recent time can skip a backfill. */
    void splitByTime(Column time, long sinceMicros, boolean byDay) {
        long[] heavy = byDay ? heavyDays(time) : new long[0];
        days = new long[2 + 2 * heavy.length];
        Arrays.setAll(days, run -> run < 2 ? ANY_DAY : heavy[run / 2 - 1]);
        // Of two days with one slot, the earlier goes with the rest.
        long[] slotDays = new long[DAY_SLOTS];
        byte[] slotRuns = new byte[DAY_SLOTS];
        for (int run = 2; run < days.length; run += 2) {
            slotDays[(int) days[run] & (DAY_SLOTS - 1)] = days[run];
            slotRuns[(int) days[run] & (DAY_SLOTS - 1)] = (byte) run;
        }
        long since = time.type().widthBytes() == Long.BYTES ? sinceMicros : Long.MAX_VALUE;
        assign(time, (times, runs) -> {
            for (int row = 0; row < times.size; row++) {
                long day = Days.of(times, row);
                int slot = (int) day & (DAY_SLOTS - 1);
                runs[row] = (byte) ((slotDays[slot] == day ? slotRuns[slot] : 0) + (times.words[row] > since ? 1 : 0));
            }
        });
    }

    private long[] heavyDays(Column time) {
        Values times = sample(time, new ArrayList<>());
        Map<Long, Integer> samples = new TreeMap<>();
        for (int row = 0; row < times.size; row++) {
            samples.merge(Days.of(times, row), 1, Integer::sum);
        }
        long leastRows = Math.max(MIN_DAY_ROWS, rowCount / MAX_DAYS);
        // The two lowest numbers stand for other things than days.
        return samples.keySet().stream()
                .filter(day -> day > Days.NONE + 2 && samples.getOrDefault(day, 0) * rowCount >= leastRows * times.size)
                .mapToLong(day -> day)
                .toArray();
    }

    /** Cuts each run into ranges of keys, of about this many rows at most. */
    void splitByKey(long bucketRows) {
        TableDefinition table = columns.table();
        Column key = table.keyColumn().or(table::timeColumn).orElse(null);
        if (key == null || rowCount <= bucketRows) {
            return;
        }
        List<Integer> runs = new ArrayList<>();
        Values sampled = sample(key, runs);
        long[] words = sampled.words.clone();
        int[] order = new int[sampled.size];
        new RowSorter().sort(sampled, order);
        long mostRows = Math.max(bucketRows, Math.ceilDiv(rowCount, MAX_COUNT - days.length));

        // By run, its first bucket, and the least key of each later one.
        int[] firsts = new int[days.length + 1];
        long[][] bounds = new long[days.length][];
        long[] bucketDays = new long[MAX_COUNT];
        for (int run = 0; run < days.length; run++) {
            int wanted = run;
            long[] keys = Arrays.stream(order).filter(row -> runs.get(row) == wanted).mapToLong(row -> words[row]).toArray();
            int count = keys.length == 0 ? 1 : (int) Math.ceilDiv(keys.length * rowCount, order.length * mostRows);
            bounds[run] = IntStream.range(1, count).mapToLong(at -> keys[at * keys.length / count]).toArray();
            firsts[run + 1] = firsts[run] + count;
            Arrays.fill(bucketDays, firsts[run], firsts[run + 1], days[run]);
        }
        if (firsts[days.length] == days.length) {
            return;
        }
        days = Arrays.copyOf(bucketDays, firsts[days.length]);
        boolean isBinary = Values.isBinary(key.type());
        assign(key, (keys, buckets) -> {
            for (int row = 0; row < keys.size; row++) {
                int run = buckets[row];
                long word = keys.words[row];
                int passed = isBinary ? countUpTo(bounds[run], sampled, word, keys) : countUpTo(bounds[run], word);
                buckets[row] = (byte) (firsts[run] + passed);
            }
        });
    }

    /** The bounds are few, and a search would guess its branches wrong. */
    private static int countUpTo(long[] bounds, long word) {
        long count = bounds.length;
        for (long bound : bounds) {
            long difference = word - bound;
            // The sign of the true difference, also where this one has overflowed.
            count -= (difference ^ ((word ^ bound) & (difference ^ word))) >>> 63;
        }
        return (int) count;
    }

    private static int countUpTo(long[] bounds, Values sampled, long span, Values keys) {
        int low = 0;
        for (int high = bounds.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (keys.compareSpans(span, sampled, bounds[middle]) >= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** The values of rows drawn at random. Their buckets are added to the list. */
    private Values sample(Column column, List<Integer> buckets) {
        Values values = new Values(false).reset(column.type());
        SplittableRandom random = new SplittableRandom(rowCount);
        long meanGap = Math.ceilDiv(rowCount, SAMPLE_ROWS);
        long next = 0;
        for (int at = 0; at < batches.size(); at++) {
            HotBatch rows = batches.get(at);
            for (; next < rows.rowCount(); next += random.nextLong(1, 2 * meanGap)) {
                int row = rows.fromRow() + (int) next;
                int index = column.type().widthBytes() == 0 ? rows.batch().indexOf(column.fieldId()) : -1;
                if (index < 0 || rows.batch().column(index).sliceAt(row).byteSize() <= MAX_SAMPLED_KEY_BYTES) {
                    values.add(column.fieldId(), rows.withRows(row, row + 1));
                    buckets.add(of(at, (int) next));
                }
            }
            next -= rows.rowCount();
        }
        return values;
    }

    /** For each batch, {@code change} gets a column's values, and changes their rows' buckets. */
    private void assign(Column column, BiConsumer<Values, byte[]> change) {
        Values values = new Values(false).reset(column.type());
        byte[] spare = new byte[batches.stream().mapToInt(HotBatch::rowCount).max().orElse(0)];
        int[] next = {0};
        loader.load(column.fieldId(), values, () -> {
            int batch = next[0]++;
            byte[] own = ofRows[batch];
            if (own != null) {
                change.accept(values, own);
            } else {
                int count = values.size;
                Arrays.fill(spare, 0, count, ofAllRows[batch]);
                change.accept(values, spare);
                ofAllRows[batch] = spare[0];
                ofRows[batch] = Arrays.equals(spare, 0, count - 1, spare, 1, count) ? null : Arrays.copyOf(spare, count);
            }
            values.reset(column.type());
        });
    }
}
