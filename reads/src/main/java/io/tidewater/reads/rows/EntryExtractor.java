package io.tidewater.reads.rows;

import io.tidewater.columns.rollup.Rollup;
import io.tidewater.columns.vector.Bytes;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRowChunker;
import io.tidewater.spi.log.HotRows;
import io.tidewater.sql.direct.Frame;
import io.tidewater.sql.plan.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes a subject's <i>entries</i>: for each row an i64 key word, and the row in its layout. One thread uses it. */
public final class EntryExtractor {
    /** This much is decoded at a time, and stays in a core's cache. */
    private static final int STEP_BYTES = 256 << 10;

    /** A table with a larger row is left to the general path, which does not keep a copy of it for each statement. */
    private static final int MAX_ROW_BYTES = 2 << 20;

    private final Subject subject;
    private final RowLayout layout;

    /** What is read of the table. For a view, a column for each key and then one for each measure. */
    private final List<Column> inputs;

    private final List<ColumnValues> values;
    private final Step.@Nullable Group grouping;
    private int[] rows = new int[0];

    /** Decoded columns' arrays, which one extractor after another uses. One thread owns it. */
    public static final class Buffers {
        private static final long MAX_KEPT_BYTES = 2 << 20;

        private final List<ColumnValues> columns = new ArrayList<>();

        /** Call it after each use, since a long text or many layouts can leave much behind. */
        public void trim() {
            long bytes = 0;
            for (ColumnValues column : columns) {
                bytes += (Long.BYTES + 1L) * column.words.length + column.heap.array.length;
            }
            if (bytes > MAX_KEPT_BYTES) {
                columns.clear();
            }
        }

        private List<ColumnValues> take(int count) {
            while (columns.size() < count) {
                columns.add(new ColumnValues(true));
            }
            return List.copyOf(columns.subList(0, count));
        }
    }

    public EntryExtractor(RowLayout layout) {
        this(layout, new Buffers());
    }

    public EntryExtractor(RowLayout layout, Buffers buffers) {
        this.layout = layout;
        this.subject = layout.subject();
        Rollup rollup = subject.rollup();
        inputs = rollup == null
                ? subject.columns()
                : Stream.concat(
                                rollup.keys().stream().map(Rollup.Key::column),
                                rollup.measures().stream().map(Rollup.Measure::column))
                        .toList();
        values = buffers.take(inputs.size());
        grouping = rollup == null ? null : PartialRowMerger.byPlace(rollup, inputs, function -> function);
    }

    /**
     * Adds the table's hot rows from a time on, until {@code out} has about {@code maxBytes}. That can be within a batch.
     *
     * @return the ranges that it has got through
     */
    public PositionRanges addHot(HotRows hot, long since, Bytes out, long maxBytes) {
        for (HotRowChunker.Step step : HotRowChunker.cut(hot.batches(), inputs, Long.BYTES, STEP_BYTES)) {
            if (step.sizeBytes() > MAX_ROW_BYTES) {
                throw new TidewaterException(ErrorCode.TOO_LARGE, "A row is too large for a mirror");
            }
            addStep(step.batches(), step.rowCount(), since, out);
            if (out.at >= maxBytes) {
                HotBatch last = step.batches().getLast();
                return hot.coveredBefore(last, last.toRow());
            }
        }
        return hot.covered();
    }

    /** Adds rows that have the subject's own columns, in order. */
    public void addMade(ColumnBatch batch, long since, Bytes out) {
        int count = batch.rowCount();
        for (int index = 0; index < values.size(); index++) {
            values.get(index).reset(subject.columns().get(index).type()).add(batch.column(index), 0, count);
        }
        layout.writeEntries(values, rows(count), keepOwn(keepRecent(count, since)), out);
    }

    /** Copies entries into an array for each shard. */
    public static List<byte[]> divide(RowLayout layout, Bytes entries, int shardCount) {
        byte[] all = entries.array;
        if (shardCount == 1) {
            return List.of(Arrays.copyOf(all, entries.at));
        }
        int[] sizes = new int[shardCount];
        for (int at = 0, size; at < entries.at; at += size) {
            size = Long.BYTES + layout.sizeAt(all, at + Long.BYTES);
            sizes[Subject.shardOf((long) Bytes.LONG.get(all, at), shardCount)] += size;
        }
        byte[][] byShard = new byte[shardCount][];
        Arrays.setAll(byShard, shard -> new byte[sizes[shard]]);
        int[] filled = new int[shardCount];
        for (int at = 0, size; at < entries.at; at += size) {
            size = Long.BYTES + layout.sizeAt(all, at + Long.BYTES);
            int shard = Subject.shardOf((long) Bytes.LONG.get(all, at), shardCount);
            System.arraycopy(all, at, byShard[shard], filled[shard], size);
            filled[shard] += size;
        }
        return Arrays.asList(byShard);
    }

    private void addStep(List<HotBatch> step, int rowCount, long since, Bytes out) {
        // A backfill is passed over by its time alone, and other shards' rows by their keys.
        load(subject.timeIndex(), step);
        int count = keepRecent(rowCount, since);
        if (count > 0) {
            load(subject.keyIndex(), step);
            count = keepOwn(count);
        }
        if (count == 0) {
            return;
        }
        for (int index = 0; index < inputs.size(); index++) {
            if (index != subject.timeIndex() && index != subject.keyIndex()) {
                load(index, step);
            }
        }
        Rollup rollup = subject.rollup();
        if (rollup == null || grouping == null) {
            layout.writeEntries(values, rows, count, out);
            return;
        }
        for (int key = 0; key < rollup.keys().size(); key++) {
            roundDown(values.get(key), rollup.keys().get(key).step(), count);
        }
        Frame partials = PartialRowMerger.run(grouping, new Frame(values, rows, count));
        layout.writeEntries(partials.columns(), partials.rows(), partials.count(), out);
    }

    private void load(int index, List<HotBatch> step) {
        if (index >= 0) {
            values.get(index)
                    .reset(inputs.get(index).type())
                    .addAll(inputs.get(index).fieldId(), step);
        }
    }

    private int[] rows(int count) {
        rows = rows.length < count ? new int[count] : rows;
        return rows;
    }

    /** A bucket that starts before {@code since} may be left incomplete, and is never read. */
    private int keepRecent(int rowCount, long since) {
        int[] kept = rows(rowCount);
        if (since == Subject.ALWAYS) {
            Arrays.setAll(kept, row -> row);
            return rowCount;
        }
        ColumnValues times = values.get(subject.timeIndex());
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            kept[count] = row;
            count += (times.nulls[row] ? subject.keepsTimeless() : times.words[row] >= since) ? 1 : 0;
        }
        return count;
    }

    private int keepOwn(int count) {
        if (subject.keyIndex() < 0) {
            return count;
        }
        ColumnValues keys = values.get(subject.keyIndex());
        if (subject.shardCount() == 1 && !keys.hasNulls) {
            return count;
        }
        int kept = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            if (!keys.nulls[row]
                    && Subject.shardOf(layout.keyWord(values, row), subject.shardCount()) == subject.shard()) {
                rows[kept++] = row;
            }
        }
        return kept;
    }

    private void roundDown(ColumnValues times, long step, int count) {
        long start = 0;
        for (int index = 0; step > 1 && index < count; index++) {
            long time = times.words[rows[index]];
            if (time >> 61 != time >> 63) {
                throw new TidewaterException(ErrorCode.TOO_LARGE, "A time is infinite, or nearly");
            }
            // Neighbours nearly always share their bucket, which saves a division.
            if (time < start || time >= start + step) {
                start = Math.floorDiv(time, step) * step;
            }
            times.words[rows[index]] = start;
        }
    }
}
