package io.tidewater.objects.policy;

/**
 * How long an upload may show no progress before it times out. Socket buffers take its last megabytes at once, so on a
 * narrow link a slow upload looks like a stuck one. Giving it up would waste what it has sent, and its buffered bytes
 * would still use the link.
 */
final class UploadPace {
    private static final long BUFFERED_BYTES = 8 << 20;

    /** The time of a smaller upload says little about the link. */
    private static final long MIN_TELLING_BYTES = 64 << 10;

    /** An upload's share of the link changes with the number of others. */
    private static final int MARGIN = 3;

    private static final long LEAST_BYTES_PER_MILLI = 10;

    private volatile double millisPerByte;

    /** An upload has taken this long, or has been given up after it. */
    void record(long sizeBytes, long millis) {
        if (sizeBytes >= MIN_TELLING_BYTES) {
            millisPerByte = (double) millis / sizeBytes;
        }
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
