package io.tidewater.objects.policy;

import io.tidewater.core.Deadline;

/**
 * What uploads have shown of the link: how long one may be silent, and how large a file should be. Socket buffers take the last
 * megabytes at once, so on a narrow link a slow upload looks like a stuck one. Any thread may call.
 */
final class UploadPace {
    private static final long BUFFERED_BYTES = 8 << 20;

    /** The time of a smaller upload says little about the link. */
    private static final long MIN_TELLING_BYTES = 64 << 10;

    /** An upload's share of the link changes with the number of others. */
    private static final int MARGIN = 3;

    /** A slower upload raises the fitting size only with that margin, since it may have had a narrow link to itself. */
    private static final long QUICK_MILLIS = 1_000;

    private static final long LEAST_BYTES_PER_MILLI = 10;

    /** A file fits the link if it takes this many of a request's timeouts. */
    private static final int FITTING_TIMEOUTS = 4;

    /** Each file costs a commit, whose metadata takes the same link. */
    private static final long MIN_FITTING_BYTES = 128 << 10;

    /** An upload that is given up shows only that the link is narrower than some figure, so the next is far smaller. */
    private static final int GIVEN_UP_DIVISOR = 32;

    private static final long NARROW_SPELL_MILLIS = 600_000;

    private volatile double millisPerByte;
    private volatile boolean isNarrow;
    private volatile long fittingBytes = Long.MAX_VALUE;
    private volatile Deadline narrowSpell = Deadline.afterMillis(0);

    /** An upload has taken this long, or has timed out after it. */
    void record(long sizeBytes, long millis) {
        if (sizeBytes >= MIN_TELLING_BYTES) {
            millisPerByte = (double) millis / sizeBytes;
        }
    }

    /** A quick upload's time is mostly latency, so it never lowers the size. */
    synchronized void fitTo(long sizeBytes, long millis, long timeoutMillis) {
        long fittingMillis = FITTING_TIMEOUTS * timeoutMillis;
        long carriedBytes = (long) ((double) sizeBytes * fittingMillis / Math.max(1, millis));
        if (millis <= fittingMillis) {
            fittingBytes = Math.max(fittingBytes, millis < QUICK_MILLIS ? carriedBytes : carriedBytes / MARGIN);
            isNarrow &= millis > timeoutMillis || sizeBytes < MIN_TELLING_BYTES;
        } else if (sizeBytes >= MIN_TELLING_BYTES) {
            narrowTo(carriedBytes);
        }
    }

    /** Whether an upload has lately been too large for the link, and none has been quick since. */
    boolean isNarrow() {
        return isNarrow && !narrowSpell.hasPassed();
    }

    long fittingBytes() {
        return fittingBytes;
    }

    boolean isFarTooLarge(long sizeBytes) {
        return sizeBytes / MARGIN > fittingBytes;
    }

    /** When a file that could be smaller is given up. That wastes what it has sent, so it happens only as the link turns narrow. */
    Deadline offerDeadline(long sizeBytes, long millis) {
        boolean mayGiveUp = narrowSpell.hasPassed() && sizeBytes / MARGIN > MIN_FITTING_BYTES;
        return Deadline.afterMillis(mayGiveUp ? millis : Long.MAX_VALUE);
    }

    synchronized void gaveUp(long sizeBytes, long millis) {
        narrowTo(sizeBytes / GIVEN_UP_DIVISOR);
        record(fittingBytes, millis);
    }

    private void narrowTo(long sizeBytes) {
        fittingBytes = Math.max(MIN_FITTING_BYTES, sizeBytes);
        isNarrow = true;
        narrowSpell = Deadline.afterMillis(NARROW_SPELL_MILLIS);
    }

    long expectedMillis(long sizeBytes) {
        return (long) (sizeBytes * millisPerByte);
    }

    /** No second copy is sent before this, so that a link which is known to be narrow carries each file once. */
    long patienceMillis(long sizeBytes) {
        return MARGIN * expectedMillis(sizeBytes);
    }

    /** If all copies are silent and the store answers others, the link is probably narrow, so they get this much more. */
    static long graceMillis(long sizeBytes) {
        return Math.min(sizeBytes, BUFFERED_BYTES) / LEAST_BYTES_PER_MILLI;
    }
}
