package io.tidewater.control.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.protocol.VoterResponse;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import org.junit.jupiter.api.Test;

class RequestAttemptsTest {
    private static final Problem UNAVAILABLE = Problem.of(ErrorCode.UNAVAILABLE, "No");
    private static final VoterResponse REFUSED =
            VoterResponse.refused(UNAVAILABLE).withVersion(12);
    private static final VoterResponse OVERTAKEN = REFUSED.withVerdict(VoterResponse.Verdict.OVERTAKEN);

    private final RequestAttempts attempts = new RequestAttempts(10);

    @Test
    void attemptsThatWereAnsweredOrNeverSentLeaveARefusalCertain() {
        attempts.noteFailure(UNAVAILABLE.withOutcome(Outcome.NOT_WRITTEN).toException());
        attempts.noteRepeat();

        assertThat(attempts.conclude(REFUSED).outcome()).isEqualTo(Outcome.NOT_WRITTEN);
    }

    @Test
    void anUnansweredAttemptMayStillArriveUnlessItsRevisionHasPassed() {
        attempts.noteFailure(UNAVAILABLE.withOutcome(Outcome.UNKNOWN).toException());
        attempts.noteRepeat();

        assertThat(attempts.conclude(REFUSED).outcome()).isEqualTo(Outcome.UNKNOWN);
        assertThat(attempts.conclude(OVERTAKEN).outcome()).isEqualTo(Outcome.NOT_WRITTEN);
    }

    @Test
    void aRepeatMayHaveBeenOvertakenByItselfIfTheControllerCanHaveForgotten() {
        VoterResponse muchLater = OVERTAKEN.withVersion(1L << 40);
        assertThat(attempts.conclude(muchLater).outcome()).isEqualTo(Outcome.NOT_WRITTEN);

        attempts.noteRepeat();
        assertThat(attempts.conclude(muchLater).outcome()).isEqualTo(Outcome.UNKNOWN);
    }

    @Test
    void aRefusalMayBeStaleOnceTheSenderHasLostTouchWithALeaderThatHeldIt() {
        attempts.noteHeld();
        assertThat(attempts.conclude(REFUSED).outcome()).isEqualTo(Outcome.NOT_WRITTEN);

        attempts.noteFailure(UNAVAILABLE.withOutcome(Outcome.NOT_WRITTEN).toException());
        assertThat(attempts.conclude(REFUSED).outcome()).isEqualTo(Outcome.UNKNOWN);
    }
}
