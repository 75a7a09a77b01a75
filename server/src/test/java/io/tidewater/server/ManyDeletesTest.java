package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Query;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Build;
import io.tidewater.core.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What DELETEs and ERASEs leave in a table's definition, across a raise of the feature level. */
class ManyDeletesTest {
    @Test
    void aTableThatIsFullAtLevel5TakesMoreAfterTheRaiseAndKeepsItsCuts(@TempDir Path folder) throws IOException {
        try (InProcessCluster cluster =
                        new InProcessCluster(folder, Map.of("cluster.initial_level", "5", "gc.grace", "300ms"));
                TidewaterClient client = cluster.client().build()) {
            String columns = IntStream.range(0, 998)
                    .mapToObj(number -> "c".repeat(55) + number + " INTEGER")
                    .collect(Collectors.joining(", "));
            cluster.sql(0, "CREATE TABLE t (id BIGINT, %s) WITH (partitions = 2)".formatted(columns));
            cluster.sql(0, "INSERT INTO t (id) FROM range(30)");
            AtomicInteger deleted = new AtomicInteger();
            IntConsumer deleteUpTo = end -> {
                for (; deleted.get() < end; deleted.incrementAndGet()) {
                    client.query("DELETE FROM t WHERE id = " + deleted).toList();
                }
            };
            assertThatThrownBy(() -> deleteUpTo.accept(15)).hasMessageContaining("Raise the cluster's feature level");
            Token full = cutOf(client);
            long left = 30L - deleted.get();

            assertThat(cluster.post(0, "/v1/cluster/raise-level", Map.of("confirm", true))
                            .status())
                    .isEqualTo(200);
            IntStream.range(0, InProcessCluster.NODES)
                    .forEach(node -> InProcessCluster.eventually(
                            () -> cluster.sql(node, "SELECT feature_level FROM system.nodes")
                                            .at("/rows/0/0")
                                            .asInt()
                                    == Build.STABLE_LEVEL));
            deleteUpTo.accept(20);
            client.query("ALTER TABLE t ADD COLUMN note TEXT").toList();
            Token erased = client.query("ERASE FROM t WHERE id = 0").cut();
            client.whenReached("erased", List.of(erased)).join();

            assertThat(client.query("SELECT id FROM t").toList()).hasSize(10);
            assertThat(client.query(Query.of("SELECT count(*) FROM t").at(full).withoutErased())
                            .toList()
                            .getFirst()
                            .get(0))
                    .isEqualTo(left);
            assertThat(cutOf(client).cuts().getFirst().schemaVersion())
                    .as("a backup from before the rewrite has the version of a cut from after it")
                    .isEqualTo(erased.cuts().getFirst().schemaVersion());
        }
    }

    private static Token cutOf(TidewaterClient client) {
        return client.query("SELECT count(*) FROM t").cut();
    }
}
