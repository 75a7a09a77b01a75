package io.tidewater.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.check.client.HttpCalls;
import io.tidewater.check.client.HttpCalls.Reply;
import io.tidewater.check.client.Sql;
import io.tidewater.check.client.Sql.Answer;
import io.tidewater.check.client.Sql.Question;
import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.Event.Definition;
import io.tidewater.check.history.Event.KeyedDelete;
import io.tidewater.check.history.Event.KeyedRead;
import io.tidewater.check.history.Event.KeyedRead.Form;
import io.tidewater.check.history.Event.KeyedWrite;
import io.tidewater.check.history.ObservedRead;
import io.tidewater.core.Token;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes versions of the same keys to all partitions of a table with a primary key, and deletes and erases some. It reads the table, its view, its search and
 * their changes, at fresh cuts and at random earlier ones. After a restore it reads some old cuts, and goes on with a new table.
 */
final class Corrector {
    private static final int BATCHES_PER_TABLE = 400;
    private static final int READS_PER_STEP = 3;

    /** It may have to outwait the lease of a node that is cut off. */
    private static final long DELETE_MILLIS = 15_000;

    private static final int DELETE_ATTEMPTS = 3;
    private static final String DELETER = "deleter";

    private static final int READS_AFTER_RESTORE = 12;
    private static final int DURABLE_ONE_IN = 16;
    private static final int BATCHES_PER_DELETE = 6;
    private static final int BATCHES_PER_ERASE = 7;

    /** It makes a search of an older table too large to be resolved in Java. */
    private static final String PADDING = " pad".repeat(250);

    /** @param deletes how many had returned when it was given, and likewise {@code erases} */
    private record Cut(String token, long[] positions, int deletes, int erases) {}

    private final CheckSession session;
    private final SplittableRandom random;
    private final List<Sql> interfaces;
    private final List<Cut> cuts = new ArrayList<>();
    private @Nullable String table;

    /** The node that took the last write. */
    private String writtenOn = "";

    private int tables;
    private int era;
    private int batches;
    private int deletes;
    private int erases;
    private int readsAfterRestore;

    /** That of the producer of this table's DELETEs. */
    private int generation;

    Corrector(CheckSession session, SplittableRandom random) {
        this.session = session;
        this.random = random;
        this.interfaces = session.newInterfaces();
    }

    void step() {
        String name = table;
        if (name == null) {
            create("corrected_" + tables++);
            return;
        }
        boolean isRestored = session.history.era() != era;
        // While a write is in doubt, only the cuts from before it have known rows.
        boolean isSettled = !isRestored && write(name);
        if (isSettled
                && ((batches % BATCHES_PER_DELETE == 0 && !delete(name))
                        || (batches % BATCHES_PER_ERASE == 0 && !erase(name)))) {
            abandon(name);
            return;
        }
        for (int read = 0; read < READS_PER_STEP && (isSettled || !cuts.isEmpty()); read++) {
            read(name, isSettled && (read == 0 || cuts.isEmpty()) ? null : CheckSession.any(cuts, random));
        }
        if (batches == BATCHES_PER_TABLE
                || (isRestored && (cuts.isEmpty() || readsAfterRestore >= READS_AFTER_RESTORE))) {
            abandon(name);
        }
    }

    private void abandon(String name) {
        session.abandoned.add(name);
        table = null;
    }

    /** Returns whether its outcome is known. One in doubt is settled or sent again, and so are some that have succeeded. */
    private boolean delete(String name) {
        int feeder = random.nextInt(ObservedRead.FEEDERS);
        boolean hasProducer = session.hasEdits(random);
        Call call = delete(name, feeder, hasProducer, false);
        if (!hasProducer) {
            deletes += call.succeeded() ? 1 : 0;
            return call.succeeded() || call.addedNothing();
        }
        boolean isInDoubt = !call.succeeded() && !call.addedNothing();
        for (int attempt = 1; isInDoubt && !call.succeeded(); attempt++) {
            if (attempt > DELETE_ATTEMPTS || session.history.era() != era) {
                return false;
            }
            writtenOn = session.anyNode(random);
            if (random.nextBoolean() && isFenced(name)) {
                return session.history.era() == era;
            }
            call = delete(name, feeder, true, false);
        }
        if (call.succeeded() && random.nextBoolean()) {
            delete(name, feeder, true, true);
        }
        deletes += call.succeeded() ? 1 : 0;
        return true;
    }

    private Call delete(String name, int feeder, boolean hasProducer, boolean isRepeat) {
        Map<String, Object> body = hasProducer ? sequenceOfDelete() : new HashMap<>();
        body.put("sql", "DELETE FROM %s WHERE feeder = %s".formatted(name, feeder));
        return remove(body, (made, rows) -> new KeyedDelete(made, name, feeder, rows, isRepeat));
    }

    private Map<String, Object> sequenceOfDelete() {
        return new HashMap<>(Map.of("producer", DELETER, "sequence", deletes, "generation", generation));
    }

    /** Whether a status call says that the DELETE in doubt never takes effect. Later reads show if it does. */
    private boolean isFenced(String name) {
        JsonNode status = session.history
                .during(
                        era,
                        () -> session.http.post(
                                writtenOn, "/v1/tables/%s/status".formatted(name), sequenceOfDelete(), DELETE_MILLIS))
                .body();
        generation = status.path("generation").asInt(generation);
        return status.path("state").asText().equals("not_written");
    }

    /** Likewise. */
    private boolean erase(String name) {
        int meter = random.nextInt(ObservedRead.METERS);
        Call call = remove(
                Map.of("sql", "ERASE FROM %s WHERE meter = %s".formatted(name, meter)),
                (made, rows) -> new Event.KeyedErase(made, name, meter, rows));
        erases += call.succeeded() ? 1 : 0;
        return call.succeeded() || call.addedNothing();
    }

    private Call remove(Map<String, ?> body, BiFunction<Call, Long, Event.Exchange> event) {
        return session.history
                .record(era, () -> {
                    Reply reply = session.http.post(writtenOn, "/v1/sql", body, DELETE_MILLIS);
                    return event.apply(reply.call(), reply.body().path("rows").asLong());
                })
                .call();
    }

    private void create(String name) {
        boolean exists = Stream.of(
                        "CREATE TABLE %s (meter INT, slot INT, version INT, feeder INT, wh INT, note TEXT, PRIMARY KEY (meter, slot))"
                                + " WITH (partitions = 4, key = 'meter', version = 'version')",
                        "CREATE MATERIALIZED VIEW %1$s_load AS SELECT feeder, sum(wh) AS wh, max(wh) AS peak FROM %1$s GROUP BY 1",
                        "CREATE SEARCH INDEX %1$s_notes ON %1$s (note)")
                .allMatch(sql -> session.define(
                                random, sql.formatted(name), call -> new Definition(call, Definition.Verb.CREATE, name))
                        .call()
                        .succeeded());
        if (!exists) {
            session.abandoned.add(name);
            return;
        }
        table = name;
        era = session.history.era();
        batches = 0;
        deletes = 0;
        erases = 0;
        generation = 0;
        readsAfterRestore = 0;
        cuts.clear();
    }

    /** Each batch has a producer of its own, which spreads them over the partitions. */
    private boolean write(String name) {
        AckLevel level = random.nextInt(DURABLE_ONE_IN) == 0 ? AckLevel.DURABLE : AckLevel.REPLICATED;
        String path = "/v1/tables/%s/rows?producer=batch%s&sequence=0&level=%s&timeout_ms=%s"
                .formatted(name, batches, level.text(), Sql.TIMEOUT_MILLIS);
        String csv = ObservedRead.ofBatch(batches).stream()
                .map(row -> "%s,%s,%s,%s,%s,%s"
                        .formatted(
                                row.meter(),
                                row.slot(),
                                row.version(),
                                row.feeder(),
                                row.wh(),
                                (row.leaks() ? "leak" : "fine") + PADDING))
                .collect(Collectors.joining("\n", "meter,slot,version,feeder,wh,note\n", "\n"));
        writtenOn = session.anyNode(random);
        KeyedWrite write = session.history.record(era, () -> {
            Reply reply =
                    session.http.post(writtenOn, path, "text/csv", csv, Sql.TIMEOUT_MILLIS + HttpCalls.SLACK_MILLIS);
            return new KeyedWrite(
                    reply.call(),
                    name,
                    batches,
                    reply.body().path("partition").asInt(),
                    reply.body().path("position").asLong());
        });
        if (write.call().succeeded()) {
            batches++;
            keepDurableWatermark(name);
        }
        return write.call().succeeded();
    }

    /** Its partitions lag by different amounts, so it can have a correction without the row that came before. */
    private void keepDurableWatermark(String name) {
        String path = "/v1/tables/%s/watermarks?timeout_ms=500".formatted(name);
        String token = session.history
                .during(era, () -> session.http.get(session.anyNode(random), path, Sql.TIMEOUT_MILLIS))
                .body()
                .at("/stages/durable/token")
                .textValue();
        if (token != null) {
            keep(token);
        }
    }

    private void keep(String token) {
        cuts.add(new Cut(token, Token.parse(token).cuts().getFirst().positions(), deletes, erases));
    }

    private void read(String name, @Nullable Cut at) {
        Form form = CheckSession.any(List.of(Form.values()), random);
        int subject = random.nextInt(form == Form.METER ? ObservedRead.METERS : ObservedRead.FEEDERS);
        List<Cut> earlier =
                cuts.stream().filter(cut -> at == null || isWithin(cut, at)).toList();
        Cut since = earlier.isEmpty() || random.nextBoolean() ? null : CheckSession.any(earlier, random);
        int now = at == null ? era : session.history.era();
        // A restore can undo an ERASE, so only the answer that the cut first gave is known then.
        boolean withoutErased = now == era && random.nextInt(4) > 0;
        Question question = new Question(
                sqlOf(form, name, subject, since == null ? "1" : "_sign"),
                List.of(),
                null,
                at == null ? null : at.token(),
                false,
                since == null ? null : since.token(),
                null,
                since != null,
                withoutErased);

        session.history.within(now, () -> {
            Answer answer = CheckSession.any(interfaces, random).ask(session.anyNode(random), question);
            List<List<Long>> lines = answer.rows()
                    .valueStream()
                    .map(row -> row.valueStream().map(JsonNode::asLong).toList())
                    .toList();
            session.history.record(new KeyedRead(
                    answer.call(),
                    name,
                    form,
                    subject,
                    since == null ? null : since.positions(),
                    at == null ? null : at.positions(),
                    answer.positions(),
                    since == null ? 0 : since.deletes(),
                    at == null ? deletes : at.deletes(),
                    at == null || withoutErased ? 0 : erases - at.erases(),
                    since == null || withoutErased ? 0 : erases - since.erases(),
                    now != era,
                    lines.size(),
                    ObservedRead.hashOf(lines)));
            if (at == null && answer.call().succeeded() && !answer.cut().isEmpty()) {
                keep(answer.cut());
            }
            if (now != era && (answer.call().succeeded() || answer.call().failedWith(Call.POSITION_LOST))) {
                readsAfterRestore++;
            }
        });
    }

    private static boolean isWithin(Cut cut, Cut other) {
        return cut.deletes() <= other.deletes()
                && IntStream.range(0, cut.positions().length)
                        .allMatch(partition -> cut.positions()[partition] <= other.positions()[partition]);
    }

    private static String sqlOf(Form form, String name, int subject, String sign) {
        String rows = "SELECT meter, slot, wh, %s FROM %s".formatted(sign, name);
        return switch (form) {
            case TABLE -> rows;
            case METER -> rows + " WHERE meter = " + subject;
            case FEEDER -> rows + " WHERE feeder = " + subject;
            case SEARCH -> rows + " WHERE matches(note, 'leak')";
            case VIEW -> "SELECT feeder, wh, peak, %s FROM %s_load".formatted(sign, name);
        };
    }
}
