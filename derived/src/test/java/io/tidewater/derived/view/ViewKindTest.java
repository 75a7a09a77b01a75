package io.tidewater.derived.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceExpiry;
import io.tidewater.derived.piece.PieceWriter;
import io.tidewater.derived.piece.SlabAllocator;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.DuckEngine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.spi.testing.Allocations;
import io.tidewater.sql.plan.ViewCompiler;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.DoubleSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pieces that are built and merged, with DuckDB or without, give what the definition gives of all rows at once. */
class ViewKindTest {
    private static final List<Column> COLUMNS = List.of(
            new Column(3, "ts", ColumnType.TIMESTAMP, true),
            new Column(4, "tz", ColumnType.TIMESTAMPTZ, true),
            new Column(5, "d", ColumnType.DATE, true),
            new Column(6, "g", ColumnType.INTEGER, true),
            new Column(7, "big", ColumnType.BIGINT, true),
            new Column(8, "r", ColumnType.REAL, true),
            new Column(9, "f", ColumnType.DOUBLE, true),
            new Column(10, "price", ColumnType.decimal(12, 2), true),
            new Column(11, "wide", ColumnType.decimal(30, 3), true));

    @TempDir
    static Path directory;

    private static LoopbackNode node;
    private static DuckEngine engine;

    private final Deadline deadline = Deadline.afterMillis(60_000);
    private final Random random = new Random(1);
    /** Enough for some of the large pieces, so that others go to files. */
    private final SlabAllocator slabs = new SlabAllocator(8 << 20);

    private MemoryPool memory = node.context().memory();
    private TableDefinition table;
    private ViewKind kind;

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

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ts | true  | true  | date_trunc('minute', ts), g, sum(big), count(*), count(r), avg(g)
            ts | true  | true  | g, time_bucket(INTERVAL '15 minutes', ts), sum(price), sum(wide), min(price), max(ts)
            ts | false | true  | time_bucket(INTERVAL '7 minutes', ts), sum(g)
            ts | false | true  | date_trunc('month', ts), max(big), min(d)
            ts | true  | true  | ts, count(*)
            ts | true  | true  | date_trunc('second', ts), count(DISTINCT g)
            tz | true  | true  | date_trunc('day', tz), min(r), max(r), min(f), max(f), sum(r)
            d  | true  | true  | d, g, sum(g)
            ts | true  | true  | big, count(*), min(g)
            ts | true  | true  | sum(big), count(*), max(tz)
            ts | false | true  | g % 3, sum(big) FILTER (r > 0), count(*) FILTER (r < 0)
            ts | false | false | g::TEXT, max(wide), bool_or(r > 0)
            """)
    void equalsItsDefinition(String time, boolean buildsInJava, boolean mergesInJava, String items) throws IOException {
        String sql = "SELECT %s FROM t GROUP BY ALL".formatted(items);
        define(time, 0, sql);
        assertThat(kind.buildRollup() != null).isEqualTo(buildsInJava);
        assertThat(kind.mergeRollup() != null).isEqualTo(mergesInJava);
        List<HotBatch> all = new ArrayList<>();
        List<Piece> pieces = new ArrayList<>();
        for (int rowCount : List.of(1, 2, 70, 3_000, 5_000)) {
            List<HotBatch> step = List.of(randomRows(rowCount + 3, 2, rowCount + 2), randomRows(1, 0, 1));
            all.addAll(step);
            pieces.add(build(step));
        }
        try (Piece merged = merge(pieces, PieceExpiry.NONE)) {
            assertThat(finish(merged)).isEqualTo(query(sql, new Input.TableRows(COLUMNS, all, List.of())));
        }
    }

    @Test
    void onlyViewsThatSettleTiesLeaveTheirPiecesOf040Behind() {
        long released = 7 ^ (2_048L << 40);
        for (String call : List.of("arg_max", "ARGMIN", "\"max_by\"", "min_by", "corr")) {
            ViewDefinition view = new ViewDefinition(7, "v", "SELECT %s(a, b), max(a) FROM t".formatted(call), 1);

            assertThat(ViewKind.storageId(view) == released).as(call).isEqualTo(call.equals("corr"));
        }
    }

    @Test
    void aLargeMergeGoesInSlicesAndLeavesEachGroupOnce() throws IOException {
        String sql = "SELECT date_trunc('minute', ts) AS minute, g, count(*) AS n FROM t GROUP BY 1, 2";
        define("ts", 0, sql);
        List<HotBatch> all = new ArrayList<>();
        List<Piece> pieces = new ArrayList<>();
        for (int step = 0; step < 6; step++) {
            BatchBuilder rows = new BatchBuilder(List.of(COLUMNS.get(0), COLUMNS.get(3)));
            for (int row = 0; row < 100_000; row++) {
                rows.addRow(
                        row % 1_000 == 0 ? null : Instant.ofEpochSecond(random.nextInt(-500_000, 500_000)),
                        random.nextInt(20));
            }
            all.add(new HotBatch(0, 1, rows.build(), 0, 100_000));
            pieces.add(build(List.of(all.getLast())));
        }
        String kept =
                "SELECT count(*), sum(n), sum(hash(minute, g, n)) FROM (%s) WHERE minute IS NULL OR epoch(minute) >= -400000";
        PieceExpiry expiry = PieceExpiry.of(kind.timeColumn(table), -400_000_000_000L);
        try (Piece merged = merge(pieces, expiry)) {
            List<List<Object>> truth = query(kept.formatted(sql), new Input.TableRows(COLUMNS, all, List.of()));
            assertThat(query(kept.formatted(kind.layout().stored().finalSql("t")), rowsOf(merged)))
                    .isEqualTo(truth);
            assertThat(Integer.toString(merged.rowCount()))
                    .isEqualTo(truth.getFirst().getFirst());
            int minuteId = kind.timeColumn(table).fieldId();
            assertThat(merged.blocks().stream()
                            .filter(block -> block.bounds().low(minuteId) <= 0
                                    && block.bounds().high(minuteId) >= 0))
                    .as("the blocks that a read of one minute must look at")
                    .hasSizeBetween(1, 3);
        }
    }

    /** In Java these groups' states would take 160 MB. */
    @Test
    void aMergeOfVeryManyGroupsInOneWindowStaysOffTheHeap() throws IOException {
        memory = MemoryPool.ofNode(384 << 20);
        String measures = Stream.of("g", "big", "f", "r")
                .map("min(%1$s), max(%1$s), count(%1$s), sum(%1$s)"::formatted)
                .collect(Collectors.joining(", "));
        define("ts", 0, "SELECT date_trunc('hour', ts), big, count(*), %s FROM t GROUP BY 1, 2".formatted(measures));
        assertThat(kind.mergeRollup()).isNotNull();
        BatchBuilder rows = new BatchBuilder(List.of(COLUMNS.get(0), COLUMNS.get(4)));
        for (long meter = 0; meter < 200_000; meter++) {
            rows.addRow(Instant.EPOCH, meter);
        }
        Piece piece = build(List.of(new HotBatch(0, 1, rows.build(), 0, 200_000)));
        long pieceBytes = piece.sizeBytes();
        assertThat(Allocations.bytesOf(() -> {
                    try (Piece merged = merge(List.of(piece), PieceExpiry.NONE)) {
                        assertThat(merged.rowCount()).isEqualTo(200_000);
                    }
                }))
                .isLessThan(4 * pieceBytes);
        assertThat(memory.reservedBytes()).isZero();
    }

    @Test
    void aStepNeedsNoDuckDbWhileSealsFillThePool() throws IOException {
        memory = MemoryPool.ofNode(384 << 20);
        define("ts", 0, "SELECT date_trunc('minute', ts), big, count(*), sum(g) FROM t GROUP BY 1, 2");
        assertThat(kind.liveStepRows(100_000)).isGreaterThanOrEqualTo(100_000);
        MemoryPool.Reservation seals = memory.forSeal(3 * memory.stepBytes());
        int rowCount = Math.clamp(kind.liveStepRows(100_000), 0, 100_000);
        BatchBuilder rows = new BatchBuilder(List.of(COLUMNS.get(0), COLUMNS.get(4)));
        for (long meter = 0; meter < rowCount; meter++) {
            rows.addRow(Instant.EPOCH, meter);
        }
        DoubleSupplier statements =
                node.context().metrics().all().get("engine_statements_total").value();
        double before = statements.getAsDouble();

        try (seals;
                Piece piece = build(List.of(new HotBatch(0, 1, rows.build(), 0, rowCount)))) {
            assertThat(piece.rowCount()).isEqualTo(rowCount).isGreaterThan(1_000);
        }
        assertThat(statements.getAsDouble()).isEqualTo(before);
    }

    @Test
    void aLongHistoryIsGroupedInPartsAndLeavesEachGroupOnce() throws IOException {
        String sql = "SELECT date_trunc('hour', ts), g, count(*), sum(big) FROM t GROUP BY 1, 2";
        define("ts", 0, sql);
        Input rows = new Input.TableRows(COLUMNS, Collections.nCopies(300, randomRows(2_000, 0, 2_000)), List.of());
        String names = kind.inputColumns(table).stream().map(Column::name).collect(Collectors.joining(", "));
        EngineStatement history =
                new EngineStatement("SELECT %s FROM t".formatted(names), List.of(), Map.of("t", rows));
        try (PieceWriter out = writer();
                BatchStream stream = engine.run(history, deadline)) {
            kind.build(new Input.Stream(stream), table, out, deadline);
            try (Piece piece = out.finish(PositionRanges.EMPTY, Floors.NO_TIME, 0)) {
                assertThat(finish(piece)).isEqualTo(query(sql, rows)).hasSize(piece.rowCount());
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            30 | 60    | false | SELECT date_trunc('minute', ts), count(*) FROM t GROUP BY 1
            30 | 86400 | true  | SELECT date_trunc('month', ts), count(DISTINCT g) FROM t GROUP BY 1
            2  | 3600  | true  | SELECT g AS ts, sum(big) FROM t AS "odd name" GROUP BY g
            2  | 3600  | true  | SELECT count(*) FROM t
            2  | 3600  | true  | SELECT DISTINCT g FROM t
            """)
    void whereRowsExpireEachPartialStaysWithinAShortBucket(int days, long seconds, boolean hidden, String sql) {
        define("ts", Duration.ofDays(days).toMillis(), sql);
        ViewLayout layout = kind.layout();
        assertThat(layout.timeKey().widthMicros()).isEqualTo(seconds * 1_000_000);
        assertThat(layout.shown().contains(layout.timeKey().column())).isEqualTo(!hidden);
    }

    /** Release 0.3.0 could store such a view, and then drop and widen the columns that only its star meant. */
    @Test
    void aStoredViewWithColumnsMeansThoseThatItsTableStillHas() throws IOException {
        String sql = "SELECT g, count(*) AS n FROM t WHERE COLUMNS(*) IS NOT NULL GROUP BY g";
        List<Column> first = new ArrayList<>(COLUMNS);
        first.set(4, new Column(7, "big", ColumnType.INTEGER, true));
        first.add(new Column(12, "dropped", ColumnType.TEXT, true));
        ViewDefinition view = new ViewDefinition(1, "v", sql, 1);
        List<Schema> schemas = List.of(new Schema(1, first, 12), new Schema(2, COLUMNS, 12));
        table = new TableDefinition(1, "t", 1, 1, schemas, 3, 0, 0, List.of(view), List.of());
        kind = new ViewKind(table, view, engine, new ViewLayouts(engine, new ViewCompiler(engine)), memory);

        List<HotBatch> rows = List.of(randomRows(500, 0, 500));
        try (Piece piece = build(rows)) {
            assertThat(finish(piece)).isNotEmpty().isEqualTo(query(sql, new Input.TableRows(COLUMNS, rows, List.of())));
        }
    }

    private void define(String time, long retentionMillis, String sql) {
        Schema schema = new Schema(1, COLUMNS, 11);
        ViewDefinition view = new ViewDefinition(1, "v", sql, 1);
        int timeFieldId = schema.find(time).orElseThrow().fieldId();
        table = new TableDefinition(
                1, "t", 1, 1, List.of(schema), timeFieldId, 0, retentionMillis, List.of(view), List.of());
        kind = new ViewKind(table, view, engine, new ViewLayouts(engine, new ViewCompiler(engine)), memory);
    }

    /** Times on both sides of 1970, sums beyond 64 bits, and floating values whose sums are exact. */
    private HotBatch randomRows(int rowCount, int from, int to) {
        BatchBuilder rows = new BatchBuilder(COLUMNS);
        for (int row = 0; row < rowCount; row++) {
            Instant time =
                    Instant.ofEpochMilli(random.nextLong(-200_000_000, 200_000_000) / (1 + 999 * random.nextInt(2)));
            rows.addRow(Stream.of(
                            time,
                            time,
                            LocalDate.ofEpochDay(random.nextInt(-90, 90)),
                            random.nextInt(-3, 9),
                            rowCount < 100 ? random.nextInt(5) : random.nextLong(),
                            random.nextInt(-99, 99) / 4f,
                            random.nextInt(900) == 0 ? Double.NaN : random.nextGaussian(),
                            BigDecimal.valueOf(random.nextInt(), 2),
                            new BigDecimal(new BigInteger(95, random).subtract(BigInteger.TWO.pow(94)), 3))
                    .map(value -> random.nextInt(6) == 0 ? null : value)
                    .toArray());
        }
        return new HotBatch(0, 1, rows.buildForWrite(), from, to);
    }

    private Piece build(List<HotBatch> rows) throws IOException {
        try (PieceWriter out = writer()) {
            kind.build(new Input.TableRows(kind.inputColumns(table), rows, List.of()), table, out, deadline);
            return out.finish(PositionRanges.EMPTY, Floors.NO_TIME, 0);
        }
    }

    private Piece merge(List<Piece> pieces, PieceExpiry expiry) throws IOException {
        try (PieceWriter out = writer()) {
            kind.merge(pieces, expiry, out, deadline);
            pieces.forEach(Piece::close);
            return out.finish(PositionRanges.EMPTY, Floors.NO_TIME, 0);
        }
    }

    private PieceWriter writer() {
        return new PieceWriter(
                kind.pieceColumns(table),
                () -> directory.resolve(UUID.randomUUID().toString()),
                slabs);
    }

    private List<List<Object>> finish(Piece piece) {
        return query(kind.layout().stored().finalSql("t"), rowsOf(piece));
    }

    private Input rowsOf(Piece piece) {
        List<ColumnBatch> blocks =
                IntStream.range(0, piece.blocks().size()).mapToObj(piece::read).toList();
        return new Input.Batches(Results.columnsOf(kind.pieceColumns(table)), blocks);
    }

    private List<List<Object>> query(String sql, Input rows) {
        String ordered = "SELECT COLUMNS(*)::TEXT FROM (%s) ORDER BY ALL".formatted(sql);
        return Results.rowsOf(engine.run(new EngineStatement(ordered, List.of(), Map.of("t", rows)), deadline)
                .drain());
    }
}
