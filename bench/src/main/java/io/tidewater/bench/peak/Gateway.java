package io.tidewater.bench.peak;

import io.tidewater.client.Producer;
import io.tidewater.core.Token;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;

/**
 * One producer, whose rows follow from their numbers. Row {@code n} is for its meter {@code n % METERS}, is {@code n} steps
 * after the start, and has {@code n + 1} watt-hours. So an answer can be checked against the number of rows written.
 */
final class Gateway {
    static final int METERS = 1_000;
    static final int BATCH_ROWS = 50;
    static final long STEP_MILLIS = 4;
    static final int ROWS_PER_LOOKUP = 10;

    /** The rows that have been acknowledged. */
    record Written(long rows, Token token) {}

    private final int id;
    private final Instant start;
    private volatile long sentRows;
    private volatile Written written = new Written(0, Token.of(List.of()));

    Gateway(int id, Instant start) {
        this.id = id;
        this.start = start;
    }

    int id() {
        return id;
    }

    Written written() {
        return written;
    }

    long sentRows() {
        return sentRows;
    }

    long meterOf(long row) {
        return (long) id * METERS + row % METERS;
    }

    LocalDateTime timeOf(long row) {
        return LocalDateTime.ofInstant(start.plusMillis(row * STEP_MILLIS), ZoneOffset.UTC);
    }

    /** Waits until a batch is due, and writes all that is. Each gateway has its own beat. */
    void writeDueRows(Producer producer) throws InterruptedException {
        long beatMillis = id * 37L % (BATCH_ROWS * STEP_MILLIS);
        Instant due = start.plusMillis((sentRows + BATCH_ROWS) * STEP_MILLIS + beatMillis);
        Thread.sleep(Duration.between(Instant.now(), due));
        long lateRows = Math.max(0, Duration.between(due, Instant.now()).toMillis()) / STEP_MILLIS;
        long first = sentRows;
        long end = first + BATCH_ROWS * (1 + lateRows / BATCH_ROWS);
        noteSent(end);
        for (long row = first; row < end; row++) {
            producer.add(meterOf(row), timeOf(row), id, row + 1);
        }
        noteWritten(producer.flush().join());
    }

    void noteSent(long rows) {
        sentRows = rows;
    }

    void noteWritten(Token token) {
        written = new Written(sentRows, token);
    }
}
