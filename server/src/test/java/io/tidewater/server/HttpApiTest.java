package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.Position;
import io.tidewater.server.InProcessCluster.Answer;
import io.tidewater.server.http.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpApiTest {
    private static final AtomicInteger TABLES = new AtomicInteger();
    private static InProcessCluster cluster;

    private final String table = "t" + TABLES.incrementAndGet();

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void createTable() {
        cluster.sql(0, "CREATE TABLE " + table + " (id BIGINT NOT NULL, note TEXT) WITH (partitions = 4)");
    }

    @Test
    void aRetryMatchesItsOriginalAfterAColumnIsWidened() {
        cluster.sql(0, "ALTER TABLE " + table + " ADD COLUMN n INTEGER");
        cluster.write(0, table, "producer=p&sequence=0", "{\"id\":1,\"n\":7}").ok();
        cluster.sql(0, "ALTER TABLE " + table + " ALTER COLUMN n TYPE BIGINT");

        JsonNode retry = cluster.write(1, table, "producer=p&sequence=0", "{\"id\":1,\"n\":7}")
                .ok();

        assertThat(retry.get("duplicate").asBoolean()).isTrue();
        cluster.write(1, table, "producer=p&sequence=0", "{\"id\":1,\"n\":8}").error(409, "SEQUENCE_REUSED");
        cluster.write(1, table, "producer=p&sequence=0", "{\"id\":1,\"n\":7000000000}")
                .error(409, "SEQUENCE_REUSED");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP COLUMN a",
                "DROP COLUMN a;ADD COLUMN a BOOLEAN",
                "DROP COLUMN a;ADD COLUMN a REAL",
                "RENAME COLUMN id TO c;ADD COLUMN id BIGINT",
                "RENAME COLUMN a TO t;RENAME COLUMN b TO a;RENAME COLUMN t TO b",
                "ALTER COLUMN a TYPE DOUBLE;RENAME COLUMN b TO c"
            })
    void aRetryIsComparedUnderTheSchemaOfItsOriginal(String changes) {
        String rows = "{\"id\":1,\"a\":0.1,\"b\":0.2}";
        alter("ADD COLUMN a REAL;ADD COLUMN b REAL");
        JsonNode first = cluster.write(0, table, "producer=p&sequence=0", rows).ok();
        alter(changes);

        JsonNode retry = cluster.write(1, table, "producer=p&sequence=0", rows).ok();
        cluster.post(0, "/v1/tables/" + table + "/status", Map.of("producer", "p", "sequence", 1))
                .ok();
        JsonNode fencedCsv = cluster.send(cluster.request(2, "/v1/tables/" + table + "/rows?producer=p&sequence=0")
                        .header("Content-Type", "text/csv")
                        .POST(HttpRequest.BodyPublishers.ofString("b,a,id\n0.2,0.1,1\n")))
                .ok();

        assertThat(List.of(retry, fencedCsv)).allSatisfy(ack -> {
            assertThat(ack.get("duplicate").asBoolean()).isTrue();
            assertThat(ack.get("position")).isEqualTo(first.get("position"));
        });
    }

    @Test
    void anEarlierSchemaNeitherTakesNewRowsNorMakesOtherRowsARetry() {
        alter("ADD COLUMN a INTEGER;ADD COLUMN b INTEGER;ADD COLUMN gone INTEGER;DROP COLUMN gone");
        alter("RENAME COLUMN a TO t;RENAME COLUMN b TO a;RENAME COLUMN t TO b");
        cluster.write(0, table, "producer=p&sequence=0", "{\"id\":1,\"a\":2,\"b\":3}")
                .ok();

        cluster.write(0, table, "producer=p&sequence=0", "{\"id\":1,\"a\":3,\"b\":2}")
                .error(409, "SEQUENCE_REUSED");
        cluster.write(0, table, "producer=p&sequence=1", "{\"id\":1,\"gone\":3}")
                .error(400, "INVALID_ROW");
    }

    @Test
    void aRetryThatIsTooOldToCompareIsNotBlamedForADroppedColumn() {
        for (int sequence = 0; sequence <= 32; sequence++) {
            cluster.write(0, table, "producer=p&sequence=" + sequence, "{\"id\":1,\"note\":\"x\"}")
                    .ok();
        }
        alter("DROP COLUMN note");

        cluster.write(0, table, "producer=p&sequence=0", "{\"id\":1,\"note\":\"x\"}")
                .error(409, "ALREADY_WRITTEN");
    }

    private void alter(String changes) {
        for (String change : changes.split(";", -1)) {
            cluster.sql(0, "ALTER TABLE " + table + " " + change);
        }
    }

    @Test
    void aTimeWithAnOffsetMeansTheSameAsAParameterAndInAWrite() {
        String time = "2027-01-05T10:00:00+02:00";
        cluster.sql(0, "ALTER TABLE " + table + " ADD COLUMN ts TIMESTAMP");
        cluster.write(0, table, "", "{\"id\":1,\"ts\":\"%s\"}".formatted(time)).ok();
        cluster.post(
                        1,
                        "/v1/sql",
                        Map.of("sql", "INSERT INTO " + table + " VALUES (2, $1, $2)", "params", List.of(time, time)))
                .ok();

        assertThat(rows(
                        2,
                        Map.of(
                                "sql",
                                "SELECT ts, note FROM " + table + " WHERE ts = $1 ORDER BY id",
                                "params",
                                List.of(time))))
                .isEqualTo("[[\"2027-01-05T08:00:00\",null],[\"2027-01-05T08:00:00\",\"%s\"]]".formatted(time));
    }

    @Test
    void aWritePassesEveryStageAndAnyNodeAnswersForIt() {
        cluster.sql(
                1, "CREATE MATERIALIZED VIEW %s_n AS SELECT id, count(*) AS n FROM %<s GROUP BY id".formatted(table));
        cluster.sql(2, "CREATE SEARCH INDEX %s_text ON %<s (note)".formatted(table));

        JsonNode ack = cluster.write(
                        1,
                        table,
                        "producer=p&sequence=0&level=accepted",
                        "{\"id\":1,\"note\":\"Oil leak\"}\n{\"id\":1}")
                .ok();

        String token = ack.get("token").asText();
        assertThat(ack.get("rows").asInt()).isEqualTo(2);
        assertThat(Position.index(ack.get("position").asLong())).isEqualTo(2);
        assertThat(rows(2, Map.of("sql", "SELECT n FROM " + table + "_n", "after", List.of(token))))
                .isEqualTo("[[2]]");
        assertThat(rows(
                        0,
                        Map.of(
                                "sql",
                                "SELECT id FROM " + table + " WHERE matches(note, $1)",
                                "params",
                                List.of("oil"))))
                .isEqualTo("[[1]]");
        for (String stage : List.of(
                "accepted", "replicated", "queryable", "durable", "view:" + table + "_n", "index:" + table + "_text")) {
            assertThat(cluster.post(2, "/v1/wait", Map.of("tokens", List.of(token), "stage", stage))
                            .ok()
                            .get("reached")
                            .asBoolean())
                    .isTrue();
            InProcessCluster.eventually(() -> watermark(stage).get("token").isTextual());
            assertThat(watermark(stage)
                            .get("positions")
                            .get(ack.get("partition").asInt())
                            .asLong())
                    .isEqualTo(ack.get("position").asLong());
            assertThat(rows(
                            1,
                            Map.of(
                                    "sql",
                                    "SELECT count(*) FROM " + table,
                                    "at",
                                    List.of(watermark(stage).get("token").asText()))))
                    .isEqualTo("[[2]]");
        }
    }

    @Test
    void retriesAreRecognisedAndOtherUsesOfASequenceAreRefused() {
        JsonNode first =
                cluster.write(0, table, "producer=p&sequence=0", "{\"id\":1}").ok();
        JsonNode retry = cluster.write(1, table, "producer=p&sequence=0&level=durable", "{ \"ID\": 1, \"note\": null }")
                .ok();

        assertThat(retry.get("duplicate").asBoolean()).isTrue();
        assertThat(retry.get("level").asText()).isEqualTo("durable");
        assertThat(retry.get("position")).isEqualTo(first.get("position"));
        cluster.write(2, table, "producer=p&sequence=0", "{\"id\":2}").error(409, "SEQUENCE_REUSED");
        assertThat(cluster.write(2, table, "producer=p&sequence=5", "{\"id\":2}")
                        .error(409, "SEQUENCE_GAP")
                        .get("next_sequence")
                        .asInt())
                .isEqualTo(1);
        for (int sequence = 1; sequence <= 40; sequence++) {
            cluster.write(sequence % 3, table, "producer=p&sequence=" + sequence, "{\"id\":1}")
                    .ok();
        }
        JsonNode tooOld =
                cluster.write(0, table, "producer=p&sequence=0", "{\"id\":1}").error(409, "ALREADY_WRITTEN");
        assertThat(tooOld.get("next_sequence").asInt()).isEqualTo(41);
        assertThat(rows(
                        1,
                        Map.of(
                                "sql",
                                "SELECT count(*) FROM " + table,
                                "after",
                                List.of(tooOld.get("token").asText()))))
                .isEqualTo("[[41]]");
    }

    @Test
    void aStatusCallFencesWhatIsNotWritten() {
        cluster.write(0, table, "producer=p&sequence=0", "{\"id\":1}").ok();
        String path = "/v1/tables/" + table + "/status";

        assertThat(cluster.post(1, path, Map.of("producer", "p", "sequence", 0))
                        .ok()
                        .get("state")
                        .asText())
                .isEqualTo("written");
        Map<String, ?> question = Map.of("producer", "p", "sequence", 1, "generation", 0);
        String durable = "{\"state\":\"not_written\",\"fence\":\"durable\",\"next_sequence\":1,\"generation\":1}";
        // One call waits only 2 s for the store.
        InProcessCluster.eventually(() -> {
            String answer = cluster.post(0, path, question).ok().toString();
            assertThat(answer).isIn(durable, durable.replace("durable", "replicated"));
            return answer.equals(durable);
        });
        for (int node = 0; node < InProcessCluster.NODES; node++) {
            assertThat(cluster.post(node, path, question).ok()).hasToString(durable);
        }
        JsonNode late =
                cluster.write(2, table, "producer=p&sequence=1", "{\"id\":2}").error(409, "FENCED");
        assertThat(late.get("generation").asInt()).isEqualTo(1);
        assertThat(late.get("outcome").asText()).isEqualTo("not_written");
        cluster.write(2, table, "producer=p&sequence=1&generation=1", "{\"id\":3}")
                .ok();
        assertThat(rows(0, Map.of("sql", "SELECT id FROM " + table + " ORDER BY id")))
                .isEqualTo("[[1],[3]]");
    }

    @Test
    void badInputNamesItsCauseAndWritesNothing() {
        assertRefused(
                cluster.write(0, table, "", "{\"id\":1}\n{\"id\":\"x\"}"), 400, "INVALID_ROW", "Row 2, column id");
        assertRefused(
                cluster.write(0, table, "", "{\"id\":1}\n{\"note\":\"x\"}"), 400, "INVALID_ROW", "Row 2, column id");
        assertRefused(cluster.write(0, table, "", "{\"id\":1,\"colour\":2}"), 400, "INVALID_ROW", "colour");
        assertRefused(cluster.write(0, table, "levle=durable", "{\"id\":1}"), 400, "INVALID_REQUEST", "levle");
        assertRefused(cluster.write(0, table, "producer=p", "{\"id\":1}"), 400, "INVALID_REQUEST", "sequence");
        assertRefused(cluster.write(0, "missing", "", "{\"id\":1}"), 404, "NOT_FOUND", "missing");
        assertRefused(
                cluster.write(0, table, "", "{\"id\":1,\"note\":\"" + "x".repeat(33 << 20) + "\"}"),
                413,
                "TOO_LARGE",
                "split");
        assertRefused(cluster.write(0, table, "", " ".repeat(65 << 20)), 413, "TOO_LARGE", "split");
        cluster.post(0, "/v1/sql", Map.of("sql", "SELECT 1", "after", List.of("AQEZnonsense")))
                .error(400, "INVALID_TOKEN");
        cluster.post(0, "/v1/sql", Map.of("sql", "SELEC 1")).error(400, "INVALID_SQL");
        cluster.post(0, "/v1/sql", Map.of("sql", "SELECT * FROM read_text('/etc/hostname')"))
                .error(400, "INVALID_SQL");

        assertThat(rows(0, Map.of("sql", "SELECT count(*) FROM " + table))).isEqualTo("[[0]]");
    }

    @Test
    void aCutReadsTheSameRowsLaterAndAnAckIsNoCut() {
        String token = cluster.post(0, "/v1/sql", Map.of("sql", "INSERT INTO " + table + " VALUES (1, 'a')"))
                .ok()
                .get("token")
                .asText();
        String cut = cluster.sql(1, "SELECT * FROM " + table).get("cut").asText();
        cluster.write(2, table, "level=durable", "{\"id\":2}").ok();

        assertThat(rows(2, Map.of("sql", "SELECT * FROM " + table, "at", List.of(cut))))
                .isEqualTo("[[1,\"a\"]]");
        cluster.post(2, "/v1/sql", Map.of("sql", "SELECT * FROM " + table, "at", List.of(token)))
                .error(400, "INVALID_TOKEN");
    }

    @Test
    void aNamesakeHonoursNeitherOldTokensNorOldRetries() {
        String token =
                cluster.write(0, table, "", "{\"id\":1}").ok().get("token").asText();
        String tableId = cluster.send(cluster.request(0, "/v1/tables/" + table))
                .ok()
                .get("table_id")
                .asText();

        cluster.sql(1, "DROP TABLE " + table);
        createTable();

        cluster.post(2, "/v1/sql", Map.of("sql", "SELECT * FROM " + table, "after", List.of(token)))
                .error(400, "INVALID_TOKEN");
        cluster.post(2, "/v1/wait", Map.of("tokens", List.of(token), "stage", "replicated"))
                .error(400, "INVALID_TOKEN");
        cluster.write(2, table, "table_id=" + tableId, "{\"id\":1}").error(404, "NOT_FOUND");
    }

    @Test
    void aPageFromAnotherOriginCanNeitherWriteNorQuery() throws IOException {
        HttpRequest.BodyPublisher insert =
                HttpRequest.BodyPublishers.ofString("{\"sql\": \"INSERT INTO " + table + " VALUES (1, 'x')\"}");

        cluster.send(cluster.request(0, "/v1/sql")
                        .header("Origin", "http://pages.example")
                        .POST(insert))
                .error(403, "FORBIDDEN");
        cluster.send(cluster.request(0, "/v1/sql").header("Origin", "null").POST(insert))
                .error(403, "FORBIDDEN");
        cluster.send(cluster.request(0, "/metrics").header("Sec-Fetch-Site", "cross-site"))
                .error(403, "FORBIDDEN");
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port(0))) {
            socket.getOutputStream()
                    .write("GET /metrics HTTP/1.1\r\nHost: pages.example\r\nConnection: close\r\n\r\n".getBytes(UTF_8));
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 403");
        }
        assertThat(rows(0, Map.of("sql", "SELECT count(*) FROM " + table))).isEqualTo("[[0]]");
        cluster.send(cluster.request(0, "/v1/sql")
                        .header("Origin", "http://127.0.0.1:" + cluster.port(0))
                        .POST(insert))
                .ok();
    }

    @Test
    void aResultThatFailsMidStreamIsAnErrorToTheClient() {
        String sql = "SELECT CASE WHEN i < 3000000 THEN i::TEXT ELSE 'x' END::BIGINT FROM range(3000001) AS t(i)";

        assertThatThrownBy(() -> cluster.post(0, "/v1/sql", Map.of("sql", sql, "format", "csv")))
                .hasCauseInstanceOf(IOException.class);
    }

    @Test
    void theStreamOfWatermarksBringsEachChange() throws IOException, InterruptedException {
        try (HttpClient http = HttpClient.newHttpClient();
                Stream<String> lines = http.send(
                                cluster.request(1, "/v1/tables/" + table + "/watermarks/stream?timeout_ms=120000")
                                        .build(),
                                HttpResponse.BodyHandlers.ofLines())
                        .body()) {
            Iterator<String> events =
                    lines.filter(line -> line.startsWith("data: ")).iterator();
            assertThat(Json.MAPPER.readTree(events.next().substring(6)).at("/stages/durable/positions"))
                    .hasSize(4);

            JsonNode ack =
                    cluster.write(0, table, "level=durable", "{\"id\":1}").ok();

            String changed = "/stages/durable/positions/" + ack.get("partition");
            long position = 0;
            while (position < ack.get("position").asLong()) {
                position = Json.MAPPER
                        .readTree(events.next().substring(6))
                        .at(changed)
                        .asLong();
            }
            assertThat(position).isEqualTo(ack.get("position").asLong());
        }
    }

    @Test
    void operatorsSeeNodesPartitionsAndMetrics() {
        cluster.write(0, table, "level=durable", "{\"id\":1}").ok();

        assertThat(rows(0, Map.of("sql", "SELECT node_id FROM system.nodes WHERE state = 'up' ORDER BY 1")))
                .isEqualTo("[[\"n1\"],[\"n2\"],[\"n3\"]]");
        assertThat(rows(
                        1,
                        Map.of(
                                "sql",
                                "SELECT count(*), min(len(replicas)) FROM system.partitions WHERE table_name = '"
                                        + table + "'")))
                .isEqualTo("[[4,3]]");
        assertThat(rows(2, Map.of("sql", "SELECT count(*) FROM system.watermarks WHERE table_name = '" + table + "'")))
                .isEqualTo("[[16]]");
        assertThat(rows(2, Map.of("sql", "SELECT count(*) FROM system.files WHERE table_name = '" + table + "'")))
                .isEqualTo("[[1]]");
        assertThat(cluster.send(cluster.request(0, "/metrics")).text())
                .contains("# TYPE tidewater_log_rows_total counter", "tidewater_log_headroom_seconds ")
                .contains("# TYPE tidewater_write_seconds histogram", "tidewater_stage_lag_seconds{stage=\"view\"} ")
                .containsPattern("tidewater_log_sync_seconds_bucket\\{le=\"100.0\"} [1-9]");
        assertThat(cluster.post(0, "/v1/cluster/discard-logs", Map.of())
                        .error(400, "INVALID_REQUEST")
                        .get("message")
                        .asText())
                .contains("lost");
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrderWhicheverThreadAnswersThem() throws IOException {
        String request = "POST /v1/sql HTTP/1.1\r\ncontent-length: %d\r\n%s\r\n%s";
        String first = "{\"sql\": \"SELECT 1\"}";
        String last = first + " ".repeat(20_000);
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port(0))) {
            socket.getOutputStream()
                    .write((request.formatted(first.length(), "", first)
                                    + "GET /x HTTP/1.1\r\n\r\n".repeat(100)
                                    + request.formatted(1, "", "[")
                                    + request.formatted(last.length(), "connection: close\r\n", last))
                            .getBytes(UTF_8));

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)
                            .lines()
                            .filter(line -> line.startsWith("HTTP/1.1"))
                            .map(line -> line.substring(9, 12))
                            .collect(Collectors.joining()))
                    .isEqualTo("200" + "404".repeat(100) + "400200");
        }
    }

    private JsonNode watermark(String stage) {
        return cluster.send(cluster.request(0, "/v1/tables/" + table + "/watermarks"))
                .ok()
                .get("stages")
                .get(stage);
    }

    private static String rows(int node, Map<String, ?> request) {
        return cluster.post(node, "/v1/sql", request).ok().get("rows").toString();
    }

    private static void assertRefused(Answer answer, int status, String code, String cause) {
        JsonNode error = answer.error(status, code);
        assertThat(error.get("message").asText()).contains(cause);
        assertThat(error.get("outcome").asText()).isEqualTo("not_written");
    }
}
