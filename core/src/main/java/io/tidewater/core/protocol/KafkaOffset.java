package io.tidewater.core.protocol;

import static java.util.Objects.requireNonNull;

import io.tidewater.core.KafkaBookmark;
import org.jspecify.annotations.Nullable;

/**
 * A record that the Kafka sink takes into a table.
 *
 * @param prefix the sink's {@code tidewater.producer.prefix}
 * @param principal that of the sink's key, or null if it is the caller's
 * @param topicId Kafka's ID of the topic, which tells it from others that have had its name, or null
 */
public record KafkaOffset(
        String topic,
        int partition,
        long offset,
        String prefix,
        @Nullable String principal,
        @Nullable String topicId) {
    /** Asks for the record's token. */
    public record Request(String table, KafkaOffset record, int timeoutMillis) {}

    public KafkaOffset {
        requireNonNull(topic, "topic");
        requireNonNull(prefix, "prefix");
        if (partition < 0 || offset < 0) {
            throw new IllegalArgumentException("A Kafka partition or offset cannot be negative");
        }
    }

    public static KafkaOffset of(String topic, int partition, long offset) {
        return new KafkaOffset(topic, partition, offset, KafkaBookmark.DEFAULT_PREFIX, null, null);
    }

    public KafkaOffset withPrefix(String value) {
        return new KafkaOffset(topic, partition, offset, value, principal, topicId);
    }

    public KafkaOffset withPrincipal(String value) {
        return new KafkaOffset(topic, partition, offset, prefix, value, topicId);
    }

    public KafkaOffset withTopicId(String value) {
        return new KafkaOffset(topic, partition, offset, prefix, principal, value);
    }
}
