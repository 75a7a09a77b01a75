package io.tidewater.scan.worker;

import static io.tidewater.core.schema.ColumnType.BIGINT;
import static io.tidewater.core.schema.ColumnType.TEXT;
import static io.tidewater.core.schema.ColumnType.TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.columns.parquet.SampleRows;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.task.ScanProtocol;
import io.tidewater.scan.task.ScanSpec;
import io.tidewater.spi.node.Peers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans whose nodes die or lag in mid-task, or whose files cannot be had. Row N has the number N. */
class ScanRecoveryTest {

    private static final Schema SCHEMA = SampleRows.schema(1, BIGINT, TIMESTAMP, TEXT);

    private final CompletableFuture<Void> thaw = new CompletableFuture<>();
    private FakeTable table;
    private List<FakeNode> nodes;
    private long rowCount;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        List<Column> columns = SCHEMA.columns();
        table = new FakeTable(
                SampleRows.table(3, columns.get(1).fieldId(), columns.get(0).fieldId(), SCHEMA), directory);
        nodes = new FakeCluster(table, directory).nodes;
    }

    @AfterEach
    void stop() {
        thaw.complete(null);
        nodes.forEach(FakeNode::close);
    }

    @Test
    void theHotWindowStandsInForFilesThatOnlyTheStoreHas() {
        write(10, 10);
        table.seal("n1");
        write(10, 10);
        nodes.forEach(node -> {
            node.cache.storeDown = true;
            node.windowCommits = 1;
        });
        assertEveryRowOnce(scan());
    }

    @Test
    void anOlderVersionsFileIsNotNeededIfItsBoundsLieInTheWindow() {
        loseSealsThatAreAllInTheWindow(0);
        assertEveryRowOnce(scan());
    }

    /** The partitions' positions are far apart, so the file's bounds reach back beyond the window. */
    @Test
    void expectedFailureALostFileWhoseRowsAreAllInTheWindowFailsTheScan() {
        loseSealsThatAreAllInTheWindow(0, 1);
        assertThat(catchThrowableOfType(TidewaterException.class, scan()::drain))
                .hasMessageContaining("store is down");
    }

    /** The version at which the window starts is forgotten, and the next has the first of these seals. */
    private void loseSealsThatAreAllInTheWindow(int... partitions) {
        IntConsumer addRow = partition -> {
            BatchBuilder row = new BatchBuilder(SCHEMA.columns());
            row.addRow(rowCount++, Instant.EPOCH, "");
            table.append(partition, row.buildForWrite());
        };
        IntStream.of(0, 0, 0).forEach(addRow);
        table.seal("n0");
        assertEveryRowOnce(scan());
        for (int seal = 0; seal < 4; seal++) {
            IntStream.of(partitions).forEach(addRow);
            table.seal("n1");
        }
        nodes.forEach(node -> {
            node.cache.storeDown = true;
            node.windowCommits = 4;
        });
        nodes.remove(1).close();
    }

    @Test
    void aScanWhoseFilesAreCollectedGoesOnAtANewerVersion() {
        write(10, 10);
        table.seal("n1");
        collectOnceReplaced(Set.of(table.version(0).files().getFirst().key()));
        assertEveryRowOnce(scan());
    }

    @Test
    void anOlderVersionThatIsOnlyPartlyReadableAddsNoRows() {
        write(10, 10);
        table.seal("n1");
        write(10, 10);
        table.seal("n2");
        String secondSealed = table.version(0).files().getLast().key();
        table.compact(Floors.NO_TIME);
        collectOnceReplaced(
                Set.of(secondSealed, table.version(0).files().getFirst().key()));
        assertEveryRowOnce(scan());
    }

    /** The table gets a newer version just after the scan has pinned its own. */
    private void collectOnceReplaced(Set<String> keys) {
        AtomicBoolean merged = new AtomicBoolean();
        nodes.forEach(node -> {
            node.cache.collected = keys;
            node.cache.beforeOpen = () -> {
                if (!merged.getAndSet(true)) {
                    table.compact(Floors.NO_TIME);
                }
            };
        });
    }

    @Test
    void rowsBeforeTheWindowComeFromAnOlderVersionsCachedFiles() {
        write(10, 10);
        table.seal("n2");
        assertEveryRowOnce(scan());
        write(10, 10);
        table.seal("n1");
        table.compact(Floors.NO_TIME);
        write(10, 10);
        nodes.forEach(node -> {
            node.cache.storeDown = true;
            node.windowCommits = 2;
        });
        nodes.remove(1).close();
        assertEveryRowOnce(scan());
    }

    @Test
    void rowsThatAreNeitherInTheWindowNorCachedFailAndNameTheStore() {
        write(10, 10);
        table.seal("n1");
        write(10, 10);
        table.seal("n1");
        nodes.forEach(node -> {
            node.cache.storeDown = true;
            node.windowCommits = 1;
        });
        nodes.remove(1).close();
        assertThat(catchThrowableOfType(TidewaterException.class, scan()::drain))
                .hasMessageContaining("store is down");
    }

    /** With the larger rows, the task has sent 48 MB, more than is held back on the heap. */
    @ParameterizedTest
    @ValueSource(ints = {100_000, 1_200_000})
    void aTaskWhoseNodeDiesAfterSomePagesRunsElsewhere(int textBytes) throws InterruptedException {
        write(10, 10);
        table.seal("n1");
        write(40, textBytes);
        // Its hot rows come first and fill several pages. Then it stops at its file.
        CountDownLatch atFile = new CountDownLatch(1);
        // So does a hedge, which could otherwise finish first and end the task before it gets there.
        nodes.forEach(node -> node.cache.beforeOpen = thaw::join);
        nodes.get(1).cache.beforeOpen = () -> {
            atFile.countDown();
            thaw.join();
        };
        BatchStream result = scan();
        assertThat(atFile.await(2, TimeUnit.MINUTES)).isTrue();
        FakeNode dead = nodes.remove(1);
        dead.network.close();
        thaw.complete(null);
        dead.scans.close();
        dead.engine.close();
        assertEveryRowOnce(result);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTaskWhoseNodeIsUpButStuckRunsElsewhere(boolean inFiles) {
        write(10, 10);
        if (inFiles) {
            table.seal("n1");
        }
        nodes.get(1).cache.beforeOpen = thaw::join;
        nodes.get(1).held = ranges -> {
            thaw.join();
            return ranges;
        };
        assertEveryRowOnce(scan());
    }

    @Test
    void aTaskAndItsHedgeThatFinishTogetherGiveEachRowOnce() {
        write(10, 10);
        for (int round = 0; round < 6; round++) {
            AtomicInteger readers = new AtomicInteger();
            CompletableFuture<Void> both = new CompletableFuture<>();
            nodes.forEach(node -> node.held = ranges -> {
                if (ranges.partition(0) == 1) {
                    if (readers.incrementAndGet() == 2) {
                        both.complete(null);
                    }
                    both.join();
                }
                return ranges;
            });
            assertEveryRowOnce(scan());
        }
    }

    @Test
    void aLargeStreamGoesOnWhenANodeDiesAfterItsFirstRowsWereRead() {
        writeOneFileOfManyRowGroups();
        BatchStream result = scan();
        ColumnBatch first = result.next();
        nodes.remove(1).close();
        assertEveryRowOnce(Stream.concat(Stream.of(first), result.drain().stream()));
    }

    @Test
    void aStreamWhoseLaterRowsCannotBeHadEndsInAnError() {
        writeOneFileOfManyRowGroups();
        // Three nodes could fetch the whole file before the first row is read. One alone waits for the reader.
        nodes.get(0).cache.beforeOpen = thaw::join;
        nodes.get(2).cache.beforeOpen = thaw::join;
        BatchStream result = scan();
        assertThat(result.next()).isNotNull();
        nodes.forEach(node -> node.cache.storeDown = true);
        thaw.complete(null);
        nodes.remove(1).close();
        assertThat(catchThrowableOfType(TidewaterException.class, result::drain).code())
                .isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"count(*), sum(c3)::BIGINT", "count(*), 0::BIGINT"})
    void allNodesShareOneLargeFileAndReadEachRowOnce(String totals) {
        writeOneFileOfManyRowGroups();
        var fragment = new ScanRequest.Fragment("r", EngineStatement.of("SELECT %s FROM r".formatted(totals)));
        ScanRequest request = new ScanRequest(table.cut(), null, SCHEMA.columns(), List.of(), fragment);
        Scans.Result result = nodes.getFirst().scans.scan(request, Deadline.afterMillis(30_000));
        List<ColumnBatch> partials = result.drain();
        assertThat(partials.stream().mapToLong(row -> row.column(0).longAt(0)).sum())
                .isEqualTo(rowCount);
        assertThat(partials.stream().mapToLong(row -> row.column(1).longAt(0)).sum())
                .isEqualTo(totals.contains("sum") ? rowCount * (rowCount - 1) / 2 : 0);
        assertThat(result.statistics().cold().files()).isEqualTo(1);
        assertThat(result.statistics().cold().rows()).isEqualTo(rowCount);
        assertThat(nodes).allMatch(node -> node.metric("scan_tasks_total") > 0);
    }

    @Test
    void aLargeScanThatIsSlowOnEveryNodeIsNotHedged() throws InterruptedException {
        writeOneFileOfManyRowGroups();
        nodes.forEach(node -> node.cache.beforeOpen = thaw::join);
        Scans.Result result = scan();
        Thread.sleep(1_200);
        assertThat(result.statistics().replans()).isZero();
        thaw.complete(null);
        assertEveryRowOnce(result);
    }

    @Test
    void aLargeScanOutlastsOneStuckNode() {
        writeOneFileOfManyRowGroups();
        nodes.get(2).cache.beforeOpen = thaw::join;
        assertEveryRowOnce(scan());
    }

    /** A small cache makes tasks small. */
    private void writeOneFileOfManyRowGroups() {
        Random random = new Random(1);
        for (int batch = 0; batch < 300; batch++) {
            BatchBuilder rows = new BatchBuilder(SCHEMA.columns());
            for (int row = 0; row < 1_000; row++) {
                rows.addRow(rowCount++, Instant.ofEpochSecond(random.nextInt(1_000)), "x".repeat(100));
            }
            table.append(batch % 3, rows.buildForWrite());
        }
        table.seal("n1");
        nodes.forEach(node -> node.cache.capacityBytes = 1 << 20);
    }

    @Test
    void veryLargeRowsInAFileAreSentInPagesThatFitAFrame() {
        write(3, 9 << 20);
        table.seal("n1");
        assertEveryRowOnce(scan());
    }

    @Test
    void aTaskThatIsStartedTwiceGivesThePagesOfOneRunAndStopsTheOther() {
        write(4, 400_000);
        Peers peers = nodes.getFirst().network.context().peers();
        ScanSpec job =
                ScanSpec.of(table.definition, new ScanRequest(table.cut(), null, SCHEMA.columns(), List.of(), null));
        var order = new ScanProtocol.Order(job, null, 30_000);
        var share = new ScanProtocol.Share(
                new ScanProtocol.TaskId(7), PositionRanges.upTo(table.cut().positions()), List.of());
        List<ScanProtocol.Started> runs = Stream.generate(() -> peers.fanout()
                        .ask(ScanProtocol.START, order, "n1", share, Deadline.afterMillis(30_000))
                        .join())
                .limit(2)
                .toList();
        Function<ScanProtocol.Started, CompletableFuture<ScanProtocol.Page>> next =
                run -> peers.call("n1", ScanProtocol.NEXT, new ScanProtocol.RunId(share.id(), run.runNumber()), 30_000);

        ScanProtocol.Page page = runs.getFirst().first();
        List<ColumnBatch> batches = new ArrayList<>(page.batches());
        while (page.end() == null) {
            page = next.apply(runs.getFirst()).join();
            batches.addAll(page.batches());
        }
        assertEveryRowOnce(batches.stream());
        assertThat(next.apply(runs.getLast()).handle((_, failure) -> failure).join())
                .isInstanceOf(TidewaterException.class);
    }

    private void write(int rowsInEachPartition, int textBytes) {
        for (int index = 0; index < 3 * rowsInEachPartition; index++) {
            BatchBuilder row =
                    new BatchBuilder(SCHEMA.columns()).addRow(rowCount++, Instant.EPOCH, "x".repeat(textBytes));
            table.append(index % 3, row.buildForWrite());
        }
    }

    private Scans.Result scan() {
        ScanRequest request = new ScanRequest(table.cut(), null, SCHEMA.columns(), List.of(), null);
        return nodes.getFirst().scans.scan(request, Deadline.afterMillis(30_000));
    }

    private void assertEveryRowOnce(BatchStream result) {
        assertEveryRowOnce(result.drain().stream());
    }

    private void assertEveryRowOnce(Stream<ColumnBatch> batches) {
        assertThat(batches.flatMapToLong(
                                batch -> IntStream.range(0, batch.rowCount()).mapToLong(batch.column(0)::longAt))
                        .sorted())
                .isEqualTo(LongStream.range(0, rowCount).boxed().toList());
    }
}
