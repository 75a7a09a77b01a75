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
        cluster = new InProcessCluster(directory, Map.of("query.small_table_rows", "50"));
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
        assertThat(Answer.of(client.query(sql)).rows()).as(sql).hasToString(rows);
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
