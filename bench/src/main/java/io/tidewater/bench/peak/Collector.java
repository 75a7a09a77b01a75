package io.tidewater.bench.peak;

import io.tidewater.core.Token;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A writer of {@link FloodLoad}, with one batch at a time. Batch {@code b} has a row of {@code b + 1} watt-hours for each of its
 * meters, so every answer must be that of an unbroken run of batches. Any thread may call.
 */
final class Collector {
    static final int METERS = 50;

    private static final long RECENT_SECONDS = 20;

    private final int id;
    private final List<LocalDateTime> batchTimes = new ArrayList<>();
    private int writtenBatches;
    private Token token = Token.of(List.of());

    Collector(int id) {
        this.id = id;
    }

    int id() {
        return id;
    }

    synchronized int sequence() {
        return writtenBatches;
    }

    /** The same rows until they are written. */
    synchronized List<List<Object>> nextBatch() {
        if (batchTimes.size() == writtenBatches) {
            batchTimes.add(now());
        }
        return IntStream.range(0, METERS)
                .mapToObj(meter -> List.<Object>of(meterId(meter), batchTimes.getLast(), id, writtenBatches + 1L))
                .toList();
    }

    synchronized void noteWritten(Token written) {
        writtenBatches++;
        token = written;
    }

    PeakRead lookup(int meter) {
        return recent("SELECT ts, wh FROM flood WHERE meter = $1 AND ts >= $2", meterId(meter), 1);
    }

    /** No mirror answers it. */
    PeakRead rollup() {
        return recent(
                "SELECT collector, sum(wh), count(*) FROM flood WHERE collector = $1 AND ts >= $2 GROUP BY 1",
                id,
                METERS);
    }

    PeakRead view() {
        return read("SELECT minute, wh, n FROM flood_minutes WHERE collector = $1", List.of(id), 0, METERS);
    }

    private synchronized PeakRead recent(String sql, Object subject, int rowsPerBatch) {
        LocalDateTime from = now().truncatedTo(ChronoUnit.SECONDS).minusSeconds(RECENT_SECONDS);
        int found = Collections.binarySearch(batchTimes, from);
        return read(sql, List.of(subject, from), found < 0 ? -found - 1 : found, rowsPerBatch);
    }

    private synchronized PeakRead read(String sql, List<Object> params, long first, int rowsPerBatch) {
        int written = writtenBatches;
        return new PeakRead(sql, params, token, answer -> {
            long rows = rowsPerBatch == 1 ? answer.rows() : answer.readings();
            long end = first + rows / rowsPerBatch;
            return rows % rowsPerBatch == 0
                    && end >= written
                    && end <= sentBatches()
                    && answer.wattHours() == rowsPerBatch * (end * (end + 1) - first * (first + 1)) / 2;
        });
    }

    private synchronized int sentBatches() {
        return batchTimes.size();
    }

    private long meterId(int meter) {
        return (long) id * METERS + meter;
    }

    private static LocalDateTime now() {
        return LocalDateTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MICROS);
    }
}
