package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.OffsetDateTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No value changes between a PostgreSQL driver and a table. */
class PostgresValuesTest extends PostgresFixture {
    @ParameterizedTest
    @ValueSource(strings = {"binaryTransfer=false", "prepareThreshold=-1"})
    void anInsertKeepsTheOffsetOfADeclaredTime(String mode) throws SQLException {
        String table = "zoned_" + mode.substring(0, 5);
        run("CREATE TABLE " + table + " (ts TIMESTAMP, day DATE)");
        OffsetDateTime time = OffsetDateTime.parse("2027-01-05T01:00+02:00");
        try (Connection typed = open(2, mode)) {
            for (String rows : List.of(
                    "VALUES (?, ?)",
                    "VALUES (coalesce(?, NULL), (?))",
                    "SELECT ?, day FROM " + table + " WHERE ts >= ? LIMIT 1")) {
                try (PreparedStatement insert = typed.prepareStatement("INSERT INTO " + table + " " + rows)) {
                    insert.setObject(1, time);
                    insert.setObject(2, time);
                    assertThat(insert.executeUpdate()).as(rows).isOne();
                }
            }
        }
        assertThat(run("SELECT *, count(*) FROM " + table + " GROUP BY ALL"))
                .containsExactly("2027-01-04 23:00:00|2027-01-04|3");
    }

    @ParameterizedTest
    @CsvSource({
        "REAL, DOUBLE, 123456789.125",
        "DOUBLE, BIGINT, 9007199254740993",
        "BLOB, TEXT, abcd",
    })
    void aPreparedSelectNeverRoundsAColumnWhoseTypeHasChanged(String before, String after, String value)
            throws SQLException {
        String table = "retyped_" + before;
        run("CREATE TABLE %s (x %s)".formatted(table, before));
        try (Connection prepared = open(2, "prepareThreshold=-1");
                PreparedStatement select = prepared.prepareStatement("SELECT x FROM " + table)) {
            assertThat(rows(select.executeQuery())).isEmpty();
            run("DROP TABLE " + table);
            run("CREATE TABLE %s (x %s)".formatted(table, after));
            run("INSERT INTO %s VALUES ('%s')".formatted(table, value));
            // The driver prepares it again by itself.
            assertThat(rows(select.executeQuery())).isEqualTo(run(prepared, "SELECT x AS again FROM " + table));
        }
    }

    @Test
    void anArraysElementsKeepTheirUnicodeSpaces() throws SQLException {
        assertThat(run("SELECT length(unnest('{ \u2003a\u3000 , b }'::text[]))"))
                .containsExactly("3", "1");
    }
}
