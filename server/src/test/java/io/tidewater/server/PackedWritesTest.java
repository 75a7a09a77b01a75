package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidewater.client.Producer;
import io.tidewater.client.ProducerOptions;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.BatchPacker;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.ClientProtocol;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.wire.Connection;
import io.tidewater.core.wire.Hello;
import io.tidewater.core.wire.Network;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackedWritesTest {
    private static final int ROWS = 100;

    @AutoClose
    private final Network network = new Network("test", 1);

    @AutoClose
    private InProcessCluster cluster;

    @Test
    void packedBatchesAreTakenFromTheRaiseOnAndAreTheSameBatches(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of("cluster.initial_level", "6"));
        cluster.createTable(0, "t (id BIGINT, volts REAL) WITH (partitions = 1)");
        try (TidewaterClient client = cluster.client().build()) {
            Table table = client.table("t");
            Producer producer = table.producer(ProducerOptions.named("own"));
            producer.send(batch(table, 0)).join();
            ColumnBatch packed = BatchPacker.packToSend(batch(table, 1));
            assertThat(answers(table, packed)).containsOnly("NOT_LEADER");
            InProcessCluster.eventually(() -> answers(table, batch(table, 1)).contains("written"));

            cluster.post(0, "/v1/cluster/raise-level", Map.of("confirm", true)).ok();
            InProcessCluster.eventually(() -> answers(table, packed).contains("duplicate"));
            assertThat(answers(table, BatchPacker.packToSend(batch(table, 2)))).doesNotContain("written", "duplicate");
            producer.close();
        }
        try (TidewaterClient client = cluster.client().build()) {
            Table table = client.table("t");
            try (Producer producer = table.producer(ProducerOptions.named("own"))) {
                producer.send(batch(table, 2)).join();
            }
            assertThat(table.recall("own", 1).join().matches(batch(table, 2))).isTrue();
        }
        assertThat(cluster.sql(0, "SELECT count(DISTINCT id), count(*) FILTER (volts = (id / 10)::REAL) FROM t")
                        .get("rows"))
                .hasToString("[[300,300]]");
    }

    private static ColumnBatch batch(Table table, int number) {
        BatchBuilder rows = table.newBatch();
        for (long id = (long) number * ROWS; id < (number + 1L) * ROWS; id++) {
            rows.addRow(id, (float) (id / 10.0));
        }
        return rows.buildForWrite();
    }

    /** What each node says to it as a producer's first batch. */
    private List<String> answers(Table table, ColumnBatch batch) {
        WriteRequest request = new WriteRequest(
                table.id(),
                0,
                "p",
                0,
                0,
                0,
                Level.REPLICATED,
                30_000,
                batch,
                "",
                table.schema().fingerprint(),
                null,
                null);
        return IntStream.range(0, InProcessCluster.NODES)
                .mapToObj(node -> {
                    InetSocketAddress address = new InetSocketAddress("127.0.0.1", cluster.port(node) + 1);
                    CompletableFuture<WriteAck> answer = new Connection(network, address, Hello.ofClient(null))
                            .call(ClientProtocol.WRITE, request, 30_000);
                    Throwable failure = catchThrowable(answer::join);
                    if (failure != null) {
                        return TidewaterException.from(failure).code().name();
                    }
                    return answer.join().duplicate() ? "duplicate" : "written";
                })
                .toList();
    }
}
