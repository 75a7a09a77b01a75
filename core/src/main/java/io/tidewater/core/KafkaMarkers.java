package io.tidewater.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Producer IDs under which nothing is written. By their generations the Kafka sink and the nodes tell each other what a
 * {@link KafkaBookmark} cannot, since that needs a row.
 */
public final class KafkaMarkers {
    private static final char CLAIM_MARK = '\u0005';
    private static final Pattern CLAIM = Pattern.compile("(?s).*:[\\w.-]+" + CLAIM_MARK + "\\d+");

    /** A longer one could leave a producer ID no room for the rest of a marker. */
    private static final int MAX_SPELLED_PREFIX_BYTES = 200;

    private KafkaMarkers() {}

    /**
     * A sink opens it before it opens this producer, and nodes refuse that to all principals but one. A control character takes the
     * place of the last colon, since the ID may have no room for a prefix.
     */
    public static String claim(String producerId) {
        int colon = producerId.lastIndexOf(':');
        return producerId.substring(0, colon) + CLAIM_MARK + producerId.substring(colon + 1);
    }

    public static boolean isClaim(String markerId) {
        return CLAIM.matcher(markerId).matches();
    }

    /** The producer ID of a {@link #claim}. */
    public static String claimedBy(String claim) {
        int mark = claim.lastIndexOf(CLAIM_MARK);
        return claim.substring(0, mark) + ':' + claim.substring(mark + 1);
    }

    /** A sink takes it once this topic's name has gone to another. */
    public static String replaced(String topicId) {
        return "kafka-replaced:" + topicId;
    }

    /** A sink takes it once Kafka has lost records that it had read, so that their offsets go to others. */
    public static String truncated(String prefix, String topicId, int partition) {
        String marker = "kafka-truncated:" + prefix + ":" + topicId + ":" + partition;
        return prefix.getBytes(UTF_8).length <= MAX_SPELLED_PREFIX_BYTES
                ? marker
                : "kafka-truncated:" + UUID.nameUUIDFromBytes(marker.getBytes(UTF_8));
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
