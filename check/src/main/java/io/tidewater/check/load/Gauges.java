package io.tidewater.check.load;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.check.client.HttpCalls;
import io.tidewater.check.client.HttpCalls.Reply;
import io.tidewater.check.client.Sql;
import io.tidewater.check.client.Sql.Answer;
import io.tidewater.check.client.Sql.Question;
import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event.Definition;
import io.tidewater.check.history.Event.GaugeRead;
import io.tidewater.check.history.Event.GaugeRead.Path;
import io.tidewater.check.history.Event.GaugeWrite;
import io.tidewater.check.history.Gauge;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One table of {@link Gauge}s, with a search index. Each call belongs to the era that it is given. */
final class Gauges {
    /** An acknowledged row. */
    record Kept(int era, Gauge gauge, int partition, long position, String token) {}

    private static final String COLUMNS =
            IntStream.range(0, Gauge.COLUMNS.size()).mapToObj(Gauge::nameOf).collect(joining(", ", "n, ", ""));

    final String name;
    private final CheckSession session;
    private final AtomicLong serials = new AtomicLong();

    Gauges(CheckSession session, String name) {
        this.session = session;
        this.name = name;
    }

    boolean create(int partitions, SplittableRandom random) {
        String columns = IntStream.range(0, Gauge.COLUMNS.size())
                .mapToObj(column ->
                        Gauge.nameOf(column) + " " + Gauge.COLUMNS.get(column).narrow())
                .collect(joining(", "));
        return define(
                        random,
                        "CREATE TABLE %s (n BIGINT, note TEXT, %s) WITH (partitions = %s, key = 'n')"
                                .formatted(name, columns, partitions))
                && define(random, "CREATE SEARCH INDEX %1$s_notes ON %1$s (note)".formatted(name));
    }

    boolean widen(int column, SplittableRandom random) {
        return define(
                random,
                "ALTER TABLE %s ALTER COLUMN %s TYPE %s"
                        .formatted(
                                name,
                                Gauge.nameOf(column),
                                Gauge.COLUMNS.get(column).wide()));
    }

    /** The column cannot be widened afterwards. */
    boolean createView(int column, SplittableRandom random) {
        return define(
                random,
                "CREATE MATERIALIZED VIEW %1$s_%2$s AS SELECT n, max(%2$s) AS most FROM %1$s WHERE %2$s IS NOT NULL GROUP BY 1"
                        .formatted(name, Gauge.nameOf(column)));
    }

    private boolean define(SplittableRandom random, String sql) {
        return session.define(random, sql, call -> new Definition(call, Definition.Verb.CREATE, name))
                .call()
                .succeeded();
    }

    /** Until it does, a node rightly refuses a wide value, or rounds it to a REAL. */
    boolean isWideOn(String node, int column) {
        return session.http
                .get(node, "/v1/tables/" + name, Sql.TIMEOUT_MILLIS)
                .body()
                .path("columns")
                .valueStream()
                .filter(found -> found.path("name").asText().equals(Gauge.nameOf(column)))
                .anyMatch(found -> found.path("type")
                        .asText()
                        .replace(" ", "")
                        .equals(Gauge.COLUMNS.get(column).wide()));
    }

    /** Each row has a producer of its own, which spreads them over the partitions. */
    Optional<Kept> write(int era, String node, int column, boolean wide, AckLevel level) {
        Gauge gauge = Gauge.of(serials.incrementAndGet(), column, wide);
        String path = "/v1/tables/%s/rows?producer=gauge%s&sequence=0&level=%s&timeout_ms=%s"
                .formatted(name, gauge.number(), level.text(), Sql.TIMEOUT_MILLIS);
        String csv = "n,note,%s\n%s,oil leak,%s\n"
                .formatted(Gauge.nameOf(column), gauge.number(), gauge.value().toPlainString());
        return session.history.during(era, () -> {
            Reply reply = session.http.post(node, path, "text/csv", csv, Sql.TIMEOUT_MILLIS + HttpCalls.SLACK_MILLIS);
            session.history.record(new GaugeWrite(reply.call(), name, gauge, level));
            return Optional.of(reply.body())
                    .filter(_ -> reply.call().succeeded())
                    .map(body -> new Kept(
                            era,
                            gauge,
                            body.path("partition").asInt(),
                            body.path("position").asLong(),
                            body.path("token").asText()));
        });
    }

    /** The token of one of the node's watermarks, unless it cannot prove it. */
    Optional<String> watermark(String node, String stage) {
        return Optional.ofNullable(session.http
                .get(node, "/v1/tables/%s/watermarks?timeout_ms=500".formatted(name), Sql.TIMEOUT_MILLIS)
                .body()
                .path("stages")
                .path(stage)
                .path("token")
                .textValue());
    }

    /**
     * Looks for a row by one path.
     *
     * @param cut a watermark's token or an earlier cut, for the paths that take one
     */
    Answer read(int era, Sql through, String node, Path path, Kept sought, @Nullable String cut) {
        Question question = questionOf(path, sought, cut);
        return session.history.during(era, () -> {
            Answer answer = through.ask(node, question);
            long[] reached = answer.positions();
            boolean owed = !path.mayLag() || (reached != null && reached[sought.partition()] >= sought.position());
            List<GaugeRead.Found> rows =
                    answer.rows().valueStream().map(Gauges::foundIn).toList();
            Call call = answer.call();
            session.history.record(
                    new GaugeRead(call, name, path, owed ? sought.gauge() : null, sought.era() != era, rows));
            return answer;
        });
    }

    private Question questionOf(Path path, Kept sought, @Nullable String cut) {
        String all = "SELECT %s FROM %s".formatted(COLUMNS, name);
        Gauge gauge = sought.gauge();
        String one = all + " WHERE n + 0 = " + gauge.number();
        return switch (path) {
            case LOOKUP -> new Question(all + " WHERE n = $1", List.of(gauge.number()), sought.token(), null, false);
            case TOKEN -> new Question(one, sought.token(), null, false);
            case SCAN -> Question.of(all);
            case STALE -> new Question(all, null, null, true);
            case VIEW -> Question.of("SELECT n, most FROM %s_%s".formatted(name, Gauge.nameOf(gauge.column())));
            case SEARCH -> Question.of(all + " WHERE matches(note, 'leak')");
            case FOLLOW -> new Question(all, List.of(), null, null, false, cut, AckLevel.REPLICATED);
            case WATERMARK -> new Question(all, null, cut, false);
            case CUT -> new Question(one, null, cut, false);
            case CUT_AND_TOKEN -> new Question(all, null, cut + Question.TOKEN_SEPARATOR + sought.token(), false);
        };
    }

    private static GaugeRead.Found foundIn(JsonNode row) {
        return new GaugeRead.Found(
                new Gauge(row.get(0).asLong()),
                row.valueStream()
                        .skip(1)
                        .map(JsonNode::asText)
                        .filter(text -> !text.equals("null"))
                        .toList());
    }
}
