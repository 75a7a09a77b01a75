package io.tidewater.scan.worker;

import static io.tidewater.core.schema.ColumnType.BIGINT;
import static io.tidewater.core.schema.ColumnType.INTEGER;
import static io.tidewater.core.schema.ColumnType.TEXT;
import static io.tidewater.core.schema.ColumnType.TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.parquet.SampleRows;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.log.HotBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with a table of random rows, and what a scan of them must give. */
abstract class ScanFixture {
    static final int PARTITIONS = 7;
    static final int KEYS = 500;
    static final List<String> IDS = FakeCluster.IDS;
    static final Schema SCHEMA = SampleRows.schema(1, BIGINT, TIMESTAMP, INTEGER, TEXT);
    static final Column KEY = SCHEMA.columns().get(0);
    static final Column TIME = SCHEMA.columns().get(1);
    static final Column AMOUNT = SCHEMA.columns().get(2);
    static final Column NAME = SCHEMA.columns().get(3);
    static final List<Column> COLUMNS = List.of(Column.PARTITION, Column.POSITION, KEY, AMOUNT, NAME);
    static final long DAY_MICROS = 86_400_000_000L;

    final Random random = new Random(1);
    FakeTable table;
    FakeCluster cluster;
    List<FakeNode> nodes;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException {
        table = new FakeTable(SampleRows.table(PARTITIONS, TIME.fieldId(), KEY.fieldId(), SCHEMA), directory);
        cluster = new FakeCluster(table, directory);
        nodes = cluster.nodes;
    }

    @AfterEach
    void nothingStaysPinned() {
        try {
            await(() -> nodes.stream().allMatch(node -> node.pins.get() == 0 && node.cache.leases.get() == 0));
        } finally {
            nodes.forEach(FakeNode::close);
        }
    }

    void copyBacklog() {
        for (FakeNode node : nodes) {
            node.pinsInSteps = true;
            IntStream.rangeClosed(0, BacklogCopies.LATE_SWEEPS).forEach(_ -> node.worker.copies.sweep());
        }
    }

    void write(int batches, int maxRows) {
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

    static String nameOf(int key) {
        return "a meter with the number " + key;
    }

    /** Straight from the written batches, in order of partition and position. */
    List<List<Object>> expected(Cut cut, PositionRanges only) {
        List<List<Object>> rows = new ArrayList<>();
        for (HotBatch batch : table.rowsIn(only == null ? PositionRanges.upTo(cut.positions()) : only)) {
            for (int row = batch.fromRow(); row < batch.toRow(); row++) {
                int time = batch.batch().indexOf(TIME.fieldId());
                if (time >= 0
                        && !batch.batch().column(time).isNull(row)
                        && cut.floors()
                                .removes(
                                        batch.partition(),
                                        batch.firstPosition() + row,
                                        batch.batch().column(time).longAt(row))) {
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

    void assertExact(Cut cut) {
        assertThat(sorted(scan(all(cut, "FROM r")))).isNotEmpty().isEqualTo(expected(cut, null));
    }

    static List<List<Object>> sorted(BatchStream result) {
        List<List<Object>> rows = Results.rowsOf(result.drain());
        rows.sort(Comparator.<List<Object>>comparingInt(row -> (Integer) row.get(0))
                .thenComparingLong(row -> (Long) row.get(1)));
        return rows;
    }

    Scans.Result scan(ScanRequest request) {
        return nodes.getFirst().remembering.scan(request, soon());
    }

    static ScanRequest all(Cut cut, String sql) {
        return new ScanRequest(cut, null, COLUMNS, List.of(), fragment(sql));
    }

    static ScanRequest.Fragment fragment(String sql) {
        return new ScanRequest.Fragment("r", EngineStatement.of(sql));
    }

    static void await(BooleanSupplier condition) {
        Deadline deadline = soon();
        while (!condition.getAsBoolean()) {
            assertThat(deadline.hasPassed()).isFalse();
            LockSupport.parkNanos(1_000_000);
        }
    }

    static Deadline soon() {
        return Deadline.afterMillis(120_000);
    }
}
