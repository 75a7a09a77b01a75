package io.tidewater.scan.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.task.ScanProtocol.StoredFile;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.node.MemoryPool;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ScanMemoryTest extends ScanFixture {
    @Test
    void onlyATaskOfFewRowsRunsWithoutMemory() {
        write(3, 10);
        Cut few = table.cut();
        write(20, 3_000);
        ScanRequest many = new ScanRequest(table.cut(), null, COLUMNS, List.of(), null);
        List<MemoryPool> pools =
                nodes.stream().map(node -> node.network.context().memory()).toList();
        List<MemoryPool.Reservation> taken = pools.stream()
                .map(pool -> pool.forRequest(3 * pool.stepBytes()))
                .toList();

        assertThat(sorted(scan(new ScanRequest(few, null, COLUMNS, List.of(), null))))
                .isEqualTo(expected(few, null));
        assertThatThrownBy(() -> nodes.getFirst()
                        .scans
                        .scan(many, Deadline.afterMillis(1_000))
                        .drain())
                .isInstanceOfSatisfying(
                        TidewaterException.class,
                        e -> assertThat(e.code()).isIn(ErrorCode.OVERLOADED, ErrorCode.UNAVAILABLE, ErrorCode.TIMEOUT));

        var waiting = scan(many);
        taken.forEach(MemoryPool.Reservation::close);
        assertThat(sorted(waiting)).isEqualTo(expected(table.cut(), null));
        await(() -> pools.stream().allMatch(pool -> pool.reservedBytes() == 0));
    }

    @Test
    void aLookupOfAFewPagesNeedsLessMemoryThanAScan() {
        write(20, 3_000);
        table.seal("n1");
        ColumnFilter key = new ColumnFilter(KEY.fieldId(), 7L, 7L, List.of());
        ScanRequest lookup = new ScanRequest(table.cut(), null, COLUMNS.subList(0, 4), List.of(key), null);
        // On every node, since a hedge would take the task elsewhere.
        List<MemoryPool.Reservation> taken = nodes.stream()
                .map(node -> node.network.context().memory())
                .map(pool -> pool.forRequest(2 * pool.stepBytes() - TaskMemory.LOOKUP_BYTES))
                .toList();
        try {
            assertThat(nodes.getFirst()
                            .scans
                            .scan(lookup, Deadline.afterMillis(20_000))
                            .drain())
                    .isNotEmpty();
        } finally {
            taken.forEach(MemoryPool.Reservation::close);
        }
    }

    /** They are open cursors, or the subqueries of one query. */
    @Test
    void readersThatHaveStoppedKeepNoOtherWaiting() {
        writeTexts(36, 100, 1_000);
        ScanRequest request = new ScanRequest(table.cut(), null, List.of(NAME), List.of(), null);
        List<Scans.Result> stopped = new ArrayList<>();
        long rows = 0;
        while (stopped.size() < 40) {
            stopped.add(nodes.getFirst().scans.scan(request, Deadline.afterMillis(60_000)));
            rows += stopped.getLast().next().rowCount();
        }
        await(() -> nodes.stream().allMatch(node -> node.metric("scan_tasks_running") == 0));

        for (Scans.Result result : stopped) {
            rows += result.drain().stream().mapToInt(ColumnBatch::rowCount).sum();
        }
        assertThat(rows).isEqualTo(40 * 3_600);
        await(() -> nodes.stream().allMatch(node -> node.metric("memory_reserved_bytes") == 0));
    }

    /** Each subquery stops at its first row, and DuckDB does not say so. */
    @Test
    void oneQueryDoesNotWaitForTheLargeRowsThatItHasSeen() {
        writeTexts(3, 1, 5_000_000);
        ScanRequest request = new ScanRequest(table.cut(), null, List.of(NAME), List.of(), null);
        FakeNode node = nodes.getFirst();
        Input rows = new Input.Reopened(Results.columnsOf(List.of(NAME)), () -> scan(request));
        String sql = String.join(
                " UNION ALL ", Collections.nCopies(12, "(SELECT length(%s) FROM r LIMIT 1)".formatted(NAME.name())));

        BatchStream result = node.engine.run(new EngineStatement(sql, List.of(), Map.of("r", rows)), soon());

        assertThat(Results.rowsOf(result.drain())).hasSize(12).containsOnly(List.of(5_000_000L));
    }

    /** The store may take seconds, and scans of recent rows need that memory meanwhile. */
    @Test
    void aTaskHoldsNoMemoryWhileItOpensFiles() {
        write(20, 100);
        IDS.forEach(table::seal);
        write(40, 3_000);
        Deadline patience = Deadline.afterMillis(30_000);
        AtomicInteger opened = new AtomicInteger();
        for (FakeNode node : nodes) {
            node.cache.beforeOpen = () -> {
                opened.incrementAndGet();
                await(() -> node.network.context().memory().reservedBytes() == 0 || patience.hasPassed());
            };
        }

        scan(all(table.cut(), "SELECT count(*) FROM r")).drain();

        assertThat(opened).hasPositiveValue();
        assertThat(patience.hasPassed()).isFalse();
    }

    @Test
    void aTaskCountsItsFooters_andTakesAsFewFilesAtATimeAsFit() {
        for (int file = 0; file < 40; file++) {
            write(1, 20);
            table.seal("n1");
        }
        List<StoredFile> stored = table.version(0).files().stream()
                .map(file -> new StoredFile(file.key(), file.sizeBytes(), file.rowCount()))
                .toList();
        MemoryPool pool = new MemoryPool(2 << 20);
        OpenFiles.Shared shared = OpenFiles.Shared.of(nodes.getFirst().cache, 0, pool);
        List<StoredFile> read = new ArrayList<>();

        OpenFiles.inRounds(shared, stored, OpenFiles.inStore(shared, false, soon(), () -> {}), soon(), files -> {
            long bytes = files.prepare((_, footer) -> footer.weightBytes()).stream()
                    .mapToLong(Integer::longValue)
                    .sum();
            assertThat(pool.lentBytes()).isEqualTo(bytes).isLessThan(pool.stepBytes() / 4);
            read.addAll(files.stored());
        });

        assertThat(read).isEqualTo(stored);
        assertThat(pool.lentBytes()).isZero();
    }

    private void writeTexts(int batches, int rows, int textBytes) {
        for (int batch = 0; batch < batches; batch++) {
            BatchBuilder builder = new BatchBuilder(SCHEMA.columns());
            for (long row = 0; row < rows; row++) {
                builder.addRow(row, Instant.EPOCH, 1, "x".repeat(textBytes));
            }
            table.append(batch % PARTITIONS, builder.buildForWrite());
        }
    }
}
