package io.tidewater.kafka;

import static io.tidewater.core.KafkaBookmark.NO_EPOCH;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidewater.kafka.Witness.Seen;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/**
 * Looks in a partition for a record that the log which was read cannot have had. A missing record proves nothing: compaction may
 * have removed it, even under a policy that the topic no longer has, and from one replica but not another.
 */
record WitnessCheck(Brokers brokers, TopicPartition partition, Witness witness) {
    CompletableFuture<Boolean> findsAnotherLog() {
        return witness.records().isEmpty()
                ? completedFuture(false)
                : compareFrom(witness.records().size() - 1);
    }

    /** The latest of those offsets that still has a record decides. */
    private CompletableFuture<Boolean> compareFrom(int index) {
        if (index < 0) {
            return findsOtherEpoch().thenCombine(findsLaterTimestamp(), Boolean::logicalOr);
        }
        Seen seen = witness.records().get(index);
        return brokers.firstFrom(partition, seen.offset())
                .thenCompose(found -> found.filter(record -> record.offset() == seen.offset())
                        .map(record -> completedFuture(record.timestamp() != seen.timestamp() || hasWrongEpoch(record)))
                        .orElseGet(() -> compareFrom(index - 1)));
    }

    private CompletableFuture<Boolean> findsOtherEpoch() {
        return brokers.firstFrom(partition, witness.epochSince())
                .thenApply(found -> found.filter(this::hasWrongEpoch).isPresent());
    }

    private CompletableFuture<Boolean> findsLaterTimestamp() {
        return brokers.firstLaterThan(partition, witness.maxTimestamp())
                .thenApply(
                        found -> found.filter(record -> record.offset() >= witness.gaplessSince() && wasPassed(record))
                                .isPresent());
    }

    private boolean hasWrongEpoch(RawRecord record) {
        if (record.epoch() == NO_EPOCH || witness.epoch() == NO_EPOCH || record.offset() < witness.epochSince()) {
            return false;
        }
        return wasPassed(record) ? record.epoch() != witness.epoch() : record.epoch() < witness.epoch();
    }

    private boolean wasPassed(RawRecord record) {
        return record.offset() <= witness.records().getLast().offset();
    }
}
