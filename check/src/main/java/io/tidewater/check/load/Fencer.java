package io.tidewater.check.load;

import io.tidewater.check.client.HttpCalls;
import io.tidewater.check.client.HttpCalls.Reply;
import io.tidewater.check.client.Sql;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event;
import io.tidewater.check.testbed.Pause;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the first batch of a new producer ID, and sends it only after a restore. A status call says
 * {@code not_written} of it: before the restore, or afterwards without naming its generation, which may be lost.
 */
final class Fencer {
    private static final String PATH = "/v1/tables/" + CheckSchema.HELD;
    private static final long RETRY_MILLIS = 200;

    private record Attempt(String producer, long generation) {}

    private final CheckSession session;
    private final SplittableRandom random;
    private @Nullable Attempt fenced;
    private @Nullable Attempt unfenced;
    private int era;
    private int ids;

    Fencer(CheckSession session, SplittableRandom random) {
        this.session = session;
        this.random = random;
    }

    void step() {
        if (era != session.history.era()) {
            era = session.history.era();
            sendLate();
            return;
        }
        String producer = "fenced-" + ids++;
        if (ids % 2 == 0) {
            if (askFinally(producer, Map.of("generation", 0)).succeeded()) {
                fenced = new Attempt(producer, 0);
            }
        } else {
            Reply reply = ask(producer, Map.of("generation", 0, "level", "replicated"));
            if (reply.call().succeeded()) {
                unfenced = new Attempt(producer, reply.body().path("generation").asLong());
            }
        }
    }

    private void sendLate() {
        Optional.ofNullable(fenced).ifPresent(late -> untilJudged(() -> send(late)));
        Optional.ofNullable(unfenced).ifPresent(late -> {
            untilJudged(() -> askFinally(late.producer(), Map.of()));
            untilJudged(() -> send(late));
        });
    }

    private static void untilJudged(Supplier<Call> request) {
        for (Call call = request.get(); !call.succeeded() && !call.failedWith(Call.FENCED); call = request.get()) {
            Pause.millis(RETRY_MILLIS);
        }
    }

    private Call askFinally(String producer, Map<String, ?> options) {
        return session.history
                .record(era, () -> {
                    Reply reply = ask(producer, options);
                    return new Event.HeldStatus(
                            reply.call(),
                            producer,
                            0,
                            reply.body().path("state").asText().equals("written"),
                            true);
                })
                .call();
    }

    private Reply ask(String producer, Map<String, ?> options) {
        Map<String, Object> arguments = new HashMap<>(options);
        arguments.putAll(Map.of("producer", producer, "sequence", 0));
        return session.history.during(
                era, () -> session.http.post(session.anyNode(random), PATH + "/status", arguments, Sql.TIMEOUT_MILLIS));
    }

    private Call send(Attempt late) {
        String path = "%s/rows?producer=%s&sequence=0&generation=%s&timeout_ms=%s"
                .formatted(PATH, late.producer(), late.generation(), Sql.TIMEOUT_MILLIS);
        String csv = "producer,n\n" + late.producer() + ",0\n";
        return session.history
                .record(era, () -> {
                    Reply reply = session.http.post(
                            session.anyNode(random),
                            path,
                            "text/csv",
                            csv,
                            Sql.TIMEOUT_MILLIS + HttpCalls.SLACK_MILLIS);
                    return new Event.HeldWrite(reply.call(), late.producer(), 0);
                })
                .call();
    }
}
