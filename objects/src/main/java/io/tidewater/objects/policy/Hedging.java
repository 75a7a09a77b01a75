package io.tidewater.objects.policy;

import java.util.Arrays;

/** Says when a request has taken so long that a second copy is worth sending, and keeps such copies to a tenth. */
final class Hedging {
    private static final int SAMPLES = 256;
    private static final int SAMPLES_BETWEEN_ESTIMATES = 32;
    private static final double PERCENTILE = 0.93;
    private static final long MIN_DELAY_MILLIS = 10;
    private static final int REQUESTS_FOR_A_HEDGE = 10;
    private static final int MAX_CREDIT = 10 * REQUESTS_FOR_A_HEDGE;

    private final long[] recentMillis = new long[SAMPLES];
    private long requests;
    private long delayMillis = 500;
    private int credit = MAX_CREDIT;

    synchronized long delayMillis() {
        return delayMillis;
    }

    synchronized void record(long tookMillis) {
        credit = Math.min(MAX_CREDIT, credit + 1);
        recentMillis[(int) (requests++ % SAMPLES)] = tookMillis;
        if (requests % SAMPLES_BETWEEN_ESTIMATES == 0) {
            long[] sorted = Arrays.copyOf(recentMillis, (int) Math.min(requests, SAMPLES));
            Arrays.sort(sorted);
            delayMillis = Math.max(MIN_DELAY_MILLIS, sorted[(int) (sorted.length * PERCENTILE)]);
        }
    }

    synchronized boolean trySpend() {
        boolean affordable = credit >= REQUESTS_FOR_A_HEDGE;
        if (affordable) {
            credit -= REQUESTS_FOR_A_HEDGE;
        }
        return affordable;
    }
}
