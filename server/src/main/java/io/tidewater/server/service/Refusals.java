package io.tidewater.server.service;

import io.tidewater.core.Problem;

/** What every refusal tells its client. */
public final class Refusals {
    private Refusals() {}

    /** A refusal whose cause has no estimate of its own gets a short one, with jitter. */
    public static Problem withHint(Problem problem) {
        return problem.withRetryHint();
    }
}
