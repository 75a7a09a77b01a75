package io.tidewater.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.check.client.HttpCalls;
import io.tidewater.check.client.Sql;
import io.tidewater.check.client.Sql.Answer;
import io.tidewater.check.client.Sql.Question;
import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event.Exchange;
import io.tidewater.check.history.Event.Step;
import io.tidewater.check.history.Event.TrialRead;
import io.tidewater.check.testbed.Pause;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The short life of one small table. It ends early at a restore, or when a call leaves the table's rows in doubt. */
final class Trial {
    private static final int TRIES = 20;
    private static final long RETRY_MILLIS = 300;

    private static final class Abandoned extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    final CheckSession session;
    final SplittableRandom random;
    final String table;
    private final int turn;
    private final int era;
    private int batches;

    private Trial(CheckSession session, SplittableRandom random, String kind, int turn) {
        this.session = session;
        this.random = random;
        this.table = kind + "_" + turn;
        this.turn = turn;
        this.era = session.history.era();
    }

    /** @param turn how many of this kind have come before */
    static void play(CheckSession session, SplittableRandom random, String kind, int turn, Consumer<Trial> script) {
        Trial trial = new Trial(session, random, kind, turn);
        try {
            script.accept(trial);
        } catch (Abandoned _) {
            // The failure is on record.
        } finally {
            session.abandoned.add(trial.table);
        }
    }

    static void require(boolean isKnown) {
        if (!isKnown) {
            throw new Abandoned();
        }
    }

    /** Each row's values, with commas between them. */
    static List<String> linesOf(Answer answer) {
        return answer.rows()
                .valueStream()
                .map(row -> row.valueStream().map(JsonNode::asText).collect(Collectors.joining(",")))
                .toList();
    }

    boolean isRestored() {
        return era != session.history.era();
    }

    /** So that even a short run meets them all. */
    <T> T inTurn(List<T> choices) {
        return choices.get(turn % choices.size());
    }

    /** Puts the table's name for each {@code $T}, as the other methods do too. */
    String named(String sql) {
        return sql.replace("$T", table);
    }

    void define(String sql) {
        require(session.define(random, named(sql), call -> new Step(call, named(sql)))
                .call()
                .succeeded());
    }

    void write(AckLevel level, String csv) {
        write(level, csv, call -> new Step(call, "a write to " + table));
    }

    /** Each batch has a producer of its own, which spreads them over the partitions. */
    void write(AckLevel level, String csv, Function<Call, Exchange> event) {
        String path = "/v1/tables/%s/rows?producer=p%s&sequence=0&level=%s&timeout_ms=%s"
                .formatted(table, batches++, level.text(), Sql.TIMEOUT_MILLIS);
        persist(
                node -> session.http
                        .post(node, path, "text/csv", csv, Sql.TIMEOUT_MILLIS + HttpCalls.SLACK_MILLIS)
                        .call(),
                event);
    }

    Answer ask(String sql) {
        return ask(Question.of(named(sql)), answer -> new Step(answer.call(), named(sql)));
    }

    Answer ask(Question question, Function<Answer, Exchange> event) {
        return persist(node -> session.http.ask(node, question), event);
    }

    /** Asks every node once with {@code stale_ok}, and then any for a fresh answer. */
    void readEverywhere(String sql) {
        Function<Answer, Exchange> event =
                answer -> new TrialRead(answer.call(), table, !answer.behind().isEmpty(), linesOf(answer));
        Question stale = new Question(named(sql), null, null, true);
        CheckSession.together(
                session.nodes.size(),
                index -> record(() -> event.apply(session.http.ask(session.nodes.get(index), stale))));
        ask(Question.of(named(sql)), event);
    }

    Call record(Supplier<Exchange> exchange) {
        return session.history.record(era, exchange).call();
    }

    private <T> T persist(Function<String, T> request, Function<T, Exchange> event) {
        for (int tries = 0; tries < TRIES; tries++) {
            Optional<T> result = session.history.during(era, () -> {
                T answer = request.apply(session.anyNode(random));
                Exchange exchange = event.apply(answer);
                session.history.record(exchange);
                return Optional.of(answer).filter(_ -> exchange.call().succeeded());
            });
            if (result.isPresent()) {
                return result.get();
            }
            Pause.millis(RETRY_MILLIS);
        }
        throw new Abandoned();
    }
}
