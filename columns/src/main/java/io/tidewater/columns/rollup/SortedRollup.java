package io.tidewater.columns.rollup;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.columns.vector.Columns;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.log.HotBatch;
import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Rollup} on rows that are all at hand, and gives each group once and in order, or declines. Any thread may call. */
public final class SortedRollup {
    static final int MAX_ROWS = 1 << 21;
    private static final int FEW_ROWS = 2_048;

    /** The arrays that are kept between runs are in no budget, so larger ones last only until the next collection. */
    private static final long MAX_IDLE_BYTES = 48 << 20;

    /** Each allows for an array's spare room, and for the copy that it grows from. */
    private static final int SORT_ROW_BYTES = 48;

    private static final int WIDE_BYTES = 16;
    private static final int VALUE_BYTES = 20;
    private static final int STATE_BYTES = 64;

    /**
     * The key that groups are ordered by first, in windows, and last. Only this key may have a step.
     *
     * @param key its index
     * @param bits a window holds 2 to this power of its steps
     */
    public record Window(int key, int bits) {}

    private final Rollup rollup;
    private final List<Column> resultColumns;
    private final @Nullable Window window;

    /**
     * A step's arrays are large enough that the collector would give each a region of its own. Reads have few rows and come
     * between steps, so they leave these alone.
     */
    private final AtomicReference<@Nullable Reference<Run>> idle = new AtomicReference<>();

    /** @param resultColumns of the keys' and the measures' types */
    public SortedRollup(Rollup rollup, List<Column> resultColumns, @Nullable Window window) {
        this.rollup = rollup;
        this.resultColumns = resultColumns;
        this.window = window;
    }

    /** Sums take any number, and extremes any value of 4 or 8 bytes. */
    public static boolean supports(Rollup.Measure measure) {
        ColumnType type = measure.column().type();
        return switch (measure.function()) {
            case COUNT -> true;
            case SUM_OF_COUNTS -> type.equals(ColumnType.BIGINT);
            case SUM ->
                measure.isFloating()
                        || type.equals(ColumnType.INTEGER)
                        || type.equals(ColumnType.BIGINT)
                        || type.kind() == ColumnType.Kind.DECIMAL;
            case MIN, MAX -> type.widthBytes() == 4 || type.widthBytes() == 8;
        };
    }

    /** The heap that a run takes. */
    public long sizeBytes(long rowCount, long groupCount) {
        // A wide sum's values have 16 bytes more.
        return rowCount * (SORT_ROW_BYTES + VALUE_BYTES * (rollup.keys().size() + 2L))
                + groupCount * (STATE_BYTES * (rollup.measures().size() + 1L))
                + Math.min(groupCount, Measures.MAX_TAKEN) * 2L * VALUE_BYTES * resultColumns.size();
    }

    /**
     * Returns false, having given no rows, if it needs more heap, or the values are too many, too large or too far apart.
     *
     * @param result must copy a batch that it keeps, since the next one takes its memory
     */
    public boolean run(List<HotBatch> batches, long maxBytes, Consumer<ColumnBatch> result) {
        long rowCount = batches.stream().mapToLong(HotBatch::rowCount).sum();
        return run(
                (fieldId, into) -> into.addAll(fieldId, batches),
                rowCount,
                maxBytes,
                groups -> result.accept(groups.lend()));
    }

    /** The same for batches that hold these columns in this order, whatever their field IDs. The result may keep its batches. */
    public boolean run(List<Column> columns, List<ColumnBatch> batches, long maxBytes, Consumer<ColumnBatch> result) {
        List<Integer> fieldIds = columns.stream().map(Column::fieldId).toList();
        return run(
                (fieldId, into) -> batches.forEach(
                        batch -> into.add(batch.column(fieldIds.indexOf(fieldId)), 0, batch.rowCount())),
                batches.stream().mapToLong(ColumnBatch::rowCount).sum(),
                maxBytes,
                groups -> result.accept(groups.build()));
    }

    private boolean run(
            Columns.Loader<RuntimeException> source, long rowCount, long maxBytes, Consumer<BatchBuilder> result) {
        if (rowCount > MAX_ROWS || sizeBytes(rowCount, 0) > maxBytes) {
            return false;
        }
        Run run = rowCount > FEW_ROWS ? takeIdle(rowCount, maxBytes) : new Run();
        Columns.Loader<RuntimeException> rows = (fieldId, into) -> {
            // Arrays that grew batch by batch would leave twice their size in garbage.
            into.reserve((int) rowCount);
            into.heap.reserve(into.type.widthBytes() == WIDE_BYTES ? WIDE_BYTES * (int) rowCount : 0);
            source.load(fieldId, into);
        };
        if (!run.group(rows, (int) rowCount)) {
            return false;
        }
        run.groups.sort();
        if (sizeBytes(rowCount, run.groups.count()) > maxBytes || !run.measure(rows, (int) rowCount)) {
            return false;
        }
        run.write(result);
        if (rowCount > FEW_ROWS) {
            // Only writing clears the measures.
            run.mostRows = Math.max(run.mostRows, rowCount);
            run.mostGroups = Math.max(run.mostGroups, run.groups.count());
            boolean isSmall = sizeBytes(run.mostRows, run.mostGroups) <= MAX_IDLE_BYTES;
            idle.set(isSmall ? new SoftReference<>(run) : new WeakReference<>(run));
        }
        return true;
    }

    /** What a longer run has left beyond this one's budget is limited like idle arrays. */
    private Run takeIdle(long rowCount, long maxBytes) {
        Reference<Run> kept = idle.getAndSet(null);
        Run run = kept == null ? null : kept.get();
        if (run == null) {
            return new Run();
        }
        long heldRows = Math.max(rowCount, run.mostRows);
        boolean fits = sizeBytes(heldRows - rowCount, 0) <= MAX_IDLE_BYTES
                && sizeBytes(heldRows, run.mostGroups) - MAX_IDLE_BYTES <= maxBytes;
        return fits ? run : new Run();
    }

    private final class Run {
        private final List<ColumnValues> keys =
                rollup.keys().stream().map(_ -> new ColumnValues(true)).toList();
        private final ColumnValues measured = new ColumnValues(true);
        private final RadixGroups groups = new RadixGroups();
        private final Measures measures = new Measures(rollup.measures());
        private final BatchBuilder batch = new BatchBuilder(resultColumns);
        private long mostRows;
        private long mostGroups;

        boolean group(Columns.Loader<RuntimeException> rows, int rowCount) {
            for (int key = 0; key < keys.size(); key++) {
                Column column = rollup.keys().get(key).column();
                rows.load(column.fieldId(), keys.get(key).reset(column.type()));
            }
            groups.reset(rowCount);
            return window == null ? addKeysBut(-1) : addKeysInWindows(window);
        }

        private boolean addKeysInWindows(Window by) {
            ColumnValues times = keys.get(by.key());
            long step = rollup.keys().get(by.key()).step();
            Divisor divisor = new Divisor(step);
            long[] words = times.words;
            boolean ordinary = true;
            for (int row = 0, end = times.size; row < end; row++) {
                ordinary &= Divisor.isOrdinary(words[row]);
                words[row] = divisor.floorOf(words[row]);
            }
            RadixGroups.Code bucket = RadixGroups.Code.of(times, by.bits());
            boolean fits = ordinary
                    && groups.add(bucket, 0, by.bits())
                    && addKeysBut(by.key())
                    && groups.add(bucket, by.bits(), bucket.bits());
            for (int row = 0; row < times.size; row++) {
                times.words[row] *= step;
            }
            return fits;
        }

        private boolean addKeysBut(int skipped) {
            for (int key = keys.size() - 1; key >= 0; key--) {
                if (key != skipped) {
                    RadixGroups.Code code = RadixGroups.Code.of(keys.get(key), 0);
                    if (!groups.add(code, 0, code.bits())) {
                        return false;
                    }
                }
            }
            return true;
        }

        boolean measure(Columns.Loader<RuntimeException> rows, int rowCount) {
            measures.add(Columns.of(rows, measured), groups.rows(), groups.groups(), rowCount, groups.count());
            return !measures.mayHaveOverflowed();
        }

        void write(Consumer<BatchBuilder> result) {
            for (int from = 0; from < groups.count(); from += Measures.MAX_TAKEN) {
                int to = Math.min(groups.count(), from + Measures.MAX_TAKEN);
                for (int key = 0; key < keys.size(); key++) {
                    writeKey(keys.get(key), from, to, batch.column(key));
                }
                measures.take(from, to, batch, keys.size());
                result.accept(batch);
            }
        }

        private void writeKey(ColumnValues key, int from, int to, ColumnBuilder out) {
            if (key.hasNulls || !ColumnValues.isWhole(key.type)) {
                key.copyTo(out, Arrays.copyOfRange(groups.samples(), from, to), to - from);
            } else {
                out.addWords(key.words, groups.samples(), from, to);
            }
        }
    }
}
