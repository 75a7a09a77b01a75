package io.tidewater.scan.task;

import io.tidewater.columns.filter.Removal;
import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.rollup.Rollup;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.lake.ColumnFilter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A rollup with its filters, in the form by which earlier answers are found. A lower limit at the edge of a key's bucket keeps
 * or drops whole groups. So an answer under one such limit also serves every higher one, which is how a window over the last
 * minutes moves.
 */
public record RollupCacheKey(Shape shape, long lower) {
    private static final int ENTRY_BYTES = 1 << 10;
    private static final int RANGE_BYTES = 24;
    private static final int VALUE_BYTES = 32;
    private static final int COLUMN_BYTES = 128;

    /** All that decides a rollup's rows, but for the lower limit on the key with index {@code sliding}, if not -1. */
    public record Shape(
            long tableId,
            int generation,
            Rollup rollup,
            List<Column> filtered,
            List<ColumnFilter> filters,
            @Nullable Removal removal,
            int sliding) {
        /** A list of values can be far larger than the answer. */
        public int weightBytes() {
            long bytes = COLUMN_BYTES
                    * (long) (rollup.keys().size() + rollup.measures().size() + filtered.size());
            for (ColumnFilter filter : filters) {
                bytes += weightOf(filter.lower()) + weightOf(filter.upper());
                bytes += filter.anyOf().stream().mapToLong(Shape::weightOf).sum();
            }
            if (removal != null) {
                bytes += removal.floors().all().stream()
                        .mapToLong(floor -> (long) Long.BYTES * floor.through().length)
                        .sum();
            }
            return Math.clamp(bytes, 0, Integer.MAX_VALUE / 2);
        }

        private static long weightOf(@Nullable Object value) {
            return value instanceof String text ? 2 * (VALUE_BYTES + (long) text.length()) : VALUE_BYTES;
        }
    }

    /**
     * The partial rows of some rows that cannot change.
     *
     * @param ranges empty for a file
     */
    public record Answer(long lower, PositionRanges ranges, List<ColumnBatch> rows) {
        /**
         * Whether its ranges lie within these, and those end in the same epochs. A new epoch may follow the loss of more
         * disks than a row survives. Its ranges then span the lost row, which must not live on here.
         */
        public boolean isPartOf(PositionRanges wanted) {
            return wanted.encloses(ranges) && endingInEarlierEpochsThan(wanted).isEmpty();
        }

        /** @param wanted must enclose its ranges */
        public PositionRanges endingInEarlierEpochsThan(PositionRanges wanted) {
            PositionRanges.Builder earlier = new PositionRanges.Builder();
            for (int range = 0, outer = 0; range < ranges.size(); range++) {
                while (wanted.partition(outer) < ranges.partition(range)
                        || wanted.through(outer) < ranges.through(range)) {
                    outer++;
                }
                if (Position.epoch(wanted.through(outer)) != Position.epoch(ranges.through(range))) {
                    earlier.add(ranges.partition(range), ranges.after(range), ranges.through(range));
                }
            }
            return earlier.build();
        }

        public int weightBytes() {
            return ENTRY_BYTES
                    + RANGE_BYTES * ranges.size()
                    + rows.stream().mapToInt(ColumnBatch::sizeBytes).sum();
        }
    }

    public static RollupCacheKey of(ScanSpec job, Rollup rollup) {
        List<ColumnFilter> filters = new ArrayList<>(job.filters());
        for (int index = 0; index < filters.size(); index++) {
            ColumnFilter filter = filters.get(index);
            for (int key = 0; key < rollup.keys().size(); key++) {
                Rollup.Key by = rollup.keys().get(key);
                if (by.column().fieldId() == filter.fieldId()
                        && filter.lower() instanceof Long lower
                        && lower % by.step() == 0) {
                    filters.set(index, new ColumnFilter(filter.fieldId(), null, filter.upper(), filter.anyOf()));
                    return new RollupCacheKey(
                            new Shape(
                                    job.tableId(),
                                    job.generation(),
                                    rollup,
                                    job.filtered(),
                                    filters,
                                    job.removal(),
                                    key),
                            lower);
                }
            }
        }
        return new RollupCacheKey(
                new Shape(job.tableId(), job.generation(), rollup, job.filtered(), filters, job.removal(), -1), 0);
    }

    /** Whether an answer to the same shape has all that this needs of its rows. */
    public boolean isServedBy(Answer answer) {
        return answer.lower() <= lower;
    }

    public List<ColumnBatch> rowsFrom(Answer answer) {
        if (answer.lower() == lower) {
            return answer.rows();
        }
        List<Column> columns = shape.rollup().resultColumns();
        ColumnFilter limit = new ColumnFilter(columns.get(shape.sliding()).fieldId(), lower, null, List.of());
        List<ColumnBatch> within = new ArrayList<>();
        RowFilter filter = new RowFilter(columns, List.of(limit), columns, within::add);
        answer.rows().forEach(filter::add);
        filter.flush();
        return within;
    }
}
