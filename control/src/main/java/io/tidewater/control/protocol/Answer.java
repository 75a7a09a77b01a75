package io.tidewater.control.protocol;

import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import org.jspecify.annotations.Nullable;

/**
 * A voter's answer. It is final unless it says what is being waited for.
 *
 * @param version of a state that shows what was asked for
 * @param leader the voter to ask next, if it is known
 */
public record Answer(
        long version,
        @Nullable Problem refusal,
        @Nullable String waitingFor,
        @Nullable String leader) {
    public static Answer done(long version) {
        return new Answer(version, null, null, null);
    }

    public static Answer refused(Problem problem) {
        return new Answer(0, problem.withOutcome(Outcome.NOT_WRITTEN), null, null);
    }

    public static Answer waiting(String waitingFor) {
        return new Answer(0, null, waitingFor, null);
    }

    public Answer withLeader(@Nullable String nodeId) {
        return new Answer(version, refusal, waitingFor, nodeId);
    }
}
