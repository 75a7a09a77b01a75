package io.tidewater.server.service;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.task.Threads;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts the calls that clients have open on a node's ports, so that a planned stop can let them finish. Any thread may call. */
public final class OpenCalls {
    /** For a load balancer to see that {@code /ready} has turned. */
    private static final long NOTICE_MILLIS = 3_000;

    private static final long IN_USE_MILLIS = 10_000;
    private static final long POLL_MILLIS = 10;

    private final AtomicInteger open = new AtomicInteger();
    private volatile long calledMillis = Deadline.nowMillis() - IN_USE_MILLIS;
    private volatile boolean stopping;
    private volatile boolean closed;

    public static TidewaterException refusal() {
        return Problem.of(ErrorCode.UNAVAILABLE, "This node is stopping; try another")
                .withOutcome(Outcome.NOT_WRITTEN)
                .toException();
    }

    public void begin() {
        open.incrementAndGet();
        calledMillis = Deadline.nowMillis();
    }

    public void end() {
        open.decrementAndGet();
    }

    /** Whether clients should be asked not to keep their connections. */
    public boolean isStopping() {
        return stopping;
    }

    /** Whether a call that has just begun must be sent elsewhere. */
    public boolean isClosed() {
        return closed;
    }

    /** Goes on serving for a moment if clients use this node, and then blocks until no call is open, or the deadline passes. */
    public void finish(Deadline deadline) {
        stopping = true;
        Deadline notice = Deadline.afterMillis(Deadline.nowMillis() - calledMillis < IN_USE_MILLIS ? NOTICE_MILLIS : 0);
        while (!notice.hasPassed()) {
            Threads.backOff(POLL_MILLIS);
        }
        closed = true;
        while (open.get() > 0 && !deadline.hasPassed()) {
            Threads.backOff(POLL_MILLIS);
        }
    }
}
