package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.ClientProtocol;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.protocol.Watermarks;
import io.tidewater.core.wire.Connection;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Hello;
import io.tidewater.core.wire.Method;
import io.tidewater.core.wire.Network;
import io.tidewater.core.wire.Records;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A Java program holds a table whose name goes to another. */
class SwappedTableTest {
    /** As clients before 0.4.0 send it. */
    record ByName(String table, int timeoutMillis) {}

    @Test
    void aClientThatAsksByNameOrQueriesInSmileIsToldToUpgrade(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of());
                Network network = new Network("test", 1)) {
            cluster.sql(0, "CREATE TABLE t (id BIGINT) WITH (partitions = 2)");
            Connection connection = new Connection(
                    network, new InetSocketAddress("127.0.0.1", cluster.port(0) + 1), Hello.ofClient(null));
            Watermarks.Request request =
                    Records.fromBytes(Records.toBytes(new ByName("t", 120_000)), Watermarks.Request.class);

            Method<QueryRequest, Empty> inSmile =
                    Method.of(4, "query", Method.Lane.BULK, QueryRequest.class, Empty.class);
            QueryRequest query =
                    new QueryRequest("SELECT $1", List.of(1), List.of(), List.of(), false, Level.REPLICATED, 120_000);

            assertThatThrownBy(connection.call(ClientProtocol.WATERMARKS, request, 120_000)::join)
                    .hasMessageContaining("upgrade");
            assertThatThrownBy(connection.call(inSmile, query, 120_000)::join).hasMessageContaining("upgrade");
        }
    }

    @Test
    void itsWatermarksStayItsOwn(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of());
                TidewaterClient client = cluster.client().build()) {
            cluster.sql(0, "CREATE TABLE t (id BIGINT) WITH (partitions = 1)");
            Table held = client.table("t");
            cluster.sql(0, "ALTER TABLE t RENAME TO earlier");
            cluster.sql(0, "CREATE TABLE t (id BIGINT) WITH (partitions = 2)");

            assertThat(held.watermarks().stages().get("durable").positions()).hasSize(1);

            cluster.sql(0, "DROP TABLE earlier");
            assertThatThrownBy(held::watermarks)
                    .isInstanceOfSatisfying(
                            TidewaterException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.NOT_FOUND));
        }
    }
}
