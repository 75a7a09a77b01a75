package io.tidewater.server.service;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import java.util.concurrent.ThreadLocalRandom;

/** What every refusal tells its client. */
public final class Refusals {
    private Refusals() {}

    /** A refusal whose cause has no estimate of its own gets a short one, with jitter. */
    public static Problem withHint(Problem problem) {
        boolean refusal = problem.code().isTransient() && problem.code() != ErrorCode.TIMEOUT;
        return refusal && problem.retryAfterMillis() == null
                ? problem.withRetryAfterMillis(ThreadLocalRandom.current().nextLong(100, 400))
                : problem;
    }
}
