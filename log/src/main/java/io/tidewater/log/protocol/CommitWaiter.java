package io.tidewater.log.protocol;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An answer that is held back until a record is committed.
 *
 * @param refusal if there is one, it is the answer rather than the value
 * @param uncertain whether the caller's rows are in the log, so that giving up leaves their fate unknown
 */
record CommitWaiter<T>(
        long recordNumber,
        long sinceMillis,
        long deadlineMillis,
        CompletableFuture<T> answer,
        @Nullable T value,
        @Nullable Problem refusal,
        boolean uncertain) {
    @SuppressWarnings("NullAway") // A future of Void completes with null.
    void release() {
        if (refusal == null) {
            answer.complete(value);
        } else {
            answer.completeExceptionally(refusal.toException());
        }
    }

    void abandon(ErrorCode code, String message) {
        answer.completeExceptionally(Problem.of(code, message)
                .withOutcome(uncertain ? Outcome.UNKNOWN : Outcome.NOT_WRITTEN)
                .toException());
    }
}
