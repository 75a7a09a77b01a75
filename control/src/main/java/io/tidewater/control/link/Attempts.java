package io.tidewater.control.link;

import io.tidewater.control.protocol.Answer;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.state.Ledger;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import java.util.Objects;

/** The attempts at one request to the controller. A refusal speaks for one of them, and its caller needs to hear of all. */
final class Attempts {
    private final long firstVersion;

    private volatile boolean repeated;
    private volatile boolean unanswered;

    /** No attempt is made before the controller's state has had this version. */
    Attempts(long firstVersion) {
        this.firstVersion = firstVersion;
    }

    void noteRepeat() {
        repeated = true;
    }

    void noteFailure(Throwable failure) {
        unanswered |= !ControlProtocol.isRefusal(failure);
    }

    /** The refusal, with the outcome of the whole request. */
    Problem conclude(Answer answer) {
        Problem refusal = Objects.requireNonNull(answer.refusal());
        boolean mayYetArrive = unanswered && answer.verdict() != Answer.Verdict.OVERTAKEN;
        // An earlier attempt may be the very change that this one has run into. A restore skips far more versions.
        boolean mayBeForgotten = repeated && answer.version() - firstVersion > Ledger.MAX_FINISHED;
        return refusal.outcome() == Outcome.NOT_WRITTEN && (mayYetArrive || mayBeForgotten)
                ? refusal.withCode(
                                refusal.code(),
                                refusal.message() + ". An earlier attempt at this change may take effect all the same")
                        .withOutcome(Outcome.UNKNOWN)
                : refusal;
    }
}
