package io.tidewater.server;

/** Decides whether one thread should have real-time priority, by how busy it has been. It reads no clock. */
final class ThreadPriorityPolicy {
    // The gap keeps a thread near the limit from changing at every review.
    private static final double PROMOTE_BELOW = 0.5;
    private static final double DEMOTE_ABOVE = 0.6;

    /** @param busyNanos spent running or waiting to run, so that threads which crowd each other count as busy */
    record Sample(long busyNanos, long atNanos) {}

    enum Verdict {
        PROMOTE,
        DEMOTE,
        KEEP
    }

    private Sample last;
    private boolean promoted;

    ThreadPriorityPolicy(Sample first) {
        last = first;
    }

    /** Judges the time since the previous sample. */
    Verdict review(Sample now) {
        double busyShare = (double) (now.busyNanos() - last.busyNanos()) / (now.atNanos() - last.atNanos());
        last = now;
        if (promoted ? busyShare > DEMOTE_ABOVE : busyShare < PROMOTE_BELOW) {
            promoted = !promoted;
            return promoted ? Verdict.PROMOTE : Verdict.DEMOTE;
        }
        return Verdict.KEEP;
    }
}
