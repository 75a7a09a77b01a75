package io.tidewater.bench.check;

import java.util.Arrays;

/** What one batch adds to a {@link Tally}: a count and a sum for some pairs of subject and bucket. */
final class Cells {
    private static final int WIDTH = 4;
    /** Enough to gather a batch's rows of the last few seconds into a cell for each second. */
    private static final int LOOK_BACK = 4;

    private static final long[] NONE = {};

    private long[] values = NONE;
    private int size;

    void add(long subject, long bucket, long value) {
        add(subject, bucket, value, 1);
    }

    /** A sign of -1 takes a row away. */
    void add(long subject, long bucket, long value, int sign) {
        int cell = size - 1;
        int oldest = Math.max(0, size - LOOK_BACK);
        while (cell >= oldest && (subject(cell) != subject || bucket(cell) != bucket)) {
            cell--;
        }
        if (cell < oldest) {
            cell = size++;
            if (size * WIDTH > values.length) {
                values = Arrays.copyOf(values, (2 * size - 1) * WIDTH);
            }
            values[cell * WIDTH] = subject;
            values[cell * WIDTH + 1] = bucket;
        }
        values[cell * WIDTH + 2] += sign;
        values[cell * WIDTH + 3] += sign * value;
    }

    int size() {
        return size;
    }

    long subject(int cell) {
        return values[cell * WIDTH];
    }

    long bucket(int cell) {
        return values[cell * WIDTH + 1];
    }

    long rows(int cell) {
        return values[cell * WIDTH + 2];
    }

    long sum(int cell) {
        return values[cell * WIDTH + 3];
    }
}
