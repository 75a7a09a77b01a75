package io.tidewater.kafka;

import io.tidewater.kafka.Brokers.Log;
import io.tidewater.kafka.PartitionOffsets.Question;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts a partition's questions to the brokers: as soon as it has read on, and otherwise now and then. */
final class LogWatch {
    private static final Logger LOG = LoggerFactory.getLogger(LogWatch.class);
    private static final long INTERVAL_MILLIS = 2_000;
    private static final long READ_AGAIN_MILLIS = 30_000;

    private record Asked(Question question, CompletableFuture<Log> answer) {}

    private final TopicPartition partition;
    private final PartitionOffsets offsets;
    private final Brokers brokers;
    private @Nullable Asked asked;
    private long askedMillis;
    private boolean failed;

    private long quietAt;
    private long quietSinceMillis;

    private @Nullable CompletableFuture<Long> read;
    private long readFrom = -1;
    private long readMillis;

    LogWatch(TopicPartition partition, PartitionOffsets offsets, Brokers brokers, long nowMillis) {
        this.partition = partition;
        this.offsets = offsets;
        this.brokers = brokers;
        this.askedMillis = nowMillis;
        this.quietSinceMillis = nowMillis;
    }

    /** The task gathers the partitions that do, and asks for them all in one request. */
    boolean wantsToAsk(long nowMillis) {
        return asked == null && ((!offsets.isAllTrusted() && !failed) || nowMillis - askedMillis >= INTERVAL_MILLIS);
    }

    void onAsked(CompletableFuture<Log> answer, long nowMillis) {
        asked = new Asked(offsets.ask(), answer);
        askedMillis = nowMillis;
    }

    void advance(boolean paused, long nowMillis) {
        if (paused || quietAt != offsets.next()) {
            quietAt = offsets.next();
            quietSinceMillis = nowMillis;
        }
        if (read != null && read.isDone()) {
            if (!read.isCompletedExceptionally()) {
                offsets.onEmpty(readFrom, read.resultNow());
            }
            read = null;
        }
        if (asked == null || !asked.answer().isDone()) {
            return;
        }
        Asked done = asked;
        asked = null;
        failed = done.answer().isCompletedExceptionally() && done.answer().exceptionNow() instanceof RetriableException;
        if (failed) {
            LOG.warn(
                    "The brokers did not describe {}: {}",
                    partition,
                    done.answer().exceptionNow().toString());
            return;
        }
        Log log = done.answer().join();
        offsets.onAnswer(done.question(), log);
        if (nowMillis - quietSinceMillis >= INTERVAL_MILLIS && offsets.next() < log.end()) {
            explainSilence(log, nowMillis);
        }
    }

    /** A transaction's marker has an offset too. Unless that is noted now, it looks like a lost record once retention takes it. */
    private void explainSilence(Log log, long nowMillis) {
        if (read != null) {
            return;
        }
        offsets.requireNextIn(log);
        if (readFrom != offsets.next() || nowMillis - readMillis >= READ_AGAIN_MILLIS) {
            readFrom = offsets.next();
            readMillis = nowMillis;
            read = brokers.emptyUntil(partition, readFrom);
        }
    }
}
