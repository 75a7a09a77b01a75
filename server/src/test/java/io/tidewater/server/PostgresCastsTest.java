package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.OffsetDateTime;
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

    /** asyncpg encodes a value by the type that it is told. */
    @Test
    void aParameterIsDescribedByItsCast() throws SQLException {
        try (PreparedStatement select = connection.prepareStatement("SELECT ?::interval, ?::time, ?::smallint")) {
            ParameterMetaData types = select.getParameterMetaData();
            assertThat(List.of(
                            types.getParameterTypeName(1),
                            types.getParameterTypeName(2),
                            types.getParameterTypeName(3)))
                    .containsExactly("interval", "time", "int2");
        }
    }

    @Test
    void aNumericMayHaveMoreDigitsThanADecimal() throws SQLException {
        try (Connection prepared = open(2, "prepareThreshold=-1");
                PreparedStatement select = prepared.prepareStatement("SELECT 2 * ?::numeric")) {
            for (String digits : List.of("0." + "3".repeat(45), "1" + "0".repeat(39) + "1")) {
                select.setBigDecimal(1, new BigDecimal(digits));
                try (ResultSet result = select.executeQuery()) {
                    result.next();
                    assertThat(result.getBigDecimal(1))
                            .isEqualByComparingTo(BigDecimal.valueOf(2 * Double.parseDouble(digits)));
                }
            }
        }
    }

    /** DuckDB would not take so many terms. */
    @Test
    void aLongInsertOfTimesWithOffsetsNeedsNoCasts() throws SQLException {
        run("CREATE TABLE stamped (ts TIMESTAMP, tz TIMESTAMPTZ)");
        int rows = 20_000;
        try (Connection text = open(2, "binaryTransfer=false");
                PreparedStatement insert =
                        text.prepareStatement("INSERT INTO stamped VALUES (?, ?)" + ", (?, ?)".repeat(rows - 1))) {
            for (int number = 1; number <= 2 * rows; number++) {
                insert.setObject(number, OffsetDateTime.parse("2027-01-05T01:00+02:00"));
            }
            insert.execute();
        }
        assertThat(run("SELECT ts, tz = ts, count(*) FROM stamped GROUP BY ALL"))
                .containsExactly("2027-01-04 23:00:00|t|" + rows);
    }

    /** pgJDBC sends its first question mark as {@code $1}, so the statement can use that again. */
    private List<String> withText(String sql, String value) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.setObject(1, value, Types.OTHER);
            return statement.execute() ? rows(statement.getResultSet()) : List.of();
        }
    }
}
