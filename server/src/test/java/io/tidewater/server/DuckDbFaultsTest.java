package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Token;
import io.tidewater.server.sql.Answer;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Statements that some release of DuckDB gets wrong. A plain DuckDB cannot be the judge, so their answers are written down. */
class DuckDbFaultsTest {
    private static final String ARROW = "\n=> ";

    private static InProcessCluster cluster;
    private static TidewaterClient client;

    /** The rows are made durable, since several faults need the statistics of a file. */
    @BeforeAll
    static void load(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of());
        client = cluster.client().build();
        List<Token> written = paragraphs()
                .filter(paragraph -> !paragraph.contains(ARROW))
                .flatMap(String::lines)
                .flatMap(sql -> client.query(sql).toList().stream())
                .map(ack -> Token.parse((String) ack.get("token")))
                .toList();
        client.whenReached("durable", written).join();
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @MethodSource
    void theAnswerIsRight(String sql, String rows) {
        assertThat(rowsOf(sql)).as(sql).isEqualTo(rows);
    }

    /** DuckDB needs a file to go wrong here, and whether a read gives it one depends on the tiers, so the plan is checked too. */
    @Test
    void aRowNumberIsHiddenFromTheOptimizerOnlyBesideAJoinAndAnotherWindow() {
        String latest = "EXPLAIN FROM readings r %s QUALIFY row_number() OVER (PARTITION BY meter ORDER BY hour) = 1";
        String joined = "JOIN (SELECT id, rank() OVER (ORDER BY id) AS place FROM bills) b ON b.id = r.meter";

        assertThat(rowsOf(latest.formatted(joined))).contains("list_last");
        assertThat(rowsOf(latest.formatted(""))).doesNotContain("list_last");
    }

    private static String rowsOf(String sql) {
        return Answer.of(client.query(sql)).rows().toString();
    }

    static Stream<Arguments> theAnswerIsRight() throws IOException {
        return paragraphs()
                .filter(paragraph -> paragraph.contains(ARROW))
                .map(paragraph -> Arguments.of((Object[]) paragraph.split(ARROW, 2)));
    }

    private static Stream<String> paragraphs() throws IOException {
        try (InputStream in = DuckDbFaultsTest.class.getResourceAsStream("duckdb-faults.txt")) {
            String text = new String(in.readAllBytes(), UTF_8).replaceAll("(?m)^--.*\n", "");
            return Stream.of(text.split("\n\n+", -1)).map(String::strip);
        }
    }
}
