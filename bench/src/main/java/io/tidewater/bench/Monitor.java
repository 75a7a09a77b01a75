package io.tidewater.bench;

import io.tidewater.bench.check.AuditVerdict;
import io.tidewater.bench.check.StageLags;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.Watermarks;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/** What watches a stretch of load. Each method runs until its end. */
final class Monitor {
    private static final long MARK_PERIOD_NANOS = Timeline.SECOND_NANOS / 50;
    private static final long POLL_PERIOD_NANOS = Timeline.SECOND_NANOS / 4;
    private static final long PROGRESS_PERIOD_NANOS = 5 * Timeline.SECOND_NANOS;

    /** Each sample wakes every node, for each generator. A larger cluster is sampled only for the progress lines. */
    private static final int MAX_NODES_SAMPLED_EACH_SECOND = 24;

    private final Scoreboard board;
    private final ServerUsage usage;

    Monitor(Scoreboard board, ServerUsage usage) {
        this.board = board;
        this.usage = usage;
    }

    void watchLag(TableLoad load) throws InterruptedException {
        StageLags lags = new StageLags(load.ledger(), load.spec(), board.startNanos);
        long pollNanos = board.startNanos;
        for (long due = board.startNanos; due < board.endNanos; due = Timeline.now() + MARK_PERIOD_NANOS) {
            Timeline.sleepUntil(due);
            long now = Timeline.now();
            lags.mark(now, now >= pollNanos);
            if (now >= pollNanos) {
                pollNanos = Math.max(pollNanos + POLL_PERIOD_NANOS, now);
                lags.update(watermarksOf(load), now).forEach((stage, lag) -> board.recordLag(stage, now, lag));
            }
        }
    }

    /** It goes on after the end while any batch is unanswered. */
    void watchHints(List<BatchSource> sources) throws InterruptedException {
        while (Timeline.now() < board.endNanos || sources.stream().anyMatch(BatchSource::isWaiting)) {
            Timeline.sleepUntil(Timeline.now() + POLL_PERIOD_NANOS);
            sources.forEach(BatchSource::noteHints);
        }
    }

    void watchUsage() throws InterruptedException {
        for (long due = board.startNanos; due < board.endNanos; due = Timeline.now() + Timeline.SECOND_NANOS) {
            Timeline.sleepUntil(due);
            if (usage.nodeCount() <= MAX_NODES_SAMPLED_EACH_SECOND) {
                usage.sample();
            }
        }
    }

    void reportProgress(AuditVerdict verdict, Consumer<String> out) throws InterruptedException {
        long nanosBefore = board.startNanos;
        long rowsBefore = 0;
        double cpuBefore = 0;
        for (long due = board.startNanos + PROGRESS_PERIOD_NANOS; due <= board.endNanos; due += PROGRESS_PERIOD_NANOS) {
            Timeline.sleepUntil(due);
            usage.sample();
            long nanos = Timeline.now();
            double seconds = (double) (nanos - nanosBefore) / Timeline.SECOND_NANOS;
            long rows = board.rows.sum();
            double cpu = usage.cpuSeconds();
            StringBuilder line = new StringBuilder(String.format(
                    Locale.ROOT,
                    "%4d s %,10.0f rows/s %5.1f cores %s wrong, stall %s ms | p99 ms:",
                    (nanos - board.startNanos) / Timeline.SECOND_NANOS,
                    (rows - rowsBefore) / seconds,
                    (cpu - cpuBefore) / seconds,
                    verdict.wrongAnswers(),
                    board.takeRecentStallNanos() / 1_000_000));
            board.latencies()
                    .forEach((name, latency) ->
                            line.append(String.format(Locale.ROOT, " %s %.0f", name, latency.takeRecentP99Millis())));
            out.accept(line.toString());
            nanosBefore = nanos;
            rowsBefore = rows;
            cpuBefore = cpu;
        }
    }

    /** Without an answer no stage has advanced, and so the lags grow. */
    private static Watermarks watermarksOf(TableLoad load) {
        try {
            return load.table().watermarks();
        } catch (TidewaterException e) {
            return new Watermarks(Map.of());
        }
    }
}
