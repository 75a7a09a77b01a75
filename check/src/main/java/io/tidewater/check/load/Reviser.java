package io.tidewater.check.load;

import io.tidewater.check.client.Native;
import io.tidewater.check.client.Sql;
import io.tidewater.check.client.Sql.Answer;
import io.tidewater.check.client.Sql.Question;
import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event.FadingRead;
import io.tidewater.check.history.Event.Step;
import io.tidewater.check.history.Event.TrialWrite;
import io.tidewater.check.history.Event.ViewChanges;
import io.tidewater.check.testbed.Pause;
import io.tidewater.client.Producer;
import io.tidewater.client.ProducerOptions;
import io.tidewater.core.TidewaterException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;

/** Changes what stands under a view, a retention and a Java producer, each in turn and on a new table. */
final class Reviser {
    private static final int CORRECTIONS = 5;
    private static final int KEYS = 8;
    private static final int FADING_READS = 20;
    private static final long READ_GAP_MILLIS = 400;

    private static final List<String> VIEWS = List.of(
            "sum(wh) AS wh FROM $T GROUP BY 1 HAVING sum(wh) > 500",
            "max(wh) AS wh FROM $T GROUP BY 1 HAVING count(*) >= 2",
            "sum(DISTINCT wh) AS wh FROM $T GROUP BY 1");

    private static final List<List<String>> ALTERATIONS = List.of(
            List.of("RENAME COLUMN a TO c", "ADD COLUMN a BIGINT"),
            List.of("RENAME COLUMN a TO c", "RENAME COLUMN b TO a", "RENAME COLUMN c TO b"),
            List.of("DROP COLUMN a", "ADD COLUMN a BIGINT"),
            List.of("ADD COLUMN c BIGINT"));

    private final CheckSession session;
    private final SplittableRandom random;
    private int steps;

    Reviser(CheckSession session, SplittableRandom random) {
        this.session = session;
        this.random = random;
    }

    void step() {
        int turn = steps / 3;
        switch (steps++ % 3) {
            case 0 -> Trial.play(session, random, "summed", turn, this::followView);
            case 1 -> Trial.play(session, random, "altered", turn, this::writeByOldColumns);
            default -> Trial.play(session, random, "fading", turn, Reviser::expireWinners);
        }
    }

    private void followView(Trial trial) {
        String select = "SELECT feeder, " + trial.inTurn(VIEWS);
        trial.define(
                "CREATE TABLE $T (id INT PRIMARY KEY, version INT, feeder INT, wh INT) WITH (partitions = 2, version = 'version')");
        trial.define("CREATE MATERIALIZED VIEW $T_view AS " + select);
        Answer last = trial.ask("SELECT feeder, wh FROM $T_view");
        for (int version = 0; version < CORRECTIONS; version++) {
            last = correct(trial, select, version, last);
        }
    }

    private Answer correct(Trial trial, String select, int version, Answer before) {
        trial.write(
                AckLevel.REPLICATED,
                random.ints(0, KEYS)
                        .distinct()
                        .limit(KEYS / 2)
                        .mapToObj(id ->
                                "%s,%s,%s,%s\n".formatted(id, version, random.nextInt(2), 100 * random.nextInt(1, 5)))
                        .collect(Collectors.joining("", "id,version,feeder,wh\n", "")));
        if (version == CORRECTIONS - 2) {
            trial.define("DELETE FROM $T WHERE wh = 400");
        }
        Answer after = trial.ask("SELECT feeder, wh FROM $T_view");
        String sql = trial.named("SELECT _sign, feeder, wh FROM $T_view");
        trial.ask(
                new Question(sql, List.of(), null, after.cut(), false, before.cut(), null, true, false),
                changes -> new ViewChanges(
                        changes.call(),
                        trial.named(select),
                        Trial.linesOf(before),
                        Trial.linesOf(after),
                        signed(changes, "-1,"),
                        signed(changes, "1,")));
        return after;
    }

    private static List<String> signed(Answer changes, String sign) {
        return Trial.linesOf(changes).stream()
                .filter(line -> line.startsWith(sign))
                .map(line -> line.substring(sign.length()))
                .toList();
    }

    private void writeByOldColumns(Trial trial) {
        trial.define("CREATE TABLE $T (id BIGINT, a BIGINT, b BIGINT) WITH (partitions = 1)");
        long startMicros = session.history.nowMicros();
        ProducerOptions options = ProducerOptions.named("early").deliveryTimeout(Duration.ofMillis(Sql.TIMEOUT_MILLIS));
        Producer producer;
        try {
            producer = session.nativeClient.table(trial.table).producer(options);
        } catch (TidewaterException e) {
            trial.record(() -> new Step(Native.failed(startMicros, e.problem()), "a producer for " + trial.table));
            return;
        }
        try (producer) {
            trial.inTurn(ALTERATIONS).forEach(change -> trial.define("ALTER TABLE $T " + change));
            Call call = trial.record(
                    () -> new TrialWrite(send(producer, 1L, 10L, 20L), trial.table, List.of("1,10,20"), true));
            Trial.require(call.succeeded() || (call.failedWith("INVALID_ROW") && call.addedNothing()));
        } catch (TidewaterException _) {
            // Closing repeats the failure of a batch, which is on record.
        }
        trial.readEverywhere("SELECT id, a, b FROM $T");
    }

    private Call send(Producer producer, Object... row) {
        long startMicros = session.history.nowMicros();
        try {
            producer.add(row).join();
            return Native.succeeded(startMicros);
        } catch (CompletionException | TidewaterException e) {
            return Native.failed(startMicros, TidewaterException.from(e).problem());
        }
    }

    /** Retention comes while a replaced and a deleted row, both sent again, are not yet durable. */
    private static void expireWinners(Trial trial) {
        trial.define("CREATE TABLE $T (id INT, version INT, ts TIMESTAMP, PRIMARY KEY (id, ts))"
                + " WITH (partitions = 2, key = 'id', time = 'ts', version = 'version')");
        String losers = "id,version,ts\n1,1,2020-01-05T12:00:00\n2,1,2020-01-05T12:00:00\n";
        trial.write(AckLevel.DURABLE, losers + "1,2,2020-01-05T12:00:00\n");
        trial.define("DELETE FROM $T WHERE id = 2");
        trial.write(AckLevel.REPLICATED, losers);
        List<String> winners = readFading(trial);
        trial.define("ALTER TABLE $T SET (retention = '90 days')");
        for (int reads = 0; reads < FADING_READS && readFading(trial).equals(winners); reads++) {
            Pause.millis(READ_GAP_MILLIS);
        }
    }

    private static List<String> readFading(Trial trial) {
        return Trial.linesOf(trial.ask(
                Question.of(trial.named("SELECT id, version FROM $T")),
                answer -> new FadingRead(answer.call(), trial.table, Trial.linesOf(answer))));
    }
}
