package io.tidewater.control.protocol;

/**
 * How long a node that hears no leader pauses between its questions to the voters. All nodes ask at once when the leader has
 * fallen behind, and must not keep it there. See journal/a-leader-that-falls-behind.md.
 */
public final class QuestionPace {
    public static final long LEAST_MILLIS = 500;

    /** So the whole cluster asks each question 200 times a second at most. */
    private static final long MILLIS_PER_MEMBER = 5;

    private static final long MOST_MILLIS_FOR_NEW_RUN = 5_000;

    private QuestionPace() {}

    /** A run that knows of no members yet goes by how long it has waited. */
    public static long pauseMillis(int memberCount, long ranMillis) {
        return Math.max(
                LEAST_MILLIS,
                memberCount > 0 ? MILLIS_PER_MEMBER * memberCount : Math.min(ranMillis / 10, MOST_MILLIS_FOR_NEW_RUN));
    }
}
