package io.tidewater.control.protocol;

/**
 * A failure timeout that adapts to how late a node's answers have been. A node that is short of CPU answers later and
 * later before it misses a timeout, while one that is paused or cut off stops without warning. So the first kind gets a
 * longer timeout, and the second is still detected quickly.
 *
 * <p>One late answer may be an accident, and earns half a timeout at most. Only a second one earns more.
 */
public final class AdaptiveTimeout {
    /** A node may be this many times as late as it has been. */
    private static final int MARGIN = 3;

    private static final int MAX_TIMEOUTS = 8;
    private static final double HALF_LIFE_MILLIS = 20_000;

    /** A silence this many times longer than was waited for is an outage, and says nothing about the next. */
    private static final double OUTAGE = 2.5;

    private final long timeoutMillis;
    private double longestMillis;
    private double secondLongestMillis;
    private long notedAtMillis;

    public AdaptiveTimeout(long timeoutMillis) {
        this.timeoutMillis = timeoutMillis;
    }

    public void noteAnswer(long delayMillis, long nowMillis) {
        if (MARGIN * delayMillis <= timeoutMillis || delayMillis > OUTAGE * millis(nowMillis)) {
            return;
        }
        double longest = faded(longestMillis, nowMillis);
        secondLongestMillis = Math.max(faded(secondLongestMillis, nowMillis), Math.min(longest, (double) delayMillis));
        longestMillis = Math.max(longest, (double) delayMillis);
        notedAtMillis = nowMillis;
    }

    public long millis(long nowMillis) {
        long afterOne = Math.min(millisIfNoAccident(nowMillis), timeoutMillis * 3 / 2);
        return Math.max(afterOne, earnedBy(secondLongestMillis, nowMillis));
    }

    /** The extension that its longest delay justifies, once other nodes have been as late. */
    public long millisIfNoAccident(long nowMillis) {
        return earnedBy(longestMillis, nowMillis);
    }

    private long earnedBy(double delayMillis, long nowMillis) {
        return Math.clamp((long) (MARGIN * faded(delayMillis, nowMillis)), timeoutMillis, MAX_TIMEOUTS * timeoutMillis);
    }

    private double faded(double millis, long nowMillis) {
        return millis == 0 ? 0 : millis * StrictMath.pow(0.5, (nowMillis - notedAtMillis) / HALF_LIFE_MILLIS);
    }
}
