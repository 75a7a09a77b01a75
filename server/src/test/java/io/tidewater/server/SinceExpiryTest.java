package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Query;
import io.tidewater.client.QueryResult;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read with {@code since} fails if retention or an ERASE has taken rows that it owes, and only then. */
class SinceExpiryTest extends ClientFixture {
    private static final String COLUMNS = "id INTEGER, ts TIMESTAMP, wh INTEGER, note TEXT";
    private static final List<String> SUMS = List.of(
            "SELECT sum(wh)::INTEGER FROM r",
            "SELECT sum(wh)::INTEGER FROM daily",
            "SELECT sum(wh)::INTEGER FROM r WHERE matches(note, 'fuse')");
    private static final int EXPIRED_AGE = 40;

    private static LocalDate today;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        today = LocalDate.now(ZoneOffset.UTC);
        startCluster(directory, Map.of());
    }

    @BeforeEach
    void dropTable() {
        run("DROP TABLE IF EXISTS r PURGE");
    }

    /** The cut is as one from before a restore that has undone a change of retention. */
    @Test
    void aCutWithAFloorThatTheTableLacksIsLost() {
        create(false);
        insert(1, EXPIRED_AGE, 10);
        long floorMicros = today.minusDays(7).atStartOfDay().toEpochSecond(ZoneOffset.UTC) * 1_000_000;
        Token start = cut().mapCuts(cut -> cut.withFloors(Floors.of(floorMicros, cut.positions())));
        insert(2, 0, 5);

        for (String sum : SUMS) {
            Query query = Query.of(sum).since(start).changes();
            for (Query read : List.of(query, query.follow(Level.DURABLE), query.withoutExpired())) {
                assertThatThrownBy(() -> rows(read))
                        .isInstanceOfSatisfying(
                                TidewaterException.class,
                                e -> assertThat(e.code()).isEqualTo(ErrorCode.POSITION_LOST));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void newRowsThatRetentionTookAreNotLeftOutUnasked(boolean hasKey) {
        create(hasKey);
        Token start = cut();
        insert(1, EXPIRED_AGE, 10);
        insert(2, 0, 5);
        expire();

        for (String sum : SUMS) {
            Query query = Query.of(sum).since(start);
            query = hasKey ? query.changes() : query;
            for (Query read : List.of(query, query.follow(Level.DURABLE), query.at(cut()), query.withoutErased())) {
                assertExpired(read, "without_expired");
                assertThat(rows(read.withoutExpired())).isEqualTo("[[5]]");
            }
        }
        String recent = "SELECT wh FROM r WHERE ts >= '%s'".formatted(today.minusDays(5));
        assertThat(rows(Query.of(recent).since(start).changes())).isEqualTo("[[5]]");

        Map<String, Object> request = Map.of("sql", SUMS.getFirst(), "since", start.toString(), "changes", true);
        cluster.post(1, "/v1/sql", request).error(410, "CUT_EXPIRED");
        request = Map.of("sql", SUMS.getFirst(), "since", start.toString(), "changes", true, "without_expired", true);
        assertThat(cluster.post(1, "/v1/sql", request).ok().get("rows")).hasToString("[[5]]");
    }

    @Test
    void aFloorOverYoungRowsStopsNobodyThoughTheirLeadersHaveChanged() {
        create(false);
        insert(1, EXPIRED_AGE, 10);
        Token start = cut();
        for (int node = 0; node < 3; node++) {
            insert(2, 0, 1);
            insert(3, 0, 1);
            cluster.stop(node);
            cluster.start(node);
            cluster.awaitServing(node);
        }
        insert(4, 0, 1);
        expire();

        for (String sum : SUMS) {
            assertThat(rows(Query.of(sum).since(start))).isEqualTo("[[7]]");
            assertThat(rows(Query.of(sum).since(start).follow(Level.DURABLE))).isEqualTo("[[7]]");
        }
        assertThat(rows(Query.of("SELECT wh, _sign FROM daily").since(start).changes()))
                .isEqualTo("[[7, 1]]");
    }

    @Test
    void aPostgresSessionCanAskToGoWithoutExpiredRows() throws SQLException {
        create(false);
        Token start = cut();
        insert(1, EXPIRED_AGE, 10);
        insert(2, 0, 5);
        expire();

        try (Connection connection = DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:%d/tidewater?user=tidewater".formatted(cluster.port(0) + 2));
                Statement statement = connection.createStatement()) {
            statement.execute("SET tidewater.since = '%s'".formatted(start));
            assertThatThrownBy(() -> statement.execute("SELECT wh FROM r")).hasMessageContaining("without_expired");
            statement.execute("SET tidewater.without_expired = on");
            ResultSet rows = statement.executeQuery(SUMS.getFirst());
            assertThat(rows.next()).isTrue();
            assertThat(rows.getInt(1)).isEqualTo(5);
        }
    }

    @Test
    void anEarlierCutGivesTheRowsThatAreLeftIfAsked() {
        create(false);
        insert(1, EXPIRED_AGE, 10);
        insert(2, 0, 5);
        Token before = cut();
        insert(3, 0, 100);
        expire();

        for (String sum : SUMS) {
            assertExpired(Query.of(sum).at(before), "without_expired");
            assertThat(rows(Query.of(sum).at(before).withoutExpired())).isEqualTo("[[5]]");
        }
        run("ERASE FROM r WHERE id = 2");
        assertExpired(Query.of("FROM r").at(before).withoutExpired(), "without_erased");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void changesExpireOnlyIfRetentionTookADeletedRow(boolean hasKey) {
        create(hasKey);
        insert(1, EXPIRED_AGE, 10);
        insert(2, EXPIRED_AGE, 20);
        insert(3, 0, 5);
        Token first = cut();
        run("DELETE FROM r WHERE id = 1");
        Token second = cut();
        run("DELETE FROM r WHERE id = 3");
        expire();

        Query changes = Query.of("SELECT wh, _sign FROM r").changes();
        assertExpired(changes.since(first), "without_expired");
        assertThat(rows(changes.since(first).withoutExpired())).isEqualTo("[[5, -1]]");
        assertThat(rows(changes.since(second))).isEqualTo("[[5, -1]]");
    }

    @Test
    void aViewsChangesExpireIfRetentionHasShrunkAGroupThatTheyCouldTakeBack() {
        create(false);
        run("CREATE MATERIALIZED VIEW total AS SELECT sum(wh) AS wh FROM r");
        insert(1, EXPIRED_AGE, 10);
        insert(2, 0, 20);
        Token start = cut();
        expire();
        Query total = Query.of("SELECT wh, _sign FROM total ORDER BY _sign")
                .since(start)
                .changes();
        Query daily = Query.of("SELECT wh, _sign FROM daily ORDER BY _sign")
                .since(start)
                .changes();
        assertExpired(total, "without_expired");

        insert(3, 0, 5);
        assertExpired(total.follow(Level.REPLICATED), "without_expired");
        assertThat(rows(total.withoutExpired())).isEqualTo("[[20, -1], [25, 1]]");
        assertThat(rows(daily)).isEqualTo("[[20, -1], [25, 1]]");

        run("ALTER TABLE r RESET (retention)");
        insert(4, EXPIRED_AGE, 1);
        assertExpired(daily, "without_expired");
    }

    @Test
    void rowsThatComeTooOldDoNotStopAFollowerOfAViewByTime() {
        create(false);
        insert(1, EXPIRED_AGE, 10);
        expire();
        insert(2, EXPIRED_AGE, 20);
        Token start = cut();
        client.whenReached("durable", List.of(start)).join();
        InProcessCluster.eventually(
                () -> rows(Query.of("SELECT count(*) FROM r")).equals("[[0]]"));

        insert(3, EXPIRED_AGE + 1, 30);

        assertThat(rows(Query.of("SELECT wh, _sign FROM daily").since(start).changes()))
                .isEqualTo("[[30, 1]]");
    }

    @Test
    void anEraseExpiresChangesAndOnlyThoseNewRowsThatItTook() {
        create(false);
        insert(1, 0, 10);
        Token first = cut();
        insert(2, 0, 20);
        insert(3, 0, 30);
        Token second = cut();
        run("ERASE FROM r WHERE id = 2");
        Token third = cut();
        Query daily = Query.of("SELECT wh, _sign FROM daily ORDER BY _sign").changes();
        assertExpired(daily.since(second), "without_erased");
        assertExpired(Query.of("FROM r").since(second).changes(), "without_erased");

        insert(4, 0, 5);
        assertExpired(daily.since(second).follow(Level.REPLICATED).withoutExpired(), "without_erased");
        assertThat(rows(daily.since(second).withoutErased())).isEqualTo("[[40, -1], [45, 1]]");
        assertThat(rows(daily.since(third))).isEqualTo("[[40, -1], [45, 1]]");
        for (String sum : SUMS) {
            assertExpired(Query.of(sum).since(first), "without_erased");
            assertThat(rows(Query.of(sum).since(first).withoutErased())).isEqualTo("[[35]]");
            assertThat(rows(Query.of(sum).since(second))).isEqualTo("[[5]]");
        }
    }

    private static void create(boolean hasKey) {
        run(
                "CREATE TABLE r (%s%s partitions = 2, time = ts)"
                        .formatted(COLUMNS, hasKey ? ", PRIMARY KEY (id, ts)) WITH (version = wh," : ") WITH ("),
                "CREATE MATERIALIZED VIEW daily AS SELECT ts::DATE AS day, sum(wh) AS wh FROM r GROUP BY 1",
                "CREATE SEARCH INDEX notes ON r (note)");
    }

    private static void insert(int id, int ageDays, int wh) {
        run("INSERT INTO r VALUES (%s, '%s', %s, 'fuse')".formatted(id, today.minusDays(ageDays), wh));
    }

    /** The floor covers every position so far. */
    private static void expire() {
        client.whenReached("durable", List.of(cut())).join();
        run("ALTER TABLE r SET (retention = '30 days')");
        InProcessCluster.eventually(() -> !cut().cuts().getFirst().floors().isEmpty());
    }

    private static void assertExpired(Query query, String option) {
        assertThatThrownBy(() -> rows(query))
                .hasMessageContaining(option)
                .isInstanceOfSatisfying(
                        TidewaterException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.CUT_EXPIRED));
    }

    private static Token cut() {
        try (QueryResult result = client.query("SELECT count(*) FROM r")) {
            return result.cut();
        }
    }
}
