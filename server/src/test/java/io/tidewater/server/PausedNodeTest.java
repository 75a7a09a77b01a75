package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PausedNodeTest implements Interposer {
    private static final String ADMIN_KEY = "the-admin-key-of-this-test-cluster";

    private final CompletableFuture<ClusterState> news = new CompletableFuture<>();
    private volatile long nowNanos;

    @Test
    void itNeitherRunsStatementsNorDeniesKeysUntilItHasHeardTheController(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(
                directory, Map.of("auth.admin_key", ADMIN_KEY, "cluster.secret", "between-nodes"), this)) {
            assertThat(statusOfSelect(cluster, ADMIN_KEY)).isEqualTo(200);
            assertThat(statusOfSelect(cluster, "unknown")).isEqualTo(401);

            nowNanos = TimeUnit.SECONDS.toNanos(2);
            assertThat(statusOfSelect(cluster, "unknown")).isEqualTo(503);
            CompletableFuture<Boolean> ranAfterNews = CompletableFuture.supplyAsync(
                    () -> statusOfSelect(cluster, ADMIN_KEY) == 200 && news.isDone(), Thread::startVirtualThread);
            news.completeOnTimeout(ClusterState.UNKNOWN, 300, TimeUnit.MILLISECONDS);

            assertThat(ranAfterNews.join()).isTrue();
            assertThat(statusOfSelect(cluster, "unknown")).isEqualTo(401);
        }
    }

    private static int statusOfSelect(InProcessCluster cluster, String key) {
        return cluster.send(cluster.request(0, "/v1/sql")
                        .setHeader("Authorization", "Bearer " + key)
                        .POST(HttpRequest.BodyPublishers.ofString("{\"sql\": \"SELECT 1\"}")))
                .status();
    }

    @Override
    public long nanosForPauses() {
        return nowNanos;
    }

    @Override
    public Cluster clusterForTables(Cluster real) {
        InvocationHandler handler =
                (_, method, arguments) -> method.getName().equals("refresh") ? news : method.invoke(real, arguments);
        return (Cluster)
                Proxy.newProxyInstance(Cluster.class.getClassLoader(), new Class<?>[] {Cluster.class}, handler);
    }
}
