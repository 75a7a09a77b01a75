package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A read ends with its caller, however its text begins. */
class AbandonedReadsTest {
    private static final String ENDLESS = "SELECT count(*) FROM range(1000000000000000) WHERE hash(range) = 7";

    @Test
    void aReadOverHttpEndsWhenItsClientLeaves(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of())) {
            for (String sql : List.of(
                    "EXPLAIN ANALYZE " + ENDLESS,
                    "/* why so slow */ EXPLAIN ANALYZE " + ENDLESS,
                    "WITH c AS (" + ENDLESS + ") FROM c")) {
                String body = "{\"sql\": \"%s\", \"timeout_ms\": 3600000}".formatted(sql);
                try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port(0))) {
                    String head = "POST /v1/sql HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n";
                    socket.getOutputStream()
                            .write((head + "Content-Length: " + body.length() + "\r\n\r\n" + body).getBytes(UTF_8));
                    awaitRunning(cluster, 1);
                }
                awaitRunning(cluster, 0);
            }
        }
    }

    private static void awaitRunning(InProcessCluster cluster, int count) {
        String sql = "SELECT count(*) FROM system.queries WHERE state = 'running' AND sql NOT LIKE '%system.queries%'";
        InProcessCluster.eventually(() -> cluster.sql(0, sql).at("/rows/0/0").asInt() == count);
    }
}
