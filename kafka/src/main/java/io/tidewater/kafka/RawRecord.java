package io.tidewater.kafka;

import io.tidewater.core.KafkaBookmark;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * What tells a record from another with its offset. Its bytes cannot, since a consumer's interceptor may have changed them.
 *
 * @param epoch that of the leader which took it, or {@link KafkaBookmark#NO_EPOCH}
 * @param timestamp Kafka's, before any transform. It is negative if there is none
 */
record RawRecord(long offset, int epoch, long timestamp) {
    static RawRecord of(ConsumerRecord<?, ?> record) {
        return new RawRecord(record.offset(), record.leaderEpoch().orElse(KafkaBookmark.NO_EPOCH), record.timestamp());
    }
}
