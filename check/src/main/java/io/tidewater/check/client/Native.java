package io.tidewater.check.client;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.RecordedHistory;
import io.tidewater.check.history.Via;
import io.tidewater.check.testbed.Pause;
import io.tidewater.check.testbed.Testbed;
import io.tidewater.client.Query;
import io.tidewater.client.QueryResult;
import io.tidewater.client.Row;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Level;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.Laggard;
import java.time.Duration;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One Java client, which lives through any fault. */
public final class Native implements Sql, AutoCloseable {
    private static final String ANY_NODE = "any";

    private final TidewaterClient client;
    private final RecordedHistory history;

    public Native(Testbed testbed, RecordedHistory history, @Nullable String key) {
        this.history = history;
        this.client = TidewaterClient.builder(testbed.nodes().stream()
                        .map(testbed::urlOf)
                        .map(url -> url.getHost() + ":" + (url.getPort() + 1))
                        .toList())
                .key(key)
                .timeout(Duration.ofMillis(TIMEOUT_MILLIS))
                .build();
    }

    public Table table(String name) {
        return client.table(name);
    }

    /** The client chooses the node. */
    @Override
    public Answer ask(String node, Question question) {
        Query query = Query.of(question.sql(), question.parameters().toArray());
        query = question.after() == null ? query : query.after(Token.parse(question.after()));
        query = question.at() == null
                ? query
                : query.at(question.atTokens().stream().map(Token::parse).toArray(Token[]::new));
        query = question.since() == null ? query : query.since(Token.parse(question.since()));
        query = question.changes() ? query.changes() : query;
        query = question.withoutErased() ? query.withoutErased() : query;
        query = question.follow() == null
                ? query
                : query.follow(Level.valueOf(question.follow().name()));
        long startMicros = history.nowMicros();
        try (QueryResult result = client.query(question.staleOk() ? query.staleOk() : query)) {
            ArrayNode rows = JsonNodeFactory.instance.arrayNode();
            for (Row row : result) {
                ArrayNode values = rows.addArray();
                row.values().forEach(value -> values.add(String.valueOf(value)));
            }
            return new Answer(
                    succeeded(startMicros),
                    rows,
                    result.cut().toString(),
                    result.behind().stream().map(Laggard::partition).collect(Collectors.toSet()));
        } catch (TidewaterException e) {
            return Answer.failed(failed(startMicros, e.problem()));
        }
    }

    public static Call succeeded(long startMicros) {
        return new Call(Via.NATIVE, ANY_NODE, startMicros, null);
    }

    public static Call failed(long startMicros, Problem problem) {
        Pause.endIfInterrupted();
        Call.Failure failure = new Call.Failure(
                problem.code().httpStatus(),
                problem.code().name(),
                problem.message(),
                problem.outcome() == null ? "" : problem.outcome().name().toLowerCase(Locale.ROOT),
                problem.retryAfterMillis() != null);
        return new Call(Via.NATIVE, ANY_NODE, startMicros, failure);
    }

    @Override
    public void close() {
        try {
            client.close();
        } catch (TidewaterException _) {
            // It repeats the failure of a batch, which the history has or which came after its end.
        }
    }
}
