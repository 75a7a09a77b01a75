package io.tidewater.sql.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.sql.testing.SqlFixture;
import io.tidewater.sql.testing.SqlScript;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqlPrinterTest {
    private final Deadline deadline = Deadline.afterMillis(120_000);

    @Test
    void aTreeIsPrintedAsSqlThatGivesTheSameTree(@TempDir Path directory) throws IOException {
        try (SqlFixture fixture = new SqlFixture(directory, Map.of())) {
            Parser parser = new Parser(fixture.engine());
            SqlScript.check(
                    "trees.sql",
                    fixture,
                    SqlDialect.DUCKDB,
                    Map.of(
                            "PRINT", sql -> printed(parser, sql),
                            "POSTGRES", sql -> printed(parser, SqlDialect.POSTGRES.mark(sql))));
        }
    }

    private List<String> printed(Parser parser, String sql) {
        String printed = SqlPrinter.print(parser.parse(sql, 0, deadline));
        assertThat(SqlPrinter.print(parser.parse(printed, 0, deadline))).as(sql).isEqualTo(printed);
        return List.of(printed);
    }
}
