package io.tidewater.bench.check;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** The form to which every answer, and every expected answer, is reduced: a {@link Total} for each bucket. */
final class Totals {
    private final SortedMap<Long, Total> buckets;

    Totals() {
        this(new TreeMap<>());
    }

    Totals(SortedMap<Long, Total> buckets) {
        this.buckets = buckets;
    }

    void add(long bucket, long rows, long sum) {
        buckets.merge(bucket, new Total(rows, sum), Total::plus);
    }

    /**
     * Adds the rows of a grouped result, whose columns are the bucket, a count and a sum.
     *
     * @return false if a bucket came twice, which adding up would hide
     */
    boolean addGroups(ColumnBatch batch, long unit) {
        boolean distinct = true;
        for (int row = 0; row < batch.rowCount(); row++) {
            long bucket = Math.floorDiv(wholeAt(batch.column(0), row), unit);
            distinct &= !buckets.containsKey(bucket);
            add(bucket, wholeAt(batch.column(1), row), wholeAt(batch.column(2), row));
        }
        return distinct;
    }

    /** Describes the first bucket in which an answer is not these totals. */
    Optional<String> differenceFrom(Totals answer) {
        Set<Long> all = new TreeSet<>(buckets.keySet());
        all.addAll(answer.buckets.keySet());
        return all.stream()
                .filter(bucket -> !at(buckets, bucket).equals(at(answer.buckets, bucket)))
                .findFirst()
                .map(bucket -> "at %s it has %s instead of %s"
                        .formatted(bucket, at(answer.buckets, bucket), at(buckets, bucket)));
    }

    /** Zero for a null, and microseconds for a timestamp. */
    static long wholeAt(ColumnVector column, int row) {
        return switch (column.type().kind()) {
            case INTEGER -> column.intAt(row);
            case BIGINT, TIMESTAMP -> column.longAt(row);
            case DECIMAL -> column.decimalAt(row).longValue();
            default -> throw new IllegalStateException("A %s came in place of a whole number".formatted(column.type()));
        };
    }

    private static Total at(Map<Long, Total> buckets, long bucket) {
        return buckets.getOrDefault(bucket, Total.ZERO);
    }
}
