package io.tidewater.server;

import io.tidewater.client.Query;
import io.tidewater.client.QueryResult;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Token;
import io.tidewater.server.sql.Answer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;

/** A whole cluster and a Java client, which all tests of a class share. The class starts them with its own settings. */
abstract class ClientFixture {
    static InProcessCluster cluster;
    static TidewaterClient client;

    static void startCluster(Path directory, Map<String, String> settings) throws IOException {
        cluster = new InProcessCluster(directory, settings);
        client = cluster.client().build();
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    static void run(String... statements) {
        Stream.of(statements).forEach(client::query);
    }

    static Token cutOf(String table) {
        try (QueryResult result = client.query("SELECT count(*) FROM " + table)) {
            return result.cut();
        }
    }

    static String rows(String sql, Object... parameters) {
        return Answer.of(client.query(sql, parameters)).rows().toString();
    }

    static String rows(Query query) {
        return Answer.of(client.query(query)).rows().toString();
    }
}
