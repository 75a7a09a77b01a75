package io.tidewater.check.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.check.client.HttpCalls;
import io.tidewater.check.client.HttpCalls.Reply;
import io.tidewater.check.client.Sql;
import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Batch;
import io.tidewater.check.history.Call;
import io.tidewater.check.history.Event.Purpose;
import io.tidewater.check.history.Event.Status;
import io.tidewater.check.history.Event.Write;
import io.tidewater.check.history.Receipt;
import io.tidewater.check.history.RecordedHistory;
import io.tidewater.check.testbed.Pause;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A producer that follows the documented protocol over a bad connection: answers get lost and timeouts are too short.
 * It never sends a batch again once it has given it up, so a batch that turns up after all can be told from its
 * successor under the same sequence.
 */
final class HttpProducer {
    private static final double LOST_ANSWERS = 0.05;
    private static final double SHORT_TIMEOUTS = 0.06;
    private static final int SHORT_TIMEOUT_MILLIS = 12;
    private static final int MAX_PIPELINE = 4;
    private static final int MAX_BACKOFF_MILLIS = 400;

    private record Attempt(Batch batch, long generation) {}

    private final CheckSession session;
    private final int number;
    private final SplittableRandom random;
    private int era;
    private long nextSequence;
    private long generation;
    private boolean inStep = true;
    private @Nullable Batch lastWritten;
    /** An earlier batch, whose status is asked again and again while many more follow it. */
    private @Nullable Batch watched;

    /** The latest whose fence was called durable, or had to be. It is sent after each restore. */
    private @Nullable Attempt fencedDurably;

    HttpProducer(CheckSession session, int number, SplittableRandom random) {
        this.session = session;
        this.number = number;
        this.random = random;
    }

    /** Sends a batch or a few, and returns once each is known to be replicated or known not to be written. */
    void step() {
        try {
            if (!inStep || era != session.history.era()) {
                getInStep();
            }
            double choice = random.nextDouble();
            if (choice < 0.03 && lastWritten != null) {
                write(lastWritten, Purpose.IN_ORDER, CheckSession.anyLevel(random), generation);
            } else if (choice < 0.04 && lastWritten != null) {
                write(
                        session.newBatch(number, lastWritten.sequence()),
                        Purpose.IMPOSTOR,
                        CheckSession.anyLevel(random),
                        generation);
            } else if (choice < 0.08 && lastWritten != null) {
                Batch asked = watched == null || random.nextInt(8) == 0 ? lastWritten : watched;
                watched = asked;
                inStep = finalStatus(asked, generation).written() != null;
            } else {
                settleAll(sendNew(CheckSession.anyLevel(random)));
            }
        } catch (RecordedHistory.EraEnded _) {
            inStep = false;
        }
    }

    private List<Write> sendNew(AckLevel level) {
        List<Write> sent = new ArrayList<>();
        int count = level == AckLevel.ACCEPTED ? 1 + random.nextInt(MAX_PIPELINE) : 1;
        do {
            Batch batch = session.newBatch(number, nextSequence + sent.size());
            sent.add(write(batch, sent.isEmpty() ? Purpose.IN_ORDER : Purpose.PIPELINED, level, generation));
        } while (sent.size() < count
                && sent.getLast().heard()
                && sent.getLast().call().succeeded());
        return sent;
    }

    private void settleAll(List<Write> sent) {
        long sentGeneration = generation;
        boolean written = true;
        for (Write first : sent) {
            // Once one is not written, neither are those after it, and the status call must agree.
            written = written ? settle(first) : isWritten(first.batch(), sentGeneration);
            if (written) {
                lastWritten = first.batch();
                nextSequence = first.batch().sequence() + 1;
                session.writtenMicros.accumulateAndGet(first.call().startMicros(), Math::max);
            }
        }
        if (generation != sentGeneration && random.nextBoolean()) {
            Batch fenced = sent.stream()
                    .map(Write::batch)
                    .filter(batch -> batch.sequence() == nextSequence)
                    .findFirst()
                    .orElse(sent.getLast().batch());
            write(fenced, Purpose.FENCED, AckLevel.REPLICATED, sentGeneration);
        }
    }

    /** Returns whether the batch is written. */
    private boolean settle(Write first) {
        Batch batch = first.batch();
        if (first.heard() && first.call().addedNothing() && first.purpose() == Purpose.IN_ORDER) {
            // The outcome is taken at its word, without a status call, and the sequence goes to another batch.
            inStep = !contradicts(first);
            backOff();
            return false;
        }
        if (first.heard()
                && first.receipt() != null
                && (first.reaches(AckLevel.REPLICATED) || survives(first.receipt()))) {
            return true;
        }
        while (random.nextInt(4) > 0) {
            AckLevel level = first.asked() == AckLevel.DURABLE ? AckLevel.DURABLE : AckLevel.REPLICATED;
            Write again = write(batch, Purpose.IN_ORDER, level, generation);
            if (again.heard() && again.reaches(AckLevel.REPLICATED)) {
                return true;
            }
            backOff();
        }
        return isWritten(batch, generation);
    }

    private static boolean contradicts(Write write) {
        return write.call().failure() != null && write.call().failure().status() == 409;
    }

    private boolean survives(Receipt receipt) {
        while (true) {
            Call call = session.await(era, session.anyNode(random), receipt, AckLevel.REPLICATED.text());
            if (call.succeeded() || call.failedWith(Call.POSITION_LOST)) {
                return call.succeeded();
            }
            backOff();
        }
    }

    private boolean isWritten(Batch batch, long attemptGeneration) {
        return finalStatus(batch, attemptGeneration).written() != null;
    }

    /** Learns where the producer stands after a restore, or after an answer that should not have come. */
    private void getInStep() {
        era = session.history.era();
        watched = null;
        // It comes before the status call, whose own fence would hide the loss of the old one.
        if (fencedDurably != null) {
            sendUntilJudged(fencedDurably);
        }
        nextSequence = finalStatus(session.newBatch(number, nextSequence + MAX_PIPELINE), generation)
                .nextSequence();
        if (lastWritten != null && lastWritten.sequence() >= nextSequence) {
            lastWritten = null;
        }
        if (lastWritten != null) {
            write(lastWritten, Purpose.IN_ORDER, AckLevel.REPLICATED, generation);
        }
        inStep = true;
    }

    private void sendUntilJudged(Attempt fenced) {
        while (true) {
            Write late = write(fenced.batch(), Purpose.FENCED, AckLevel.REPLICATED, fenced.generation());
            if (late.call().succeeded() || contradicts(late)) {
                return;
            }
            backOff();
        }
    }

    private Status finalStatus(Batch batch, long attemptGeneration) {
        for (int tries = 0; ; tries++) {
            // Without the store, only a call that settles for a replicated fence lets the producer go on.
            boolean isFinal = tries == 0 || random.nextBoolean();
            Status status = session.history.record(era, () -> askStatus(batch, attemptGeneration, isFinal));
            if (status.call().succeeded() && random.nextDouble() >= LOST_ANSWERS) {
                generation = Math.max(generation, status.nextGeneration());
                return status;
            }
            backOff();
        }
    }

    private Status askStatus(Batch batch, long attemptGeneration, boolean isFinal) {
        Map<String, Object> arguments = new HashMap<>(Map.of(
                "producer",
                CheckSession.nameOf(number),
                "sequence",
                batch.sequence(),
                "generation",
                attemptGeneration));
        if (!isFinal) {
            arguments.put("level", AckLevel.REPLICATED.text());
        }
        Reply reply = session.http.post(
                session.anyNode(random),
                CheckSchema.TABLE_PATH + "/status",
                arguments,
                random.nextDouble() < SHORT_TIMEOUTS ? shortMillis() : Sql.TIMEOUT_MILLIS);
        JsonNode body = reply.body();
        if (isFinal ? body.has("fence") : body.path("fence").asText().equals(AckLevel.DURABLE.text())) {
            fencedDurably = new Attempt(batch, attemptGeneration);
        }
        return new Status(
                reply.call(),
                batch,
                attemptGeneration,
                body.path("state").asText().equals("written") ? levelOf(body) : null,
                body.path("next_sequence").asLong(),
                body.path("generation").asLong());
    }

    private Write write(Batch batch, Purpose purpose, AckLevel level, long attemptGeneration) {
        Write write = session.history.record(era, () -> send(batch, purpose, level, attemptGeneration));
        session.offer(write);
        return write;
    }

    private Write send(Batch batch, Purpose purpose, AckLevel level, long attemptGeneration) {
        // Of the short timeouts, half are the node's, and in the other half the client hangs up.
        double choice = random.nextDouble() / SHORT_TIMEOUTS;
        long timeoutMillis = choice < 0.5 ? shortMillis() : Sql.TIMEOUT_MILLIS;
        long patienceMillis = choice >= 0.5 && choice < 1 ? shortMillis() : timeoutMillis + HttpCalls.SLACK_MILLIS;
        String path = "%s/rows?producer=%s&sequence=%s&level=%s&generation=%s&timeout_ms=%s"
                .formatted(
                        CheckSchema.TABLE_PATH,
                        CheckSession.nameOf(number),
                        batch.sequence(),
                        level.text(),
                        attemptGeneration,
                        timeoutMillis);
        Reply reply =
                session.http.post(session.anyNode(random), path, "text/csv", batch.toCsv(session.keys), patienceMillis);
        JsonNode body = reply.body();
        Receipt receipt = reply.call().succeeded()
                ? new Receipt(
                        batch,
                        body.path("partition").asInt(),
                        body.path("position").asLong(),
                        body.path("token").asText())
                : null;
        return new Write(
                reply.call(),
                batch,
                purpose,
                level,
                attemptGeneration,
                timeoutMillis,
                levelOf(body),
                receipt,
                body.path("duplicate").asBoolean(),
                random.nextDouble() >= LOST_ANSWERS);
    }

    private static @Nullable AckLevel levelOf(JsonNode body) {
        return body.hasNonNull("level") ? AckLevel.parse(body.get("level").asText()) : null;
    }

    private long shortMillis() {
        return 1 + random.nextLong(SHORT_TIMEOUT_MILLIS);
    }

    /** Often hardly at all, so that a retry or a status call races the attempt before it. */
    private void backOff() {
        Pause.millis(random.nextBoolean() ? 1 : random.nextInt(MAX_BACKOFF_MILLIS));
    }
}
