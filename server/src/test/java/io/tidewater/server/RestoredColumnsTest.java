package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Level;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.protocol.ClientProtocol;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Schema;
import io.tidewater.core.wire.Connection;
import io.tidewater.core.wire.Hello;
import io.tidewater.core.wire.Network;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredColumnsTest {
    @Test
    void aValueOfAColumnThatARestoreHasLostIsRefusedThoughAnotherHasItsFieldId(@TempDir Path directory)
            throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of());
                TidewaterClient client = cluster.client().build();
                Network network = new Network("test", 1)) {
            cluster.sql(0, "CREATE TABLE t (id BIGINT) WITH (partitions = 1)");
            Table before = client.table("t");
            cluster.sql(0, "ALTER TABLE t ADD COLUMN price BIGINT");
            Schema now = client.table("t").schema();
            Column price = now.columns().getLast();
            Schema lost = new Schema(
                    now.version(),
                    List.of(now.columns().getFirst(), new Column(price.fieldId(), "quantity", price.type(), true)),
                    now.lastFieldId());
            WriteRequest request = new WriteRequest(
                    before.id(),
                    0,
                    "",
                    0,
                    0,
                    0,
                    Level.REPLICATED,
                    120_000,
                    new BatchBuilder(lost.columns()).addRow(1L, 7L).buildForWrite(),
                    "",
                    lost.fingerprint(),
                    null,
                    null);

            for (int node = 0; node < InProcessCluster.NODES; node++) {
                Connection connection = new Connection(
                        network, new InetSocketAddress("127.0.0.1", cluster.port(node) + 1), Hello.ofClient(null));
                assertThatThrownBy(connection.call(ClientProtocol.WRITE, request, 120_000)::join)
                        .hasMessageContaining("a restored backup lacks them");
            }

            before.producer("earlier").add(2L).join();
            assertThat(cluster.sql(0, "FROM t").get("rows")).hasToString("[[2,null]]");
        }
    }
}
