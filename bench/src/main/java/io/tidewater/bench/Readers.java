package io.tidewater.bench;

import static java.util.Objects.requireNonNull;

import io.tidewater.bench.check.Question;
import io.tidewater.bench.check.Reading;
import io.tidewater.bench.check.WriteLedger;
import io.tidewater.bench.workload.ReadSpec;
import io.tidewater.client.Query;
import io.tidewater.client.QueryResult;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.Watermarks;
import io.tidewater.core.protocol.WriteAck;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the reads of a workload, each on a virtual thread, times them, and has their answers judged. */
final class Readers {
    private static final int MAX_OPEN_READS = 8_192;

    /** A flood must not wait for its answers, or nodes would take it for a crowd of patient callers, and shed nothing. */
    private static final int MAX_OPEN_STEERED_READS = 1 << 18;

    private static final long WATERMARK_PATIENCE_MILLIS = 30_000;
    private static final long WATERMARK_RETRY_MILLIS = 100;

    /** The state of one table's reads: when each question is next due, and the token that dashboards carry. */
    private record Pace(List<AtomicLong> dueNanos, AtomicReference<@Nullable WriteAck> latest) {}

    private final TidewaterClient client;
    private final Scoreboard board;
    private final IdentityHashMap<TableLoad, Pace> paces = new IdentityHashMap<>();
    private final int maxOpenReads;
    private final Semaphore room;

    Readers(TidewaterClient client, List<TableLoad> loads, Scoreboard board) {
        this.client = client;
        this.board = board;
        this.maxOpenReads = board.isSteered() ? MAX_OPEN_STEERED_READS : MAX_OPEN_READS;
        this.room = new Semaphore(maxOpenReads);
        for (TableLoad load : loads) {
            List<AtomicLong> dueNanos = load.ledger().questions().stream()
                    .map(_ -> new AtomicLong(board.startNanos))
                    .toList();
            paces.put(load, new Pace(dueNanos, new AtomicReference<>()));
        }
    }

    static List<ColumnBatch> readAll(QueryResult result) {
        List<ColumnBatch> batches = new ArrayList<>();
        for (ColumnBatch batch = result.nextBatch(); batch != null; batch = result.nextBatch()) {
            batches.add(batch);
        }
        return batches;
    }

    /**
     * Decides which reads will follow a batch. That happens before it is sent, so slow writes are sampled like any
     * others.
     *
     * @return what to do with its acknowledgment
     */
    Consumer<WriteAck> follow(TableLoad load, WriteLedger.Receipt receipt, long dueNanos) {
        Pace pace = requireNonNull(paces.get(load));
        Consumer<WriteAck> followUp = pace.latest()::set;
        List<Question> questions = load.ledger().questions();
        for (int index = 0; index < questions.size(); index++) {
            Question question = questions.get(index);
            OptionalLong subject = receipt.subject(index);
            if (question.spec().kind().followsWrite()
                    && subject.isPresent()
                    && claim(pace.dueNanos().get(index), question.spec(), dueNanos)) {
                followUp = followUp.andThen(ack -> start(load, question, subject.getAsLong(), ack, dueNanos));
            }
        }
        return followUp;
    }

    /** Starts a read that follows no write at its rate, until the end of the load. */
    void runOnSchedule(TableLoad load, Question question, SplittableRandom random) throws InterruptedException {
        long period = periodNanos(question.spec());
        long first = board.startNanos + Math.min(period, board.endNanos - board.startNanos) / 2;
        AtomicReference<@Nullable WriteAck> latest =
                requireNonNull(paces.get(load)).latest();
        for (long due = first; due < board.endNanos; due += periodNanos(question.spec())) {
            Timeline.sleepUntil(due);
            start(load, question, question.anySubject(random), latest.get(), due);
        }
    }

    /** Waits until every read has been judged. */
    void finish() throws InterruptedException {
        room.acquire(maxOpenReads);
    }

    /** Reads that found no batch to follow stay due for a second, so the rate holds when batches are uneven. */
    private boolean claim(AtomicLong next, ReadSpec read, long dueNanos) {
        long due = next.get();
        return due <= dueNanos
                && next.compareAndSet(due, Math.max(due, dueNanos - Timeline.SECOND_NANOS) + periodNanos(read));
    }

    private long periodNanos(ReadSpec read) {
        return (long) (Timeline.SECOND_NANOS / board.rateOf(read));
    }

    private void start(TableLoad load, Question question, long subject, @Nullable WriteAck after, long dueNanos) {
        String name = question.spec().name();
        if (!room.tryAcquire()) {
            board.fail(
                    name,
                    dueNanos,
                    new TidewaterException(ErrorCode.OVERLOADED, "Too many earlier reads are still open"));
            return;
        }
        Thread.startVirtualThread(() -> {
            try {
                read(load, question, subject, after, dueNanos);
            } catch (RuntimeException | InterruptedException e) {
                board.fail(name, dueNanos, e);
            } finally {
                room.release();
            }
        });
    }

    private void read(TableLoad load, Question question, long subject, @Nullable WriteAck after, long dueNanos)
            throws InterruptedException {
        long nowMicros = Timeline.toEpochMicros(Timeline.now());
        try (Reading reading = load.ledger().startReading(question, subject, after, nowMicros)) {
            Query query = reading.query();
            Token at = question.spec().kind() == ReadSpec.Kind.TOTALS ? durableWatermark(load) : null;
            if (at != null) {
                query = query.at(at);
            } else if (after != null) {
                query = query.after(after.token());
            }
            try (QueryResult result = client.query(query)) {
                List<ColumnBatch> rows = readAll(result);
                board.succeed(question.spec().name(), dueNanos);
                reading.judge(rows, at == null ? result.cut() : at);
            }
        }
    }

    private static Token durableWatermark(TableLoad load) throws InterruptedException {
        for (Deadline deadline = Deadline.afterMillis(WATERMARK_PATIENCE_MILLIS); !deadline.hasPassed(); ) {
            Watermarks.Stage stage = load.table().watermarks().stages().get(Level.DURABLE.label());
            if (stage != null && stage.token() != null) {
                return stage.token();
            }
            Thread.sleep(WATERMARK_RETRY_MILLIS);
        }
        throw new TidewaterException(
                ErrorCode.TIMEOUT, load.spec().name() + " has partitions without a durable watermark");
    }
}
