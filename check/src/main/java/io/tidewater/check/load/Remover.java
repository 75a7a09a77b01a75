package io.tidewater.check.load;

import io.tidewater.check.client.HttpCalls;
import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event.Exchange;
import io.tidewater.check.history.Event.Removal;
import io.tidewater.check.history.Event.Rewrite;
import io.tidewater.check.history.Event.Step;
import io.tidewater.check.history.Event.TrialWrite;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Deletes and erases by awkward conditions, and then writes rows on which the first of them would fail. Some rows come as edits, and some are rewritten. */
final class Remover {
    private static final int ROUNDS = 4;
    private static final int BATCHES = 3;
    private static final int ROWS = 6;
    private static final int ERASE_ONE_IN = 3;

    /** Each UPDATE or REPLACE WHERE raises its rows' form. */
    private static final String ROWS_OF = "SELECT concat(id, '.' || form) FROM ";

    /** For the first round, which has no odd values. */
    private static final List<String> FRAGILE = List.of(
            "hour(ts AT TIME ZONE zone) IN (0, 1, 20, 21, 22, 23)",
            "code::INTEGER IN [1, 20, 30, 40, 50, 60, 70]",
            "list_contains([7, 20, 30], code::INTEGER)");

    private static final List<String> AWKWARD = List.of(
            "TRY(code::INTEGER = 7 OR wh < 0)",
            "name NOT IN ARRAY(SELECT name FROM $T WHERE name LIKE 'Mill%')",
            "name NOT IN (SELECT name COLLATE NOCASE FROM $T WHERE name = 'north')",
            "wh // coalesce((SELECT max(wh::DOUBLE) FROM $T WHERE id < 0), 2) = 1",
            "CASE WHEN zone <> 'nowhere' THEN hour(ts AT TIME ZONE zone) < 12 END",
            "NOT (wh > 0 AND name <> 'North')",
            "ts::DATE = '2027-01-02' OR wh IS NULL",
            "wh > (SELECT avg(wh) FROM $T)");

    private final CheckSession session;
    private final SplittableRandom random;
    private int tables;
    private int conditions;
    private int nextId;
    private int edits;

    Remover(CheckSession session, SplittableRandom random) {
        this.session = session;
        this.random = random;
    }

    void step() {
        Trial.play(session, random, "thinned", tables++, this::play);
    }

    private void play(Trial trial) {
        boolean keyed = trial.inTurn(List.of(false, true));
        trial.define(
                "CREATE TABLE $T (id INT, version INT, ts TIMESTAMPTZ, zone TEXT, code TEXT, name TEXT, wh INT, form INT"
                        + (keyed ? ", PRIMARY KEY (id, ts)) WITH (version = 'version', " : ") WITH (")
                        + "partitions = 4, key = 'id', time = 'ts')");
        for (int round = 0; round < ROUNDS; round++) {
            for (int batch = 0; batch < BATCHES; batch++) {
                write(trial, round > 0);
            }
            if (session.hasEdits(random)) {
                insertAsEdit(trial);
                rewrite(trial, keyed && random.nextBoolean());
            }
            // A table that a fragile condition has spoilt would hide what the others do.
            String condition = round == 0 && random.nextBoolean()
                    ? trial.inTurn(FRAGILE)
                    : AWKWARD.get(conditions++ % AWKWARD.size());
            remove(trial, !keyed && random.nextInt(ERASE_ONE_IN) == 0, trial.named(condition));
            trial.readEverywhere(ROWS_OF + "$T");
        }
    }

    private void write(Trial trial, boolean odd) {
        List<String> ids = IntStream.range(nextId, nextId + ROWS)
                .mapToObj(Integer::toString)
                .toList();
        nextId += ROWS;
        String csv = ids.stream()
                .map(id -> "%s,1,2027-01-0%sT0%s:00:00Z,%s,%s,%s,%s\n"
                        .formatted(
                                id,
                                random.nextInt(1, 5),
                                random.nextInt(6),
                                any("UTC", "Asia/Tokyo", odd ? "nowhere" : "UTC"),
                                any("1", "7", odd ? "n/a" : "2"),
                                any("north", "North", "\"Mill\tLane\"", "\"Mill\nLane\"", "O'Hara", ""),
                                any("-1", "2", "3", "5", "")))
                .collect(Collectors.joining("", "id,version,ts,zone,code,name,wh\n", ""));
        trial.write(AckLevel.REPLICATED, csv, call -> new TrialWrite(call, trial.table, ids, false));
    }

    private void insertAsEdit(Trial trial) {
        List<String> ids = IntStream.range(nextId, nextId + ROWS)
                .mapToObj(Integer::toString)
                .toList();
        String sql =
                "INSERT INTO %s SELECT range, 1, '2027-01-0%s 03:00:00Z', 'UTC', '7', 'north', range %% 5, NULL FROM range(%s, %s)"
                        .formatted(trial.table, random.nextInt(1, 5), nextId, nextId + ROWS);
        nextId += ROWS;
        sendTwice(trial, sql, reply -> new TrialWrite(reply.call(), trial.table, ids, false));
    }

    /** Some rows get their next form, by an UPDATE, or by a REPLACE WHERE that leaves some others out. */
    private void rewrite(Trial trial, boolean updates) {
        String next = "coalesce(form, 0) + 1";
        String condition = "id %% 3 = %s".formatted(random.nextInt(3));
        String kept = updates ? condition : condition + " AND id % 4 > 0";
        List<String> old = Trial.linesOf(trial.ask(ROWS_OF + "$T WHERE " + condition));
        List<String> rows = Trial.linesOf(trial.ask("SELECT id || '.' || (%s) FROM $T WHERE %s".formatted(next, kept)));
        String sql = trial.named(
                updates
                        ? "UPDATE $T SET form = %s WHERE %s".formatted(next, condition)
                        : "INSERT INTO $T REPLACE WHERE %s SELECT * REPLACE (%s AS form) FROM $T WHERE %s"
                                .formatted(condition, next, kept));
        sendTwice(
                trial,
                sql,
                reply -> new Rewrite(
                        reply.call(),
                        trial.table,
                        sql,
                        old,
                        rows,
                        reply.body().path("rows").asLong()));
    }

    /** It must take effect once. */
    private void sendTwice(Trial trial, String sql, Function<HttpCalls.Reply, Exchange> event) {
        Map<String, Object> body = Map.of("producer", "edit" + edits++, "sequence", 0, "sql", sql);
        boolean isKnown = false;
        for (int attempt = 0; attempt < 2; attempt++) {
            Call call = session.administer(
                            random,
                            "/v1/sql",
                            body,
                            reply -> trial.isRestored() ? new Step(reply.call(), sql) : event.apply(reply))
                    .call();
            isKnown |= call.succeeded() || call.failedWith("INVALID_REQUEST");
        }
        Trial.require(isKnown);
    }

    private String any(String... values) {
        return CheckSession.any(List.of(values), random);
    }

    private void remove(Trial trial, boolean erases, String condition) {
        String rows = " FROM " + trial.table + " WHERE " + condition;
        List<String> selected = Trial.linesOf(trial.ask(ROWS_OF + trial.table + " WHERE " + condition));
        Call call = session.administer(
                        random,
                        "/v1/sql",
                        Map.of("sql", (erases ? "ERASE" : "DELETE") + rows),
                        // A restore since the SELECT may have taken some of its rows.
                        reply -> trial.isRestored()
                                ? new Step(reply.call(), condition)
                                : new Removal(
                                        reply.call(),
                                        trial.table,
                                        erases,
                                        condition,
                                        selected,
                                        reply.body().path("rows").asLong()))
                .call();
        Trial.require(call.succeeded() || call.failedWith("INVALID_SQL"));
    }
}
