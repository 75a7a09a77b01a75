package io.tidewater.check.load;

import io.tidewater.check.client.HttpCalls;
import io.tidewater.check.client.Sql;
import io.tidewater.check.client.Sql.Answer;
import io.tidewater.check.client.Sql.Question;
import io.tidewater.check.history.Event.AgedRead;
import io.tidewater.check.history.Event.AgedWrite;
import io.tidewater.check.history.Event.Retention;
import io.tidewater.check.testbed.Pause;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Shortens a table's retention until old rows go, lengthens or resets it, and then writes old rows again. It reads the
 * table and its view throughout. After a statement that failed it goes on with a new table.
 */
final class Backfiller {
    private static final int SHORT_DAYS = 30;
    private static final int LONG_DAYS = 2_000;
    private static final List<Integer> AGES_IN_DAYS = List.of(100, 60, 1);
    private static final int ROUNDS_PER_TABLE = 6;
    private static final int READS = 10;
    private static final long READ_GAP_MILLIS = 400;

    private final CheckSession session;
    private final List<Sql> interfaces;
    private final SplittableRandom random;
    private int tables;
    private long nextNumber;

    Backfiller(CheckSession session, SplittableRandom random) {
        this.session = session;
        this.interfaces = session.newInterfaces();
        this.random = random;
    }

    /** The whole life of one table. */
    void step() {
        String table = "aged_" + tables++;
        boolean known = define(table, SHORT_DAYS, """
                        CREATE TABLE %s (n BIGINT, ts TIMESTAMPTZ)
                          WITH (partitions = 2, time = 'ts', key = 'n', retention = '%s days')""".formatted(table, SHORT_DAYS))
                && define(
                        table,
                        SHORT_DAYS,
                        "CREATE MATERIALIZED VIEW %1$s_view AS SELECT n, count(*) AS copies FROM %1$s GROUP BY 1"
                                .formatted(table));
        for (int round = 0; known && round < ROUNDS_PER_TABLE; round++) {
            AGES_IN_DAYS.forEach(age -> write(table, age));
            for (int read = 0; read < READS; read++) {
                read(table);
                Pause.millis(random.nextLong(2 * READ_GAP_MILLIS));
            }
            int days = round % 2 == 1 ? SHORT_DAYS : random.nextBoolean() ? LONG_DAYS : Retention.FOR_EVER;
            String change = days == Retention.FOR_EVER ? "RESET (retention)" : "SET (retention = '" + days + " days')";
            known = define(table, days, "ALTER TABLE " + table + " " + change);
        }
        session.abandoned.add(table);
    }

    private boolean define(String table, int days, String sql) {
        return session.define(random, sql, call -> new Retention(call, table, days))
                .call()
                .succeeded();
    }

    private void write(String table, int ageDays) {
        long number = nextNumber++;
        String path = "/v1/tables/%s/rows?level=durable&timeout_ms=%s".formatted(table, Sql.TIMEOUT_MILLIS);
        String csv = "n,ts\n%s,%s\n".formatted(number, Instant.now().minus(Duration.ofDays(ageDays)));
        session.history.recordInAnyEra(() -> new AgedWrite(
                session.http
                        .post(
                                session.anyNode(random),
                                path,
                                "text/csv",
                                csv,
                                Sql.TIMEOUT_MILLIS + HttpCalls.SLACK_MILLIS)
                        .call(),
                table,
                number,
                ageDays));
    }

    private void read(String table) {
        boolean ofView = random.nextBoolean();
        Long only = random.nextBoolean() ? null : nextNumber - 1 - random.nextInt(2 * AGES_IN_DAYS.size());
        String sql = ofView ? "SELECT n, copies FROM " + table + "_view" : "SELECT n FROM " + table;
        Question question =
                only == null ? Question.of(sql) : new Question(sql + " WHERE n = $1", List.of(only), null, null, false);
        session.history.recordInAnyEra(() -> {
            Answer answer = CheckSession.any(interfaces, random).ask(session.anyNode(random), question);
            List<Long> numbers = answer.rows()
                    .valueStream()
                    .flatMap(row ->
                            Collections.nCopies(row.path(1).asInt(1), row.get(0).asLong()).stream())
                    .toList();
            return new AgedRead(answer.call(), table, ofView, only, numbers);
        });
    }
}
