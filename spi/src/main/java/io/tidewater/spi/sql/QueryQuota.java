package io.tidewater.spi.sql;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.TokenBucket;
import java.util.concurrent.ThreadLocalRandom;

/** What one API key's queries may take of one node, and have taken. Any thread may call. */
public final class QueryQuota {
    public static final QueryQuota UNLIMITED = new QueryQuota(Limits.NONE, 0);

    /**
     * For each node. Zero is no limit.
     *
     * @param concurrentQueries those that run or wait on the general path, since a mirror or a batched read holds no
     *     place
     */
    public record Limits(int queriesPerSecond, int concurrentQueries) {
        public static final Limits NONE = new Limits(0, 0);
    }

    private final Limits limits;

    // Guarded by this.
    private final TokenBucket rate;
    private int running;

    public QueryQuota(Limits limits, long nowNanos) {
        this.limits = limits;
        this.rate = new TokenBucket(limits.queriesPerSecond(), limits.queriesPerSecond(), nowNanos);
    }

    public boolean limitsRate() {
        return limits.queriesPerSecond() > 0;
    }

    /** Counts a query against a limited rate, or throws OVERLOADED. A second's worth may come at once. */
    public synchronized void count(long nowNanos) {
        if (!rate.tryTake(nowNanos)) {
            throw refusal("This key may send a node %s queries a second".formatted(limits.queriesPerSecond()));
        }
    }

    /** Takes a place, or throws OVERLOADED. The result gives it back, and must be run once. */
    public Runnable takePlace() {
        if (limits.concurrentQueries() == 0) {
            return () -> {};
        }
        synchronized (this) {
            if (running == limits.concurrentQueries()) {
                throw refusal("This key may run %s queries at once on a node".formatted(running));
            }
            running++;
        }
        return this::leave;
    }

    private synchronized void leave() {
        running--;
    }

    private static TidewaterException refusal(String message) {
        return Problem.of(ErrorCode.OVERLOADED, message)
                .withOutcome(Outcome.NOT_WRITTEN)
                .withRetryAfterMillis(ThreadLocalRandom.current().nextLong(500, 1_500))
                .toException();
    }
}
