package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.core.Deadline;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.util.PSQLException;

/** A whole cluster, and two connections to its PostgreSQL port through pgJDBC. */
abstract class PostgresFixture {
    static InProcessCluster cluster;
    Connection connection;
    Connection other;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @BeforeEach
    void connect() throws SQLException {
        connection = open(0, "");
        other = open(1, "");
    }

    @AfterEach
    void disconnect() throws SQLException {
        connection.close();
        other.close();
    }

    static Connection open(int node, String options) throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:%d/tidewater?user=tidewater&%s"
                .formatted(cluster.port(node) + 2, options));
    }

    List<String> run(String sql) throws SQLException {
        return run(connection, sql);
    }

    /** Outside a block it repeats the refusal that {@link InProcessCluster#send} does. */
    static List<String> run(Connection connection, String sql) throws SQLException {
        Deadline patience = Deadline.afterMillis(InProcessCluster.CONTROLLER_PATIENCE_MILLIS);
        while (true) {
            try (Statement statement = connection.createStatement()) {
                return statement.execute(sql) ? rows(statement.getResultSet()) : List.of();
            } catch (PSQLException e) {
                if (!e.getMessage().contains(InProcessCluster.SLOW_CONTROLLER)
                        || !e.getMessage().contains("wrote nothing")
                        || !connection.getAutoCommit()
                        || patience.hasPassed()) {
                    throw e;
                }
            }
        }
    }

    /** Each row's fields between bars: those named, or all. */
    static List<String> rows(ResultSet result, String... columns) throws SQLException {
        List<String> rows = new ArrayList<>();
        int count = columns.length > 0 ? columns.length : result.getMetaData().getColumnCount();
        while (result.next()) {
            List<String> fields = new ArrayList<>();
            for (int index = 0; index < count; index++) {
                fields.add(columns.length > 0 ? result.getString(columns[index]) : result.getString(index + 1));
            }
            rows.add(String.join("|", fields));
        }
        return rows;
    }

    /** All nodes in one JVM load the same library, so only the folder for spilling tells them apart. */
    static ProcessHandle sqlProcessOfFirstNode() {
        return ProcessHandle.current()
                .children()
                .filter(child -> child.info().commandLine().orElse("").contains("/n1/engine/spill"))
                .findFirst()
                .orElseThrow();
    }

    static PSQLException failure(ThrowingCallable call) {
        PSQLException failure = catchThrowableOfType(PSQLException.class, call);
        assertThat((Throwable) failure).isNotNull();
        return failure;
    }

    static String stateOf(ThrowingCallable call) {
        return failure(call).getSQLState();
    }
}
