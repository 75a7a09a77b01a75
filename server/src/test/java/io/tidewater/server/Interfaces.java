package io.tidewater.server;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.server.sql.Answer;
import io.tidewater.server.sql.ParameterQueries.Way;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.Map;

/** Sends a query with parameters in any of the ways that clients have. */
final class Interfaces implements AutoCloseable {
    private final InProcessCluster cluster;
    private final TidewaterClient client;
    private final Connection text;
    private final Connection binary;

    Interfaces(InProcessCluster cluster, TidewaterClient client) throws SQLException {
        this.cluster = cluster;
        this.client = client;
        text = connect("binaryTransfer=false");
        binary = connect("prepareThreshold=-1");
    }

    /** The text of the first value of a query with a question mark for each parameter. */
    String valueOf(String sql, List<Object> parameters, Way way) throws SQLException {
        return switch (way) {
            case NATIVE ->
                String.valueOf(Answer.of(client.query(numbered(sql), parameters.toArray()))
                        .rows()
                        .getFirst()
                        .getFirst());
            case HTTP -> {
                JsonNode answer = cluster.post(1, "/v1/sql", Map.of("sql", numbered(sql), "params", parameters))
                        .json();
                if (answer.has("error")) {
                    throw new TidewaterException(
                            ErrorCode.valueOf(answer.at("/error/code").asText()),
                            answer.at("/error/message").asText());
                }
                yield answer.at("/rows/0/0").asText();
            }
            case POSTGRES_TEXT -> valueOf(text, sql, parameters);
            case POSTGRES_BINARY -> valueOf(binary, sql, parameters);
        };
    }

    @Override
    public void close() throws SQLException {
        text.close();
        binary.close();
    }

    private static String valueOf(Connection connection, String sql, List<Object> parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.size(); index++) {
                if (parameters.get(index) instanceof String untyped) {
                    statement.setObject(index + 1, untyped, Types.OTHER);
                } else {
                    statement.setObject(index + 1, parameters.get(index));
                }
            }
            try (ResultSet result = statement.executeQuery()) {
                result.next();
                return String.valueOf(result.getString(1));
            }
        }
    }

    private static String numbered(String sql) {
        String[] pieces = sql.split("\\?", -1);
        StringBuilder result = new StringBuilder(pieces[0]);
        for (int number = 1; number < pieces.length; number++) {
            result.append('$').append(number).append(pieces[number]);
        }
        return result.toString();
    }

    /** The answers are compared with DuckDB's, which for a row with a null is not PostgreSQL's. */
    private Connection connect(String options) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/tidewater?user=tidewater&options=-c%%20tidewater.dialect=duckdb&%s"
                        .formatted(cluster.port(2) + 2, options));
    }
}
