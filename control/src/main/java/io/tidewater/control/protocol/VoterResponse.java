package io.tidewater.control.protocol;

import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import org.jspecify.annotations.Nullable;

/**
 * A voter's answer. It is final unless it says what is being waited for.
 *
 * @param version of a state that shows what was asked for, or by which it was refused
 * @param verdict more than the answer's other parts can say
 * @param leader the voter to ask next, if it is known
 */
public record VoterResponse(
        long version,
        @Nullable Problem refusal,
        @Nullable String waitingFor,
        Verdict verdict,
        @Nullable String leader) {
    public enum Verdict {
        NONE,
        /** The edit is of a revision that has passed, so no attempt at it that is still on its way can be taken. */
        OVERTAKEN,
        /** The node's run has lived in an incarnation that a later one has replaced, or has lost its ID. Only a new run can register. */
        REPLACED,
        /** The logs are discarded and the store has the new incarnation. The restore waits only for nodes to join it. */
        RESTORING,
        /** Another process has the node's ID, and has answered since this run began to ask for it. */
        TAKEN,
        /** This voter was not reached, or knows only that it does not lead. Another may know why the cluster waits. */
        ASK_ANOTHER
    }

    public static VoterResponse done(long version) {
        return new VoterResponse(version, null, null, Verdict.NONE, null);
    }

    /** The outcome is {@code NOT_WRITTEN} unless the problem has one. That holds for this attempt alone. */
    public static VoterResponse refused(Problem problem) {
        Problem stated = problem.outcome() == null ? problem.withOutcome(Outcome.NOT_WRITTEN) : problem;
        return new VoterResponse(0, stated, null, Verdict.NONE, null);
    }

    public static VoterResponse waiting(String waitingFor) {
        return new VoterResponse(0, null, waitingFor, Verdict.NONE, null);
    }

    public VoterResponse withVersion(long value) {
        return new VoterResponse(value, refusal, waitingFor, verdict, leader);
    }

    public VoterResponse withWaitingFor(String value) {
        return new VoterResponse(version, refusal, value, verdict, leader);
    }

    public VoterResponse withVerdict(Verdict value) {
        return new VoterResponse(version, refusal, waitingFor, value, leader);
    }

    public VoterResponse withLeader(@Nullable String nodeId) {
        return new VoterResponse(version, refusal, waitingFor, verdict, nodeId);
    }
}
