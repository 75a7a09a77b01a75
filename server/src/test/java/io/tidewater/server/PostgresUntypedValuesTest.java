package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Strings and untyped parameters have the types that PostgreSQL gives them. */
class PostgresUntypedValuesTest extends PostgresFixture {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\b[XTYK]\\b");

    /** With {@code -Dpostgres.url=jdbc:postgresql://...}, this checks the recorded answers against that server instead. */
    @Test
    void eachFormGivesPostgresAnswer() throws SQLException, IOException {
        String url = System.getProperty("postgres.url");
        try (Connection asked = url == null ? open(0, "") : DriverManager.getConnection(url)) {
            createSamples(asked);
            List<List<String>> lines = recorded();
            List<List<String>> values = lines.stream()
                    .filter(line -> line.getFirst().equals("value"))
                    .toList();
            List<String> differences = new ArrayList<>();
            int compared = 0;
            for (List<String> line : lines.subList(values.size(), lines.size())) {
                List<String> answers = List.of(line.getLast().split(" ", -1));
                assertThat(answers).hasSameSizeAs(values);
                for (int index = 0; index < values.size(); index++) {
                    List<String> value = values.get(index);
                    String condition = PLACEHOLDER
                            .matcher(line.getFirst())
                            .replaceAll(name -> Matcher.quoteReplacement(value.get(1 + "XTYK".indexOf(name.group()))));
                    List<String> expected = List.of(answers.get(index).split("/", -1));
                    for (boolean isParameter : List.of(false, true)) {
                        String wanted = isParameter ? expected.getLast() : expected.getFirst();
                        String found =
                                wanted.equals("-") ? wanted : answer(asked, condition, value.getLast(), isParameter);
                        compared += wanted.equals("-") ? 0 : 1;
                        if (!found.equals(wanted)) {
                            differences.add("%s with the %s %s: %s, not %s"
                                    .formatted(
                                            condition,
                                            isParameter ? "parameter" : "string",
                                            value.getLast(),
                                            found,
                                            wanted));
                        }
                    }
                }
            }
            assertThat(differences).isEmpty();
            assertThat(compared).isEqualTo(680);
        }
    }

    /** asyncpg encodes a value by the type that it is told. */
    @Test
    void aParameterIsDescribedByItsFirstUse() throws SQLException {
        createSamples(connection);
        try (PreparedStatement select = connection.prepareStatement(
                "FROM samples WHERE (ts, n, u) > (?, ?, ?) AND day BETWEEN ? AND now() AND tz > $1 AND EXISTS (SELECT i INTERSECT SELECT ?)")) {
            ParameterMetaData types = select.getParameterMetaData();
            List<String> names = new ArrayList<>();
            for (int number = 1; number <= types.getParameterCount(); number++) {
                names.add(types.getParameterTypeName(number));
            }
            assertThat(names).containsExactly("timestamp", "numeric", "uuid", "date", "int4");
        }
    }

    @Test
    void whatPostgresWouldRefuseKeepsItsText() throws SQLException {
        createSamples(connection);
        assertThat(run("SELECT i FROM samples WHERE i = 7 UNION SELECT 'Total' ORDER BY 1"))
                .containsExactly("7", "Total");
        assertThat(run("SELECT x || 'a' FROM samples, (SELECT '007' AS x) WHERE x = i"))
                .containsExactly("007a");
        assertThat(run("SELECT list_transform(['007'], lambda x: if(x = i, x || 'a', ''))[1] FROM samples WHERE i = 7"))
                .containsExactly("007a");
        assertThat(answer(connection, "(s, i) = (@, @)", "09", true)).isEqualTo("9");
        assertThat(answer(connection, "@ = '' OR ts = @", "2027-07-05 10:00:00+02", true))
                .isEqualTo("22");
    }

    @Test
    void aParameterThatIsComparedWithADateKeepsItsTimeOfDayOnlyInDuckDbsDialect() throws SQLException {
        createSamples(connection);
        // PostgreSQL refuses this, since the subquery gives text.
        assertThat(answer(connection, "day = (SELECT @)", "2027-07-05 10:00:00+02", true))
                .isEqualTo("0");
        for (String condition : List.of("day = @", "(day, 1) = (@, 1)")) {
            run("RESET tidewater.dialect");
            assertThat(answer(connection, condition, "2027-07-05 10:00:00+02", true))
                    .isEqualTo(answer(connection, "day = @", "2027-07-05", true))
                    .isNotEqualTo("0");
            run("SET tidewater.dialect = 'duckdb'");
            assertThat(answer(connection, condition, "2027-07-05 10:00:00+02", true))
                    .isEqualTo("0");
        }
    }

    @Test
    void aStringThatMeetsTimesWithAZoneAndWithoutMustBeCast() throws SQLException {
        createSamples(connection);
        assertThat(stateOf(() -> run("FROM samples WHERE '2027-07-05 10:00:00+02' BETWEEN ts AND tz")))
                .isEqualTo("42601");
    }

    @Test
    void theTypesAreFoundAgainOnceATableHasChanged() throws SQLException {
        for (String type : List.of("INTEGER", "TEXT", "INTEGER")) {
            run("DROP TABLE IF EXISTS codes");
            run("CREATE TABLE codes (code %s)".formatted(type));
            run("INSERT INTO codes VALUES ('07')");
            assertThat(run("SELECT count(*) FROM codes WHERE (code, 1) = ('07', 1)"))
                    .containsExactly("1");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT t::date, t::timestamp FROM (VALUES (@)) v(t)                        | 2027-07-05,2027-07-05 10:30:00
            WITH p AS (SELECT @ AS t) SELECT t::time, t::date FROM p                   | 10:30:00,2027-07-05
            WITH p AS (SELECT @ AS t) SELECT t::timestamp, t::timestamptz FROM p       | 2027-07-05 10:30:00,2027-07-05 08:30:00+00
            SELECT t::date, t FROM (VALUES (@)) v(t)                                   | 2027-07-05,2027-07-05 10:30:00+02
            SELECT t::date, t FROM (SELECT trim(@) AS t) q                             | 2027-07-05,2027-07-05 10:30:00+02
            SELECT count(t::date) FROM (SELECT @ AS t EXCEPT SELECT '2027-07-05') q    | 1
            """)
    void whatIsTextBeforeItIsCastLosesNothing(String sql, String row) throws SQLException {
        String text = "2027-07-05 10:30:00+02";
        assertThat(run(sql.replace("@", "'" + text + "'"))).containsExactly(row.replace(',', '|'));
        for (int type : List.of(Types.OTHER, Types.VARCHAR)) {
            try (PreparedStatement select = connection.prepareStatement(sql.replace("@", "?"))) {
                select.setObject(1, text, type);
                assertThat(rows(select.executeQuery())).containsExactly(row.replace(',', '|'));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"VALUES (?, $1, $1)", "SELECT ?, $1, $1", "SELECT date(?), $1, $1", "VALUES ((?), ($1), ($1))"})
    void eachColumnThatAParameterIsStoredInGetsAllOfIt(String source) throws SQLException {
        run("DROP TABLE IF EXISTS stored");
        run("CREATE TABLE stored (day DATE, ts TIMESTAMP, tz TIMESTAMPTZ)");
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO stored " + source)) {
            insert.setObject(1, "2027-07-05 10:30:00+02", Types.OTHER);
            insert.executeUpdate();
        }
        assertThat(run("FROM stored")).containsExactly("2027-07-05|2027-07-05 10:30:00|2027-07-05 08:30:00+00");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO samples (ts, day) VALUES (?, $1::date)",
                "FROM samples WHERE s LIKE ? OR id = $1::int",
                "SELECT x::int FROM (VALUES (?)) v(x)",
                "SELECT coalesce(?, '5')::int"
            })
    void aParameterIsNotDescribedByACastOfItsText(String sql) throws SQLException {
        createSamples(connection);
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            assertThat(statement.getParameterMetaData().getParameterTypeName(1)).isEqualTo("text");
        }
    }

    @Test
    void aWordCountsInAStringThatIsTextBeforeItIsCast() throws SQLException {
        assertThat(run("SELECT nullif('02:00 PM', '')::time, coalesce('03:00 PM', s)::time FROM (SELECT 'a' AS s)"))
                .containsExactly("14:00:00|15:00:00");
    }

    @Test
    void anEarlierCutsColumnsGiveTheTypes() throws SQLException {
        run("CREATE TABLE replaced (id INTEGER, code TEXT)");
        run("INSERT INTO replaced VALUES (1, '007')");
        String select = "SELECT id FROM replaced WHERE (code, id) = ('007', 1)";
        assertThat(run(select)).containsExactly("1");
        String cut = run("SHOW tidewater.cut").getFirst();
        run("ALTER TABLE replaced DROP COLUMN code");
        run("ALTER TABLE replaced ADD COLUMN code INTEGER");
        assertThat(run(select)).isEmpty();
        try (Connection earlier = open(0, "")) {
            run(earlier, "SET tidewater.at = '%s'".formatted(cut));
            assertThat(run(earlier, select)).containsExactly("1");
        }
    }

    @Test
    void anInsertsValuesMayHoldSubqueriesAndVolatileCalls() throws SQLException {
        run("CREATE TABLE counted (id INTEGER, n INTEGER)");
        run("INSERT INTO counted VALUES (1, 1)");
        run("INSERT INTO counted VALUES ((SELECT max(id) + 1 FROM counted), (SELECT 'null'::json)),"
                + " (3, to_json(floor(random())::int))");
        assertThat(run("SELECT id, coalesce(n, -1) FROM counted ORDER BY id")).containsExactly("1|1", "2|-1", "3|0");
    }

    @Test
    void anInvalidTimeDoesNotSpoilTheNext() throws SQLException {
        try (PreparedStatement select = connection.prepareStatement("SELECT date_trunc('hour', ?)")) {
            select.setObject(1, "2027-13-45 10:30:00", Types.OTHER);
            assertThat(stateOf(select::executeQuery)).isNotEmpty();
            select.setObject(1, "2027-07-05 10:30:00+00", Types.OTHER);
            assertThat(rows(select.executeQuery()).getFirst()).startsWith("2027-07-05 10:00:00");
        }
    }

    @Test
    void anAlternativeToADateIsADate() throws SQLException {
        createSamples(connection);
        try (PreparedStatement select = connection.prepareStatement(
                "SELECT coalesce(?, day), greatest(day, $1), $1 - day FROM samples WHERE id = 0")) {
            select.setObject(1, "2027-07-05 10:30:00+02", Types.OTHER);
            assertThat(rows(select.executeQuery())).containsExactly("2027-07-05|2027-07-05|1");
        }
    }

    /** A describing gives up after 30 s. JDBC's own timeout sends a cancel. */
    @ParameterizedTest
    @CsvSource({"1s, 0", "0, 2"})
    void aTimeoutOrACancelEndsTheWaitForTypes(String timeout, int cancelSeconds) throws Exception {
        createSamples(connection);
        run("SELECT median(tz) FROM samples");
        run("SET statement_timeout = '%s'".formatted(timeout));
        ProcessHandle engine = sqlProcessOfFirstNode();
        signal("STOP", engine);
        try (Statement select = connection.createStatement()) {
            select.setQueryTimeout(cancelSeconds);
            Deadline patience = Deadline.afterMillis(20_000);
            String state = stateOf(() -> select.execute("FROM samples WHERE tz > '2027-07-05 10:00:00+02'"));
            assertThat(patience.hasPassed()).isFalse();
            assertThat(state).isEqualTo("57014");
        } finally {
            signal("CONT", engine);
        }
    }

    private static void signal(String name, ProcessHandle process) throws IOException, InterruptedException {
        Process kill = new ProcessBuilder("sh", "-c", "kill -%s %d".formatted(name, process.pid())).start();
        assertThat(kill.waitFor()).isZero();
    }

    /** The sum of the IDs of the rows that meet the condition. */
    private static String answer(Connection asked, String condition, String value, boolean isParameter) {
        String sql = "SELECT coalesce(sum(id), 0) FROM samples r WHERE ";
        // pgJDBC sends its first question mark as $1, so the statement can use that again.
        try (PreparedStatement select = asked.prepareStatement(sql
                + (isParameter
                        ? condition.replaceFirst("@", "?").replace("@", "$1")
                        : condition.replace("@", "'" + value + "'")))) {
            if (isParameter) {
                select.setObject(1, value, Types.OTHER);
            }
            return rows(select.executeQuery()).getFirst();
        } catch (SQLException e) {
            return e.toString();
        }
    }

    private static void createSamples(Connection asked) throws SQLException {
        run(asked, "SET TIME ZONE 'UTC'");
        run(asked, "DROP TABLE IF EXISTS samples");
        run(
                asked,
                "CREATE TABLE samples (id bigint, ts timestamp, tz timestamptz, day date, b bytea, s text, n decimal(12,2),"
                        + " f float8, i integer, u uuid, o boolean)");
        run(
                asked,
                IntStream.range(0, 48)
                        .mapToObj(id ->
                                ("(%1$d, '%2$s:00', '%2$s:00Z', '%2$tF', '\\x01%1$02x', '%1$02d', %1$d.25, %1$d / 2.0, %1$d,"
                                                + " '0000000a-0000-0000-0000-0000000000%1$02x', %1$d %% 3 = 0)")
                                        .formatted(
                                                id,
                                                LocalDateTime.parse("2027-07-04T12:00")
                                                        .plusHours(id)))
                        .collect(Collectors.joining(", ", "INSERT INTO samples VALUES ", "")));
    }

    private static List<List<String>> recorded() throws IOException {
        try (InputStream in =
                Objects.requireNonNull(PostgresUntypedValuesTest.class.getResourceAsStream("untyped-values.txt"))) {
            return new String(in.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                    .map(line ->
                            Stream.of(line.split(";", -1)).map(String::strip).toList())
                    .toList();
        }
    }
}
