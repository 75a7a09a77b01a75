package io.tidewater.scan.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.table.Deletion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredConditionsTest {
    private static final Path FROZEN = Path.of("src/test/resources/io/tidewater/scan/engine/stored-conditions.txt");
    private static final long BOUNDARY = 10_000;

    /** Of 20,000 rows, only three have a time zone. */
    private static final String ZONES =
            "SELECT range, if(range IN (5, 6, 15000), 'UTC', ''), TIMESTAMPTZ '2027-01-05 01:00:00Z' FROM range(20000)";

    private static final String IS_AT_ONE = "TRY((\"hour\"(\"timezone\"(\"f4\", \"f5\")) = 1))";
    private static final String HAS_ZONE = "TRY(\"regexp_matches\"(\"f4\", '\\w|''\\) AND TRY\\('))";

    private static LoopbackNode node;
    private static DuckEngine engine;

    @BeforeAll
    static void start(@TempDir Path directory) {
        node = new LoopbackNode("n1", directory, Map.of());
        engine = new DuckEngine(node.context());
    }

    @AfterAll
    static void stop() {
        engine.close();
        node.close();
    }

    @Test
    void storedConditionsStillTakeTheRowsThatTheyTook() throws IOException {
        List<String> lines = Files.readAllLines(FROZEN).stream()
                .filter(line -> !line.startsWith("#"))
                .toList();

        assertThat(lines.subList(1, lines.size())).isNotEmpty().allSatisfy(line -> {
            String predicate = line.substring(line.indexOf("TRY("));
            assertThat(taken(lines.getFirst(), predicate) + " " + predicate).isEqualTo(line);
        });
    }

    @Test
    void aRowOnWhichAConditionFailsDoesNotMeetIt() {
        assertThat(taken(ZONES + " LIMIT 70", IS_AT_ONE)).isEqualTo("[5, 6]");
        assertThat(taken(ZONES + " LIMIT 70", "TRY((" + IS_AT_ONE + " OR TRY((\"f3\" = 9))))"))
                .isEqualTo("[5, 6, 9]");
    }

    @Test
    void rowsThatAnotherOperandOrAnEarlierConditionDecidesAreNotTriedOneByOne() {
        LongAdder statements = node.context().metrics().counter("engine_statements_total", "");
        long before = statements.sum();

        assertThat(taken(ZONES, "TRY((" + HAS_ZONE + " AND " + IS_AT_ONE + "))"))
                .isEqualTo("[5, 6]");
        assertThat(taken(ZONES, "TRY(CAST((" + IS_AT_ONE + " AND " + HAS_ZONE + ") AS BOOLEAN))"))
                .isEqualTo("[5, 6]");
        assertThat(taken(ZONES, "TRY((\"f4\" = ''))", IS_AT_ONE))
                .startsWith("[0, 1, 2, 3, 4, 5, 6, 7")
                .doesNotContain("15000");

        assertThat(statements.sum() - before).isBetween(6L, 40L);
    }

    @Test
    void aConditionThatNoLongerBindsFailsTheReadAndBringsNoRowBack() {
        assertThatThrownBy(() -> taken(ZONES, "TRY(\"gone_function\"(\"f3\"))")).hasMessageContaining("gone_function");
    }

    @Test
    void aReadsSqlHasOneLongConditionAtMost() {
        String lengthy = "TRY((\"f4\" = '" + "x".repeat(200_000) + "'))";

        assertThat(conditionsOf(List.of(lengthy, "TRY((\"f3\" = 1))")).areInline())
                .isTrue();
        assertThat(conditionsOf(Collections.nCopies(100, lengthy)).any()).hasSizeLessThan(210_000);
    }

    @Test
    void plainFormsFailOnNoRow() {
        Input rows = inputOf("""
                SELECT text, TRY_CAST(text AS BIGINT), TRY_CAST(text AS DOUBLE), TRY_CAST(text AS DECIMAL(38,2)), TRY(text::DATE),
                    TRY(text::TIMESTAMP), TRY(text::TIMESTAMPTZ), TRY_CAST(text AS BLOB), TRY(text::INTERVAL)
                FROM unnest(['', '0', '-1', '9223372036854775807', '-9223372036854775808', '1e308', 'nan', 'infinity', '-infinity', '\\',
                    '\\xFF', '5881580-07-10', '294247-01-10 04:00:54', '290309-12-22 (BC) 00:00:00', '2027-01-01 00:00:00 No/Where',
                    '178956970 years', '1 dow', '1 epoch', repeat('9', 36), NULL]) AS texts(text)""");
        List<String> forms = new ArrayList<>();
        for (String field : IntStream.rangeClosed(3, 11)
                .mapToObj(number -> "\"f" + number + "\"")
                .toList()) {
            words(
                            "abs trunc lower upper length from_hex year month day hour minute to_years to_months to_weeks to_days to_hours to_minutes to_seconds")
                    .forEach(function -> forms.add('"' + function + "\"(" + field + ")"));
            words("BOOLEAN TINYINT HUGEINT REAL DECIMAL(4,1) TEXT BLOB UUID DATE TIME TIMESTAMP TIMESTAMPTZ INTERVAL")
                    .forEach(type -> forms.add("CAST(" + field + " AS " + type + ")"));
            for (String other : List.of(field, "-1", "CAST('900 months' AS INTERVAL)", "\"f9\"")) {
                words("< + - * / // % || ~~ ~~*")
                        .forEach(operator -> forms.add("(" + field + " " + operator + " " + other + ")"));
            }
        }

        assertThat(forms).allMatch(form -> new ConditionText(form).isPlain());
        assertThat(forms.stream()
                        .map(form -> new EngineStatement(
                                "SELECT count(TRY(" + form + ")) FROM t", List.of(), Map.of("t", rows)))
                        .filter(StoredConditionsTest::binds))
                .hasSizeGreaterThan(200)
                .allSatisfy(statement -> assertThatCode(
                                () -> engine.run(statement, soon()).drain())
                        .as(statement.sql())
                        .doesNotThrowAnyException());
    }

    private static Stream<String> words(String text) {
        return Stream.of(text.split(" ", -1));
    }

    private static boolean binds(EngineStatement statement) {
        try {
            return !engine.describe(statement, soon()).columns().isEmpty();
        } catch (TidewaterException _) {
            return false;
        }
    }

    /** The first column of those rows of a SELECT that meet one of the predicates. */
    private static String taken(String select, String... predicates) {
        Input.Batches rows = inputOf(select);
        List<Column> columns = Results.carriersOf(rows.columns()).stream()
                .map(column -> new Column(column.fieldId() + 1, column.name(), column.type(), true))
                .toList();
        StoredConditions conditions = conditionsOf(List.of(predicates));
        Input tested = new ConditionTester(conditions, columns, engine, false, soon())
                .tested(() -> BatchStream.of(rows.columns(), rows.batches()));
        String sql = "SELECT f3 FROM t WHERE " + conditions.any() + " ORDER BY 1";
        List<ColumnBatch> found = engine.run(new EngineStatement(sql, List.of(), Map.of("t", tested)), soon())
                .drain();
        return Results.rowsOf(found).stream().map(List::getFirst).toList().toString();
    }

    private static StoredConditions conditionsOf(List<String> predicates) {
        return StoredConditions.of(predicates.stream()
                .map(predicate -> new Deletion(1, List.of(BOUNDARY), predicate, List.of(3, 4, 5, 6, 7), 0))
                .map(StoredConditions.Condition::ofText)
                .toList());
    }

    /** Its columns are the fields from 3 on, and the first is also the position. */
    private static Input.Batches inputOf(String select) {
        int count = 2
                + engine.describe(EngineStatement.of(select), soon()).columns().size();
        String names = String.join(
                ", ", IntStream.rangeClosed(1, count).mapToObj(Deletion::nameOf).toList());
        BatchStream rows = engine.run(
                EngineStatement.of(
                        "FROM (SELECT 0, TRY_CAST(#1 AS BIGINT), * FROM (" + select + ")) AS t(" + names + ")"),
                soon());
        return new Input.Batches(rows.columns(), rows.drain());
    }

    private static Deadline soon() {
        return Deadline.afterMillis(120_000);
    }
}
