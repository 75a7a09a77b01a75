package io.tidewater.query.scan.worker;

import static io.tidewater.core.schema.ColumnType.BIGINT;
import static io.tidewater.core.schema.ColumnType.INTEGER;
import static io.tidewater.core.schema.ColumnType.TEXT;
import static io.tidewater.core.schema.ColumnType.TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import io.tidewater.query.engine.BatchStream;
import io.tidewater.query.engine.Input;
import io.tidewater.query.engine.Results;
import io.tidewater.query.engine.Statement;
import io.tidewater.query.filter.RowFilter;
import io.tidewater.query.parquet.SampleRows;
import io.tidewater.query.rollup.Rollup;
import io.tidewater.query.scan.ScanRequest;
import io.tidewater.query.scan.Scans;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.testing.LoopbackNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScanServiceTest {
    private static final int PARTITIONS = 7;
    private static final int KEYS = 500;
    private static final List<String> IDS = List.of("n0", "n1", "n2");
    private static final Schema SCHEMA = SampleRows.schema(1, BIGINT, TIMESTAMP, INTEGER, TEXT);
    private static final Column KEY = SCHEMA.columns().get(0);
    private static final Column TIME = SCHEMA.columns().get(1);
    private static final Column AMOUNT = SCHEMA.columns().get(2);
    private static final Column NAME = SCHEMA.columns().get(3);
    private static final List<Column> COLUMNS = List.of(Column.PARTITION, Column.POSITION, KEY, AMOUNT, NAME);
    private static final long DAY_MICROS = 86_400_000_000L;

    private final Random random = new Random(1);
    private final List<FakeNode> nodes = new ArrayList<>();
    private final Set<String> down = ConcurrentHashMap.newKeySet();
    private FakeTable table;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        table = new FakeTable(SampleRows.table(PARTITIONS, TIME.fieldId(), KEY.fieldId(), SCHEMA), directory);
        for (String id : IDS) {
            nodes.add(new FakeNode(id, Files.createDirectory(directory.resolve(id)), directory, table, this::state));
        }
        LoopbackNode.introduce(nodes.stream().map(node -> node.network).toList());
    }

    @AfterEach
    void nothingStaysPinned() {
        try {
            await(() -> nodes.stream().allMatch(node -> node.pins.get() == 0 && node.cache.leases.get() == 0));
        } finally {
            nodes.forEach(FakeNode::close);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyRowIsReadOnceThroughHandoffsAndCompaction(boolean textKey) {
        Column key = textKey ? NAME : KEY;
        table.definition = SampleRows.table(PARTITIONS, TIME.fieldId(), key.fieldId(), SCHEMA);
        List<Cut> cuts = new ArrayList<>();
        for (int step = 0; step < 120; step++) {
            write(random.nextInt(8), step % 20 == 0 ? 3_000 : 30);
            table.startEpoch(random.nextInt(PARTITIONS));
            cuts.add(table.cut());
            if (step % 25 == 24) {
                table.compact(Cut.NO_FLOOR);
            }
            nodes.forEach(node -> node.catalogLag = random.nextInt(3));
            if (step % 4 == 3) {
                copyBacklog();
            }
            Cut cut = random.nextInt(4) == 0 ? cuts.get(random.nextInt(cuts.size())) : cuts.getLast();
            PositionRanges only = random.nextInt(4) > 0
                    ? null
                    : PositionRanges.between(
                            cuts.get(random.nextInt(cuts.size())).positions(), cut.positions());
            int wanted = random.nextInt(KEYS);
            Object value = textKey ? nameOf(wanted) : (Object) (long) wanted;
            boolean lookup = random.nextBoolean();
            ScanRequest request = new ScanRequest(
                    cut,
                    only,
                    COLUMNS,
                    lookup ? List.of(new ColumnFilter(key.fieldId(), null, null, List.of(value))) : List.of(),
                    random.nextBoolean() ? null : fragment("FROM r"));
            Scans scans = nodes.get(random.nextInt(3)).scans;
            BatchStream result = step % 5 == 0 ? scans.scanLocally(request, soon()) : scans.scan(request, soon());
            if (random.nextInt(3) == 0) {
                table.seal(IDS.get(random.nextInt(3)));
            }
            assertThat(sorted(result))
                    .as("step %d", step)
                    .isEqualTo(expected(cut, only).stream()
                            .filter(row -> !lookup || value.equals(row.get(COLUMNS.indexOf(key))))
                            .toList());
        }
    }

    @Test
    void aLookupReadsFewRowsAndStartsNoFragmentWhereTheKeyIsAbsent() {
        write(40, 3_000);
        table.seal("n1");
        write(2_000, 3);
        ColumnFilter absent = new ColumnFilter(KEY.fieldId(), null, null, List.of(-1L));
        Scans.Result none = scan(new ScanRequest(table.cut(), null, COLUMNS, List.of(absent), fragment("FROM r")));
        assertThat(none.drain()).isEmpty();
        assertThat(nodes).allMatch(node -> node.metric("engine_statements_total") == 0);

        ColumnFilter present = new ColumnFilter(KEY.fieldId(), 7L, 7L, List.of());
        Scans.Result some = scan(new ScanRequest(table.cut(), null, COLUMNS, List.of(present), null));
        assertThat(sorted(some)).hasSizeGreaterThan(50);
        assertThat(some.statistics().hot().rows()).isBetween(1L, 100L);
        assertThat(some.statistics().cold().rows()).isBetween(1L, 3 * 4_096L);
    }

    @Test
    void aLateBacklogIsLookedUpInCopiesWhichGoOnceItIsDurable() {
        write(150, 3_000);
        assertExact(table.cut());
        copyBacklog();
        ColumnFilter key = new ColumnFilter(KEY.fieldId(), 7L, 7L, List.of());
        Scans.Result result = scan(new ScanRequest(table.cut(), null, COLUMNS, List.of(key), null));

        assertThat(sorted(result))
                .isEqualTo(expected(table.cut(), null).stream()
                        .filter(row -> row.get(2).equals(7L))
                        .toList());
        assertThat(result.statistics().hot().files()).isPositive();
        assertThat(result.statistics().hot().rows())
                .isLessThan(expected(table.cut(), null).size() / 2);

        table.seal("n0");
        copyBacklog();
        assertThat(nodes).allMatch(node -> node.metric("scan_backlog_copy_bytes") == 0);
    }

    @Test
    void copiesOfRowsThatARecoveryLostAreNotRead() {
        write(50, 30);
        assertExact(table.cut());
        copyBacklog();

        table.loseBacklog(1);
        write(50, 30);

        assertExact(table.cut());
    }

    private void copyBacklog() {
        for (FakeNode node : nodes) {
            node.pinsInSteps = true;
            IntStream.rangeClosed(0, BacklogCopies.LATE_SWEEPS).forEach(_ -> node.worker.copies.sweep());
        }
    }

    @Test
    void fragmentsGetParametersAndBroadcastInputsAndFetchOnlyTheirColumns() {
        write(100, 3_000);
        table.seal("n2");
        write(20, 30);
        List<Column> wanted = List.of(new Column(0, "k", BIGINT, true));
        Input keys = new Input.Batches(
                Results.columnsOf(wanted),
                List.of(new BatchBuilder(wanted).addRow(3L).addRow(9L).build()));
        Statement count =
                new Statement("SELECT count(*) FROM r JOIN w ON c3 = k WHERE k > $1", List.of(5), Map.of("w", keys));
        Scans.Result result =
                scan(new ScanRequest(table.cut(), null, List.of(KEY), List.of(), new ScanRequest.Fragment("r", count)));
        assertThat(Results.rowsOf(result.drain()).stream()
                        .mapToLong(row -> (Long) row.getFirst())
                        .sum())
                .isEqualTo(expected(table.cut(), null).stream()
                        .filter(row -> row.get(2).equals(9L))
                        .count());
        assertThat(result.statistics().cold().fetchedBytes())
                .isLessThan(result.statistics().cold().bytes() / 2);
    }

    @Test
    void aRollupGivesItsFragmentsResultWithoutDuckDb() {
        write(60, 3_000);
        table.seal("n2");
        write(500, 30);
        Rollup rollup = new Rollup(
                List.of(new Rollup.Key(TIME, 3_600_000_000L)),
                List.of(new Rollup.Measure(Rollup.Function.SUM, AMOUNT)));
        Statement sums =
                Statement.of("SELECT date_trunc('hour', c4), sum(c5)::DECIMAL(38,0) FROM r WHERE c3 >= 100 GROUP BY 1");
        List<Map<Object, BigDecimal>> totals = new ArrayList<>();
        for (ScanRequest.Fragment fragment :
                List.of(new ScanRequest.Fragment("r", sums, rollup), new ScanRequest.Fragment("r", sums))) {
            assertThat(nodes).allMatch(node -> node.metric("engine_statements_total") == 0);
            List<ColumnFilter> filters = List.of(new ColumnFilter(KEY.fieldId(), 100L, null, List.of()));
            Map<Object, BigDecimal> total = new HashMap<>();
            Results.rowsOf(scan(new ScanRequest(table.cut(), null, SCHEMA.columns(), filters, fragment))
                            .drain())
                    .stream()
                    .filter(row -> row.get(1) != null)
                    .forEach(row -> total.merge(row.get(0), (BigDecimal) row.get(1), BigDecimal::add));
            totals.add(total);
        }
        assertThat(totals.getFirst()).hasSize(73).isEqualTo(totals.getLast());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 3_600_000_000L})
    void aRepeatedRollupIsExactAtEveryCutAndLimit(long step) {
        Rollup rollup = new Rollup(
                List.of(new Rollup.Key(TIME, step)), List.of(new Rollup.Measure(Rollup.Function.SUM, AMOUNT)));
        List<Cut> cuts = new ArrayList<>();
        for (int round = 0; round < 150; round++) {
            write(random.nextInt(8), round % 30 == 0 ? 1_000 : 30);
            cuts.add(table.cut());
            if (round % 50 == 49) {
                table.compact(Cut.NO_FLOOR);
            }
            nodes.forEach(node -> node.catalogLag = random.nextInt(2));
            if (round % 20 == 19) {
                copyBacklog();
            }
            Cut cut = random.nextInt(5) == 0 ? cuts.get(random.nextInt(cuts.size())) : cuts.getLast();
            // The limit mostly rises. At times it falls, or lies inside a bucket.
            long lower =
                    (round / 4 + random.nextInt(2)) * 3_600_000_000L + (random.nextInt(8) == 0 ? 1_800_000_000 : 0);
            List<ColumnFilter> filters = List.of(new ColumnFilter(TIME.fieldId(), lower, null, List.of()));
            Statement sums = Statement.of("SELECT %s, sum(c5)::DECIMAL(38,0) FROM r WHERE epoch_us(c4) >= %d GROUP BY 1"
                    .formatted(step == 1 ? "c4" : "date_trunc('hour', c4)", lower));
            assertThat(totalsOf(cut, filters, new ScanRequest.Fragment("r", sums, rollup)))
                    .isNotEmpty()
                    .isEqualTo(totalsOf(cut, filters, new ScanRequest.Fragment("r", sums)));
        }
    }

    @Test
    void aRepeatedRollupReadsOnlyNewRows() {
        write(60, 300);
        Rollup rollup = new Rollup(List.of(), List.of(new Rollup.Measure(Rollup.Function.SUM, AMOUNT)));
        ScanRequest.Fragment fragment =
                new ScanRequest.Fragment("r", Statement.of("SELECT sum(c5)::DECIMAL(38,0) FROM r"), rollup);
        List<Long> rowsRead = new ArrayList<>();
        for (int round = 0; round < 2; round++) {
            Scans.Result result = scan(new ScanRequest(table.cut(), null, SCHEMA.columns(), List.of(), fragment));
            assertThat(result.drain()).isNotEmpty();
            rowsRead.add(result.statistics().hot().rows()
                    + result.statistics().cold().rows());
        }
        assertThat(rowsRead.getFirst()).isPositive();
        assertThat(rowsRead.getLast()).isZero();
    }

    @Test
    void aFragmentOverSomeRangesSeesOnlyRowsWithTheValuesAskedFor() {
        write(60, 300);
        table.seal("n1");
        write(60, 300);
        Cut cut = table.cut();
        List<ColumnFilter> filters = List.of(new ColumnFilter(NAME.fieldId(), null, null, List.of(nameOf(7))));
        ScanRequest.Fragment keys = new ScanRequest.Fragment("r", Statement.of("SELECT c3 FROM r"));
        ScanRequest request =
                new ScanRequest(cut, PositionRanges.upTo(cut.positions()), SCHEMA.columns(), filters, keys);
        long named = expected(cut, null).stream()
                .filter(row -> nameOf(7).equals(row.getLast()))
                .count();
        assertThat(Results.rowsOf(scan(request).drain())).hasSize((int) named).containsOnly(List.of(7L));
    }

    @Test
    void aRepeatedRollupReadsNothingAgainAfterCompactionButAllAfterANewEpoch() {
        write(60, 300);
        Rollup rollup = new Rollup(List.of(), List.of(new Rollup.Measure(Rollup.Function.COUNT, Column.POSITION)));
        ScanRequest.Fragment fragment = new ScanRequest.Fragment("r", Statement.of("SELECT count(*) FROM r"), rollup);
        List<Long> counts = new ArrayList<>();
        List<Long> files = new ArrayList<>();
        for (int round = 0; round < 3; round++) {
            if (round == 2) {
                IntStream.range(0, PARTITIONS).forEach(table::startEpoch);
            }
            IDS.forEach(table::seal);
            table.compact(Cut.NO_FLOOR);
            Scans.Result result = scan(new ScanRequest(table.cut(), null, SCHEMA.columns(), List.of(), fragment));
            counts.add(Results.rowsOf(result.drain()).stream()
                    .mapToLong(row -> (Long) row.getFirst())
                    .sum());
            files.add(result.statistics().cold().files());
        }
        assertThat(counts).containsOnly(counts.getFirst());
        assertThat(files).map(count -> count > 0).containsExactly(true, false, true);
    }

    private Map<Object, BigDecimal> totalsOf(Cut cut, List<ColumnFilter> filters, ScanRequest.Fragment fragment) {
        Map<Object, BigDecimal> totals = new HashMap<>();
        Scans coordinator = nodes.get(random.nextInt(nodes.size())).remembering;
        Results.rowsOf(coordinator
                        .scan(new ScanRequest(cut, null, SCHEMA.columns(), filters, fragment), soon())
                        .drain())
                .stream()
                .filter(row -> row.get(1) != null)
                .forEach(row -> totals.merge(row.get(0), (BigDecimal) row.get(1), BigDecimal::add));
        return totals;
    }

    @Test
    void aScanWithoutRowsStillHasColumns() {
        Scans.Result result = scan(all(table.cut(), "SELECT sum(c3) AS total FROM r"));
        assertThat(result.columns()).map(ResultColumn::sqlType).containsExactly("HUGEINT");
        assertThat(result.drain()).isEmpty();
    }

    @Test
    void aDeadNodesWorkRunsElsewhere() {
        write(30, 30);
        table.seal("n1");
        write(30, 30);
        nodes.remove(1).close();
        assertExact(table.cut());
    }

    @Test
    void aFrozenNodesWorkRunsElsewhereOnceItIsMarkedDown() throws InterruptedException {
        write(30, 30);
        CountDownLatch frozen = new CountDownLatch(1);
        CompletableFuture<Void> thaw = new CompletableFuture<>();
        nodes.get(1).held = ranges -> {
            frozen.countDown();
            thaw.join();
            return ranges;
        };
        BatchStream result = scan(all(table.cut(), "FROM r"));
        frozen.await();
        down.add("n1");
        nodes.getFirst().listener.accept(state());
        assertThat(sorted(result)).isEqualTo(expected(table.cut(), null));
        thaw.complete(null);
    }

    @Test
    void closingEarlyStopsEveryNode() {
        write(150, 10_000);
        BatchStream result = scan(all(table.cut(), "FROM r, range(1000000)"));
        assertThat(result.next()).isNotNull();
        result.close();
        await(() -> nodes.stream()
                .allMatch(node -> node.metric("scan_tasks_running") + node.metric("engine_statements_running") == 0));
    }

    @Test
    void aGapFailsTheScanAndNamesItsPartition() {
        write(30, 30);
        nodes.forEach(node -> node.held = ranges -> ranges.minus(PositionRanges.of(4, 5, 6)));
        BatchStream result = nodes.getFirst().scans.scanLocally(all(table.cut(), "FROM r"), soon());
        assertThat(failureOf(result)).hasMessageContaining("Partition 4");
    }

    @Test
    void anOverlapFailsTheScan() {
        write(30, 30);
        nodes.get(1).held = _ -> PositionRanges.upTo(table.cut().positions());
        assertThat(failureOf(scan(all(table.cut(), "FROM r")))).hasMessageContaining("read twice");
    }

    @Test
    void cachedFilesAndHotRowsStayReadableWhileTheStoreIsDown() {
        write(30, 30);
        table.seal("n1");
        assertExact(table.cut());
        write(30, 30);
        nodes.forEach(node -> node.cache.storeDown = true);
        assertExact(table.cut());
        table.seal("n2");
        assertThat(failureOf(scan(all(table.cut(), "FROM r")))).hasMessageContaining("store is down");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBitFlippedAnywhereInACachedFileNeverChangesAnAnswer(boolean inDuckDb) throws IOException {
        write(3, 150);
        table.seal("n1");
        ScanRequest request =
                new ScanRequest(table.cut(), null, COLUMNS, List.of(), inDuckDb ? fragment("FROM r") : null);
        List<List<Object>> rows = expected(table.cut(), null);
        int replans = 0;
        for (int flip = 0; flip < 200; flip++) {
            Scans.Result result = nodes.get(1).scans.scanLocally(request, soon());
            assertThat(sorted(result)).as("after flip %d", flip).isEqualTo(rows);
            replans += result.statistics().replans();
            nodes.get(1).cache.damage(random);
        }
        assertThat(replans).isGreaterThan(50);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 500_000, 1 << 30})
    void theKeyIndexMissesNoRowWhateverItsBudgetAndSweeps(long budgetBytes) {
        HotKeys keys = new HotKeys(nodes.getFirst(), nodes.getFirst().worker.copies, budgetBytes);
        for (int round = 0; round < 12; round++) {
            write(700, round % 4 == 0 ? 400 : 8);
            long key = random.nextInt(KEYS);
            RowFilter filter = new RowFilter(
                    COLUMNS, List.of(new ColumnFilter(KEY.fieldId(), key, key, List.of())), COLUMNS, _ -> {});
            PositionRanges wanted = PositionRanges.upTo(table.cut().positions());
            for (HotBatch rows : table.rowsIn(wanted.minus(keys.candidates(1, KEY, filter, wanted)))) {
                ColumnVector skipped = rows.batch().column(0);
                assertThat(IntStream.range(rows.fromRow(), rows.toRow()).anyMatch(row -> skipped.longAt(row) == key))
                        .isFalse();
            }
            if (round % 3 == 2) {
                table.seal("n0");
            }
            keys.sweep();
        }
    }

    @Test
    void retentionExpiresOnlyTheReadsThatItCouldChange() {
        write(30, 30);
        table.seal("n0");
        Cut before = table.cut();
        table.compact(DAY_MICROS);
        write(30, 30);
        assertThat(failureOf(scan(all(before, "FROM r"))).code()).isEqualTo(ErrorCode.CUT_EXPIRED);
        assertExact(table.cut());
        assertThat(sorted(scan(new ScanRequest(table.cut(), null, COLUMNS, List.of(), null))))
                .isEqualTo(expected(table.cut(), null));
        ColumnFilter recent = new ColumnFilter(TIME.fieldId(), 2 * DAY_MICROS, null, List.of());
        assertThat(sorted(scan(new ScanRequest(before, null, COLUMNS, List.of(recent), null))))
                .isNotEmpty();
    }

    @Test
    void anOldCutKeepsItsRowsAfterColumnsAreDroppedAndWidened() {
        write(30, 30);
        Cut old = table.cut();
        Schema altered = new Schema(2, List.of(KEY, TIME, new Column(AMOUNT.fieldId(), "wide", BIGINT, true)), 6);
        table.definition = SampleRows.table(PARTITIONS, TIME.fieldId(), KEY.fieldId(), SCHEMA, altered);
        table.append(
                0,
                new BatchBuilder(altered.columns())
                        .addRow(1L, Instant.EPOCH, Long.MAX_VALUE)
                        .build());
        table.seal("n0");
        table.compact(Cut.NO_FLOOR);
        assertExact(old);
    }

    private void write(int batches, int maxRows) {
        BatchBuilder builder = new BatchBuilder(SCHEMA.columns());
        for (int batch = 0; batch < batches; batch++) {
            for (int row = random.nextInt(maxRows); row >= 0; row--) {
                int key = random.nextInt(KEYS);
                builder.addRow(
                        (long) key,
                        random.nextInt(20) == 0 ? null : Instant.ofEpochSecond(random.nextInt(3 * 86_400)),
                        random.nextInt(20) == 0 ? null : random.nextInt(),
                        random.nextInt(20) == 0 ? null : nameOf(key));
            }
            table.append(random.nextInt(PARTITIONS), builder.buildForWrite());
        }
    }

    private static String nameOf(int key) {
        return "a meter with the number " + key;
    }

    /** Straight from the written batches, in order of partition and position. */
    private List<List<Object>> expected(Cut cut, PositionRanges only) {
        List<List<Object>> rows = new ArrayList<>();
        for (HotBatch batch : table.rowsIn(only == null ? PositionRanges.upTo(cut.positions()) : only)) {
            for (int row = batch.fromRow(); row < batch.toRow(); row++) {
                int time = batch.batch().indexOf(TIME.fieldId());
                if (time >= 0
                        && !batch.batch().column(time).isNull(row)
                        && batch.batch().column(time).longAt(row) < cut.retentionFloorMicros()) {
                    continue;
                }
                List<Object> values = new ArrayList<>(List.of(batch.partition(), batch.firstPosition() + row));
                for (Column column : COLUMNS.subList(2, COLUMNS.size())) {
                    int index = batch.batch().indexOf(column.fieldId());
                    values.add(index < 0 ? null : batch.batch().column(index).valueAt(row));
                }
                rows.add(values);
            }
        }
        return rows;
    }

    private void assertExact(Cut cut) {
        assertThat(sorted(scan(all(cut, "FROM r")))).isNotEmpty().isEqualTo(expected(cut, null));
    }

    private static List<List<Object>> sorted(BatchStream result) {
        List<List<Object>> rows = Results.rowsOf(result.drain());
        rows.sort(Comparator.<List<Object>>comparingInt(row -> (Integer) row.get(0))
                .thenComparingLong(row -> (Long) row.get(1)));
        return rows;
    }

    private Scans.Result scan(ScanRequest request) {
        return nodes.getFirst().remembering.scan(request, soon());
    }

    private static ScanRequest all(Cut cut, String sql) {
        return new ScanRequest(cut, null, COLUMNS, List.of(), fragment(sql));
    }

    private static ScanRequest.Fragment fragment(String sql) {
        return new ScanRequest.Fragment("r", Statement.of(sql));
    }

    private static TidewaterException failureOf(BatchStream result) {
        return catchThrowableOfType(TidewaterException.class, result::drain);
    }

    private ClusterState state() {
        Map<String, Member> members = new HashMap<>();
        for (String id : IDS) {
            Member.State state = down.contains(id) ? Member.State.DOWN : Member.State.UP;
            members.put(id, new Member(id, 1, "", "", "", Set.of(Member.Role.values()), state, true));
        }
        List<Assignment> assignments = IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> new Assignment(1, IDS.get(partition % 3), 1, IDS, IDS))
                .toList();
        return new ClusterState(1, 1, members, Map.of(1L, new TablePlacement(table.definition, assignments, "n0", 1)));
    }

    private static void await(BooleanSupplier condition) {
        Deadline deadline = soon();
        while (!condition.getAsBoolean()) {
            assertThat(deadline.hasPassed()).isFalse();
            LockSupport.parkNanos(1_000_000);
        }
    }

    private static Deadline soon() {
        return Deadline.afterMillis(30_000);
    }
}
