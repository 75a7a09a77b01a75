package io.tidewater.core.protocol;

import static java.util.Objects.requireNonNull;

import io.tidewater.core.Level;
import io.tidewater.core.ProducerNames;
import org.jspecify.annotations.Nullable;

/**
 * Settles an uncertain write.
 *
 * @param generation if given, the call is about attempts up to this generation and fences no others, so it is safe to
 *     repeat
 * @param holder a number that the caller drew at random when it took the producer's ID, or 0. A fence remembers it
 * @param incarnation the one that the attempts named, or 0
 * @param level if it is durable, there is no answer until the batch, or else its fence, is durable. Null is as safe
 *     as it takes to make the answer final
 */
public record StatusRequest(
        long tableId,
        String producer,
        long sequence,
        @Nullable Integer generation,
        int holder,
        long incarnation,
        @Nullable Level level,
        int timeoutMillis) {
    /** No producer gets this far, so a call for it always fences and reports the next free sequence. It opens a producer. */
    public static final long UNUSED_SEQUENCE = Long.MAX_VALUE;

    /** A call for it is about the producer's latest batch, and says "not written" if there is none. It never fences. */
    public static final long LATEST_SEQUENCE = -1;

    public StatusRequest {
        requireNonNull(producer, "producer");
    }

    /** From a caller that names neither itself nor an incarnation. */
    public StatusRequest(
            long tableId, String producer, long sequence, @Nullable Integer generation, int timeoutMillis) {
        this(tableId, producer, sequence, generation, 0, 0, null, timeoutMillis);
    }

    /** Whether it asks about attempts to write, and neither opens a producer nor only reads. */
    public boolean settlesAttempts() {
        return sequence != UNUSED_SEQUENCE && sequence != LATEST_SEQUENCE;
    }

    /**
     * Whether this answer must wait for the store. A fence that is only replicated goes with the disks, and then only their
     * incarnation keeps attempts out of the restored cluster.
     */
    public boolean needsDurable(boolean written) {
        return level == Level.DURABLE || (level == null && !written && incarnation == 0 && settlesAttempts());
    }

    public StatusRequest at(@Nullable Level wanted) {
        return new StatusRequest(tableId, producer, sequence, generation, holder, incarnation, wanted, timeoutMillis);
    }

    /** This call as the log knows it for a principal, with the time that it has left. */
    public StatusRequest by(String principal, int millis) {
        return new StatusRequest(
                tableId,
                ProducerNames.of(principal, producer),
                sequence,
                generation,
                holder,
                incarnation,
                level,
                millis);
    }
}
