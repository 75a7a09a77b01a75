package io.tidewater.kafka;

import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;

/** What the sink needs to know of Kafka, and Connect does not tell a task. No call blocks. */
interface Brokers extends AutoCloseable {
    /**
     * A partition has the offsets from {@code start} to below {@code end}, with gaps. A leader that has been replaced may still
     * answer, with its own epoch and end.
     *
     * @param leaderEpoch {@code KafkaBookmark.NO_EPOCH} if the broker tells none
     * @param replicas how many brokers hold the partition
     */
    record Log(String topicId, int leaderEpoch, long start, long end, int replicas) {}

    Map<TopicPartition, CompletableFuture<Log>> describe(Set<TopicPartition> partitions);

    default CompletableFuture<Log> describe(TopicPartition partition) {
        return Objects.requireNonNull(describe(Set.of(partition)).get(partition));
    }

    /** Whether a later leader than that of this epoch began below the offset, and so gave out offsets again. */
    CompletableFuture<Boolean> wasTruncated(TopicPartition partition, int leaderEpoch, long offset);

    /** The record from which Connect has made this one. */
    RawRecord originalOf(SinkRecord record);

    /** The record at this offset, even an aborted one. If there is none, it may give the next. */
    CompletableFuture<Optional<RawRecord>> firstFrom(TopicPartition partition, long offset);

    CompletableFuture<Optional<RawRecord>> firstLaterThan(TopicPartition partition, long timestamp);

    /** What the connector's consumer group has committed. */
    CompletableFuture<Optional<OffsetAndMetadata>> committed(TopicPartition partition);

    /** Reads to find an offset below which there is no record from this one on, as behind a transaction's last. */
    CompletableFuture<Long> emptyUntil(TopicPartition partition, long offset);

    @Override
    void close();
}
