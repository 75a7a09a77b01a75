package io.tidewater.spi.log;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import java.util.concurrent.ThreadLocalRandom;

/**
 * When a write or status call that queues behind a crowd is refused. One that is answered after its timeout has cost all of its
 * work, and still comes again.
 */
public final class LateWrites {
    /** It passes several queues, and its replication is slow too. */
    private static final int WAIT_DIVISOR = 4;

    private static final long LEAST_WAIT_MILLIS = 250;

    private LateWrites() {}

    public static long longestWaitMillis(int timeoutMillis) {
        return Math.max(LEAST_WAIT_MILLIS, timeoutMillis / WAIT_DIVISOR);
    }

    /** @param who begins the message */
    public static Problem refusal(String who) {
        return Problem.of(ErrorCode.OVERLOADED, who + " has too many writes waiting to answer this in time")
                .withOutcome(Outcome.NOT_WRITTEN)
                .withRetryAfterMillis(ThreadLocalRandom.current().nextLong(1_000, 5_000));
    }
}
