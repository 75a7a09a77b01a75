package io.tidewater.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.check.client.HttpCalls;
import io.tidewater.check.client.HttpCalls.Reply;
import io.tidewater.check.client.Sql;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event.HeldStatus;
import io.tidewater.check.history.Event.HeldWrite;
import io.tidewater.check.history.Event.Opened;
import io.tidewater.check.testbed.Pause;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One opening of a producer ID over HTTP. Each of its batches is one row, with a number that no other has. */
final class Holder {
    private static final String PATH = "/v1/tables/" + CheckSchema.HELD;
    private static final long MAX_BACKOFF_MILLIS = 300;

    record Row(long number, long sequence) {}

    private final CheckSession session;
    private final String producer;
    private final SplittableRandom random;
    /** Null if it goes by generations alone, as clients of earlier releases do. */
    private final @Nullable Integer holder;

    private @Nullable String incarnation;
    private long generation;
    private long nextSequence;

    Holder(CheckSession session, String producer, boolean named, SplittableRandom random) {
        this.session = session;
        this.producer = producer;
        this.random = random;
        this.holder = named ? random.nextInt(1, Integer.MAX_VALUE) : null;
    }

    /** Takes the ID from whoever has it. Returns false if the nodes are of a release that knows no {@code holder}. */
    boolean open(int era) {
        while (true) {
            Map<String, Object> arguments = new HashMap<>(Map.of("producer", producer, "sequence", Long.MAX_VALUE));
            if (holder != null) {
                arguments.putAll(Map.of("holder", holder, "generation", generation));
            }
            Reply reply = session.history.during(era, () -> {
                Reply answer = post(arguments);
                if (holds(answer)) {
                    session.history.record(new Opened(
                            answer.call(),
                            producer,
                            answer.body().path("generation").asLong()));
                }
                return answer;
            });
            if (reply.call().failedWith("INVALID_REQUEST") && holder != null) {
                return false;
            }
            generation = reply.body().path("generation").asLong(generation);
            if (holds(reply)) {
                nextSequence = reply.body().path("next_sequence").asLong();
                incarnation =
                        holder == null ? null : reply.body().path("incarnation").asText();
                return true;
            }
            if (!reply.call().succeeded()) {
                backOff();
            }
        }
    }

    private boolean holds(Reply opening) {
        return opening.call().succeeded()
                && (holder == null || opening.body().path("held").asBoolean());
    }

    Row next(long number) {
        return new Row(number, nextSequence++);
    }

    /** @param patienceMillis after which it hangs up */
    Call send(int era, Row row, long patienceMillis) {
        String path = "%s/rows?producer=%s&sequence=%s&generation=%s&timeout_ms=%s%s"
                .formatted(
                        PATH,
                        producer,
                        row.sequence(),
                        generation,
                        Sql.TIMEOUT_MILLIS,
                        incarnation == null ? "" : "&incarnation=" + incarnation);
        String csv = "producer,n\n%s,%s\n".formatted(producer, row.number());
        Supplier<HeldWrite> write = () -> new HeldWrite(
                session.http
                        .post(session.anyNode(random), path, "text/csv", csv, patienceMillis)
                        .call(),
                producer,
                row.number());
        return session.history.record(era, write).call();
    }

    Call send(int era, Row row) {
        return send(era, row, Sql.TIMEOUT_MILLIS + HttpCalls.SLACK_MILLIS);
    }

    /** Asks until the answer is final, and returns whether the row is written. */
    boolean settle(int era, Row row) {
        Map<String, Object> arguments =
                new HashMap<>(Map.of("producer", producer, "sequence", row.sequence(), "generation", generation));
        if (holder != null && incarnation != null) {
            arguments.putAll(Map.of("holder", holder, "incarnation", incarnation));
        }
        while (true) {
            HeldStatus status = session.history.record(era, () -> {
                Reply reply = post(arguments);
                JsonNode state = reply.body().path("state");
                return new HeldStatus(
                        reply.call(), producer, row.number(), state.asText().equals("written"), holder != null);
            });
            if (status.call().succeeded() || status.call().failedWith(Call.FENCED)) {
                return status.written();
            }
            backOff();
        }
    }

    private Reply post(Map<String, Object> arguments) {
        return session.http.post(session.anyNode(random), PATH + "/status", arguments, Sql.TIMEOUT_MILLIS);
    }

    void backOff() {
        Pause.millis(random.nextLong(MAX_BACKOFF_MILLIS));
    }
}
