package io.tidewater.scan.trip;

/**
 * The order in which waiting reads are served. Once a backlog stands, the newest go first, since in their order of arrival all
 * would be late. Some turns still go to the oldest, whom callers that send a read for each answer would otherwise starve.
 */
public final class Backlog {
    /** A read that has waited this long shows that the backlog is no passing burst. */
    public static final long STANDING_MILLIS = 1_000;

    private static final int TURNS_FOR_ONE_OLDEST = 4;

    private int turns;

    /** Counts a turn. */
    public boolean takesNewest(long longestWaitMillis) {
        turns = longestWaitMillis < STANDING_MILLIS ? 0 : (turns + 1) % TURNS_FOR_ONE_OLDEST;
        return turns != 0;
    }
}
