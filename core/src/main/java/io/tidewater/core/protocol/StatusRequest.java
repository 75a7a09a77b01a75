package io.tidewater.core.protocol;

import static java.util.Objects.requireNonNull;

import io.tidewater.core.ProducerNames;
import org.jspecify.annotations.Nullable;

/**
 * Settles an uncertain write.
 *
 * @param generation if given, the call is about attempts up to this generation and fences no others, so it is safe to
 *     repeat
 * @param holder a number that the caller drew at random when it took the producer's ID, or 0. A fence remembers it
 * @param incarnation the one that the attempts named, or 0
 */
public record StatusRequest(
        long tableId,
        String producer,
        long sequence,
        @Nullable Integer generation,
        int holder,
        long incarnation,
        int timeoutMillis) {
    /** No producer gets this far, so a call for it always fences and reports the next free sequence. It opens a producer. */
    public static final long UNUSED_SEQUENCE = Long.MAX_VALUE;

    public StatusRequest {
        requireNonNull(producer, "producer");
    }

    /** From a caller that names neither itself nor an incarnation. */
    public StatusRequest(
            long tableId, String producer, long sequence, @Nullable Integer generation, int timeoutMillis) {
        this(tableId, producer, sequence, generation, 0, 0, timeoutMillis);
    }

    /** This call as the log knows it for a principal, with the time that it has left. */
    public StatusRequest by(String principal, int millis) {
        return new StatusRequest(
                tableId, ProducerNames.of(principal, producer), sequence, generation, holder, incarnation, millis);
    }
}
