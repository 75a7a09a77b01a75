package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.api.Api;
import io.tidewater.cli.local.LocalCluster;
import io.tidewater.cli.local.ProcessList;
import io.tidewater.core.Deadline;
import io.tidewater.objects.s3.StoreClient;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.objects.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(NodeLogs.class)
class BackupTest {
    @TempDir
    Path directory;

    @Test
    @Timeout(600)
    void aBusyClusterIsRestoredElsewhereAndAMissingFileStopsOnlyItsTable() throws Exception {
        Map<String, String> settings = Map.of(
                "gc.grace",
                "100ms",
                "auth.admin_key",
                "the-admin-key-of-this-test-cluster",
                "cluster.secret",
                "between-nodes");
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3, settings)) {
            LocalCluster processes = cluster.processes();
            for (String table : List.of("bills", "rootless", "stateless", "pointless")) {
                cluster.sql("CREATE TABLE %s (n INTEGER) WITH (partitions = 2)".formatted(table));
                insert(cluster, table, 1);
            }
            cluster.sql("CREATE MATERIALIZED VIEW\ncounts AS SELECT n, count(*) AS c FROM bills GROUP BY n");
            assertThat(logsOf(processes)).contains("admin did: \"CREATE MATERIALIZED VIEW\\ncounts");

            String kept =
                    cluster.command("key", "create", "app", "--read", "*").out().strip();
            String revoked = cluster.command("key", "create", "leaver", "--read", "*")
                    .out()
                    .strip();
            int durable = backUpWhileWriting(cluster);
            assertThat(cluster.command("key", "revoke", idOf(revoked)).exitCode())
                    .isZero();

            assertThat(run("restore").err()).contains("is in use");
            Path file = fileOf(".parquet");
            byte[] whole = Files.readAllBytes(file);
            Files.write(file, new byte[whole.length]);
            assertThat(run("restore", "--set", "store.prefix=new").err()).contains(file + " is missing or damaged");
            Files.write(file, whole);
            TestCluster.Result restore = run("restore", "--set", "store.prefix=new");
            assertThat(restore.err()).isEmpty();
            assertThat(restore.out()).contains("tidewater key confirm");

            String root = delete(cluster, "rootless", ".root");
            String delta = delete(cluster, "stateless", ".delta");
            String pointer = delete(cluster, "pointless", "/pointer");
            processes.plan().nodeIds().forEach(processes::wipe);
            Map<String, String> moved = new HashMap<>(settings);
            moved.put("store.prefix", "new");
            processes.replan(3, moved);
            cluster.up();
            assertKeysAreOffUntilConfirmed(cluster, kept, revoked);

            int count =
                    cluster.sql("SELECT count(*) FROM bills").at("/rows/0/0").asInt();
            assertThat(count).isGreaterThanOrEqualTo(durable);
            assertThat(cluster.sql("SELECT count(*), max(n), max(c) FROM counts")
                            .get("rows"))
                    .hasToString("[[%d,%<d,1]]".formatted(count));
            insert(cluster, "bills", 0);
            String failures = "";
            while (!failures.contains(root) || !failures.contains(delta) || !failures.contains(pointer)) {
                Thread.sleep(200);
                failures = cluster.sql("SELECT error FROM system.failures").toString();
            }
            cluster.sql("DROP TABLE rootless");
            cluster.sql("PURGE TABLE rootless");
        }
    }

    private static void assertKeysAreOffUntilConfirmed(TestCluster cluster, String kept, String revoked) {
        for (String key : List.of(kept, revoked)) {
            assertThat(cluster.command("sql", "SELECT 1", "--key", key).err())
                    .contains("tidewater key confirm " + idOf(key));
            assertThat(cluster.command("key", "list").out()).containsPattern(idOf(key) + ".* true");
        }
        assertThat(cluster.command("key", "revoke", idOf(revoked)).exitCode()).isZero();
        assertThat(cluster.command("key", "confirm", idOf(revoked)).err()).contains("No key has this ID");

        assertThat(cluster.command("key", "confirm", "--all").out()).isEqualTo("Confirmed key %s.%n", idOf(kept));

        assertThat(cluster.command("sql", "SELECT 1", "--key", kept).exitCode()).isZero();
        assertThat(cluster.command("sql", "SELECT 1", "--key", revoked).err()).contains("not valid");
        assertThat(cluster.command("key", "list").out()).contains(idOf(kept)).doesNotContain(idOf(revoked), "true");
    }

    private static String idOf(String key) {
        return key.split("_", -1)[1];
    }

    /** Returns how many rows were durable before the last backup began. */
    private int backUpWhileWriting(TestCluster cluster) {
        AtomicBoolean writing = new AtomicBoolean(true);
        AtomicInteger written = new AtomicInteger(1);
        CompletableFuture<?> writer = CompletableFuture.runAsync(
                () -> {
                    while (writing.get()) {
                        insert(cluster, "bills", written.get() + 1);
                        written.incrementAndGet();
                    }
                },
                Thread::startVirtualThread);
        int durable;
        do {
            durable = written.get();
            assertThat(run("backup").err()).isEmpty();
        } while (durable < 30 && !writer.isDone());
        writing.set(false);
        writer.join();
        return durable;
    }

    private static void insert(TestCluster cluster, String table, int value) {
        try {
            String token = cluster.sql("INSERT INTO %s VALUES (%d)".formatted(table, value))
                    .get("token")
                    .asText();
            cluster.api().post("/v1/wait", Api.object().put("tokens", token).put("stage", "durable"));
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    /** Deletes one of a table's restored objects, and returns its key. */
    private String delete(TestCluster cluster, String table, String suffix) throws IOException {
        String id = cluster.sql(
                        "SELECT printf('%%016x', table_id) FROM system.tables WHERE name = '%s'".formatted(table))
                .at("/rows/0/0")
                .asText();
        ProcessList.StoreEntry store = cluster.processes().processList().store();
        try (StoreClient client = new StoreClient(
                new Settings(Map.of(
                        "store.url",
                        store.url(),
                        "store.access_key",
                        store.accessKey(),
                        "store.secret_key",
                        store.secretKey())),
                new Metrics())) {
            Deadline deadline = Deadline.afterMillis(60_000);
            String key = client.store().list("new/tables/" + id, "", deadline).stream()
                    .map(ObjectStore.Entry::key)
                    .filter(name -> name.endsWith(suffix))
                    .max(String::compareTo)
                    .orElseThrow();
            // A version's root is there under the backup's name too.
            String stem = suffix.equals(".root") ? key.substring(0, key.lastIndexOf('-')) : key;
            client.store()
                    .delete(
                            client.store().list(stem, "", deadline).stream()
                                    .map(ObjectStore.Entry::key)
                                    .filter(name -> name.endsWith(suffix))
                                    .toList(),
                            deadline);
            return stem;
        }
    }

    private Path fileOf(String suffix) throws IOException {
        try (Stream<Path> files = Files.walk(directory.resolve("backup/tables"))) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .max(Path::compareTo)
                    .orElseThrow();
        }
    }

    private TestCluster.Result run(String command, String... more) {
        return TestCluster.run(Stream.concat(
                        Stream.of(
                                command,
                                directory.resolve("backup").toString(),
                                "--config",
                                directory.resolve("cluster/conf/n1.properties").toString()),
                        Stream.of(more))
                .toArray(String[]::new));
    }

    private static String logsOf(LocalCluster processes) throws IOException {
        StringBuilder all = new StringBuilder();
        for (String node : processes.plan().nodeIds()) {
            all.append(Files.readString(processes.logOf(node)));
        }
        return all.toString();
    }
}
