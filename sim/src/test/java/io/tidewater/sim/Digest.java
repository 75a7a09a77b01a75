package io.tidewater.sim;

import io.tidewater.core.PositionRanges;
import io.tidewater.lake.testing.Row;
import io.tidewater.log.sim.Promises;
import io.tidewater.log.sim.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Sums up rows in any order, so that one which is missing, doubled, moved or changed shows. */
record Digest(long rows, long hash) {
    static Digest of(List<Row> rows) {
        long hash = 0;
        for (Row row : rows) {
            hash += hash(row.partition(), row.position(), row.key());
        }
        return new Digest(rows.size(), hash);
    }

    /** What clients wrote in these ranges, which start and end between batches. */
    static Digest written(Promises promises, PositionRanges ranges) {
        return of(rowsWritten(promises, ranges));
    }

    static List<Row> rowsWritten(Promises promises, PositionRanges ranges) {
        List<Row> rows = new ArrayList<>();
        for (int range = 0; range < ranges.size(); range++) {
            int partition = ranges.partition(range);
            for (Map.Entry<Long, Write> entry : promises.history(partition)
                    .subMap(ranges.after(range), false, ranges.through(range), true)
                    .entrySet()) {
                int count = entry.getValue().batch.rowCount();
                long firstKey = entry.getValue().batch.column(0).longAt(0);
                for (int row = 0; row < count; row++) {
                    rows.add(new Row(partition, entry.getKey() - count + 1 + row, firstKey + row, 0));
                }
            }
        }
        return rows;
    }

    private static long hash(int partition, long position, long key) {
        return new SplittableRandom(new SplittableRandom(31 * position + partition).nextLong() ^ key).nextLong();
    }
}
