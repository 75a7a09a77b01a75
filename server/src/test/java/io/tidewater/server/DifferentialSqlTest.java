package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.TidewaterClient;
import io.tidewater.core.TidewaterException;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.server.sql.Answer;
import io.tidewater.server.sql.GeneratedQuery;
import io.tidewater.server.sql.Namesakes;
import io.tidewater.server.sql.ParameterQueries;
import io.tidewater.server.sql.PlainDuck;
import io.tidewater.server.sql.QueryGenerator;
import io.tidewater.server.sql.SampleTables;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three nodes, with rows in both tiers, must answer as one plain DuckDB does. {@code -Dtidewater.queries=10000} runs
 * more queries, and {@code -Dtidewater.seed=N} starts at another one.
 */
class DifferentialSqlTest {
    private static final int DEFAULT_QUERIES = 300;
    private static final int QUERIES = Integer.getInteger("tidewater.queries", DEFAULT_QUERIES);
    private static final long FIRST_SEED = Long.getLong("tidewater.seed", 1);
    private static final int MAX_REPORTED = 20;
    private static final List<String> STRATEGIES = List.of(
            "partial aggregate",
            "broadcast join",
            "top-N",
            "filtered rows",
            "partial rows of view",
            "prunes by",
            "finishes without DuckDB",
            "rolls its rows up");

    private static InProcessCluster cluster;
    private static TidewaterClient client;
    private static PlainDuck plain;

    private int refusedByBoth;

    @BeforeAll
    static void load(@TempDir Path directory) throws IOException, SQLException {
        cluster = new InProcessCluster(
                directory,
                Map.of("seal.interval", "1h", "compaction.enabled", "false", "query.small_table_rows", "100"));
        client = cluster.client().build();
        plain = new PlainDuck();
        new SampleTables(client, plain, 1).load();
    }

    @AfterAll
    static void stop() throws SQLException {
        client.close();
        cluster.close();
        plain.close();
    }

    @Test
    void theRowsLieInBothTiersAndOnSeveralNodes() {
        assertThat(explain(GeneratedQuery.of("ANALYZE SELECT g, sum(2 * n) FROM facts GROUP BY g")))
                .containsPattern("hot tier: 250 rows.* [2-9] runs")
                .containsPattern("cold tier: \\d+ files, 750 rows.* [2-9] runs");
    }

    @Test
    void generatedQueriesGetThePlainAnswer() throws SQLException {
        List<String> failures = new ArrayList<>();
        Map<String, Integer> uses = new TreeMap<>();
        for (long seed = FIRST_SEED; seed < FIRST_SEED + QUERIES && failures.size() < MAX_REPORTED; seed++) {
            GeneratedQuery query = QueryGenerator.generate(seed);
            int refusedBefore = refusedByBoth;
            Optional<String> difference = difference(query, false);
            if (difference.isPresent()) {
                failures.add("-Dtidewater.seed=%d: %s%n  %s %s%n"
                        .formatted(seed, difference.get(), query.sql(), query.parameters()));
            } else if (refusedByBoth == refusedBefore && seed < FIRST_SEED + DEFAULT_QUERIES) {
                STRATEGIES.stream().filter(explain(query)::contains).forEach(used -> uses.merge(used, 1, Integer::sum));
            }
        }
        System.out.printf(
                "%d queries, of which both refused %d; the first %d used %s%n",
                QUERIES, refusedByBoth, DEFAULT_QUERIES, uses);
        assertThat(String.join("", failures)).isEmpty();
        if (QUERIES >= DEFAULT_QUERIES) {
            assertThat(uses).containsOnlyKeys(STRATEGIES);
            assertThat(refusedByBoth).isLessThan(QUERIES / 20);
        }
    }

    /** Each statement runs under several definitions of its tables, so whatever a node has kept of it is out of date. */
    @Test
    void clashingNamesAndParametersGetThePlainAnswerAcrossDefinitions() throws SQLException {
        List<String> failures = new ArrayList<>();
        int runs = 0;
        for (int round = 0; round < 2 && failures.size() < MAX_REPORTED; round++) {
            for (String sql : new Namesakes(FIRST_SEED + round).definitions()) {
                client.query(sql).close();
                plain.execute(sql.replaceFirst(" WITH \\(.*\\)$", ""));
            }
            for (long seed = FIRST_SEED; seed < FIRST_SEED + 2L * QUERIES && failures.size() < MAX_REPORTED; seed++) {
                for (GeneratedQuery query : new Namesakes(seed).queries()) {
                    // Most are invalid, and a few of those are enough.
                    if (seed % 20 != 0 && !plain.takes(query.plainSql())) {
                        break;
                    }
                    String where = "round %d, seed %d".formatted(round, seed);
                    difference(query, false)
                            .ifPresent(found -> failures.add(
                                    "%s: %s%n  %s %s%n".formatted(where, found, query.sql(), query.parameters())));
                    runs++;
                }
            }
        }
        System.out.printf("%d queries of clashing names, of which both refused %d%n", runs, refusedByBoth);
        assertThat(String.join("", failures)).isEmpty();
        assertThat(refusedByBoth).isLessThan(runs / 2);
    }

    /** Between the rounds, the columns swap their types under the same statements. */
    @Test
    void parametersOfEveryTypeMeanTheirValuesOnEveryInterface() throws SQLException {
        List<String> failures = new ArrayList<>();
        int runs = 0;
        try (Interfaces interfaces = new Interfaces(cluster, client)) {
            for (int round = 0; round < 2; round++) {
                for (String sql : ParameterQueries.definitions(FIRST_SEED + round)) {
                    client.query(sql).close();
                    plain.execute(sql.replaceFirst(" WITH \\(.*\\)$", ""));
                }
                for (long seed = FIRST_SEED;
                        seed < FIRST_SEED + QUERIES / 2 && failures.size() < MAX_REPORTED;
                        seed++, runs++) {
                    ParameterQueries.Drawn query = new ParameterQueries(seed).draw();
                    String where = "round %d, seed %d".formatted(round, seed);
                    difference(query, interfaces)
                            .ifPresent(found -> failures.add("%s: %s%n  %s %s by %s%n"
                                    .formatted(where, found, query.sql(), query.parameters(), query.way())));
                }
            }
        }
        System.out.printf("%d queries with parameters, of which both refused %d%n", runs, refusedByBoth);
        assertThat(String.join("", failures)).isEmpty();
        assertThat(refusedByBoth).isLessThan(runs / 5);
    }

    @Test
    void trickyQueriesGetThePlainAnswer() throws IOException, SQLException {
        List<String> failures = new ArrayList<>();
        try (InputStream in = getClass().getResourceAsStream("tricky-queries.sql")) {
            for (String sql : new String(in.readAllBytes(), UTF_8).lines().toList()) {
                if (!sql.isBlank() && !sql.startsWith("--")) {
                    plain.query(sql);
                    difference(GeneratedQuery.of(sql), true)
                            .ifPresent(found -> failures.add(found + "\n  " + sql + "\n"));
                }
            }
        }
        assertThat(String.join("", failures)).isEmpty();
    }

    /** Plain DuckDB gets the form that cannot fail, since it answers the other only if its scan happens to skip the rows. */
    @Test
    void aConversionFailsOnlyOnRowsThatReachIt() throws SQLException {
        for (String sql : List.of(
                "CREATE TABLE codes (id INTEGER, s TEXT)", "INSERT INTO codes VALUES (1, '10'), (2, '5x'), (3, '9')")) {
            client.query(sql).close();
            plain.execute(sql);
        }
        String digits = "(VALUES ('10'), ('9')) v(digits)";
        for (String sql : List.of(
                "FROM (SELECT s FROM codes JOIN " + digits + " ON digits = s) WHERE %s",
                "SELECT id FROM codes JOIN " + digits + " ON digits = s WHERE %s",
                "SELECT id FROM codes, " + digits + " WHERE %s AND digits = s",
                "SELECT id FROM codes WHERE %s AND s IN (FROM " + digits + ")",
                "SELECT id FROM codes WHERE %s AND EXISTS (FROM " + digits + " WHERE digits = s)")) {
            Answer expected = plain.query(sql.formatted("TRY_CAST(s AS INTEGER) = 10"));
            assertThat(expected.rows()).isNotEmpty();
            for (String condition : List.of("s = 10", "s IN (10, 11)", "s::INTEGER + 1 = 11")) {
                assertThat(Answer.of(client.query(sql.formatted(condition))).differenceFrom(expected, false))
                        .as(sql, condition)
                        .isEmpty();
            }
        }
        for (String condition : List.of("a.s = 10", "a.id = 'x'")) {
            assertThatThrownBy(() -> Answer.of(client.query("FROM codes a JOIN codes b USING (id) WHERE " + condition)))
                    .hasMessageContaining("Could not convert string");
        }
    }

    /** Within TRY, an equality is no join key, so DuckDB would compare all pairs. */
    @Test
    void onlyAConditionOnOneColumnOfItsOwnBlockIsDelayed() throws SQLException {
        for (String sql : List.of(
                "CREATE TABLE numerals (id INTEGER, s TEXT)", "INSERT INTO numerals VALUES (1, '1'), (2, '2')")) {
            client.query(sql).close();
            plain.execute(sql);
        }
        String joined = "FROM numerals a JOIN numerals b USING (id) WHERE ";
        assertThat(explain(GeneratedQuery.of(joined + "a.s = 1"))).containsIgnoringCase("TRY(");
        for (String sql : List.of(
                "SELECT a.id FROM numerals a, numerals b WHERE a.s::INTEGER = b.id",
                "SELECT b.id FROM (SELECT s::INTEGER AS s FROM numerals) a, numerals b WHERE a.s = b.id",
                "FROM numerals o WHERE EXISTS (" + joined + "a.id = o.s::INTEGER)",
                "FROM numerals o WHERE EXISTS (" + joined + "a.id = o.id AND o.s = 1)",
                "SELECT (SELECT max(id) FROM numerals) AS m " + joined + "a.s::INTEGER = m",
                "SELECT (SELECT max(s) FROM numerals) AS s FROM (SELECT id FROM numerals) WHERE s = 2",
                "SELECT id " + joined + "CASE WHEN a.s::INTEGER < 0 THEN error('negative') ELSE true END")) {
            assertThat(explain(GeneratedQuery.of(sql))).as(sql).doesNotContainIgnoringCase("TRY(");
            assertThat(plain.query(sql).rows()).as(sql).isNotEmpty();
            assertThat(difference(GeneratedQuery.of(sql), true)).as(sql).isEmpty();
        }
    }

    private Optional<String> difference(GeneratedQuery query, boolean compareNames) throws SQLException {
        plain.execute("SET search_path = '%s'".formatted(query.usesHiddenColumns() ? "positioned,main" : "main"));
        Answer expected = null;
        String refusal = "";
        try {
            expected = plain.query(query.plainSql());
        } catch (SQLException e) {
            refusal = e.getMessage();
        }
        try {
            Answer actual =
                    Answer.of(client.query(query.sql(), query.parameters().toArray()));
            if (expected == null) {
                return Optional.of("it should fail with " + refusal);
            }
            return compareNames && !actual.names().equals(expected.names())
                    ? Optional.of("names are %s, not %s".formatted(actual.names(), expected.names()))
                    : actual.differenceFrom(expected, query.ordered());
        } catch (TidewaterException e) {
            boolean rightly = expected == null && QueryErrors.isDueToSql(e);
            refusedByBoth += rightly ? 1 : 0;
            return rightly ? Optional.empty() : Optional.of(e.code() + ": " + e.getMessage());
        } finally {
            plain.execute("RESET search_path");
        }
    }

    /** A statement may be refused if DuckDB refuses it with literals, even if it would take it with the values that they spell. */
    private Optional<String> difference(ParameterQueries.Drawn query, Interfaces interfaces) {
        Optional<String> expected = plainValue(query.withValues());
        try {
            String actual = interfaces.valueOf(query.sql(), query.parameters(), query.way());
            String meant = expected.or(() -> plainValue(query.withLiterals())).orElse("a refusal");
            return actual.equals(meant) ? Optional.empty() : Optional.of("%s, not %s".formatted(actual, meant));
        } catch (TidewaterException | SQLException e) {
            boolean rightly = blamesTheStatement(e)
                    && (expected.isEmpty() || plainValue(query.withLiterals()).isEmpty());
            refusedByBoth += rightly ? 1 : 0;
            return rightly ? Optional.empty() : Optional.of(e.toString());
        }
    }

    /** PostgreSQL's classes 22 and 42 are for wrong values and wrong statements. */
    private static boolean blamesTheStatement(Exception refusal) {
        return refusal instanceof SQLException e
                ? String.valueOf(e.getSQLState()).matches("(22|42)...")
                : QueryErrors.isDueToSql(TidewaterException.from(refusal));
    }

    private static Optional<String> plainValue(String sql) {
        try {
            return Optional.of(String.valueOf(plain.query(sql).rows().getFirst().getFirst()));
        } catch (SQLException _) {
            return Optional.empty();
        }
    }

    private static String explain(GeneratedQuery query) {
        return Answer.of(client.query(
                        "EXPLAIN " + query.sql(), query.parameters().toArray()))
                .rows()
                .stream()
                .map(row -> row.getFirst().toString())
                .collect(Collectors.joining("\n"));
    }
}
