package io.tidewater.columns.parquet;

import static io.tidewater.spi.lake.ParquetFiles.MIN_ROWS_PER_DAY;

import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** Chooses, from a sample of a seal's rows, the days that get files of their own. A wrong choice costs only a later merge. */
final class SealDays {
    private static final int SAMPLES = 4_096;

    /** Each is an open file, an upload, and a look in the commit. */
    private static final int MAX_DAYS = 32;

    /** Of all open files together, since each keeps its footer on the heap. */
    private static final int MAX_OPEN_COLUMNS = 4_096;

    /** Wide rows deserve a file sooner than their number says: from this much of the log. */
    private static final long MIN_BYTES_PER_DAY = 2 << 20;

    private SealDays() {}

    static Days choose(List<HotBatch> batches, Column time, int columnCount, long rowCount, long today) {
        long gap = Math.ceilDiv(rowCount, SAMPLES);
        long logBytes =
                batches.stream().mapToLong(rows -> rows.batch().sizeBytes()).sum();
        long leastRows = Math.min(MIN_ROWS_PER_DAY, rowCount * MIN_BYTES_PER_DAY / logBytes);
        Map<Long, Long> rowsByDay = sample(batches, time, gap);
        rowsByDay.remove(Days.NONE);
        // Today's rows go apart however few they are, so that reads of recent time need not open a backfill's files.
        boolean isBackfill = rowsByDay.getOrDefault(today, 0L) < rowCount / 2;
        LongStream heavy = rowsByDay.entrySet().stream()
                .filter(day -> day.getValue() >= leastRows)
                .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
                .limit(Math.clamp(MAX_OPEN_COLUMNS / columnCount, 1, MAX_DAYS))
                .mapToLong(Map.Entry::getKey);
        return Days.listing(LongStream.concat(heavy, isBackfill ? LongStream.of(today) : LongStream.empty())
                .distinct()
                .sorted());
    }

    /** One row at random from each stretch, since batches may repeat a pattern. */
    private static Map<Long, Long> sample(List<HotBatch> batches, Column time, long gap) {
        SplittableRandom random = new SplittableRandom(0);
        Map<Long, Long> rowsByDay = new HashMap<>();
        long stretch = 0;
        long next = random.nextLong(gap);
        long before = 0;
        for (HotBatch rows : batches) {
            for (; next < before + rows.rowCount(); next = ++stretch * gap + random.nextLong(gap)) {
                rowsByDay.merge(dayOf(rows, time, rows.fromRow() + (int) (next - before)), gap, Long::sum);
            }
            before += rows.rowCount();
        }
        return rowsByDay;
    }

    private static long dayOf(HotBatch rows, Column time, int row) {
        int index = rows.batch().indexOf(time.fieldId());
        ColumnVector times = index < 0 ? null : rows.batch().column(index);
        if (times == null || times.isNull(row)) {
            return Days.NONE;
        }
        return Days.of(times.type(), times.type().widthBytes() == Long.BYTES ? times.longAt(row) : times.intAt(row));
    }
}
