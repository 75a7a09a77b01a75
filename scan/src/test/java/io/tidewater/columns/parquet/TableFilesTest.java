package io.tidewater.columns.parquet;

import static io.tidewater.core.schema.ColumnType.BIGINT;
import static io.tidewater.core.schema.ColumnType.BLOB;
import static io.tidewater.core.schema.ColumnType.BOOLEAN;
import static io.tidewater.core.schema.ColumnType.DATE;
import static io.tidewater.core.schema.ColumnType.DOUBLE;
import static io.tidewater.core.schema.ColumnType.INTEGER;
import static io.tidewater.core.schema.ColumnType.REAL;
import static io.tidewater.core.schema.ColumnType.TEXT;
import static io.tidewater.core.schema.ColumnType.TIMESTAMP;
import static io.tidewater.core.schema.ColumnType.TIMESTAMPTZ;
import static io.tidewater.core.schema.ColumnType.UUID;
import static io.tidewater.core.schema.ColumnType.decimal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.rollup.Rollup;
import io.tidewater.columns.vector.Bytes;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.columns.vector.ValueRange;
import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.scan.engine.DuckEngine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.ParquetFiles.Merge;
import io.tidewater.spi.lake.ParquetFiles.Written;
import io.tidewater.spi.lake.SortedFileWriter;
import io.tidewater.spi.lake.Sorting;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.objects.BlockChecksums;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Statistics;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DuckDB's reader, which shares no code with the writer, is the judge. */
class TableFilesTest {
    private static final Schema OLD = SampleRows.schema(
            1, BIGINT, TIMESTAMP, TEXT, UUID, DATE, INTEGER, REAL, decimal(4, 1), decimal(9, 0), decimal(18, 3));
    private static final Schema NEW = SampleRows.schema(
            2,
            BIGINT,
            TIMESTAMP,
            TEXT,
            UUID,
            DATE,
            BIGINT,
            DOUBLE,
            decimal(12, 1),
            decimal(9, 0),
            decimal(25, 3),
            BOOLEAN,
            BLOB,
            TIMESTAMPTZ,
            decimal(38, 10),
            REAL,
            INTEGER);
    private static final List<Column> ALL = Stream.concat(
                    Stream.of(Column.PARTITION, Column.POSITION), NEW.columns().stream())
            .toList();
    private static final AtomicInteger FILES = new AtomicInteger();

    @TempDir
    static Path directory;

    private static LoopbackNode node;
    private static DuckEngine engine;
    private static TableFiles files;

    @BeforeAll
    static void start() {
        node = new LoopbackNode("n1", directory, Map.of());
        engine = new DuckEngine(node.context());
        // Slices of 20,000 rows, and a name that is not to be read as a pattern.
        files = new TableFiles(() -> directory.resolve("it's [" + FILES.incrementAndGet() + "]"), 20_000 * 64);
    }

    @AfterAll
    static void stop() {
        engine.close();
        node.close();
    }

    @ParameterizedTest
    @CsvSource({
        "1, 1, 9, 4, 3",
        "2, 130, 3, 4, 5",
        "3, 30000, 20, 4, 3",
        "4, 30000, 999999, 7, 5",
        "5, 9000, 500, 4, 6",
        "6, 9000, 999999, 4, 0",
        "7, 4097, 40, 0, 0",
        "8, 12000, 2000, 7, 9",
        "9, 12000, 1, 4, 12"
    })
    void sealingAndMergingKeepEveryRow(int seed, int rows, int distinct, int timeFieldId, int keyFieldId) {
        Random random = SampleRows.random(seed);
        TableDefinition table = SampleRows.table(4, timeFieldId, keyFieldId, OLD, NEW);
        List<HotBatch> old = SampleRows.batches(random, OLD, 0, rows, distinct);
        List<HotBatch> mixed = new ArrayList<>(SampleRows.batches(random, OLD, 1, rows / 2, distinct));
        mixed.addAll(SampleRows.batches(random, NEW, 3, rows, distinct));
        List<Written> sealed =
                List.of(seal(SampleRows.table(4, timeFieldId, keyFieldId, OLD), old), seal(table, mixed));
        List<HotBatch> all = Stream.concat(old.stream(), mixed.stream()).toList();
        assertSameRows(sealed, all, "true");

        List<Written> merged = files.merge(table, pathsOf(sealed), new Merge(false, 1 << 20, Floors.NONE));
        assertSameRows(merged, all, "true");

        long[] through = all.stream()
                .filter(batch -> batch.partition() == 3)
                .findFirst()
                .map(first -> new long[] {Long.MAX_VALUE, 0, 0, first.firstPosition() + rows / 2})
                .orElseThrow();
        List<Written> daily =
                files.merge(table, pathsOf(merged), new Merge(true, 1 << 30, Floors.of(-100_000_000_000L, through)));
        assertSameRows(
                daily,
                all,
                timeFieldId == 0
                        ? "true"
                        : "(c%d < make_timestamp(-100000000000) AND (_partition = 0 OR _partition = 3 AND _position <= %d)) IS NOT TRUE"
                                .formatted(timeFieldId, through[3]));
        for (Written file : timeFieldId == 0 ? List.<Written>of() : daily) {
            assertThat(query(
                            "SELECT DISTINCT (c%d::DATE - DATE '1970-01-01')::INTEGER FROM f".formatted(timeFieldId),
                            List.of(file)))
                    .singleElement()
                    .satisfies(row -> assertThat(row.getFirst()).isEqualTo(file.day()));
        }
    }

    @ParameterizedTest
    @CsvSource({"3, c3", "5, c5", "6, c6"})
    void rowsAreInOrderOfKey(int keyFieldId, String key) {
        List<HotBatch> rows = new ArrayList<>();
        for (int partition = 0; partition < 6; partition++) {
            rows.addAll(SampleRows.batches(SampleRows.random(partition), OLD, partition, 3_000, 5_000));
        }
        TableFiles oneSlice = new TableFiles(() -> directory.resolve(key), 32 << 20);
        List<Written> file = List.of(
                oneSlice.seal(SampleRows.table(6, 4, keyFieldId, OLD), SampleRows.pinned(rows, PositionRanges.EMPTY)));
        String keys = "SELECT %s FROM f WHERE %s IS NOT NULL".formatted(key, key);
        assertThat(query(keys, file)).hasSizeGreaterThan(1_000).isEqualTo(query(keys + " ORDER BY 1", file));
    }

    @Test
    void amidABackfillTodaysRowsGetAFileOfTheirOwn() {
        Schema schema = SampleRows.schema(1, BIGINT, TIMESTAMP);
        TableDefinition table = SampleRows.table(1, 4, 3, schema);
        LocalDate today = LocalDate.now(ZoneOffset.UTC);
        BatchBuilder builder = new BatchBuilder(schema.columns());
        for (int row = 0; row < 200_000; row++) {
            builder.column(0).addLong(row % 977);
            // Tomorrow has as many rows as today, in case midnight passes.
            builder.column(1)
                    .add(row % 100 == 1 ? null : today.plusDays(row % 10 - 8).atTime(23, 59));
        }
        HotBatch all = new HotBatch(0, 1, builder.build(), 0, 200_000);

        List<Written> written = files.sealByDay(table, SampleRows.pinned(List.of(all), PositionRanges.EMPTY));

        assertThat(written).extracting(Written::rowCount).containsExactly(2_000L, 178_000L, 20_000L);
        assertThat(written.getFirst().day()).isNull();
        assertThat(written.getLast().day()).isGreaterThanOrEqualTo((int) today.toEpochDay());
        assertThat(query("SELECT DISTINCT (c4::DATE - DATE '1970-01-01')::INTEGER FROM f", written.subList(2, 3)))
                .containsExactly(Arrays.asList(written.getLast().day()));
        assertThat(query("SELECT count(DISTINCT _position) FROM f WHERE c3 = (_position - 1) % 977", written))
                .containsExactly(List.of(200_000L));
        assertThat(files.sealByDay(table, SampleRows.pinned(List.of(all.withRows(0, 999)), PositionRanges.EMPTY)))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"1, 3", "2, 70", "3, 900", "4, 999999", "5, 20", "6, 5000"})
    void rollupsOfHotRowsAndFilesMatchDuckDb(int seed, int distinct) throws IOException {
        List<HotBatch> hot = new ArrayList<>();
        for (int partition = 0; partition < 8; partition++) {
            Random random = SampleRows.random(10 * seed + partition);
            hot.addAll(SampleRows.batches(random, partition < 3 ? OLD : NEW, partition, 2_000, distinct));
        }
        Rollup rollup = new Rollup(
                List.of(
                                new Rollup.Key(column(4), 3_600_000_000L),
                                new Rollup.Key(column(7), 1),
                                new Rollup.Key(column(10), 1))
                        .subList(0, seed % 4),
                List.of(
                        new Rollup.Measure(Rollup.Function.COUNT, Column.POSITION),
                        new Rollup.Measure(Rollup.Function.COUNT, column(5)),
                        new Rollup.Measure(Rollup.Function.SUM, column(3)),
                        new Rollup.Measure(Rollup.Function.SUM, column(10)),
                        new Rollup.Measure(Rollup.Function.MIN, column(18)),
                        new Rollup.Measure(Rollup.Function.MAX, column(15))));
        String keys = String.join(
                "", List.of("date_trunc('hour', c4), ", "c7, ", "c10, ").subList(0, seed % 4));
        List<List<Object>> expected = query("""
                SELECT %s count(*), count(c5), sum(c3)::DECIMAL(38,0), sum(c10), min(c18), max(c15)
                FROM h WHERE c8 >= -5 GROUP BY ALL""".formatted(keys), Map.of("h", new Input.TableRows(ALL, hot, List.of())));

        List<ColumnBatch> partials = new ArrayList<>();
        RowFilter filter = new RowFilter(ALL, List.of(new ColumnFilter(8, -5L, null, List.of())), ALL, partials::add);
        assertThat(filter.rollUp(rollup)).isTrue();
        int half = hot.size() / 2;
        filter.addAll(hot.subList(0, half), () -> {});
        try (FileSource file = new FileSource(seal(SampleRows.table(8, 4, 3, OLD, NEW), hot.subList(half, hot.size()))
                .path())) {
            new FileRead(file, Footer.read(file), filter, null).run(() -> {});
        }
        filter.flush();
        assertThat(Results.rowsOf(partials)).isNotEmpty().hasSameSizeAs(expected);
        assertThat(new HashSet<>(Results.rowsOf(partials))).isEqualTo(new HashSet<>(expected));
    }

    @ParameterizedTest
    @CsvSource({"1, 3, 60", "2, 3, 2000", "3, 5, 40", "4, 5, 9000", "5, 6, 300", "6, 7, 7", "7, 3, 5", "8, 3, 300"})
    void aLookupDecodesTheRightPartOfEveryColumn(int seed, int keyFieldId, int distinct) throws IOException {
        List<HotBatch> hot = new ArrayList<>();
        for (int partition = 0; partition < 6; partition++) {
            hot.addAll(SampleRows.batches(SampleRows.random(10 * seed + partition), NEW, partition, 2_500, distinct));
        }
        Path path = seal(SampleRows.table(6, 4, keyFieldId, OLD, NEW), hot).path();
        int found = 0;
        for (int number = 0; number < 24; number++) {
            List<Object> keys = IntStream.of(number, number % 4 == 0 ? number + 1 : number)
                    .mapToObj(key -> switch (SampleRows.value(column(keyFieldId).type(), key)) {
                        case LocalDate day -> day.toEpochDay();
                        case java.util.UUID id -> id.toString();
                        case Object other -> (Object) other;
                    })
                    .toList();
            List<ColumnFilter> filters = List.of(new ColumnFilter(keyFieldId, null, null, keys));
            List<ColumnBatch> ofFile = new ArrayList<>();
            List<ColumnBatch> ofHot = new ArrayList<>();
            RowFilter fromFile = new RowFilter(ALL, filters, ALL, ofFile::add);
            RowFilter fromHot = new RowFilter(ALL, filters, ALL, ofHot::add);
            try (FileSource file = new FileSource(path)) {
                new FileRead(file, Footer.read(file), fromFile, null).run(() -> {});
            }
            fromHot.addAll(hot, () -> {});
            fromFile.flush();
            fromHot.flush();

            assertThat(spelled(ofFile)).isEqualTo(spelled(ofHot));
            found += spelled(ofFile).size();
        }
        assertThat(found).isPositive();
    }

    /** Columns that the file lacks make the rows wide, so they are taken in many parts. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, true"})
    void eachPartOfWideRowsIsDecodedFromItsOwnPlace(int seed, boolean byKey) throws IOException {
        List<HotBatch> hot = SampleRows.batches(SampleRows.random(seed), NEW, 0, 6_000, 3);
        List<Column> wide = new ArrayList<>(ALL);
        IntStream.range(100, 300).forEach(fieldId -> wide.add(new Column(fieldId, "c" + fieldId, UUID, true)));
        List<ColumnFilter> filters =
                byKey ? List.of(new ColumnFilter(3, null, null, List.of(SampleRows.value(BIGINT, 1)))) : List.of();
        List<ColumnBatch> ofFile = new ArrayList<>();
        List<ColumnBatch> ofHot = new ArrayList<>();
        RowFilter fromFile = new RowFilter(wide, filters, wide, ofFile::add);
        RowFilter fromHot = new RowFilter(wide, filters, wide, ofHot::add);
        try (FileSource file =
                new FileSource(seal(SampleRows.table(1, 4, 3, OLD, NEW), hot).path())) {
            new FileRead(file, Footer.read(file), fromFile, null).run(() -> {});
        }
        fromHot.addAll(hot, () -> {});
        fromFile.flush();
        fromHot.flush();

        assertThat(ofFile).hasSizeGreaterThan(2);
        assertThat(spelled(ofFile)).isEqualTo(spelled(ofHot));
    }

    private static List<String> spelled(List<ColumnBatch> batches) {
        return Results.rowsOf(batches).stream()
                .map(row -> Arrays.deepToString(row.toArray()))
                .sorted()
                .toList();
    }

    @Test
    void aRollupThatFillsUpStillCountsEveryRow() {
        List<Column> columns = SampleRows.schema(1, BIGINT, REAL).columns();
        BatchBuilder builder = new BatchBuilder(columns);
        List<HotBatch> hot = new ArrayList<>();
        for (long row = 0; row < 600_000; row++) {
            if (builder.addRow(row % 200_000, 0.5f).rowCount() == 1_000) {
                hot.add(new HotBatch(0, row, builder.build(), 0, 1_000));
            }
        }
        List<ColumnBatch> partials = new ArrayList<>();
        RowFilter filter = new RowFilter(columns, List.of(), columns, partials::add);
        filter.rollUp(new Rollup(
                List.of(new Rollup.Key(columns.get(0), 1)),
                List.of(new Rollup.Measure(Rollup.Function.SUM, columns.get(1)))));
        filter.addAll(hot, () -> {});
        filter.flush();
        Map<Object, Double> sums = new HashMap<>();
        Results.rowsOf(partials).forEach(row -> sums.merge(row.get(0), (Double) row.get(1), Double::sum));
        assertThat(sums.values()).hasSize(200_000).containsOnly(1.5);
    }

    private static Column column(int fieldId) {
        return NEW.find(fieldId).orElseThrow();
    }

    @Test
    void boundsHoldEveryValue() {
        List<HotBatch> rows = new ArrayList<>();
        for (int partition = 0; partition < 6; partition++) {
            rows.addAll(SampleRows.batches(SampleRows.random(partition), OLD, partition, 500, 5_000));
        }
        Written file = seal(SampleRows.table(6, 4, 3, OLD), rows);
        ColumnBounds numbers = file.bounds().get(2);
        ColumnBounds texts = file.bounds().get(4);
        assertThat(query(
                                "SELECT min(c3), max(c3), count(*) - count(c3), encode(min(c5)), encode(max(c5)) FROM f",
                                List.of(file))
                        .getFirst())
                .containsExactly(
                        (long) Bytes.LONG.get(numbers.lower(), 0),
                        (long) Bytes.LONG.get(numbers.upper(), 0),
                        numbers.nullCount(),
                        texts.lower(),
                        texts.upper());
    }

    @Test
    void boundsOnUuidsAreKeptWhereOnlyTidewaterLooks() {
        Schema schema = SampleRows.schema(1, UUID);
        BatchBuilder builder = new BatchBuilder(schema.columns());
        builder.addRow(new java.util.UUID(1, 1)).addRow(new java.util.UUID(-1, 1));
        Written file = seal(SampleRows.table(1, 0, 3, schema), List.of(new HotBatch(0, 1, builder.build(), 0, 2)));

        assertThat(file.bounds()).extracting(ColumnBounds::fieldId).containsExactly(1, 2);
        ColumnMetaData chunk = new ColumnMetaData().setNum_values(2).setStatistics(new Statistics());
        ChunkBounds.write(UUID, new ValueRange.Strings(new byte[] {1}, new byte[] {-1}), chunk);
        assertThat(chunk.getStatistics()).isEqualTo(new Statistics());
        assertThat(ChunkBounds.read(UUID, chunk))
                .usingRecursiveComparison()
                .isEqualTo(new ValueRange.Strings(new byte[] {1}, new byte[] {-1}));
    }

    @Test
    void whatAnEarlierReleaseLoggedInADroppedColumnIsSealedAsNullUnlessItIsValid() {
        Schema before = SampleRows.schema(1, BIGINT, TEXT);
        TableDefinition table =
                SampleRows.table(1, 0, 3, before, new Schema(2, before.columns().subList(0, 1), 4));
        BatchBuilder notUtf8 = new BatchBuilder(before.columns());
        notUtf8.column(0).addLong(3);
        byte[] garbage = new byte[100];
        Arrays.fill(garbage, (byte) 0x80);
        notUtf8.column(1).addBytes(MemorySegment.ofArray(garbage));
        List<ColumnBatch> batches = List.of(
                new BatchBuilder(before.columns()).addRow(1, "kept").build(),
                new BatchBuilder(SampleRows.schema(1, BIGINT, DOUBLE).columns())
                        .addRow(2, 0.5)
                        .build(),
                notUtf8.build());

        Written file = seal(
                table,
                IntStream.range(0, 3)
                        .mapToObj(number -> new HotBatch(0, 1 + number, batches.get(number), 0, 1))
                        .toList());

        Input rows =
                new Input.TableRows(before.columns(), List.of(), List.of(new Input.Files(List.of(file.path()), null)));
        assertThat(query("SELECT c3, coalesce(c4, 'null') FROM f ORDER BY 1", Map.of("f", rows)))
                .containsExactly(List.of(1L, "kept"), List.of(2L, "null"), List.of(3L, "null"));
    }

    @Test
    void aColumnThatNoRowHasIsWrittenAllTheSame() throws IOException {
        TableDefinition table = SampleRows.table(1, 0, 0, SampleRows.schema(1, BIGINT, TEXT));
        ColumnBatch row =
                new BatchBuilder(table.schema().columns()).addRow(1, null).buildForWrite();
        Written sealed = seal(table, List.of(new HotBatch(0, 1, row, 0, 1)));
        Written merged = files.merge(table, List.of(sealed.path()), new Merge(false, 1 << 20, Floors.NONE))
                .getFirst();

        for (Path path : pathsOf(List.of(sealed, merged))) {
            try (FileSource file = new FileSource(path)) {
                assertThat(Footer.read(file).columns)
                        .extracting(Column::fieldId)
                        .containsExactly(1, 2, 3, 4);
            }
        }
    }

    @Test
    void namesInAFileHaveNoDotAndAreUnique() throws IOException {
        List<Column> columns = List.of(
                new Column(3, "gone", BIGINT, true),
                new Column(4, "temp.max", BIGINT, true),
                new Column(5, "temp_x2Emax", BIGINT, true),
                new Column(6, "_tidewater_dropped_3", BIGINT, true));
        TableDefinition table =
                SampleRows.table(1, 0, 0, new Schema(1, columns, 6), new Schema(2, columns.subList(1, 4), 6));
        ColumnBatch row = new BatchBuilder(columns).addRow(1, 2, 3, 4).build();

        Written written = seal(table, List.of(new HotBatch(0, 1, row, 0, 1)));

        try (FileSource file = new FileSource(written.path())) {
            assertThat(Footer.read(file).columns)
                    .extracting(Column::name)
                    .endsWith("temp_x2Emax_", "temp_x2Emax", "_tidewater_dropped_3", "_tidewater_dropped_3_");
        }
        assertThat(written.bounds()).extracting(ColumnBounds::fieldId).containsExactly(1, 2, 4, 5, 6);
    }

    @Test
    void aDamagedPageFailsTheMergeAndLeavesNothingBehind() throws IOException {
        TableDefinition table = SampleRows.table(1, 4, 3, OLD);
        Written file = seal(table, SampleRows.batches(SampleRows.random(1), OLD, 0, 50_000, 5_000));
        byte[] bytes = Files.readAllBytes(file.path());
        bytes[bytes.length * 9 / 10] ^= 1;
        Files.write(file.path(), bytes);
        int before = directory.toFile().list().length;
        assertThatThrownBy(() -> files.merge(table, List.of(file.path()), new Merge(false, 1, Floors.NONE)))
                .hasMessageContaining("checksum");
        assertThat(directory.toFile().list()).hasSize(before);
    }

    /** Slices hold eight pages of these rows, so the larger cases pass through temporary files. */
    @ParameterizedTest
    @CsvSource({"1, 3, 999999, 2", "2, 3, 3, 9", "3, 5, 999999, 9", "4, 5, 9, 3", "5, 7, 40, 5", "6, 8, 999999, 12"})
    void aSortingWritesFilesThatFollowOneAnother(int seed, int keyFieldId, int distinct, int inputs) {
        Random random = SampleRows.random(seed);
        TableDefinition table = SampleRows.table(inputs, 4, keyFieldId, OLD, NEW);
        List<HotBatch> all = new ArrayList<>();
        List<Written> sealed = new ArrayList<>();
        for (int partition = 0; partition < inputs; partition++) {
            List<HotBatch> own = SampleRows.batches(random, partition == 0 ? OLD : NEW, partition, 7_000, distinct);
            all.addAll(own);
            sealed.add(seal(table, own));
        }
        int before = directory.toFile().list().length;
        List<Written> seeded = sort(table, sealed, new Sorting(8, keyFieldId, List.of()), PositionRanges.EMPTY);
        assertSameRows(seeded, all, "true");
        assertThat(seeded).hasSizeGreaterThanOrEqualTo(7).allMatch(file -> file.sortedRanks() != null);
        assertThat(directory.toFile().list()).hasSize(before + seeded.size());
        List<byte[]> ranks = ranksOf(seeded, table.keyColumn().orElseThrow());
        assertThat(ranks).isNotEmpty().isSortedAccordingTo(Arrays::compareUnsigned);

        byte[] cut = ranks.get(ranks.size() / 2);
        PositionRanges erased = PositionRanges.of(1, 0, (1L << 32) + 5_000);
        List<Written> halves = sort(table, sealed, new Sorting(1, keyFieldId, List.of(cut)), erased);
        assertSameRows(halves, all, "NOT (_partition = 1 AND _position <= 4294972296)");
        List<byte[]> ends = ranksOf(halves, table.keyColumn().orElseThrow());
        assertThat(ends).isSortedAccordingTo(Arrays::compareUnsigned);
        for (int at = 0; at < ends.size(); at += 2) {
            assertThat(Arrays.compareUnsigned(ends.get(at), cut) < 0)
                    .isEqualTo(Arrays.compareUnsigned(ends.get(at + 1), cut) < 0);
        }
    }

    /** The inputs are in order of their key, and one feeder has half of the rows. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clusteredFilesFollowTheirColumnsAndKnowTheirKeys(boolean isText) throws IOException {
        Schema schema = SampleRows.schema(1, isText ? TEXT : BIGINT, INTEGER);
        TableDefinition table = SampleRows.table(6, 0, 3, schema).toBuilder()
                .clusterBy(List.of(4))
                .build();
        IntFunction<Object> keyOf = meter -> isText ? "meter-" + (10_000 + meter) : (Object) (long) meter;
        Random random = SampleRows.random(3);
        List<Written> sealed = new ArrayList<>();
        for (int partition = 0; partition < 6; partition++) {
            BatchBuilder rows = new BatchBuilder(schema.columns());
            random.ints(40_000, 0, 2_000).forEach(meter -> {
                rows.column(0).add(keyOf.apply(meter));
                rows.column(1).add(meter % 2 == 0 ? 7 : meter % 50);
            });
            sealed.add(seal(table, List.of(new HotBatch(partition, 1, rows.buildForWrite(), 0, 40_000))));
        }
        List<Written> sorted = sort(table, sealed, new Sorting(12, 4, List.of()), PositionRanges.EMPTY);

        List<String> inOrder = new ArrayList<>();
        int otherKeysPassed = 0;
        for (Written file : sorted) {
            Set<Object> own = new HashSet<>();
            RowFilter all = new RowFilter(List.of(), List.of(), schema.columns(), batch -> {
                for (List<Object> row : Results.rowsOf(List.of(batch))) {
                    own.add(row.getFirst());
                    inOrder.add("%2s %11s".formatted(row.getLast(), row.getFirst()));
                }
            });
            try (FileSource source = new FileSource(file.path())) {
                Footer footer = Footer.read(source);
                new FileRead(source, footer, all, null).run(() -> {});
                all.flush();
                for (int meter = 0; meter < 2_000; meter++) {
                    Object key = keyOf.apply(meter);
                    ColumnFilter named = new ColumnFilter(3, null, null, List.of(key));
                    boolean passes = footer.mayHaveKeysOf(
                            source, new RowFilter(schema.columns(), List.of(named), List.of(), _ -> {}));
                    assertThat(passes || !own.contains(key)).isTrue();
                    otherKeysPassed += passes && !own.contains(key) ? 1 : 0;
                }
            }
        }
        assertThat(inOrder).hasSize(240_000).isSorted();
        assertThat(otherKeysPassed).isLessThan(12 * 2_000 / 100);
    }

    @Test
    void aFooterLeavesTheFilterOfKeysInItsFile_whereDamageIsNoticed() throws IOException {
        Schema schema = SampleRows.schema(3, BIGINT, INTEGER);
        TableDefinition table = SampleRows.table(1, 0, 3, schema).toBuilder()
                .clusterBy(List.of(4))
                .build();
        BatchBuilder rows = new BatchBuilder(schema.columns());
        IntStream.range(0, 75_000).forEach(meter -> rows.addRow((long) meter, meter % 50));
        Written sealed = seal(table, List.of(new HotBatch(0, 1, rows.buildForWrite(), 0, 75_000)));
        Path path = sort(table, List.of(sealed), new Sorting(1, 4, List.of()), PositionRanges.EMPTY)
                .getFirst()
                .path();
        LongFunction<RowFilter> naming = key -> new RowFilter(
                schema.columns(), List.of(new ColumnFilter(3, null, null, List.of(-key, key))), List.of(), _ -> {});

        try (FileSource source = new FileSource(path)) {
            Footer footer = Footer.read(source);
            assertThat(footer.weightBytes()).isLessThan(32 << 10);
            int othersPassed = 0;
            for (long key = 0; key < 75_000; key += 15) {
                assertThat(footer.mayHaveKeysOf(source, naming.apply(key))).isTrue();
                othersPassed += footer.mayHaveKeysOf(source, naming.apply(75_000 + key)) ? 1 : 0;
            }
            assertThat(othersPassed).isLessThan(100);

            // As Base64, these say that no key is there.
            byte[] damaged = new byte[(int) Files.size(path)];
            Arrays.fill(damaged, (byte) 'A');
            Files.write(path, damaged);
            assertThatThrownBy(() -> footer.mayHaveKeysOf(source, naming.apply(7)))
                    .isInstanceOf(IOException.class);
        }
    }

    /** Stored files have such filters, so a key must pass them in every release. */
    @Test
    void theFilterOfAFilesKeysNeverChanges() {
        ColumnValues values = new ColumnValues(false).reset(BIGINT);
        values.grow(2);
        values.words[0] = 1_234_567;
        values.words[1] = ColumnValues.hashOf("meter-1234567\0\0\0\0\0\0\0\0".getBytes(StandardCharsets.UTF_8), 0, 13);
        FileKeys keys = new FileKeys();
        keys.add(values, new int[] {0, 1}, 0, 2);
        assertThat(keys.toText()).isEqualTo("FIJQSgAAQgI=");
    }

    private static List<Written> sort(TableDefinition table, List<Written> inputs, Sorting how, PositionRanges erased) {
        return files.merge(table, pathsOf(inputs), new Merge(false, 1 << 30, Floors.NONE, erased, how));
    }

    /** Those of each file's lower and upper bound. */
    private static List<byte[]> ranksOf(List<Written> written, Column column) {
        return written.stream()
                .flatMap(file -> file.bounds().stream())
                .filter(bounds -> bounds.fieldId() == column.fieldId() && bounds.lower() != null)
                .flatMap(bounds -> Stream.of(bounds.lower(), bounds.upper()))
                .map(bound -> Sorting.rankOf(column.type(), bound))
                .toList();
    }

    @Test
    void aStreamOfRowsBecomesFilesWhileItLasts() {
        TableDefinition table = SampleRows.table(4, 4, 3, NEW);
        Random random = SampleRows.random(11);
        List<HotBatch> rows = IntStream.range(0, 5)
                .mapToObj(partition -> SampleRows.batches(random, NEW, partition, 12_000, 999_999))
                .flatMap(List::stream)
                .toList();
        int before = directory.toFile().list().length;
        List<Written> written = new ArrayList<>();
        try (SortedFileWriter writer = new SortedFileWriter(files, table, 512 << 10, 128 << 10, written::add)) {
            rows.forEach(writer::add);
            assertThat(written).hasSizeGreaterThan(2).anyMatch(file -> file.day() != null);
            writer.finish();
        }
        assertSameRows(written, rows, "true");
        assertThat(directory.toFile().list()).hasSize(before + written.size());

        try (SortedFileWriter abandoned = new SortedFileWriter(files, table, 1 << 30, 128 << 10, written::add)) {
            rows.forEach(abandoned::add);
        }
        assertThat(directory.toFile().list()).hasSize(before + written.size());
    }

    private static void assertSameRows(List<Written> written, List<HotBatch> hot, String kept) {
        Map<String, Input> inputs = Map.of("f", inputOf(written), "h", new Input.TableRows(ALL, hot, List.of()));
        assertThat(query(
                        "WITH k AS (FROM h WHERE %s) (FROM f EXCEPT ALL FROM k) UNION ALL (FROM k EXCEPT ALL FROM f) LIMIT 4"
                                .formatted(kept),
                        inputs))
                .isEmpty();
        assertThat(query("SELECT count(*) FROM h WHERE " + kept, inputs))
                .containsExactly(
                        List.of(written.stream().mapToLong(Written::rowCount).sum()));
        assertThat(written).allSatisfy(file -> {
            assertThat(file.path()).hasSize(file.sizeBytes());
            assertThat(BlockChecksums.of(Files.readAllBytes(file.path()))).isEqualTo(file.checksums());
        });
    }

    private static Written seal(TableDefinition table, List<HotBatch> rows) {
        return files.seal(table, SampleRows.pinned(rows, PositionRanges.EMPTY));
    }

    private static List<Path> pathsOf(List<Written> written) {
        return written.stream().map(Written::path).toList();
    }

    private static Input inputOf(List<Written> written) {
        return new Input.TableRows(ALL, List.of(), List.of(new Input.Files(pathsOf(written), null)));
    }

    private static List<List<Object>> query(String sql, List<Written> written) {
        return query(sql, Map.of("f", inputOf(written)));
    }

    private static List<List<Object>> query(String sql, Map<String, Input> inputs) {
        return Results.rowsOf(engine.run(new EngineStatement(sql, List.of(), inputs), Deadline.afterMillis(60_000))
                .drain());
    }
}
