package io.tidewater.query.view;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The commonest kind of GROUP BY, run without DuckDB: whole-number keys and a bucket of time, with counts, sums and extremes
 * of plain columns. It gives the rows that the SQL would, or declines. Any thread may call.
 */
final class RadixRollup {
    /** With at most this many rows, values whose high half is below the limit cannot sum to more than 38 digits. */
    private static final int MAX_ROWS = 1 << 21;

    private static final long MAX_HIGH_HALF = 1L << 40;
    private static final int BATCH_ROWS = 2_048;

    /**
     * One column of the result.
     *
     * @param input its index among the input columns, or -1 if it reads none
     */
    record Output(Column column, Fold fold, int input) {}

    /**
     * The key that groups are ordered by first, in windows, and last.
     *
     * @param output its index
     * @param width its values are rounded down to multiples of this
     * @param windowBits a window holds 2 to this power of those
     */
    record Time(int output, long width, int windowBits) {}

    private record Workspace(List<Lane> lanes, Lane buckets, Groups groups, List<Lane> folded) {}

    private final List<Column> inputs;
    private final List<Output> outputs;
    private final @Nullable Time time;

    /** A step's arrays are large enough that the collector would give each a region of its own. */
    private final AtomicReference<@Nullable SoftReference<Workspace>> idle = new AtomicReference<>();

    RadixRollup(List<Column> inputs, List<Output> outputs, @Nullable Time time) {
        this.inputs = inputs;
        this.outputs = outputs;
        this.time = time;
    }

    /**
     * Returns false, having given no rows, if the values are too many or too far apart.
     *
     * @param byField whether the batches' columns are found by field ID, or stand in the order of the inputs
     */
    boolean run(List<HotBatch> batches, boolean byField, Consumer<ColumnBatch> result) {
        long rowCount = batches.stream().mapToLong(HotBatch::rowCount).sum();
        if (rowCount > MAX_ROWS) {
            return false;
        }
        SoftReference<Workspace> kept = idle.getAndSet(null);
        Workspace work = kept == null ? null : kept.get();
        if (work == null) {
            work = new Workspace(newLanes(inputs.size()), new Lane(), new Groups(), newLanes(outputs.size()));
        }
        try {
            if (!load(batches, byField, (int) rowCount, work) || !group((int) rowCount, work)) {
                return false;
            }
            write(work, result);
            return true;
        } finally {
            idle.set(new SoftReference<>(work));
        }
    }

    private boolean load(List<HotBatch> batches, boolean byField, int rowCount, Workspace work) {
        for (int input = 0; input < inputs.size(); input++) {
            Column column = inputs.get(input);
            Lane lane = work.lanes.get(input);
            lane.reset(rowCount, !Lane.isOneWord(column.type()));
            for (HotBatch rows : batches) {
                int index = byField ? rows.batch().indexOf(column.fieldId()) : input;
                if (index < 0) {
                    lane.addNulls(rows.rowCount());
                } else {
                    lane.add(rows.batch().column(index), rows.fromRow(), rows.rowCount());
                }
            }
            for (int row = 0; lane.isWide && row < rowCount; row++) {
                if (lane.highs[row] > MAX_HIGH_HALF || lane.highs[row] < -MAX_HIGH_HALF) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean group(int rowCount, Workspace work) {
        Groups groups = work.groups;
        groups.reset(rowCount);
        Groups.Code bucket = null;
        if (time != null) {
            if (!fillBuckets(work.lanes.get(outputs.get(time.output).input), time.width, work.buckets)) {
                return false;
            }
            bucket = Groups.Code.of(work.buckets, time.windowBits);
            if (!groups.add(bucket, 0, time.windowBits)) {
                return false;
            }
        }
        for (int index = outputs.size() - 1; index >= 0; index--) {
            Output output = outputs.get(index);
            if (output.fold == Fold.KEY && !isTime(index)) {
                Groups.Code code = Groups.Code.of(work.lanes.get(output.input), 0);
                if (!groups.add(code, 0, code.bits())) {
                    return false;
                }
            }
        }
        if (time != null && bucket != null && !groups.add(bucket, time.windowBits, bucket.bits())) {
            return false;
        }
        groups.sort();
        return true;
    }

    /** False if a time is infinite, or so far off that rounding it down could overflow. */
    private static boolean fillBuckets(Lane times, long width, Lane buckets) {
        buckets.reset(times.size, false);
        buckets.size = times.size;
        buckets.nulls.or(times.nulls);
        boolean ordinary = true;
        for (int row = 0; row < times.size; row++) {
            long value = times.words[row];
            ordinary &= (value >> 61) == (value >> 63);
            buckets.words[row] = Math.floorDiv(value, width);
        }
        return ordinary;
    }

    private void write(Workspace work, Consumer<ColumnBatch> result) {
        int count = work.groups.count();
        for (int index = 0; index < outputs.size(); index++) {
            Output output = outputs.get(index);
            Lane in = isTime(index) || output.input < 0 ? work.buckets : work.lanes.get(output.input);
            Lane out = work.folded.get(index);
            out.reset(count, !Lane.isOneWord(output.column.type()));
            out.addZeros(count);
            output.fold.apply(in, work.groups, out, Lane.isFloating(output.column.type()));
        }
        if (time != null) {
            long[] buckets = work.folded.get(time.output).words;
            for (int group = 0; group < count; group++) {
                buckets[group] *= time.width;
            }
        }
        BatchBuilder batch =
                new BatchBuilder(outputs.stream().map(Output::column).toList());
        for (int first = 0; first < count; first += BATCH_ROWS) {
            for (int index = 0; index < outputs.size(); index++) {
                work.folded.get(index).writeTo(batch.column(index), first, Math.min(count, first + BATCH_ROWS));
            }
            result.accept(batch.build());
        }
    }

    private static List<Lane> newLanes(int count) {
        return Stream.generate(Lane::new).limit(count).toList();
    }

    private boolean isTime(int output) {
        return time != null && time.output == output;
    }
}
