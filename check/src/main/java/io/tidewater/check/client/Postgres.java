package io.tidewater.check.client;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Call.Failure;
import io.tidewater.check.history.RecordedHistory;
import io.tidewater.check.history.Via;
import io.tidewater.check.testbed.Pause;
import io.tidewater.check.testbed.Testbed;
import java.io.IOException;
import java.io.StringReader;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** One thread's pgJDBC connections, one to each node. A connection is given up after any failure. */
public final class Postgres implements Sql, AutoCloseable {
    private static final String URL = "jdbc:postgresql://%s:%s/tidewater?sslmode=disable"
            + "&connectTimeout=%3$s&socketTimeout=%3$s&options=-c%%20statement_timeout%%3D" + TIMEOUT_MILLIS;
    private static final long PATIENCE_SECONDS = (TIMEOUT_MILLIS + HttpCalls.SLACK_MILLIS) / 1_000;

    /** @param token empty if the write failed, or if its node went before it could be asked */
    public record Written(Call call, String token) {}

    private interface Work<T> {
        T on(Connection connection) throws SQLException, IOException;
    }

    private record Done<T>(Call call, @Nullable T result) {}

    private final Testbed testbed;
    private final RecordedHistory history;
    private final @Nullable String key;
    private final Map<String, Connection> connections = new HashMap<>();

    public Postgres(Testbed testbed, RecordedHistory history, @Nullable String key) {
        this.key = key;
        this.testbed = testbed;
        this.history = history;
    }

    @Override
    public Answer ask(String node, Question question) {
        Done<ArrayNode> rows = run(node, connection -> {
            set(connection, "after", question.after());
            set(connection, "at", question.at());
            set(connection, "since", question.since());
            set(connection, "changes", question.changes() ? "on" : null);
            set(connection, "without_erased", question.withoutErased() ? "on" : null);
            return question.parameters().isEmpty()
                    ? select(connection, question.sql())
                    : selectPrepared(connection, question);
        });
        if (rows.result() == null) {
            return Answer.failed(rows.call());
        }
        return new Answer(rows.call(), rows.result(), show(node, "cut"), Set.of());
    }

    public Written insert(String node, AckLevel level, String sql) {
        return write(node, level, connection -> execute(connection, sql));
    }

    /** The first line names the columns. */
    public Written copy(String node, AckLevel level, String table, String csv) {
        String sql =
                "COPY %s (%s) FROM STDIN (FORMAT csv, HEADER)".formatted(table, csv.substring(0, csv.indexOf('\n')));
        return write(
                node,
                level,
                connection -> connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new StringReader(csv)));
    }

    private Written write(String node, AckLevel level, Work<?> statement) {
        Call call = run(node, connection -> {
                    set(connection, "level", level.text());
                    return statement.on(connection);
                })
                .call();
        return new Written(call, call.succeeded() ? show(node, "token") : "");
    }

    private String show(String node, String setting) {
        Done<String> shown = run(
                node,
                connection -> select(connection, "SHOW tidewater." + setting)
                        .at("/0/0")
                        .asText());
        return Objects.requireNonNullElse(shown.result(), "");
    }

    private static void set(Connection connection, String setting, @Nullable String value) throws SQLException {
        execute(
                connection,
                value == null ? "RESET tidewater." + setting : "SET tidewater.%s = '%s'".formatted(setting, value));
    }

    private static boolean execute(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return statement.execute(sql);
        }
    }

    private static ArrayNode select(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return rowsOf(statement.executeQuery(sql));
        }
    }

    private static ArrayNode selectPrepared(Connection connection, Question question) throws SQLException {
        try (PreparedStatement statement =
                connection.prepareStatement(question.sql().replaceAll("\\$\\d+", "?"))) {
            for (int index = 0; index < question.parameters().size(); index++) {
                statement.setObject(index + 1, question.parameters().get(index));
            }
            return rowsOf(statement.executeQuery());
        }
    }

    private static ArrayNode rowsOf(ResultSet result) throws SQLException {
        ArrayNode rows = JsonNodeFactory.instance.arrayNode();
        try (result) {
            while (result.next()) {
                ArrayNode row = rows.addArray();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(result.getString(column));
                }
            }
        }
        return rows;
    }

    private <T> Done<T> run(String node, Work<T> work) {
        long startMicros = history.nowMicros();
        try {
            return new Done<>(new Call(Via.POSTGRES, node, startMicros, null), work.on(connectionTo(node)));
        } catch (SQLException | IOException e) {
            Pause.endIfInterrupted();
            disconnect(node);
            return new Done<>(new Call(Via.POSTGRES, node, startMicros, failureOf(e)), null);
        }
    }

    private Connection connectionTo(String node) throws SQLException {
        Connection connection = connections.get(node);
        if (connection == null) {
            URI url = testbed.urlOf(node);
            connection = DriverManager.getConnection(
                    URL.formatted(url.getHost(), url.getPort() + 2, PATIENCE_SECONDS), "tidewater", key);
            connections.put(node, connection);
        }
        return connection;
    }

    @Override
    public void close() {
        List.copyOf(connections.keySet()).forEach(this::disconnect);
    }

    private void disconnect(String node) {
        try (Connection _ = connections.remove(node)) {
            // Closing is all there is to do.
        } catch (SQLException _) {
            // It was broken already.
        }
    }

    /** What the documentation says that each SQLSTATE means, in the terms of the other interfaces. */
    private static Failure failureOf(Exception cause) {
        String state = cause instanceof SQLException error ? String.valueOf(error.getSQLState()) : "08";
        String message = String.valueOf(cause.getMessage());
        boolean hinted = message.contains("Retry after");
        return switch (state) {
            case "53000" -> new Failure(503, "UNAVAILABLE", message, "not_written", hinted);
            case "57014" -> new Failure(504, "TIMEOUT", message, "not_written", hinted);
            case "40003" -> new Failure(504, "TIMEOUT", message, "unknown", hinted);
            case "28P01", "28000" -> new Failure(401, Call.UNAUTHENTICATED, message, "", hinted);
            case "42501" -> new Failure(403, Call.FORBIDDEN, message, "", hinted);
            case "42P01" -> new Failure(404, Call.NOT_FOUND, message, "not_written", hinted);
            case "42703" -> new Failure(400, "INVALID_SQL", message, "not_written", hinted);
            case "72000" -> new Failure(410, Call.CUT_EXPIRED, message, "", hinted);
            case "TW001" -> new Failure(410, Call.POSITION_LOST, message, "", hinted);
            default ->
                state.startsWith("08") || state.startsWith("57P")
                        ? Failure.noAnswer(message)
                        : new Failure(400, state, message, "", hinted);
        };
    }
}
