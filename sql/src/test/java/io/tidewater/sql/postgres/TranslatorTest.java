package io.tidewater.sql.postgres;

import io.tidewater.core.Deadline;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.sql.testing.SqlFixture;
import io.tidewater.sql.testing.SqlScript;
import io.tidewater.sql.tree.Parser;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.SqlPrinter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The functions that read and write PostgreSQL's text belong to the server, so no statement here needs one. */
class TranslatorTest {
    private record Tables(SqlFixture fixture, boolean isStored, int featureLevel) implements Translator.Catalog {
        @Override
        public Optional<Translator.Table> table(String name) {
            return fixture.tables().state().findTable(name).map(table -> {
                List<Column> columns = table.definition().schema().columns();
                return new Translator.Stored(
                        Results.columnsOf(columns),
                        columns.stream()
                                .filter(column -> !column.nullable())
                                .map(Column::name)
                                .collect(Collectors.toSet()));
            });
        }

        @Override
        public boolean isDescribed() {
            return false;
        }

        @Override
        public boolean isShown() {
            return !isStored;
        }

        @Override
        public void requireValid(Query query) {}
    }

    @Test
    void statementsHaveTheirTranslationsPlansAndRows(@TempDir Path directory) throws IOException {
        try (SqlFixture fixture = new SqlFixture(directory, Map.of())) {
            SqlScript.check(
                    "postgres.sql",
                    fixture,
                    SqlDialect.POSTGRES,
                    Map.of(
                            "TRANSLATE", sql -> translated(sql, new Tables(fixture, false, 7)),
                            "VIEW6", sql -> translated(sql, new Tables(fixture, true, 6)),
                            "VIEW7", sql -> translated(sql, new Tables(fixture, true, 7))));
        }
    }

    private static List<String> translated(String sql, Tables tables) {
        Deadline deadline = Deadline.afterMillis(60_000);
        Query written = new Parser(tables.fixture().engine()).parse(SqlDialect.POSTGRES.mark(sql), 0, deadline);
        Query translated = new Translator(tables.fixture().engine())
                .translate(written, SqlDialect.POSTGRES, tables, List.of(), deadline)
                .query();
        return List.of(SqlPrinter.print(translated).replace("\"", ""));
    }
}
