package io.tidewater.bench.peak;

import io.tidewater.bench.workload.Target;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;

/** One connection of pgJDBC. A read's token is set in the same round trip. */
final class PostgresAsker implements Asker {
    private final Connection connection;
    private final boolean setsToken;
    private final Map<String, PreparedStatement> statements = new HashMap<>();

    /** {@code options} are the driver's, as in its URL. */
    PostgresAsker(Target target, String address, String options, boolean setsToken) throws SQLException {
        Properties login = new Properties();
        login.setProperty("user", "tidewater");
        login.setProperty("password", Objects.requireNonNullElse(target.key(), ""));
        login.setProperty("sslmode", target.usesTls() ? "verify-full" : "disable");
        if (target.caFile() == null) {
            login.setProperty("sslfactory", "org.postgresql.ssl.DefaultJavaSSLFactory");
        } else {
            login.setProperty("sslrootcert", target.caFile().toString());
        }
        this.connection =
                DriverManager.getConnection("jdbc:postgresql://%s/tidewater?%s".formatted(address, options), login);
        this.setsToken = setsToken;
    }

    void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    @Override
    public Answer ask(PeakRead read) throws SQLException {
        PreparedStatement statement = statements.get(read.sql());
        if (statement == null) {
            statement =
                    connection.prepareStatement((setsToken ? "SELECT set_config('tidewater.after', ?, false); " : "")
                            + read.sql().replaceAll("\\$\\d", "?"));
            statements.put(read.sql(), statement);
        }
        int number = 1;
        if (setsToken) {
            statement.setString(number++, read.after().toString());
        }
        for (Object value : read.params()) {
            statement.setObject(number++, value);
        }
        statement.execute();
        if (setsToken) {
            statement.getMoreResults();
        }
        try (ResultSet rows = statement.getResultSet()) {
            boolean counts = rows.getMetaData().getColumnCount() > 2;
            Answer answer = Answer.EMPTY;
            while (rows.next()) {
                answer = answer.plusRow(rows.getLong(2), counts ? rows.getLong(3) : 0);
            }
            return answer;
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
