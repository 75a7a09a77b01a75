package io.tidewater.core;

/**
 * Producer IDs under which nothing is written. By their generations the Kafka sink and the nodes tell each other what a
 * {@link KafkaBookmark} cannot, since that needs a row.
 */
public final class KafkaMarkers {
    /** Before a sink opens a producer, it opens the same ID with this prefix. Nodes refuse that to all principals but one. */
    public static final String OWNER_PREFIX = "kafka-owner:";

    private KafkaMarkers() {}

    /** A sink takes it once this topic's name has gone to another. */
    public static String replaced(String topicId) {
        return "kafka-replaced:" + topicId;
    }

    /** A sink takes it once Kafka has lost records that it had read, so that their offsets go to others. */
    public static String truncated(String prefix, String topicId, int partition) {
        return "kafka-truncated:" + prefix + ":" + topicId + ":" + partition;
    }

    /**
     * A node raises it to an odd generation to ask whether this topic still has its name. A sink that sees that asks the brokers,
     * and says yes by raising it to the next.
     */
    public static String questions(String topicId) {
        return "kafka-current:" + topicId;
    }

    public static boolean isQuestion(int generation) {
        return generation % 2 == 1;
    }
}
