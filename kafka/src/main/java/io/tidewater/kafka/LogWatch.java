package io.tidewater.kafka;

import io.tidewater.core.TidewaterException;
import io.tidewater.kafka.Brokers.Log;
import io.tidewater.kafka.PartitionOffsets.Question;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts a partition's questions to the brokers and the table: as soon as it has read on, and otherwise now and then. So no row is
 * written by columns that were changed before its record was read.
 */
final class LogWatch {
    private static final Logger LOG = LoggerFactory.getLogger(LogWatch.class);
    private static final long INTERVAL_MILLIS = 2_000;
    private static final long READ_AGAIN_MILLIS = 30_000;
    /** No Kafka is stopped, put back from a backup and started between two answers that are closer than this. */
    private static final long LATE_MILLIS = INTERVAL_MILLIS + 1_000;

    private record Dropped(long offset, CompletableFuture<Optional<RawRecord>> found) {}

    private record Asked(Question question, CompletableFuture<Optional<Log>> answer) {}

    private final TopicPartition partition;
    private final PartitionOffsets offsets;
    private final Brokers brokers;
    private @Nullable Asked asked;
    private long askedMillis;
    private boolean failed;
    /** What was read before an outage, but not yet trusted, may be gone after it. */
    private boolean wasKafkaAway;

    private long answeredMillis;
    /** Kafka may come back from a backup with the same epoch and a higher end, so a late answer waits for this. */
    private @Nullable CompletableFuture<Boolean> isAnotherLog;

    private @Nullable Dropped dropped;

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
        this.answeredMillis = nowMillis;
        this.quietSinceMillis = nowMillis;
    }

    /** The task gathers the partitions that do, and asks for them all in one request. */
    boolean wantsToAsk(long nowMillis) {
        return asked == null && ((!offsets.isAllTrusted() && !failed) || nowMillis - askedMillis >= INTERVAL_MILLIS);
    }

    /** @param answer empty if the table has changed */
    void onAsked(CompletableFuture<Optional<Log>> answer, long nowMillis) {
        asked = new Asked(offsets.ask(), answer);
        askedMillis = nowMillis;
    }

    /** Connect has read this far. If it has dropped the last record, as a filter does, that is fetched for the witness. */
    void onConsumed(long consumed) {
        if (consumed > offsets.next() && dropped == null) {
            dropped = new Dropped(consumed - 1, brokers.firstFrom(partition, consumed - 1));
        }
    }

    /** False if the table or the partition's leader has changed, or Kafka is back. What is not yet trusted must then be read again. */
    boolean advance(boolean paused, long nowMillis) {
        if (dropped != null && dropped.found().isDone()) {
            pass(dropped);
            dropped = null;
        }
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
            return true;
        }
        Asked done = asked;
        failed = done.answer().isCompletedExceptionally()
                && isPassing(done.answer().exceptionNow());
        if (failed) {
            asked = null;
            wasKafkaAway |= done.answer().exceptionNow() instanceof RetriableException;
            LOG.warn(
                    "{} or its table was not described: {}",
                    partition,
                    done.answer().exceptionNow().toString());
            return true;
        }
        Log log = done.answer().join().orElse(null);
        if (log == null || wasKafkaAway || offsets.hasOtherLeader(log)) {
            return false;
        }
        if (isAnotherLog == null) {
            isAnotherLog = nowMillis - answeredMillis > LATE_MILLIS && offsets.mayBeIn(log)
                    ? new WitnessCheck(brokers, partition, offsets.trustedWitness()).findsAnotherLog()
                    : CompletableFuture.completedFuture(false);
            answeredMillis = nowMillis;
        }
        if (!isAnotherLog.isDone()) {
            return true;
        }
        if (isAnotherLog.join()) {
            throw offsets.truncated();
        }
        isAnotherLog = null;
        asked = null;
        failed = !offsets.onAnswer(done.question(), log);
        if (failed) {
            LOG.warn("The broker that described {} is behind what has been read: {}", partition, log);
            return true;
        }
        if (nowMillis - quietSinceMillis >= INTERVAL_MILLIS && offsets.next() < log.end()) {
            explainSilence(log, nowMillis);
        }
        return true;
    }

    /** After a failed read, the next commit tries again. */
    private void pass(Dropped last) {
        if (!last.found().isCompletedExceptionally() && last.offset() >= offsets.next()) {
            last.found()
                    .resultNow()
                    .filter(record -> record.offset() == last.offset())
                    .ifPresent(offsets::take);
            offsets.skipTo(last.offset() + 1);
        }
    }

    private static boolean isPassing(Throwable failure) {
        return failure instanceof RetriableException
                || (failure instanceof TidewaterException refused
                        && refused.code().isTransient());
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
