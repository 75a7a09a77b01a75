package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.Query;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Token;
import io.tidewater.server.sql.Answer;
import io.tidewater.server.sql.RandomConditions;
import io.tidewater.server.sql.RandomConditions.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A DELETE or an ERASE takes the rows that a SELECT with its condition gives, and no later one. For a longer run, set
 * {@code -Dtidewater.seed} and {@code -Dtidewater.queries}, up to 100.
 */
@ParameterizedClass(name = "at level {0}")
@ValueSource(ints = {5, 6})
class RandomDeletesTest {
    private static final long SEED = Long.getLong("tidewater.seed", 1);
    private static final int ROUNDS = Integer.getInteger("tidewater.queries", 8);

    private static InProcessCluster cluster;
    private static TidewaterClient client;
    private static Connection postgres;

    @Parameter
    int level;

    @BeforeParameterizedClassInvocation
    static void start(int level, @TempDir Path directory) throws IOException, SQLException {
        cluster = new InProcessCluster(
                directory,
                Map.of(
                        "cluster.initial_level",
                        Integer.toString(level),
                        "gc.grace",
                        "300ms",
                        "hot.max_bytes",
                        "64MiB"));
        client = cluster.client().build();
        postgres = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + (cluster.port(0) + 2) + "/tidewater?user=tidewater");
        client.query("CREATE TABLE other (id BIGINT, " + RandomConditions.COLUMNS + ") WITH (partitions = 1)");
        client.query("CREATE VIEW other_view AS FROM other WHERE id > 1");
        inDuckDb("INSERT INTO other ", new RandomConditions(SEED).values(0, 6, false));
    }

    @AfterParameterizedClassInvocation
    static void stop() throws SQLException {
        postgres.close();
        client.close();
        cluster.close();
    }

    @ParameterizedTest(name = "{0}, with a key: {1}, in PostgreSQL''s dialect: {2}")
    @CsvSource({
        "DELETE, false, false",
        "DELETE, true, false",
        "DELETE, true, true",
        "ERASE, false, false",
        "ERASE, false, true"
    })
    void itTakesJustWhatItsSelectGives(String verb, boolean hasKey, boolean isPostgres) throws SQLException {
        String table = verb + "_" + hasKey + "_" + isPostgres;
        RandomConditions random = new RandomConditions(SEED * 31 + table.hashCode());
        client.query("CREATE TABLE " + table + " (id BIGINT" + (hasKey ? " PRIMARY KEY, " : ", ")
                + RandomConditions.COLUMNS + ") WITH (key = 'id', partitions = " + (hasKey ? 1 : 2) + ")");
        Set<Long> live = new TreeSet<>();
        insert(table, random, 0, 10, live);

        for (int round = 1; round <= ROUNDS; round++) {
            Sql condition = random.condition(isPostgres);
            String from = " FROM " + table + " WHERE ";
            try {
                List<Long> matching = run(isPostgres, "SELECT id" + from, condition);
                assertThat(run(isPostgres, verb + from, condition)).containsExactly((long) matching.size());
                matching.forEach(live::remove);
                assertLive(table, live);

                insert(table, random, 10 * round, 6, live);
                insert(table, random, -round, 1, live);
                assertLive(table, live);
            } catch (SQLException | RuntimeException | AssertionError e) {
                throw new AssertionError("With -Dtidewater.seed=" + SEED + ", in round " + round + ": " + condition, e);
            }
            // It must not fail the next SELECT.
            client.query(verb + from + "id < 0");
            live.remove((long) -round);
        }

        if (verb.equals("ERASE")) {
            String token = cluster.sql(0, "ERASE FROM " + table + " WHERE id < 0")
                    .get("token")
                    .asText();
            client.whenReached("erased", List.of(Token.parse(token))).join();
        }
        assertLive(table, live);
    }

    /** Rows with negative IDs are awkward. */
    private static void insert(String table, RandomConditions random, int firstId, int count, Set<Long> live) {
        inDuckDb("INSERT INTO " + table + " ", random.values(firstId, count, firstId < 0));
        LongStream.range(firstId, firstId + count).forEach(live::add);
    }

    /** A scan goes by the lists of dead rows, while changes run the conditions again. */
    private static void assertLive(String table, Set<Long> live) {
        Query all = Query.of("SELECT id FROM " + table);
        assertThat(numbers(all)).containsExactlyInAnyOrderElementsOf(live);
        assertThat(numbers(Query.of("SELECT id * _sign FROM " + table).changes()))
                .containsExactlyInAnyOrderElementsOf(live);
    }

    /** The first column, or else the count of rows. */
    private static List<Long> run(boolean isPostgres, String start, Sql rest) throws SQLException {
        if (!isPostgres) {
            return inDuckDb(start, rest);
        }
        try (PreparedStatement statement = postgres.prepareStatement(start + rest.text())) {
            for (int index = 0; index < rest.parameters().size(); index++) {
                statement.setObject(index + 1, rest.parameters().get(index));
            }
            if (!statement.execute()) {
                return List.of(statement.getLargeUpdateCount());
            }
            List<Long> values = new ArrayList<>();
            for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
                values.add(rows.getLong(1));
            }
            return values;
        }
    }

    private static List<Long> inDuckDb(String start, Sql rest) {
        AtomicInteger number = new AtomicInteger();
        String numbered = Pattern.compile("\\?").matcher(rest.text()).replaceAll(_ -> "\\$" + number.incrementAndGet());
        return numbers(Query.of(start + numbered, rest.parameters().toArray()));
    }

    private static List<Long> numbers(Query query) {
        return Answer.of(client.query(query)).rows().stream()
                .map(row -> Long.valueOf(row.getFirst().toString()))
                .toList();
    }
}
