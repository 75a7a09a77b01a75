package io.tidewater.sql.postgres;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        public boolean copiesOperands() {
            return isStored;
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

    /** In each formula, @ stands for the one before. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            kwh            | greatest(least(@, 300) - 100, 0) * 0.25
            kwh            | @ / sqrt(kwh * kwh + 1)
            kwh            | (@)::real::float8
            doc            | (@) -> 'next'
            doc            | coalesce((@) -> 'next', doc)
            note           | split_part(@, ',', 2)
            n              | length(substr(note, @))
            n              | (((@), n) IN ((1, 2), (3, 4), (5, 6)))::integer
            """)
    void aTranslationGrowsInProportion(String column, String formula, @TempDir Path directory) throws IOException {
        try (SqlFixture fixture = new SqlFixture(directory, Map.of())) {
            fixture.create("CREATE TABLE usage (kwh DOUBLE, doc JSON, note TEXT, n INTEGER)");
            IntUnaryOperator chars = depth -> translated(
                            "SELECT %s FROM usage"
                                    .formatted(Collections.nCopies(depth, formula).stream()
                                            .reduce(column, (inner, outer) -> outer.replace("@", inner))),
                            new Tables(fixture, false, 7))
                    .getFirst()
                    .length();

            assertThat(chars.applyAsInt(8)).isLessThan(3 * chars.applyAsInt(4));
        }
    }

    @Test
    void aShortFormulaOfFloatsIsTestedOnce(@TempDir Path directory) throws IOException {
        try (SqlFixture fixture = new SqlFixture(directory, Map.of())) {
            fixture.create("CREATE TABLE loads (kw DOUBLE, kvar DOUBLE)");

            String sql = translated("SELECT kw / sqrt(kw * kw + kvar * kvar) FROM loads", new Tables(fixture, false, 8))
                    .getFirst();

            assertThat(sql).containsPattern("^SELECT \\W*CASE");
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
