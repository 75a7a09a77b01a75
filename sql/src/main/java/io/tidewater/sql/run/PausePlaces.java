package io.tidewater.sql.run;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.node.MemoryPool;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Bounds the statements that wait without a thread, in number and in bytes. Any thread may call. */
final class PausePlaces {
    private static final int MAX_PLACES = 10_000;

    /** A statement's connection, its futures and its entry in the list of queries. */
    private static final long BASE_BYTES = 8 << 10;

    private static final long RETRY_MILLIS = 1_000;

    private final Semaphore places = new Semaphore(MAX_PLACES);
    private final HeapBudget budget;

    PausePlaces(MemoryPool pool, long shareBytes) {
        budget = pool.newCrowdBudget(shareBytes);
    }

    /** Returns what gives the place back, or null if there is none. */
    @Nullable
    Runnable tryTake(long requestBytes) {
        if (!places.tryAcquire()) {
            return null;
        }
        HeapBudget.Claim claim = budget.newClaim();
        try {
            claim.resize(BASE_BYTES + requestBytes);
        } catch (TidewaterException _) {
            places.release();
            return null;
        }
        return () -> {
            claim.close();
            places.release();
        };
    }

    TidewaterException refusalOf(long requestBytes) {
        return BASE_BYTES + requestBytes > budget.maxBytes()
                ? new TidewaterException(
                        ErrorCode.TOO_LARGE,
                        "The parameters are too large for this node to keep while it waits for rows")
                : Problem.of(ErrorCode.OVERLOADED, "This node has too many statements that wait")
                        .withRetryAfterMillis(RETRY_MILLIS)
                        .toException();
    }
}
