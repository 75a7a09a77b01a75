package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.Level;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.ClientProtocol;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.wire.Connection;
import io.tidewater.core.wire.Hello;
import io.tidewater.core.wire.Network;
import io.tidewater.spi.testing.Waiting;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A native result belongs to the connection that asked for its latest page. */
class AbandonedResultsTest {
    private static final int HOUR_MILLIS = 3_600_000;
    private static final int ROWS = 3_000_000;
    private static InProcessCluster cluster;
    private static Network network;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of());
        network = new Network("reader", 1);
    }

    @AfterAll
    static void stop() {
        network.close();
        cluster.close();
    }

    @Test
    void itEndsWithTheConnectionOfItsFirstPage() {
        try (Connection connection = connect()) {
            first(connection, "one_page");
            assertThat(running("one_page")).isOne();
        }
        awaitEnd("one_page");
    }

    @Test
    void itEndsWithTheConnectionOfALaterPage() {
        try (Connection asking = connect()) {
            try (Connection reading = connect()) {
                next(reading, first(asking, "two_pages"));
                assertThat(running("two_pages")).isOne();
            }
            awaitEnd("two_pages");
        }
    }

    @Test
    void itOutlivesTheConnectionOfAnEarlierPage() {
        try (Connection reading = connect()) {
            QueryPage page;
            long rows;
            try (Connection asking = connect()) {
                page = first(asking, "moved");
                rows = rows(page);
                page = next(reading, page);
                first(asking, "dropped");
            }
            awaitEnd("dropped");
            for (rows += rows(page); page.cursor() != 0; rows += rows(page)) {
                page = next(reading, page);
            }
            assertThat(rows).isEqualTo(ROWS);
        }
    }

    private static Connection connect() {
        return new Connection(
                network, Network.parseAddress("127.0.0.1:" + (cluster.port(0) + 1)), Hello.ofClient(null));
    }

    private static QueryPage first(Connection connection, String name) {
        String sql = "SELECT i AS %s FROM range(%d) r(i)".formatted(name, ROWS);
        var request = new QueryRequest(sql, List.of(), List.of(), List.of(), false, Level.REPLICATED, HOUR_MILLIS);
        return connection.call(ClientProtocol.QUERY, request, HOUR_MILLIS).join();
    }

    private static QueryPage next(Connection connection, QueryPage page) {
        return connection
                .call(ClientProtocol.NEXT_PAGE, new QueryPage.Next(page.cursor(), false), HOUR_MILLIS)
                .join();
    }

    private static long rows(QueryPage page) {
        return page.batches().stream().mapToLong(ColumnBatch::rowCount).sum();
    }

    /** It waits less than the 60 s after which any unread result is dropped. */
    private static void awaitEnd(String name) {
        Waiting.await("the query ends", Deadline.afterMillis(30_000), () -> running(name) == 0);
    }

    private static int running(String name) {
        String sql =
                "SELECT count(*) FROM system.queries WHERE state = 'running' AND sql LIKE 'SELECT i AS " + name + "%'";
        return cluster.sql(0, sql).at("/rows/0/0").asInt();
    }
}
