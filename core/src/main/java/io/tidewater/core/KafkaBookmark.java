package io.tidewater.core;

import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the Kafka sink stores with each batch, as {@code kafka:NEXT_OFFSET:TOPIC_ID:CONNECTOR@LEADER_EPOCH@WITNESS}.
 * Nodes of earlier releases take all from the first {@code @} on for a part of the connector.
 *
 * @param nextOffset every record below it is in this batch or an earlier one, or gave no row
 * @param topicId Kafka's, which tells a topic from an earlier one of the same name
 * @param connector a checksum of the name of the connector that wrote the batch
 * @param leaderEpoch one of Kafka's in which the partition had all those records, or {@link #NO_EPOCH}
 * @param witness what the sink remembers of those records, in a form that only it reads. It may be empty
 */
public record KafkaBookmark(long nextOffset, String topicId, String connector, int leaderEpoch, String witness) {
    public static final int NO_EPOCH = -1;
    public static final String DEFAULT_PREFIX = "kafka";

    private static final Pattern FORMAT =
            Pattern.compile("kafka:(\\d{1,19}):([^:]+):([^:]+?)(?:@(-?\\d{1,9})(?:@([^:]+))?)?");

    /** The ID of the producer that writes a topic partition's records. */
    public static String producerId(String prefix, String topic, int partition) {
        return prefix + ":" + topic + ":" + partition;
    }

    /** Empty if there is no bookmark, or the sink did not write it. */
    public static Optional<KafkaBookmark> parse(@Nullable String text) {
        return Optional.ofNullable(text)
                .map(FORMAT::matcher)
                .filter(Matcher::matches)
                .map(parts -> new KafkaBookmark(
                        Long.parseLong(parts.group(1)),
                        parts.group(2),
                        parts.group(3),
                        parseEpoch(parts.group(4)),
                        Objects.requireNonNullElse(parts.group(5), "")));
    }

    /** Earlier releases stored none. */
    public static int parseEpoch(@Nullable String text) {
        return text == null ? NO_EPOCH : Integer.parseInt(text);
    }

    @Override
    public String toString() {
        return "kafka:" + nextOffset + ":" + topicId + ":" + connector + "@" + leaderEpoch
                + (witness.isEmpty() ? "" : "@" + witness);
    }
}
