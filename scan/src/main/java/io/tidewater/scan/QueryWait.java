package io.tidewater.scan;

import java.util.Locale;

/**
 * One stretch of a query's time, by which a slow one is explained.
 *
 * @param node where it was spent, or empty for the coordinator
 */
public record QueryWait(Cause cause, String node, long micros) {
    public static final QueryWait NONE = new QueryWait(Cause.OTHER, "", 0);

    public enum Cause {
        PLANNING,
        /** For the leaders' positions, and for the query's tokens. */
        CUT,
        /** For a place among the running queries. */
        TURN,
        /** For a batch of reads to start and come back. The node is the one that answered last. */
        TRIP,
        FILE_LIST,
        /** A task's round trip, less the time for which it ran. */
        MESSAGES,
        KEY_INDEX,
        HOT_ROWS,
        CACHED_FILES,
        STORE,
        VIEW,
        SEARCH,
        OTHER;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public QueryWait longer(QueryWait other) {
        return other.micros > micros ? other : this;
    }

    public String describe() {
        return String.format(
                Locale.ROOT, "%s%s, %.1f ms", cause.label(), node.isEmpty() ? "" : " on " + node, micros / 1e3);
    }
}
