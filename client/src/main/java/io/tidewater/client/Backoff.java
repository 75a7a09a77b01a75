package io.tidewater.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidewater.core.Problem;
import java.util.random.RandomGenerator;

/** How long to wait before a retry. */
final class Backoff {
    private static final long FIRST_MILLIS = 10;
    /** Low, because it adds to the stall of a failover: a new leader refuses writes until its start record commits. */
    private static final long MAX_MILLIS = 160;

    private Backoff() {}

    /** Never less than the node's hint. The jitter keeps callers who were refused together from returning together. */
    static long delayNanos(Problem problem, int earlierFailures, RandomGenerator random) {
        Long hintMillis = problem.retryAfterMillis();
        if (hintMillis != null) {
            return (long) (MILLISECONDS.toNanos(Math.max(1, hintMillis)) * random.nextDouble(1, 1.25));
        }
        return delayNanos(earlierFailures, random);
    }

    /** For a retry to which no hint applies. */
    static long delayNanos(int earlierFailures, RandomGenerator random) {
        long millis = Math.min(MAX_MILLIS, FIRST_MILLIS << Math.min(earlierFailures, 16));
        return (long) (MILLISECONDS.toNanos(millis) * random.nextDouble(0.5, 1));
    }
}
