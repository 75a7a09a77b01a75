package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Parameters that the statement casts. */
class PostgresCastsTest extends PostgresFixture {
    @Test
    void aCastToNumericChangesOnlyItsOwnUse() throws SQLException {
        run("CREATE TABLE prices (raw TEXT, price DECIMAL(10,5))");
        for (String price : List.of("007", "0.00012")) {
            withText("INSERT INTO prices VALUES (?::text, $1::numeric)", price);
        }
        assertThat(run("SELECT raw, price FROM prices ORDER BY price"))
                .containsExactly("0.00012|0.00012", "007|7.00000");
        for (String price : List.of("7", "0.00012")) {
            assertThat(withText("SELECT count(*) FROM prices WHERE ? = '' OR price = $1::numeric", price))
                    .containsExactly("1");
        }
    }

    /** pgJDBC sends its first question mark as {@code $1}, so the statement can use that again. */
    private List<String> withText(String sql, String value) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.setObject(1, value, Types.OTHER);
            return statement.execute() ? rows(statement.getResultSet()) : List.of();
        }
    }
}
