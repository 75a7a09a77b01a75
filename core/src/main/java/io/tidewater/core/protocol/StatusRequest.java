package io.tidewater.core.protocol;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * Settles an uncertain write.
 *
 * @param generation if given, only attempts up to this generation are fenced, so the call is safe to repeat
 */
public record StatusRequest(
        long tableId,
        String producer,
        long sequence,
        @Nullable Integer generation,
        int timeoutMillis) {
    /** No producer gets this far, so a call for it always fences and reports the next free sequence. It opens a producer. */
    public static final long UNUSED_SEQUENCE = Long.MAX_VALUE;

    public StatusRequest {
        requireNonNull(producer, "producer");
    }
}
