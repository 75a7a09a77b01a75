package io.tidewater.core.protocol;

import io.tidewater.core.Token;

/**
 * Where a {@link KafkaOffset} went. As text it is {@code TOPIC_ID:TOKEN}.
 *
 * @param token covers the record's row, and may cover later ones
 * @param topicId Kafka's ID of the topic that the record came from
 */
public record KafkaToken(Token token, String topicId) {
    public static KafkaToken parse(String text) {
        int colon = text.indexOf(':');
        return new KafkaToken(Token.parse(text.substring(colon + 1)), text.substring(0, colon));
    }

    @Override
    public String toString() {
        return topicId + ":" + token;
    }
}
