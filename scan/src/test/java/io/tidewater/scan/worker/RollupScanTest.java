package io.tidewater.scan.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.rollup.Rollup;
import io.tidewater.core.Cut;
import io.tidewater.core.Floors;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.node.MemoryShare;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rollups that are computed without DuckDB, and kept for the next scan. */
class RollupScanTest extends ScanFixture {
    @Test
    void aRollupGivesItsFragmentsResultWithoutDuckDb() {
        write(60, 3_000);
        table.seal("n2");
        write(500, 30);
        Rollup rollup = new Rollup(
                List.of(new Rollup.Key(TIME, 3_600_000_000L)),
                List.of(new Rollup.Measure(Rollup.Function.SUM, AMOUNT)));
        EngineStatement sums = EngineStatement.of(
                "SELECT date_trunc('hour', c4), sum(c5)::DECIMAL(38,0) FROM r WHERE c3 >= 100 GROUP BY 1");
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
                table.compact(Floors.NO_TIME);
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
            EngineStatement sums =
                    EngineStatement.of("SELECT %s, sum(c5)::DECIMAL(38,0) FROM r WHERE epoch_us(c4) >= %d GROUP BY 1"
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
                new ScanRequest.Fragment("r", EngineStatement.of("SELECT sum(c5)::DECIMAL(38,0) FROM r"), rollup);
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
    void aCoordinatorThatHasMissedManyQueriesGetsTheirRollupsAsOneAndReadsNothing() {
        Rollup rollup = new Rollup(List.of(), List.of(new Rollup.Measure(Rollup.Function.COUNT, Column.POSITION)));
        ScanRequest.Fragment fragment =
                new ScanRequest.Fragment("r", EngineStatement.of("SELECT count(*) FROM r"), rollup);
        long count = 0;
        for (int query = 0; query < 50; query++) {
            write(30, 3);
            count = countIn(scan(new ScanRequest(table.cut(), null, SCHEMA.columns(), List.of(), fragment))
                    .drain());
        }

        Scans.Result result = nodes.getLast()
                .remembering
                .scan(new ScanRequest(table.cut(), null, SCHEMA.columns(), List.of(), fragment), soon());
        List<ColumnBatch> partials = result.drain();

        assertThat(countIn(partials)).isEqualTo(count).isPositive();
        assertThat(result.statistics().hot().rows()).isZero();
        assertThat(partials.stream().mapToInt(ColumnBatch::rowCount).sum()).isLessThanOrEqualTo(nodes.size());
    }

    @Test
    void readsThatFailDoNotKeepAnOldAnswerInUse() {
        write(60, 300);
        IDS.forEach(table::seal);
        Rollup rollup = new Rollup(List.of(), List.of(new Rollup.Measure(Rollup.Function.COUNT, Column.POSITION)));
        ScanRequest.Fragment fragment =
                new ScanRequest.Fragment("r", EngineStatement.of("SELECT count(*) FROM r"), rollup);
        ScanRequest request = new ScanRequest(table.cut(), null, SCHEMA.columns(), List.of(), fragment);
        long count = countIn(scan(request).drain());

        nodes.getFirst().nowMillis.addAndGet(7_000);
        scan(request).close();
        nodes.getFirst().nowMillis.addAndGet(7_000);
        Scans.Result result = scan(request);

        assertThat(countIn(result.drain())).isEqualTo(count);
        assertThat(result.statistics().cold().files()).isPositive();
    }

    private static long countIn(List<ColumnBatch> partials) {
        return partials.stream()
                .flatMapToLong(batch -> IntStream.range(0, batch.rowCount()).mapToLong(batch.column(0)::longAt))
                .sum();
    }

    @Test
    void aRepeatedRollupReadsNothingAgainAfterCompactionOrInANewEpoch() {
        write(60, 300);
        Rollup rollup = new Rollup(List.of(), List.of(new Rollup.Measure(Rollup.Function.COUNT, Column.POSITION)));
        ScanRequest.Fragment fragment =
                new ScanRequest.Fragment("r", EngineStatement.of("SELECT count(*) FROM r"), rollup);
        List<Long> counts = new ArrayList<>();
        List<Long> files = new ArrayList<>();
        for (int round = 0; round < 3; round++) {
            IDS.forEach(table::seal);
            table.compact(Floors.NO_TIME);
            if (round == 2) {
                IntStream.range(0, PARTITIONS).forEach(table::startEpoch);
            }
            Scans.Result result = scan(new ScanRequest(table.cut(), null, SCHEMA.columns(), List.of(), fragment));
            counts.add(Results.rowsOf(result.drain()).stream()
                    .mapToLong(row -> (Long) row.getFirst())
                    .sum());
            files.add(result.statistics().cold().files());
        }
        assertThat(counts).containsOnly(counts.getFirst());
        assertThat(files).map(count -> count > 0).containsExactly(true, false, false);
    }

    @Test
    void aKeptRollupDoesNotCountRowsThatARecoveryLost() {
        Rollup rollup = new Rollup(List.of(), List.of(new Rollup.Measure(Rollup.Function.COUNT, Column.POSITION)));
        ScanRequest.Fragment fragment =
                new ScanRequest.Fragment("r", EngineStatement.of("SELECT count(*) FROM r"), rollup);
        for (int round = 0; round < 2; round++) {
            write(50, 30);
            Scans.Result result = scan(new ScanRequest(table.cut(), null, SCHEMA.columns(), List.of(), fragment));
            assertThat(Results.rowsOf(result.drain()).stream()
                            .mapToLong(row -> (Long) row.getFirst())
                            .sum())
                    .isEqualTo(expected(table.cut(), null).size());
            table.loseBacklog(1);
        }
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
    void aRollupWhoseListOutweighsTheMemoryForAnswersIsNotKept() {
        write(60, 300);
        IDS.forEach(table::seal);
        write(60, 300);
        long roomBytes = nodes.getFirst().network.context().bytesFor(MemoryShare.KEPT_ROLLUPS);
        List<Object> names = List.of(nameOf(1), nameOf(2), "x".repeat((int) roomBytes / 2));
        List<ColumnFilter> filters = List.of(new ColumnFilter(NAME.fieldId(), null, null, names));
        Rollup rollup = new Rollup(List.of(), List.of(new Rollup.Measure(Rollup.Function.COUNT, Column.POSITION)));
        ScanRequest.Fragment fragment =
                new ScanRequest.Fragment("r", EngineStatement.of("SELECT count(*) FROM r"), rollup);
        List<List<Long>> rowsRead = new ArrayList<>();
        for (int round = 0; round < 2; round++) {
            Scans.Result result = scan(new ScanRequest(table.cut(), null, SCHEMA.columns(), filters, fragment));
            assertThat(result.drain()).isNotEmpty();
            rowsRead.add(List.of(
                    result.statistics().hot().rows(), result.statistics().cold().rows()));
        }
        // The second round may skip hot batches that lack the names, but must read the others again.
        assertThat(rowsRead).allMatch(round -> round.getFirst() > 0 && round.getLast() > 0);
        assertThat(rowsRead.getLast().getLast()).isEqualTo(rowsRead.getFirst().getLast());
    }
}
