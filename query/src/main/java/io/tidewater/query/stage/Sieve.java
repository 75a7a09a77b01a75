package io.tidewater.query.stage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ColumnFilter;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** Narrows a list of a block's row numbers, in place. */
final class Sieve {
    private Sieve() {}

    /** Returns how many of the first {@code count} rows may meet the filters. */
    static int narrow(List<ColumnFilter> filters, ColumnBatch block, int[] rows, int count) {
        int left = count;
        for (ColumnFilter filter : filters) {
            int index = block.indexOf(filter.fieldId());
            if (index >= 0 && left > 0) {
                left = narrow(filter, block.column(index), rows, left);
            }
        }
        return left;
    }

    private static int narrow(ColumnFilter filter, ColumnVector column, int[] rows, int count) {
        List<Object> anyOf = filter.anyOf();
        if (Bounds.areKeptFor(column.type()) && anyOf.stream().allMatch(Long.class::isInstance)) {
            long[] values = anyOf.stream().mapToLong(Long.class::cast).sorted().toArray();
            long low = filter.lower() instanceof Long lower ? lower : Long.MIN_VALUE;
            long high = filter.upper() instanceof Long upper ? upper : Long.MAX_VALUE;
            if (values.length == 0) {
                return between(column, low, high, rows, count);
            }
            int left = between(column, values[0], values[values.length - 1], rows, count);
            return keep(rows, left, row -> Arrays.binarySearch(values, Bounds.valueAt(column, row)) >= 0);
        }
        if (column.type().equals(ColumnType.TEXT) && anyOf.size() == 1 && anyOf.getFirst() instanceof String text) {
            MemorySegment wanted = MemorySegment.ofArray(text.getBytes(UTF_8));
            return keep(rows, count, row -> column.sliceAt(row).mismatch(wanted) < 0);
        }
        return count;
    }

    private static int between(ColumnVector column, long low, long high, int[] rows, int count) {
        int kept = 0;
        for (int index = 0; index < count; index++) {
            long value = Bounds.valueAt(column, rows[index]);
            if (value >= low && value <= high) {
                rows[kept++] = rows[index];
            }
        }
        return kept;
    }

    static int keep(int[] rows, int count, IntPredicate wanted) {
        int kept = 0;
        for (int index = 0; index < count; index++) {
            if (wanted.test(rows[index])) {
                rows[kept++] = rows[index];
            }
        }
        return kept;
    }
}
