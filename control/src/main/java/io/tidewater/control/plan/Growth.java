package io.tidewater.control.plan;

/**
 * Says when a role may grow again. A growth makes its nodes busy with moves and cold code, so being busy is no reason for the next
 * until that has passed. Serving far more is one.
 */
final class Growth {
    private static final double FAR_MORE = 1.5;
    private static final double NO_LESS = 0.9;

    /** In steps. Code is compiled within the first wait. The second follows a growth that did harm. */
    private static final int USUAL_WAIT = 3;

    private static final int LONGEST_WAIT = 15;

    private final long stepMillis;
    private long atMillis = Long.MIN_VALUE / 2;
    private double servedBefore;

    /** {@code stepMillis} is how long new nodes take to get their share. */
    Growth(long stepMillis) {
        this.stepMillis = stepMillis;
    }

    boolean mayRepeat(double served, long nowMillis) {
        int steps =
                served >= FAR_MORE * servedBefore ? 1 : served >= NO_LESS * servedBefore ? USUAL_WAIT : LONGEST_WAIT;
        return millisSince(nowMillis) >= steps * stepMillis;
    }

    long millisSince(long nowMillis) {
        return nowMillis - atMillis;
    }

    void note(double served, long nowMillis) {
        servedBefore = served;
        atMillis = nowMillis;
    }
}
