package io.tidewater.log;

/**
 * Finds out whether lingering slows the writers down. Those that write by their own clocks keep their rate, and those that await
 * their answers lose most of it. The log cannot see which they are, since a pool of threads can take turns with thousands of producers.
 * So it does the opposite now and then, for one <i>slot</i> of time, and compares the rates. See journal/linger-by-trial.md.
 *
 * <p>Slots go by the time of day, so that all nodes try the same thing at once. A wrong clock only blurs the comparison. It reads no
 * clock, and the log's thread owns it.
 */
final class LingerTrial {
    private static final long SLOT_MILLIS = 128;

    /** While it lingers, one slot in so many does without. */
    private static final int CHECK_SLOTS = 16;

    /** While it does not, one slot in so many lingers. That grows with each trial that slows the writers. */
    private static final int LEAST_TRIAL_SLOTS = 4;

    private static final int MOST_TRIAL_SLOTS = 64;

    /** By chance, a count of this size varies by 7%. A quarter of it shows a rate that has halved. */
    private static final int JUDGED_WRITES = 200;

    private static final double LEAST_RATE_TO_BEGIN = 0.9;
    private static final double LEAST_RATE_TO_GO_ON = 0.8;

    private static final class Count {
        long writes;
        long nanos;

        double rate() {
            return (double) writes / Math.max(1, nanos);
        }
    }

    private boolean isHarmless;
    private boolean isTrying;
    private int trialSlots = LEAST_TRIAL_SLOTS;
    private Count usual = new Count();
    private Count tried = new Count();

    /** Takes the writes and the time since the last call, and returns whether to linger until the next. */
    boolean tick(int writes, long elapsedNanos, long timeOfDayMillis) {
        Count count = isTrying ? tried : usual;
        count.writes += writes;
        count.nanos += elapsedNanos;
        boolean wasTrying = isTrying;
        long slot = timeOfDayMillis / SLOT_MILLIS;
        // The two kinds of trial never share a slot, or nodes of different minds would undo each other's.
        isTrying = usual.nanos > 0 && (isHarmless ? slot % CHECK_SLOTS == 2 : slot % trialSlots == 0);
        if (wasTrying && !isTrying) {
            judge();
        }
        return isHarmless != isTrying;
    }

    private void judge() {
        double keptShare = isHarmless ? usual.rate() / tried.rate() : tried.rate() / usual.rate();
        boolean isHalved = keptShare < 0.5;
        if (Math.max((double) tried.writes, usual.rate() * tried.nanos) < JUDGED_WRITES * (isHalved ? 0.25 : 1)) {
            return;
        }
        isHarmless = keptShare >= (isHarmless ? LEAST_RATE_TO_GO_ON : LEAST_RATE_TO_BEGIN);
        trialSlots = isHarmless ? LEAST_TRIAL_SLOTS : Math.min(MOST_TRIAL_SLOTS, (isHalved ? 8 : 2) * trialSlots);
        usual = new Count();
        tried = new Count();
    }
}
