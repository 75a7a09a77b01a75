package io.tidewater.columns.filter;

import com.sun.management.ThreadMXBean;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.Segments;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.log.HotBatch;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Prints the thread CPU and the allocation of reading hot batches without an index. Run its main method with the test class path. */
public final class HotReadMeasurements {
    private static final int ROWS = 200_000;
    private static final int KEYS = 10_000;
    private static final int ROUNDS = 101;
    private static final List<Column> COLUMNS = List.of(
            new Column(3, "key", ColumnType.BIGINT, true),
            new Column(4, "value", ColumnType.INTEGER, true),
            new Column(5, "note", ColumnType.TEXT, true),
            new Column(6, "id", ColumnType.UUID, true));

    private HotReadMeasurements() {}

    public static void main(String[] arguments) {
        for (int batchRows : new int[] {8, 125, 5_000}) {
            try (Arena arena = Arena.ofShared()) {
                List<HotBatch> batches = batches(batchRows, arena);
                print("lookup " + batchRows, batches, List.of(new ColumnFilter(3, 77L, 77L, List.of())));
                print("scan " + batchRows, batches, List.of(new ColumnFilter(3, 0L, KEYS / 2L, List.of())));
            }
        }
    }

    private static List<HotBatch> batches(int batchRows, Arena arena) {
        SplittableRandom random = new SplittableRandom(1);
        BatchBuilder builder = new BatchBuilder(COLUMNS);
        List<HotBatch> batches = new ArrayList<>();
        for (int row = 1; row <= ROWS; row++) {
            long key = random.nextInt(KEYS);
            builder.addRow(key, random.nextInt(100) == 0 ? null : row, "meter " + key, new UUID(key, row));
            if (row % batchRows == 0) {
                MemorySegment built = builder.build().bytes();
                MemorySegment logged = Segments.plain(arena.allocate(built.byteSize(), 8));
                batches.add(
                        new HotBatch(0, row - batchRows + 1, new ColumnBatch(logged.copyFrom(built)), 0, batchRows));
            }
        }
        return batches;
    }

    /** The median round, after twice as many to warm up. */
    private static void print(String name, List<HotBatch> batches, List<ColumnFilter> filters) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long[] nanos = new long[ROUNDS];
        long bytes = 0;
        for (int round = 0; round < 3 * ROUNDS; round++) {
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            long startNanos = threads.getCurrentThreadCpuTime();
            RowFilter filter = new RowFilter(COLUMNS, filters, COLUMNS, _ -> {});
            filter.addAll(batches, () -> {});
            filter.flush();
            nanos[round % ROUNDS] = threads.getCurrentThreadCpuTime() - startNanos;
            bytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
        }
        Arrays.sort(nanos);
        System.out.printf(
                "%-12s %6.2f ns and %6.2f bytes a row%n",
                name, (double) nanos[ROUNDS / 2] / ROWS, (double) bytes / ROWS);
    }
}
