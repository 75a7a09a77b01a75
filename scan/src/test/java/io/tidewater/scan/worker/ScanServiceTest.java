package io.tidewater.scan.worker;

import static io.tidewater.core.schema.ColumnType.BIGINT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.columns.parquet.SampleRows;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.lake.ColumnFilter;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan gives each row of its cut once, or fails. */
class ScanServiceTest extends ScanFixture {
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
                table.compact(Floors.NO_TIME);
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
            BatchStream result = scans.scan(request, soon());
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
    void fragmentsGetParametersAndBroadcastInputsAndFetchOnlyTheirColumns() {
        write(100, 3_000);
        table.seal("n2");
        write(20, 30);
        List<Column> wanted = List.of(new Column(0, "k", BIGINT, true));
        Input keys = new Input.Batches(
                Results.columnsOf(wanted),
                List.of(new BatchBuilder(wanted).addRow(3L).addRow(9L).build()));
        EngineStatement count = new EngineStatement(
                "SELECT count(*) FROM r JOIN w ON c3 = k WHERE k > $1", List.of(5), Map.of("w", keys));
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
        cluster.markDown("n1");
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
        // The engines are up after this, so the short deadline goes to the gap alone.
        assertExact(table.cut());
        nodes.forEach(node -> node.held = ranges -> ranges.minus(PositionRanges.of(4, 5, 6)));
        BatchStream result = nodes.getFirst().scans.scan(all(table.cut(), "FROM r"), Deadline.afterMillis(5_000));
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
            Scans.Result result = nodes.get(1).scans.scan(request, soon());
            assertThat(sorted(result)).as("after flip %d", flip).isEqualTo(rows);
            replans += result.statistics().replans();
            nodes.get(1).cache.damage(random);
        }
        assertThat(replans).isGreaterThan(50);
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
    void eachFloorLeavesOutOnlyTheRowsThatWereSealedWhenItWasSet() {
        for (long days : List.of(2, 1)) {
            write(30, 30);
            table.seal("n0");
            table.setFloor(days * DAY_MICROS);
        }
        write(30, 30);
        table.seal("n1");
        write(30, 30);
        Cut cut = table.cut();
        for (int round = 0; round < 2; round++) {
            assertExact(cut);
            assertThat(sorted(scan(new ScanRequest(cut, null, COLUMNS, List.of(), null))))
                    .isEqualTo(expected(cut, null));
            table.compact(Floors.NO_TIME);
        }
        table.setFloor(DAY_MICROS);
        assertThat(failureOf(scan(all(cut, "FROM r"))).code()).isEqualTo(ErrorCode.CUT_EXPIRED);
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
        table.compact(Floors.NO_TIME);
        assertExact(old);
    }

    private static TidewaterException failureOf(BatchStream result) {
        return catchThrowableOfType(TidewaterException.class, result::drain);
    }
}
