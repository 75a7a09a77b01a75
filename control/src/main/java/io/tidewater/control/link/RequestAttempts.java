package io.tidewater.control.link;

import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.VoterResponse;
import io.tidewater.control.state.ControllerMetadata;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import java.util.Objects;

/**
 * Tracks the attempts at one request to the controller, to give its caller the right outcome. A refusal proves only
 * that one attempt had no effect. An earlier one that got no answer may still have had. So may one at another leader, if the
 * sender lost touch with the leader that then gives it a refusal from before.
 */
final class RequestAttempts {
    private final long firstVersion;

    private volatile boolean repeated;
    private volatile boolean held;
    private volatile boolean unanswered;

    /** No attempt is made before the controller's state has had this version. */
    RequestAttempts(long firstVersion) {
        this.firstVersion = firstVersion;
    }

    void noteRepeat() {
        repeated = true;
    }

    /** A leader has taken the request, and keeps its answer for a repeat. */
    void noteHeld() {
        held = true;
    }

    void noteFailure(Throwable failure) {
        unanswered |= held || !ControlProtocol.isRefusal(failure);
    }

    /** The refusal, with the outcome of the whole request. */
    Problem conclude(VoterResponse answer) {
        Problem refusal = Objects.requireNonNull(answer.refusal());
        boolean mayYetArrive = unanswered && answer.verdict() != VoterResponse.Verdict.OVERTAKEN;
        // An earlier attempt may be the very change that this one has run into. A restore skips far more versions.
        boolean mayBeForgotten = repeated && answer.version() - firstVersion > ControllerMetadata.MAX_FINISHED;
        return refusal.outcome() == Outcome.NOT_WRITTEN && (mayYetArrive || mayBeForgotten)
                ? refusal.withCode(
                                refusal.code(),
                                refusal.message() + ". An earlier attempt at this change may take effect all the same")
                        .withOutcome(Outcome.UNKNOWN)
                : refusal;
    }
}
