package io.tidewater.control.link;

import io.tidewater.control.protocol.VoterResponse;

/**
 * What the voters last said that they wait for. They are asked in turn, so a dead one would otherwise hide the answer that tells an
 * operator what to do. One thread at a time notes answers, and any may read.
 */
final class WaitReason {
    /** Long enough to ask four other voters that are all silent. */
    private static final long KEEP_MILLIS = 8_000;

    private volatile String text = "the controller to answer";
    private volatile long keptUntilMillis = Long.MIN_VALUE;

    void note(VoterResponse answer, long nowMillis) {
        String waitingFor = answer.waitingFor();
        boolean knowsCause = answer.verdict() != VoterResponse.Verdict.ASK_ANOTHER;
        if (waitingFor != null && (knowsCause || nowMillis >= keptUntilMillis)) {
            text = waitingFor;
            keptUntilMillis = knowsCause ? nowMillis + KEEP_MILLIS : Long.MIN_VALUE;
        }
    }

    /** The wait has ended. */
    void forget() {
        text = "the controller to answer";
        keptUntilMillis = Long.MIN_VALUE;
    }

    String text() {
        return text;
    }
}
