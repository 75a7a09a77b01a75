package io.tidewater.columns.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.columns.vector.ValueRange;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.lake.ParquetFiles.Merge;
import io.tidewater.spi.lake.ParquetFiles.Written;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.node.MemoryPool;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Seals and merges every {@link Shape} side by side, in a process with the heap of the least node. Try {@code -Dshapes.seed=N}. */
class LeastHeapTest {
    private static final long NODE_BYTES = 384 << 20;

    @Test
    void everyShapeIsSealedAndMergedWithEveryValue(@TempDir Path directory) throws Exception {
        int seed = Integer.getInteger("shapes.seed", 1);
        for (Shape shape : Shape.values()) {
            List<ColumnBatch> batches = new ArrayList<>();
            shape.write(
                    SampleRows.random(seed),
                    new BatchBuilder(shape.table().schema().columns()),
                    batches);
            Files.createDirectory(directory.resolve(shape.name()));
            try (OutputStream log = Files.newOutputStream(logOf(directory, shape))) {
                for (ColumnBatch batch : batches) {
                    BatchCheck.verify(batch, shape.table().schemas());
                    Bytes size = new Bytes();
                    size.writeInt(batch.sizeBytes());
                    log.write(size.array, 0, size.at);
                    log.write(batch.bytes().toArray(ValueLayout.JAVA_BYTE));
                }
            }
        }

        Path output = directory.resolve("output");
        Process child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx" + NODE_BYTES / 8 * 3,
                        "-XX:+UseG1GC",
                        "-XX:ActiveProcessorCount=2",
                        "-XX:+ExitOnOutOfMemoryError",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Child.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(child.waitFor()).as(Files.readString(output)).isZero();
        } finally {
            child.destroyForcibly();
        }

        for (Shape shape : Shape.values()) {
            try (Stream<Path> listing = Files.list(directory.resolve(shape.name()))) {
                List<Path> files = listing.toList();
                assertThat(files.size()).isLessThanOrEqualTo(ParquetFiles.MAX_DAYS + 2);
                long found = 0;
                for (Path file : files) {
                    found += fingerprintOf(file);
                }
                assertThat(found).as("%s with seed %d", shape, seed).isEqualTo(fingerprintOf(directory, shape));
            }
        }
        assertThat(directory.resolve(Shape.WILD_CLOCKS.name()).toFile().list())
                .extracting(name -> name.substring(0, name.indexOf(' ')))
                .containsExactlyInAnyOrder("0", "1", "2", "null", Integer.toString(ParquetFiles.OTHER_DAYS));
    }

    private static Path logOf(Path directory, Shape shape) {
        return directory.resolve(shape + ".log");
    }

    /** They are mapped, as the log's are. */
    private static List<HotBatch> rowsOf(Path directory, Shape shape, int seal) throws IOException {
        List<ColumnBatch> batches = new ArrayList<>();
        try (FileChannel file = FileChannel.open(logOf(directory, shape))) {
            MemorySegment log = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), Arena.ofAuto());
            for (long at = 0; at < log.byteSize(); at += 4 + batches.getLast().sizeBytes()) {
                batches.add(new ColumnBatch(log.asSlice(at + 4, log.get(ColumnBatch.INT, at))));
            }
        }
        List<HotBatch> rows = new ArrayList<>();
        long position = 1;
        for (ColumnBatch batch : shape.batchesOf(seal, batches)) {
            rows.add(new HotBatch(seal, position, batch, 0, batch.rowCount()));
            position += batch.rowCount();
        }
        return rows;
    }

    private static long fingerprintOf(Path directory, Shape shape) throws IOException {
        long sum = 0;
        List<Column> columns = shape.table().schema().columns();
        for (int seal = 0; seal < shape.seals; seal++) {
            for (HotBatch rows : rowsOf(directory, shape, seal)) {
                List<Column> present = columns.stream()
                        .filter(column -> rows.batch().indexOf(column.fieldId()) >= 0)
                        .toList();
                sum += fingerprintOf(present, (fieldId, into, _) -> into.add(fieldId, rows));
            }
        }
        return sum;
    }

    /** Also checks that the file holds only its day, and that no page is large unless it is one row. */
    private static long fingerprintOf(Path path) throws IOException {
        long sum = 0;
        String day = path.getFileName().toString().split(" ", 2)[0];
        try (FileSource file = new FileSource(path);
                PageDecoder decoder = PageDecoder.take()) {
            Footer footer = Footer.read(file);
            assertThat(footer.groups.size() * footer.columns.size()).isLessThanOrEqualTo(OutputFile.MAX_CHUNKS);
            if (day.equals("null")) {
                assertThat(footer.extentOf(4)).isEqualTo(ValueRange.Special.EMPTY);
            } else if (Integer.parseInt(day) != ParquetFiles.OTHER_DAYS) {
                long micros = Integer.parseInt(day) * Shape.MICROS_PER_DAY;
                assertThat(footer.extentOf(4)).isEqualTo(new ValueRange.Numbers(micros, micros));
            }
            for (Footer.Group group : footer.groups) {
                Footer.Pages pages = footer.pagesOf(group, file);
                PageRun all = new PageRun(file, footer, group, pages, 0, pages.count());
                sum += fingerprintOf(
                        footer.columns.subList(2, footer.columns.size()),
                        (fieldId, into, _) -> decoder.read(all, fieldId, into));
                for (int page = 0; page < pages.count(); page++) {
                    PageRun one = all.withPages(page, page + 1);
                    int last = footer.columns.size() - 1;
                    assertThat(pages.rows(page) == 1 || decoder.plainBytes(one, last, one.dataOf(last)) < 3 << 20)
                            .isTrue();
                }
            }
        }
        return sum;
    }

    /** A sum over the rows, and over each value with its row and column. */
    private static long fingerprintOf(List<Column> columns, Slice.Loader rows) throws IOException {
        ColumnValues partitions = load(Column.PARTITION, rows);
        ColumnValues positions = load(Column.POSITION, rows);
        long[] names = new long[positions.size];
        Arrays.setAll(names, row -> mix(partitions.words[row] << 40 | positions.words[row]));
        long sum = Arrays.stream(names).sum();
        for (Column column : columns) {
            ColumnValues values = load(column, rows);
            for (int row = 0; row < names.length; row++) {
                long word = ColumnValues.isBinary(column.type()) ? values.hashOf(values.words[row]) : values.words[row];
                sum += values.nulls[row] ? 0 : mix(mix(names[row] + column.fieldId()) + word);
            }
        }
        return sum;
    }

    private static ColumnValues load(Column column, Slice.Loader rows) throws IOException {
        ColumnValues values = new ColumnValues(false).reset(column.type());
        rows.load(column.fieldId(), values, () -> {});
        return values;
    }

    private static long mix(long value) {
        long mixed = (value ^ value >>> 31) * ColumnValues.GOLDEN_RATIO;
        return mixed ^ mixed >>> 29;
    }

    static final class Child {
        private Child() {}

        static void main(String[] arguments) throws Exception {
            Path directory = Path.of(arguments[0]);
            MemoryPool pool = MemoryPool.ofNode(NODE_BYTES);
            List<Callable<Object>> work = Stream.of(Shape.values())
                    .<Callable<Object>>map(shape -> () -> run(directory, shape, pool))
                    .toList();
            try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
                for (Future<Object> done : threads.invokeAll(work)) {
                    done.get();
                }
            }
            assertThat(pool.reservedBytes()).isZero();
        }

        /** Leaves only the merged files, with names that start with their days. */
        private static Object run(Path directory, Shape shape, MemoryPool pool) throws IOException {
            Path folder = directory.resolve(shape.name());
            TableFiles files =
                    new TableFiles(() -> folder.resolve(UUID.randomUUID().toString()), pool);
            List<Path> sealed = new ArrayList<>();
            for (int seal = 0; seal < shape.seals; seal++) {
                List<HotBatch> rows = rowsOf(directory, shape, seal);
                sealed.add(files.seal(shape.table(), SampleRows.pinned(rows, PositionRanges.EMPTY))
                        .path());
            }
            for (Written file : files.merge(shape.table(), sealed, new Merge(true, 512 << 20, Floors.NONE))) {
                Files.move(
                        file.path(),
                        folder.resolve(file.day() + " " + file.path().getFileName()));
            }
            for (Path path : sealed) {
                Files.delete(path);
            }
            return shape;
        }
    }
}
