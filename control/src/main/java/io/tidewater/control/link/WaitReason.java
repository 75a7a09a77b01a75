package io.tidewater.control.link;

import io.tidewater.control.protocol.VoterResponse;

/**
 * What the voters last said that they wait for. They are asked in turn, so a dead one would otherwise hide the answer that tells an
 * operator what to do. One thread at a time notes answers, and any may read.
 */
final class WaitReason {
    /** Long enough to ask four other voters that are all silent. */
    private static final long KEEP_MILLIS = 8_000;

    /** An ordinary start passes through several shorter waits. */
    private static final long BRIEF_MILLIS = 2_000;

    /** Each voter has its own words for a wait, and a store's errors vary. */
    private static final long NEWS_MILLIS = 10_000;

    private long newsAtMillis = Long.MAX_VALUE;
    private String told = "";
    private volatile String text = "the controller to answer";
    private volatile long keptUntilMillis = Long.MIN_VALUE;

    void note(VoterResponse answer, long nowMillis) {
        String waitingFor = answer.waitingFor();
        boolean knowsCause = answer.verdict() != VoterResponse.Verdict.ASK_ANOTHER;
        if (waitingFor != null && (knowsCause || nowMillis >= keptUntilMillis)) {
            text = waitingFor;
            keptUntilMillis = knowsCause ? nowMillis + KEEP_MILLIS : Long.MIN_VALUE;
            newsAtMillis = knowsCause && newsAtMillis == Long.MAX_VALUE ? nowMillis + BRIEF_MILLIS : newsAtMillis;
        }
    }

    /** Whether the wait has lasted, and its reason is one that the log should now be told. */
    boolean takeNews(long nowMillis) {
        if (nowMillis < newsAtMillis || nowMillis >= keptUntilMillis || text.equals(told)) {
            return false;
        }
        told = text;
        newsAtMillis = nowMillis + NEWS_MILLIS;
        return true;
    }

    /** The wait has ended. */
    void forget() {
        newsAtMillis = Long.MAX_VALUE;
        told = "";
        text = "the controller to answer";
        keptUntilMillis = Long.MIN_VALUE;
    }

    String text() {
        return text;
    }
}
