package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.TidewaterClient;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that is left without the controller's quorum, and for a while without the store too. */
class LeaseTest {
    private static final String ADMIN = "the-admin-key-of-this-test-cluster";
    private static final String NO_LEASE = "cannot prove";

    private InProcessCluster cluster;

    @Test
    void everyInterfaceRefusesUntilTheStoreRenewsTheLease(@TempDir Path directory) throws IOException, SQLException {
        cluster = new InProcessCluster(directory, Map.of("auth.admin_key", ADMIN, "cluster.secret", "between-nodes"));
        try (InProcessCluster _ = cluster) {
            post(ADMIN, "/v1/sql", "{'sql': 'CREATE TABLE t (n INTEGER) WITH (partitions = 1)'}")
                    .ok();
            String key = post(ADMIN, "/v1/keys", "{'principal': 'guest', 'admin': ['t']}")
                    .ok()
                    .get("key")
                    .asText();
            String url = "jdbc:postgresql://127.0.0.1:%d/tidewater".formatted(cluster.port(0) + 2);
            try (Connection connection = DriverManager.getConnection(url, "guest", key);
                    Statement statement = connection.createStatement();
                    TidewaterClient client = TidewaterClient.builder(List.of("127.0.0.1:" + (cluster.port(0) + 1)))
                            .key(ADMIN)
                            .timeout(Duration.ofSeconds(2))
                            .build()) {
                cluster.setStoreFaults("{\"down\": true}");
                cluster.stop(1);
                cluster.stop(2);
                InProcessCluster.eventually(() -> get(ADMIN, "/health").status() == 503);

                assertThat(get(ADMIN, "/health").text()).contains("confirm this node's tables and keys");
                for (String given : List.of(ADMIN, key, "a-key-that-may-be-new")) {
                    for (InProcessCluster.Answer answer : List.of(
                            post(given, "/v1/sql", "{'sql': 'SHOW TABLES'}"),
                            post(given, "/v1/tables/t/rows", "{'n': 1}"),
                            get(given, "/v1/tables/t"))) {
                        assertThat(answer.error(503, "UNAVAILABLE").toString()).contains(NO_LEASE, "not_written");
                    }
                    assertThat(get(given, "/iceberg/v1/namespaces/default/tables")
                                    .error(503, "503")
                                    .toString())
                            .contains(NO_LEASE, "UNAVAILABLE");
                }
                assertThatThrownBy(() -> statement.execute("SHOW TABLES")).hasMessageContaining(NO_LEASE);
                assertThatThrownBy(() -> DriverManager.getConnection(url, "guest", key))
                        .hasMessageContaining(NO_LEASE);
                assertThatThrownBy(() -> client.query("SHOW TABLES")).hasStackTraceContaining(NO_LEASE);
                assertThat(get(ADMIN, "/metrics").text()).contains("definitions_lease 0");
                get(key, "/metrics").error(503, "UNAVAILABLE");

                cluster.setStoreFaults("{}");
                cluster.awaitServing(0);
                get(key, "/v1/tables/t").ok();
                assertThat(statement.execute("SHOW TABLES")).isTrue();
                get("a-key-that-may-be-new", "/v1/tables/t").error(401, "UNAUTHENTICATED");
            }
        }
    }

    private InProcessCluster.Answer get(String key, String path) {
        return cluster.send(as(key, path));
    }

    private InProcessCluster.Answer post(String key, String path, String body) {
        String json = body.replace('\'', '"');
        return cluster.send(as(key, path).POST(HttpRequest.BodyPublishers.ofString(json)));
    }

    private HttpRequest.Builder as(String key, String path) {
        return cluster.request(0, path).setHeader("Authorization", "Bearer " + key);
    }
}
