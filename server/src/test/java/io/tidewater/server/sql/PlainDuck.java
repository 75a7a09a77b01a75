package io.tidewater.server.sql;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Properties;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** One DuckDB with ordinary tables, reached through JDBC, so that it shares no code with the product. */
public final class PlainDuck implements AutoCloseable {
    private final Connection connection;

    public PlainDuck() throws SQLException {
        Properties settings = new Properties();
        settings.put("threads", "2");
        settings.put("async_threads", "0");
        settings.put("autoinstall_known_extensions", "false");
        settings.put("autoload_known_extensions", "false");
        connection = DriverManager.getConnection("jdbc:duckdb:", settings);
        execute("SET TimeZone = 'UTC'");
    }

    public void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** Whether the statement binds. */
    public boolean takes(String sql) {
        try (PreparedStatement _ = connection.prepareStatement(sql)) {
            return true;
        } catch (SQLException _) {
            return false;
        }
    }

    public void insert(String table, List<Object> row) throws SQLException {
        String places = String.join(", ", Collections.nCopies(row.size(), "?"));
        try (PreparedStatement insert =
                connection.prepareStatement("INSERT INTO " + table + " VALUES (" + places + ")")) {
            for (int index = 0; index < row.size(); index++) {
                insert.setObject(index + 1, row.get(index));
            }
            insert.execute();
        }
    }

    public DuckDBAppender appender(String table) throws SQLException {
        return connection.unwrap(DuckDBConnection.class).createAppender(table);
    }

    public Answer query(String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            ResultSetMetaData columns = result.getMetaData();
            Answer answer = new Answer(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
            for (int column = 1; column <= columns.getColumnCount(); column++) {
                answer.names().add(columns.getColumnLabel(column));
                answer.types().add(typeName(columns.getColumnTypeName(column)));
            }
            while (result.next()) {
                List<Object> row = new ArrayList<>();
                for (String type : answer.types()) {
                    row.add(Answer.plain(value(result, row.size() + 1, type)));
                }
                answer.rows().add(row);
            }
            return answer;
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private static Object value(ResultSet result, int column, String type) throws SQLException {
        return switch (type) {
            case "DATE" -> result.getObject(column, LocalDate.class);
            case "TIMESTAMP" -> result.getObject(column, LocalDateTime.class);
            case "TIMESTAMPTZ" -> result.getObject(column, OffsetDateTime.class);
            case "BLOB" -> result.getBytes(column);
            default -> result.getObject(column);
        };
    }

    private static String typeName(String duckName) {
        return switch (duckName) {
            case "VARCHAR" -> "TEXT";
            case "FLOAT" -> "REAL";
            case "TIMESTAMP WITH TIME ZONE" -> "TIMESTAMPTZ";
            case "\"NULL\"" -> "INTEGER";
            default -> duckName;
        };
    }
}
