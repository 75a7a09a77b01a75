package io.tidewater.scan.worker;

import static io.tidewater.core.schema.ColumnType.BIGINT;
import static io.tidewater.core.schema.ColumnType.TEXT;
import static io.tidewater.core.schema.ColumnType.TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.columns.parquet.SampleRows;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.spi.node.Codecs;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tasks that are lost after rows of theirs have been read, since there is no spill space. Node n1 has them all, and row N the number N. */
class ResumedTasksTest {
    private static final Schema SCHEMA = SampleRows.schema(1, BIGINT, TIMESTAMP, TEXT);
    private static final int ROWS = 4_000;

    private final CompletableFuture<Void> thaw = new CompletableFuture<>();
    private final List<ColumnBatch> batches = new ArrayList<>();
    private FakeCluster cluster;
    private Scans.Result result;

    @BeforeEach
    void readTheFirstRows(@TempDir Path directory) throws IOException {
        List<Column> columns = SCHEMA.columns();
        FakeTable table = new FakeTable(
                SampleRows.table(3, columns.get(1).fieldId(), columns.get(0).fieldId(), SCHEMA), directory);
        cluster = new FakeCluster(table, directory, Map.of("query.spill_bytes", "2"));
        for (long row = 0; row < ROWS; row++) {
            table.append(
                    1,
                    new BatchBuilder(columns)
                            .addRow(row, Instant.EPOCH, "x".repeat(10_000))
                            .buildForWrite());
        }
        result = cluster.nodes
                .getFirst()
                .scans
                .scan(new ScanRequest(table.cut(), null, columns, List.of(), null), ScanFixture.soon());
        batches.add(result.next());
    }

    @AfterEach
    void stop() {
        thaw.complete(null);
        cluster.nodes.forEach(FakeNode::close);
    }

    @Test
    void oneThatHasGivenWayGoesOn() {
        cluster.nodes.get(1).worker.abandon("n0");

        assertEveryRowOnce();
    }

    @Test
    void oneWhoseNodeDiesGoesOnAtAnotherReplica() {
        cluster.nodes.remove(1).close();

        assertEveryRowOnce();
    }

    /** The controller never says so, as when it has no quorum. */
    @Test
    void oneWhoseNodeFreezesGoesOnAtAnotherReplica() {
        CompletableFuture<Void> frozen = new CompletableFuture<>();
        var freeze = new Method<>(499, "freeze", Method.Lane.BULK, Codecs.NOTHING, Codecs.NOTHING);
        // This stops its one network thread.
        cluster.nodes.get(1).network.context().peers().serve(freeze, (_, _) -> {
            frozen.complete(null);
            thaw.join();
            return CompletableFuture.completedFuture(Empty.VALUE);
        });
        var _ = cluster.nodes.get(2).network.context().peers().call("n1", freeze, Empty.VALUE, 120_000);
        frozen.join();

        assertEveryRowOnce();
    }

    private void assertEveryRowOnce() {
        batches.addAll(result.drain());
        assertThat(batches.stream()
                        .flatMapToLong(
                                batch -> IntStream.range(0, batch.rowCount()).mapToLong(batch.column(0)::longAt))
                        .toArray())
                .isEqualTo(LongStream.range(0, ROWS).toArray());
    }
}
