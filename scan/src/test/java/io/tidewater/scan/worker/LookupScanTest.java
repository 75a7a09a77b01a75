package io.tidewater.scan.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.filter.TopN;
import io.tidewater.columns.parquet.TableFiles;
import io.tidewater.core.Cut;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.scan.QueryWait;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.ScanStatistics;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.task.ScanProtocol;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.log.HotBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans for given values, and the index and the copies that serve them. */
class LookupScanTest extends ScanFixture {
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
    void aLookupThatWaitsForTheStoreSaysSoAtOnceAndNamesTheNodeAfterwards() {
        write(10, 300);
        table.seal("n1");
        CompletableFuture<Void> told = new CompletableFuture<>();
        nodes.get(1).cache.announcesWaits = true;
        nodes.get(1).cache.beforeOpen = () -> soon().await(told);
        ColumnFilter key = new ColumnFilter(KEY.fieldId(), 7L, 7L, List.of());
        Scans.Result result = scan(new ScanRequest(table.cut(), null, COLUMNS, List.of(key), null));
        result.whenFetching(() -> told.complete(null));

        assertThat(sorted(result)).isNotEmpty();
        assertThat(told).isDone();
        ScanStatistics.Tier slow = new ScanStatistics.Tier(0, 1, 1, 1, 1, 900);
        assertThat(new ScanProtocol.End(PositionRanges.EMPTY, ScanStatistics.Tier.NONE, slow, 0)
                        .longestWait("n1", 1_000))
                .isEqualTo(new QueryWait(QueryWait.Cause.STORE, "n1", 900));
    }

    @Test
    void theLatestRowsOfAKeyAreReadFromTheNewestFilesAlone() {
        for (int file = 0; file < 8; file++) {
            BatchBuilder rows = new BatchBuilder(SCHEMA.columns());
            for (int row = 0; row < 10; row++) {
                rows.addRow(7L, row == 3 ? null : Instant.ofEpochSecond(10 * file + row), 10 * file + row, "");
            }
            table.append(0, rows.buildForWrite());
            table.seal("n1");
        }
        ColumnFilter key = new ColumnFilter(KEY.fieldId(), 7L, 7L, List.of());
        ScanRequest.Fragment latest = new ScanRequest.Fragment(
                "r",
                EngineStatement.of("SELECT error('unused')"),
                null,
                false,
                new TopN(TIME, true, false, 11, List.of(AMOUNT)));
        Scans.Result result =
                scan(new ScanRequest(table.cut(), null, List.of(AMOUNT, KEY, TIME), List.of(key), latest));

        assertThat(Results.rowsOf(result.drain()))
                .extracting(List::getFirst)
                .contains(79, 78, 77, 76, 75, 74, 72, 71, 70, 69, 68)
                .doesNotContain(67);
        assertThat(result.statistics().cold().rows()).isLessThanOrEqualTo(30);
    }

    @Test
    void whenNullsComeFirstOnlyTheOldFilesThatHaveThemAreRead() {
        for (int file = 0; file < 8; file++) {
            BatchBuilder rows = new BatchBuilder(SCHEMA.columns());
            for (int row = 10 * file; row < 10 * file + 10; row++) {
                rows.addRow(7L, row == 13 ? null : Instant.ofEpochSecond(row), row, "");
            }
            table.append(0, rows.buildForWrite());
            table.seal("n1");
        }
        ColumnFilter key = new ColumnFilter(KEY.fieldId(), 7L, 7L, List.of());
        ScanRequest.Fragment latest = new ScanRequest.Fragment(
                "r",
                EngineStatement.of("SELECT error('unused')"),
                null,
                false,
                new TopN(TIME, true, true, 3, List.of(AMOUNT)));
        Scans.Result result =
                scan(new ScanRequest(table.cut(), null, List.of(AMOUNT, KEY, TIME), List.of(key), latest));

        assertThat(Results.rowsOf(result.drain())).extracting(List::getFirst).contains(13, 79, 78);
        assertThat(result.statistics().cold().rows()).isLessThanOrEqualTo(20);
    }

    @Test
    void theFirstLookupInALongBacklogIndexesAllOfIt() {
        write(2_000, 3);
        nodes.forEach(node -> node.pinsInSteps = true);
        ColumnFilter key = new ColumnFilter(KEY.fieldId(), 7L, 7L, List.of());
        Scans.Result result = scan(new ScanRequest(table.cut(), null, COLUMNS, List.of(key), null));

        assertThat(sorted(result)).isNotEmpty();
        assertThat(result.statistics().hot().rows()).isLessThan(100);
    }

    @Test
    void aBackfillIsIndexedOnlyWhileLookupsGoBackToIt() {
        Instant now = Instant.parse("2027-01-08T12:00:00Z");
        long micros = now.getEpochSecond() * 1_000_000;
        HotKeys keys = new HotKeys(nodes.getFirst(), nodes.getFirst().worker.copies, 1 << 30);
        Runnable backfill = () -> {
            BatchBuilder rows = new BatchBuilder(SCHEMA.columns());
            for (int row = 0; row < 4_096; row++) {
                rows.addRow(7L, row == 2_000 ? now : row > 3_000 ? null : now.minusSeconds(86_400), row, "");
            }
            table.append(0, rows.buildForWrite());
        };
        ToLongFunction<@Nullable Long> rowsRead = since -> {
            List<ColumnFilter> filters = List.of(
                    new ColumnFilter(KEY.fieldId(), 7L, 7L, List.of()),
                    new ColumnFilter(TIME.fieldId(), since, null, List.of()));
            RowFilter filter = new RowFilter(SCHEMA.columns(), filters, COLUMNS, _ -> {});
            PositionRanges wanted = PositionRanges.upTo(table.cut().positions());
            return table.rowsIn(keys.candidates(1, KEY, filter, wanted, () -> {})).stream()
                    .mapToLong(HotBatch::rowCount)
                    .sum();
        };

        backfill.run();
        assertThat(rowsRead.applyAsLong(micros)).isEqualTo(1_024);
        assertThat(rowsRead.applyAsLong(0L)).isEqualTo(4_096);

        for (int sweep = 0; sweep < 2 * HotKeys.SWEEPS_PER_PERIOD; sweep++) {
            assertThat(rowsRead.applyAsLong(micros)).isEqualTo(4_096);
            keys.sweep();
        }
        backfill.run();
        assertThat(rowsRead.applyAsLong(micros)).isEqualTo(4_096 + 1_024);
        assertThat(rowsRead.applyAsLong(null)).isEqualTo(2 * 4_096);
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
    void onASlowStoreAFollowerHasItsCopiesBeforeItLeads() {
        FakeNode node = nodes.getFirst();
        node.leads = partition -> partition % IDS.size() == 0;
        write(50, 30);
        assertExact(table.cut());
        copyBacklog();
        PositionRanges led = copiedBy(node.worker.copies);
        assertThat(led.onlyPartitions(node.leads)).isEqualTo(led).isNotEqualTo(PositionRanges.EMPTY);

        node.storeIsSlow = true;
        copyBacklog();
        assertThat(copiedBy(node.worker.copies).minus(led)).isNotEqualTo(PositionRanges.EMPTY);
        assertExact(table.cut());

        cluster.markDown("n1");
        cluster.markDown("n2");
        assertExact(table.cut());
        table.seal("n0");
        copyBacklog();
        assertThat(node.metric("scan_backlog_copy_bytes")).isZero();
    }

    @Test
    void aTableThatNobodyReadsIsCopiedOnlyOnASlowStore() {
        FakeNode node = nodes.getFirst();
        write(50, 30);
        copyBacklog();
        assertThat(node.metric("scan_backlog_copy_bytes")).isZero();

        node.storeIsSlow = true;
        copyBacklog();
        assertThat(node.metric("scan_backlog_copy_bytes")).isPositive();
        assertExact(table.cut());
    }

    @Test
    void copiesOutlastARestartUnlessTheirLabelIsDamagedOrARecoveryLostTheirRows() throws IOException {
        write(50, 30);
        assertExact(table.cut());
        copyBacklog();
        FakeNode node = nodes.getFirst();
        Path disk = node.network.context().directory();
        PositionRanges before = copiedBy(node.worker.copies);
        assertThat(before.size()).isGreaterThan(1);
        assertThat(copiedBy(restarted(node))).isEqualTo(before);

        try (Stream<Path> files = Files.list(disk.resolve("backlog-copies"))) {
            Path label = files.filter(file -> file.toString().contains(".label"))
                    .findAny()
                    .orElseThrow();
            Files.write(label, new byte[] {0}, StandardOpenOption.APPEND);
        }
        assertThat(copiedBy(restarted(node)).size()).isEqualTo(before.size() - 1);

        table.loseBacklog(copiedBy(restarted(node)).partition(0));
        write(50, 30);
        assertThat(copiedBy(restarted(node))).isEqualTo(PositionRanges.EMPTY);
    }

    @Test
    void copiesAreNotReadIfTheLogCameBackWithoutTheirRowsAndHasUsedTheirPositionsAgain() {
        FakeNode node = nodes.getFirst();
        node.logAtStart = table.cut();
        write(50, 30);
        assertExact(table.cut());
        copyBacklog();

        assertThat(copiedBy(node.worker.copies)).isNotEqualTo(PositionRanges.EMPTY);
        assertThat(copiedBy(restarted(node))).isEqualTo(PositionRanges.EMPTY);
    }

    /** It has not yet seen for itself that the store is slow. */
    @Test
    void aRestartedFollowerSoonCopiesWhatItHasMissed() {
        FakeNode node = nodes.getFirst();
        write(50, 30);
        assertExact(table.cut());
        copyBacklog();
        PositionRanges before = copiedBy(node.worker.copies);

        node.leads = _ -> false;
        write(50, 30);
        BacklogCopies copies = restarted(node, 1_000);
        for (int sweep = 0; sweep < 3; sweep++) {
            copies.sweep();
        }
        assertThat(copiedBy(copies).minus(before)).isNotEqualTo(PositionRanges.EMPTY);
    }

    private BacklogCopies restarted(FakeNode node) {
        return restarted(node, 1 << 20);
    }

    private BacklogCopies restarted(FakeNode node, long stretchBytes) {
        TableFiles files = new TableFiles(node.cache::scratchFile, 1 << 20);
        Path disk = node.network.context().directory();
        return new BacklogCopies(new BacklogCopies.Parts(cluster.controller, node, node, files, disk, stretchBytes));
    }

    private PositionRanges copiedBy(BacklogCopies copies) {
        try (TableCopies.Reading reading = copies.open(
                table.cut().tableId(), PositionRanges.upTo(table.cut().positions()))) {
            return reading.ranges();
        }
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

    @Test
    void aFragmentOverSomeRangesSeesOnlyRowsWithTheValuesAskedFor() {
        write(60, 300);
        table.seal("n1");
        write(60, 300);
        Cut cut = table.cut();
        List<ColumnFilter> filters = List.of(new ColumnFilter(NAME.fieldId(), null, null, List.of(nameOf(7))));
        ScanRequest.Fragment keys = new ScanRequest.Fragment("r", EngineStatement.of("SELECT c3 FROM r"));
        ScanRequest request =
                new ScanRequest(cut, PositionRanges.upTo(cut.positions()), SCHEMA.columns(), filters, keys);
        long named = expected(cut, null).stream()
                .filter(row -> nameOf(7).equals(row.getLast()))
                .count();
        assertThat(Results.rowsOf(scan(request).drain())).hasSize((int) named).containsOnly(List.of(7L));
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
            for (HotBatch rows : table.rowsIn(wanted.minus(keys.candidates(1, KEY, filter, wanted, () -> {})))) {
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
    void theKeyIndexStopsWithinABatchAtItsBudget() {
        BatchBuilder rows = new BatchBuilder(SCHEMA.columns());
        for (int row = 0; row < 300_000; row++) {
            rows.addRow(row % 1_000L, Instant.EPOCH, 1, "");
        }
        table.append(0, rows.buildForWrite());
        HotKeys keys = new HotKeys(nodes.getFirst(), nodes.getFirst().worker.copies, 700_000);
        RowFilter absent =
                new RowFilter(COLUMNS, List.of(new ColumnFilter(KEY.fieldId(), -1L, -1L, List.of())), COLUMNS, _ -> {});
        PositionRanges wanted = PositionRanges.upTo(table.cut().positions());

        long unindexed = table.rowsIn(keys.candidates(1, KEY, absent, wanted, () -> {})).stream()
                .mapToLong(HotBatch::rowCount)
                .sum();

        // There is room for two hash tables, of 65,535 entries each.
        assertThat(unindexed).isBetween(165_000L, 175_000L);
    }
}
