package io.tidewater.spi.log;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import java.util.concurrent.ThreadLocalRandom;

/**
 * When a write, status call or statement that queues behind a crowd is refused. One that is answered after its timeout has cost all of its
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

    /** Refuses a statement that has lain unread for half of its time. */
    public static void requireTimeForStatement(long heldMillis, int timeoutMillis) {
        if (heldMillis >= 2 * longestWaitMillis(timeoutMillis)) {
            throw statementRefusal().toException();
        }
    }

    public static Problem statementRefusal() {
        return overloaded("Statements arrive faster than this node can read them");
    }

    /** @param who begins the message */
    public static Problem refusal(String who) {
        return overloaded(who + " has too many writes waiting to answer this in time");
    }

    private static Problem overloaded(String message) {
        return Problem.of(ErrorCode.OVERLOADED, message)
                .withOutcome(Outcome.NOT_WRITTEN)
                .withRetryAfterMillis(ThreadLocalRandom.current().nextLong(1_000, 5_000));
    }
}
