package io.tidewater.server;

/**
 * Decides whether a node's background threads run only when a core is free. Linux then takes the core from them as soon as any other
 * thread wakes, where it would otherwise let them finish a slice of up to 10 ms. It reads no clock. See {@code journal/steady-ring.md}.
 */
final class SpareTime {
    private static final double LEAST_IDLE_SHARE = 0.1;

    /** Threads that get this much of a full machine are not starved. */
    private static final double AMPLE_SHARE = 0.3;

    private static final int REVIEWS_UNTIL_YIELDING = 4;

    /**
     * The machine's time so far, in any unit.
     *
     * @param yielding that of threads with a positive niceness
     */
    record Ticks(long total, long idle, long yielding) {
        /** From the first line of {@code /proc/stat}. */
        static Ticks parse(String line) {
            String[] fields = line.split(" +", -1);
            long total = 0;
            for (int field = 1; field <= 8; field++) {
                total += Long.parseLong(fields[field]);
            }
            return new Ticks(total, Long.parseLong(fields[4]) + Long.parseLong(fields[5]), Long.parseLong(fields[2]));
        }
    }

    private Ticks last = new Ticks(0, 0, 0);
    private int reviewsWithRoom;

    /** They stop yielding at the first sign that they lack time, and begin again only once there has been room for a while. */
    void review(Ticks now) {
        double total = (double) (now.total() - last.total());
        boolean hasRoom = now.idle() - last.idle() >= LEAST_IDLE_SHARE * total
                || (yields() && now.yielding() - last.yielding() >= AMPLE_SHARE * total);
        reviewsWithRoom = hasRoom ? Math.min(reviewsWithRoom + 1, REVIEWS_UNTIL_YIELDING) : 0;
        last = now;
    }

    /** The node has hardly run, which may be because other programs have taken the machine. */
    void noteQuiet() {
        reviewsWithRoom = 0;
    }

    boolean yields() {
        return reviewsWithRoom == REVIEWS_UNTIL_YIELDING;
    }
}
