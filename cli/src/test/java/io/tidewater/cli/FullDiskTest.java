package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.cli.api.Api;
import io.tidewater.cli.api.ApiException;
import io.tidewater.cli.local.LocalCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each node's folder is a small file system of its own, which the test fills. With a little room left, the kernel cuts
 * writes short before it refuses them. That reaches the log, seals, merges, pieces, the cache and the controller at once.
 */
@Timeout(400)
@ExtendWith(NodeLogs.class)
class FullDiskTest {
    private static final List<String> NODES = List.of("n1", "n2", "n3");
    private static final List<String> QUERIES = List.of(
            "SELECT n, count(*) FROM t GROUP BY n",
            "SELECT n, copies FROM counts",
            "SELECT n, count(*) FROM t WHERE matches(note, 'word') GROUP BY n");
    private static final int WRITES_PER_ROUND = 20;
    private static final long TIMEOUT_MILLIS = 2_000;

    private final Random random = new Random(1);
    private final Set<Long> acknowledged = new TreeSet<>();
    private final Set<Long> notRefused = new TreeSet<>();
    private final List<String> tokens = new ArrayList<>();
    private final List<JsonNode> refusals = new ArrayList<>();
    private long nextRow;

    @AutoClose
    private TestCluster cluster;

    @Test
    void fullDisksGiveRefusalsLoseNothingAndClearByThemselves(@TempDir Path directory) throws Exception {
        assumeTrue(canMount(directory), "This user cannot make a mount namespace");
        Map<String, String> settings =
                Map.of("hot.max_bytes", "8MiB", "view.save_interval", "100ms", "compaction.fan_in", "3");
        LocalCluster processes = TestCluster.create(directory, NODES.size(), settings);
        cluster = TestCluster.start(processes.launchingWith(
                name -> NODES.contains(name) ? onSmallDisk(processes.stateOf(name)) : List.of()));
        cluster.sql("CREATE TABLE t (n BIGINT, note TEXT) WITH (partitions = 3)");
        cluster.sql("CREATE MATERIALIZED VIEW counts AS SELECT n, note, count(*) AS copies FROM t GROUP BY n, note");
        cluster.sql("CREATE SEARCH INDEX notes ON t (note)");

        for (int roomBytes : List.of(300 << 10, 40 << 10, 4 << 10, 0)) {
            for (int write = 0; write < WRITES_PER_ROUND; write++) {
                fillDisks(roomBytes);
                tolerate(this::write);
                if (write % 10 == 0) {
                    tolerate(() -> await("durable"));
                    tolerate(() -> sql("CREATE TABLE IF NOT EXISTS other%d (n BIGINT)".formatted(nextRow)));
                    // Files are read through the cache on the same disk, so a query may fail. It must not be wrong.
                    tolerate(() -> assertExact(QUERIES.get(random.nextInt(QUERIES.size()))));
                }
            }
        }
        assertThat(refusals)
                .filteredOn(error -> error.get("message").asText().contains("disk is full"))
                .isNotEmpty()
                .allMatch(error -> error.get("retry_after_ms").asLong() > 0);

        for (String node : NODES) {
            Files.delete(ballastOf(node));
        }
        insist(this::write);
        insist(() -> sql("CREATE TABLE IF NOT EXISTS afterward (n BIGINT)"));
        for (String stage : List.of("durable", "view:counts", "index:notes")) {
            insist(() -> await(stage));
        }
        for (String query : QUERIES) {
            insist(() -> assertExact(query));
        }
        assertThat(NODES).allMatch(node -> cluster.processes().pidOf(node).isPresent());
    }

    private interface Attempt {
        void run() throws IOException;
    }

    private void write() throws IOException {
        long row = nextRow++;
        String note = random.longs(5_000).mapToObj(Long::toHexString).collect(Collectors.joining(" ", "word ", ""));
        notRefused.add(row);
        try {
            tokens.add(sql("INSERT INTO t VALUES (%d, '%s')".formatted(row, note))
                    .get("token")
                    .asText());
            acknowledged.add(row);
        } catch (ApiException e) {
            if (e.error().path("outcome").asText().equals("not_written")) {
                notRefused.remove(row);
            }
            throw e;
        }
    }

    private void assertExact(String query) throws IOException {

        List<Long> found = new ArrayList<>();
        for (JsonNode row : sql(query).get("rows")) {
            assertThat(row.get(1).asLong()).as(query).isOne();
            found.add(row.get(0).asLong());
        }
        assertThat(found)
                .as(query)
                .doesNotHaveDuplicates()
                .containsAll(acknowledged)
                .isSubsetOf(notRefused);
    }

    private JsonNode sql(String sql) throws IOException {
        return api().post("/v1/sql", Api.object().put("sql", sql));
    }

    private void await(String stage) throws IOException {
        ObjectNode request = Api.object().put("stage", stage);
        tokens.forEach(request.putArray("tokens")::add);
        api().post("/v1/wait", request);
    }

    private Api api() {
        Api patient = cluster.api();
        return new Api(patient.nodes(), patient.key(), patient.caFile(), TIMEOUT_MILLIS);
    }

    /** Whether it succeeded. It may fail only in a way that says to try again. */
    private boolean tolerate(Attempt attempt) throws IOException {
        try {
            attempt.run();
            return true;
        } catch (ApiException e) {
            assertThat(e.code()).as(e.error().toString()).isIn("OVERLOADED", "UNAVAILABLE", "TIMEOUT", "NOT_LEADER");
            refusals.add(e.error());
            return false;
        }
    }

    private void insist(Attempt attempt) throws IOException, InterruptedException {
        while (!tolerate(attempt)) {
            Thread.sleep(200);
        }
    }

    private void fillDisks(int roomBytes) throws IOException {
        byte[] zeros = new byte[1 << 20];
        for (String node : NODES) {
            try (RandomAccessFile ballast = new RandomAccessFile(ballastOf(node).toFile(), "rw")) {
                ballast.seek(ballast.length());
                try {
                    while (true) {
                        ballast.write(zeros);
                    }
                } catch (IOException full) {
                    assertThat(full).hasMessageContaining("No space left");
                }
                ballast.setLength(ballast.length() - roomBytes);
            }
        }
    }

    /** The file system shows only in its node's view. */
    private Path ballastOf(String node) {
        long pid = cluster.processes()
                .pidOf(node)
                .orElseThrow(() -> new AssertionError(cluster.processes().tailOf(node)));
        return Path.of("/proc/" + pid + "/root" + cluster.processes().stateOf(node), "ballast");
    }

    /** Words to put before a command. The file system ends with the process. */
    private static List<String> onSmallDisk(Path folder) {
        String script = "mount -t tmpfs -o size=256m tmpfs \"$0\" && exec \"$@\"";
        return List.of("unshare", "--map-root-user", "--mount", "sh", "-c", script, folder.toString());
    }

    private static boolean canMount(Path folder) throws InterruptedException {
        List<String> command = new ArrayList<>(onSmallDisk(folder));
        command.add("true");
        try {
            return new ProcessBuilder(command).start().waitFor() == 0;
        } catch (IOException e) {
            return false;
        }
    }
}
