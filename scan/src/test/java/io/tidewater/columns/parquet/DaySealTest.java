package io.tidewater.columns.parquet;

import static io.tidewater.core.schema.ColumnType.BIGINT;
import static io.tidewater.core.schema.ColumnType.BOOLEAN;
import static io.tidewater.core.schema.ColumnType.DATE;
import static io.tidewater.core.schema.ColumnType.DOUBLE;
import static io.tidewater.core.schema.ColumnType.INTEGER;
import static io.tidewater.core.schema.ColumnType.REAL;
import static io.tidewater.core.schema.ColumnType.TEXT;
import static io.tidewater.core.schema.ColumnType.TIMESTAMP;
import static io.tidewater.core.schema.ColumnType.decimal;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.vector.Bytes;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.BatchPacker;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.scan.engine.DuckEngine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.ParquetFiles.Written;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.table.TableDefinition;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Packed batches go in, and DuckDB's reader compares the files with the raw batches that they were made from. */
class DaySealTest {
    private static final long DAY = 86_400_000_000L;
    private static final long FIRST_DAY = 20_000;
    private static final int KEY = 3;
    private static final int TIME = 4;
    private static final int KEYS_PER_PRODUCER = 1_000;
    private static final Schema OLD =
            SampleRows.schema(1, BIGINT, TIMESTAMP, DATE, REAL, DOUBLE, decimal(12, 2), BOOLEAN, INTEGER);
    private static final Schema NEW =
            SampleRows.schema(2, BIGINT, TIMESTAMP, DATE, REAL, DOUBLE, decimal(12, 2), BOOLEAN, BIGINT, INTEGER, TEXT);
    private static final List<Column> ALL = Stream.concat(
                    Stream.of(Column.PARTITION, Column.POSITION), NEW.columns().stream())
            .toList();

    @TempDir
    static Path directory;

    private static LoopbackNode node;
    private static DuckEngine engine;

    @BeforeAll
    static void start() {
        node = new LoopbackNode("n1", directory, Map.of());
        engine = new DuckEngine(node.context());
    }

    @AfterAll
    static void stop() {
        engine.close();
        node.close();
    }

    /** Oddities are batches of other schemas, with text, without a column, or with values that cannot be packed. */
    @ParameterizedTest
    @CsvSource({
        "1, 3, 4, 0, 96", "2, 3, 4, 0.02, 96", "3, 3, 4, 0.02, 3", "4, 0, 4, 0.01, 96",
        "5, 10, 5, 0.01, 8", "6, 0, 0, 0.01, 96", "7, 6, 4, 0.3, 96", "8, 12, 4, 0, 96"
    })
    void everyRowIsInTheFileOfItsDay(int seed, int key, int time, double oddities, long stepMegabytes)
            throws IOException {
        List<HotBatch> raw = batches(new SplittableRandom(seed), 240_000, 3, oddities);
        MemoryPool pool = new MemoryPool(3 * (stepMegabytes << 20));
        List<Written> written = seal(SampleRows.table(8, time, key, OLD, NEW), raw, pool);

        assertThat(pool.reservedBytes()).isZero();
        assertThat(query("(FROM f EXCEPT ALL FROM h) UNION ALL (FROM h EXCEPT ALL FROM f) LIMIT 4", written, raw))
                .isEmpty();
        List<Written> ofDays = written.stream()
                .filter(file -> file.day() != null && file.day() > 0)
                .toList();
        assertThat(ofDays).hasSize(time == 0 ? 0 : 3);
        for (Written file : ofDays) {
            String days = "SELECT DISTINCT (c%s::DATE - DATE '1970-01-01')::INTEGER FROM f".formatted(time);
            assertThat(query(days, List.of(file), raw)).containsExactly(List.of(file.day()));
        }
        long from = (FIRST_DAY + 1) * DAY + DAY / 2;
        List<ColumnFilter> filters = List.of(
                new ColumnFilter(KEY, null, null, List.of(7L, 3_007L)), new ColumnFilter(TIME, from, null, List.of()));
        assertThat(lookUp(written, List.of(), filters))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(lookUp(List.of(), raw, filters));
    }

    @Test
    void producersWithKeysOfTheirOwnGetRowGroupsOfTheirOwn() {
        List<HotBatch> raw = batches(new SplittableRandom(1), 600_000, 1, 0);
        List<Written> written = seal(SampleRows.table(8, TIME, KEY, OLD, NEW), raw, new MemoryPool(512 << 20));

        Written day =
                written.stream().filter(file -> file.day() != null).findFirst().orElseThrow();
        assertThat(query(
                        "SELECT count(*) FILTER (before > c3) FROM (SELECT c3, lag(c3) OVER () before FROM f)",
                        List.of(day),
                        raw))
                .containsExactly(List.of(0L));
    }

    @Test
    void timesOnAGridTakeFewBits() {
        List<HotBatch> raw = batches(new SplittableRandom(1), 240_000, 3, 0);
        TableDefinition table = SampleRows.table(8, TIME, KEY, OLD, NEW);
        MemoryPool pool = new MemoryPool(512 << 20);
        long packedBytes =
                seal(table, raw, pool).stream().mapToLong(Written::sizeBytes).sum();
        long rawBytes = filesOf(pool).sealByDay(table, SampleRows.pinned(raw, PositionRanges.EMPTY)).stream()
                .mapToLong(Written::sizeBytes)
                .sum();

        assertThat(packedBytes).isLessThan(rawBytes - 240_000);
    }

    @Test
    void aWideBacklogOnASmallNodeEndsItsFilesBeforeTheirFootersOutgrowTheirShare() throws IOException {
        ColumnType[] types = new ColumnType[1_000];
        Arrays.setAll(types, index -> index == 1 ? TIMESTAMP : BIGINT);
        Schema wide = SampleRows.schema(1, types);
        BatchBuilder builder = new BatchBuilder(wide.columns());
        for (int index = 0; index < types.length; index++) {
            for (int row = 0; row < 500; row++) {
                builder.column(index).addLong(index == 1 ? (FIRST_DAY + row % 3) * DAY : row % 4);
            }
        }
        ColumnBatch batch = BatchPacker.pack(builder.build());
        List<HotBatch> hot = IntStream.range(0, 36)
                .mapToObj(number -> new HotBatch(0, 1 + 500L * number, batch, 0, 500))
                .toList();
        long stepBytes = 12 << 20;

        List<Written> written = filesOf(new MemoryPool(3 * stepBytes))
                .sealByDay(SampleRows.table(1, TIME, KEY, wide), SampleRows.pinned(hot, PositionRanges.EMPTY));

        List<Long> chunks = new ArrayList<>();
        for (Written file : written) {
            byte[] bytes = Files.readAllBytes(file.path());
            int length = (int) Bytes.INT.get(bytes, bytes.length - 8);
            chunks.add(1_002L
                    * Util.readFileMetaData(new ByteArrayInputStream(bytes, bytes.length - 8 - length, length))
                            .getRow_groupsSize());
        }
        assertThat(written.stream().mapToLong(Written::rowCount).sum()).isEqualTo(18_000);
        assertThat(chunks).allMatch(count -> (count - 1_002) * 512 <= stepBytes / 4);
        assertThat(chunks.stream().mapToLong(count -> count).sum()).isLessThan(45_000);
    }

    private static TableFiles filesOf(MemoryPool pool) {
        return new TableFiles(() -> directory.resolve(UUID.randomUUID().toString()), pool);
    }

    private static List<Written> seal(TableDefinition table, List<HotBatch> raw, MemoryPool pool) {
        List<HotBatch> packed = raw.stream()
                .map(rows -> new HotBatch(
                        rows.partition(),
                        rows.firstPosition(),
                        BatchPacker.pack(rows.batch()),
                        rows.fromRow(),
                        rows.toRow()))
                .toList();
        return filesOf(pool).sealByDay(table, SampleRows.pinned(packed, PositionRanges.EMPTY));
    }

    private static List<HotBatch> batches(SplittableRandom random, int rowCount, int days, double oddities) {
        List<HotBatch> batches = new ArrayList<>();
        for (int done = 0; done < rowCount; ) {
            int partition = (int) (8L * done / rowCount);
            int rows = days == 1 || random.nextInt(8) > 0 ? random.nextInt(40, 3_000) : random.nextInt(2, 40);
            int producer = random.nextInt(10);
            List<Column> columns = new ArrayList<>((random.nextDouble() < oddities / 2 ? OLD : NEW).columns());
            columns.removeIf(column ->
                    column.type().equals(TEXT) ? random.nextDouble() >= oddities / 2 : random.nextDouble() < oddities);
            BatchBuilder builder = new BatchBuilder(columns);
            for (int index = 0; index < columns.size(); index++) {
                fill(builder.column(index), rows, producer, days, random.nextDouble() < oddities, random);
            }
            batches.add(new HotBatch(partition, done, builder.build(), 1, rows));
            done += rows;
        }
        return batches;
    }

    private static void fill(
            ColumnBuilder out, int rows, int producer, int days, boolean isOdd, SplittableRandom random) {
        double power = Math.pow(10, random.nextInt(4));
        long step = isOdd ? 1 : random.nextBoolean() ? 900_000_000 : 3_600_000_000L;
        boolean hasNulls = random.nextBoolean() && (isOdd || out.column().fieldId() != KEY);
        for (int row = 0; row < rows; row++) {
            long number = isOdd ? random.nextLong() : random.nextInt(-300, 3_000);
            if (hasNulls && random.nextInt(50) == 0) {
                out.addNull();
                continue;
            }
            switch (out.column().type().kind()) {
                case BIGINT ->
                    out.addLong(
                            out.column().fieldId() == KEY && !isOdd
                                    ? (long) producer * KEYS_PER_PRODUCER + random.nextInt(KEYS_PER_PRODUCER)
                                    : number);
                case TIMESTAMP -> out.addLong(FIRST_DAY * DAY + step * random.nextLong(days * DAY / step));
                case DATE -> out.addInt((int) FIRST_DAY + random.nextInt(days));
                case REAL -> out.addFloat((float) (number / power));
                case DOUBLE -> out.addDouble(number / power);
                case DECIMAL -> out.addLong(number % 1_000_000_000_000L);
                case BOOLEAN -> out.addBoolean(number % 3 == 0);
                case INTEGER -> out.addInt((int) number);
                default -> out.addText("t" + number % 10);
            }
        }
    }

    private static List<List<Object>> lookUp(List<Written> written, List<HotBatch> hot, List<ColumnFilter> filters)
            throws IOException {
        List<ColumnBatch> found = new ArrayList<>();
        RowFilter filter = new RowFilter(ALL, filters, ALL, found::add);
        filter.addAll(hot, () -> {});
        for (Written one : written) {
            try (FileSource file = new FileSource(one.path())) {
                new FileRead(file, Footer.read(file), filter, null).run(() -> {});
            }
        }
        filter.flush();
        return Results.rowsOf(found);
    }

    private static List<List<Object>> query(String sql, List<Written> written, List<HotBatch> hot) {
        Input.Files files = new Input.Files(written.stream().map(Written::path).toList(), null);
        Map<String, Input> inputs = Map.of(
                "f",
                new Input.TableRows(ALL, List.of(), List.of(files)),
                "h",
                new Input.TableRows(ALL, hot, List.of()));
        return Results.rowsOf(engine.run(new EngineStatement(sql, List.of(), inputs), Deadline.afterMillis(60_000))
                .drain());
    }
}
