package io.tidewater.columns.parquet;

import com.sun.management.ThreadMXBean;
import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.log.HotBatch;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Prints what a key's lookup costs in each of 30 cached files, which is five minutes of the burst on one node. Run its main method
 * with the test class path.
 */
public final class LookupMeasurements {
    private static final int FILES = 30;
    private static final int LOOKUPS = 500;
    private static final long NOW = System.currentTimeMillis() * 1_000;
    private static final Schema SCHEMA =
            SampleRows.schema(1, ColumnType.BIGINT, ColumnType.TIMESTAMP, ColumnType.INTEGER);
    private static final List<Column> COLUMNS = SCHEMA.columns();

    private record Open(FileSource source, Footer footer) {}

    private LookupMeasurements() {}

    public static void main(String[] arguments) throws IOException {
        Random random = new Random(1);
        List<Open> sensors = files(random, true);
        List<Open> meters = files(random, false);
        for (int round = 0; round < 5; round++) {
            print("sensors", sensors, 10_000, random);
            print("meters", meters, 3_000_000, random);
        }
    }

    /** A node has every third producer's keys. */
    private static List<Open> files(Random random, boolean ofSensors) throws IOException {
        BatchBuilder rows = new BatchBuilder(COLUMNS);
        int ownKeys = ofSensors ? 42 : 333;
        for (int row = 0; row < 1_000_000; row++) {
            rows.column(0).addLong(3L * ownKeys * random.nextInt(ofSensors ? 80 : 3_000) + random.nextInt(ownKeys));
            rows.column(1).addLong(NOW + 10L * row - random.nextInt(2_000_000));
            rows.column(2).add(random.nextInt(200) == 0 ? null : random.nextInt(5_000));
        }
        ColumnBatch batch = rows.build();
        Path folder = Files.createTempDirectory("lookups");
        Path sealed = new TableFiles(() -> folder.resolve("sealed"), 192 << 20)
                .seal(
                        SampleRows.table(1, 4, 3, SCHEMA),
                        SampleRows.pinned(
                                List.of(new HotBatch(0, 1, batch, 0, batch.rowCount())), PositionRanges.EMPTY))
                .path();
        List<Open> files = new ArrayList<>();
        for (int file = 0; file < FILES; file++) {
            Path copy = Files.copy(sealed, folder.resolve("copy"));
            long sizeBytes = Files.size(copy);
            FileChannel channel = FileChannel.open(copy, StandardOpenOption.DELETE_ON_CLOSE);
            FileSource source = new FileSource(copy, sizeBytes, channel, () -> {});
            files.add(new Open(source, Footer.read(source)));
        }
        Files.delete(sealed);
        Files.delete(folder);
        return files;
    }

    private static void print(String name, List<Open> files, int keys, Random random) throws IOException {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long[] otherWork = new long[2 << 20];
        long nanos = 0;
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (int lookup = 0; lookup < LOOKUPS; lookup++) {
            // A busy node's caches have forgotten the last lookup.
            for (int at = 0; at < otherWork.length; at += 8) {
                otherWork[at]++;
            }
            long startNanos = threads.getCurrentThreadCpuTime();
            long key = random.nextInt(keys);
            List<ColumnFilter> filters = List.of(
                    new ColumnFilter(3, key, key, List.of()), new ColumnFilter(4, NOW - 300_000_000, null, List.of()));
            RowFilter filter = new RowFilter(COLUMNS, filters, COLUMNS, _ -> {});
            for (Open file : files) {
                new FileRead(file.source(), file.footer(), filter, null).run(() -> {});
            }
            filter.flush();
            nanos += threads.getCurrentThreadCpuTime() - startNanos;
        }
        long bytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
        System.out.printf(
                "%-8s %5.1f µs and %,d bytes a file%n", name, nanos / 1e3 / LOOKUPS / FILES, bytes / LOOKUPS / FILES);
    }
}
