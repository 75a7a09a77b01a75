package io.tidewater.log.replica;

import io.tidewater.spi.log.LogMark;
import java.util.Arrays;

/** Where a partition's records lie in the shared log, at 20 bytes each. Positions and locations both rise. */
final class RecordIndex {
    private static final int MIN_CAPACITY = 4;

    private LogMark base;
    private long[] positions = {};
    private long[] locations = {};
    private int[] sizes = {};
    private int start;
    private int count;

    RecordIndex(LogMark base) {
        this.base = base;
    }

    /** The mark just before the first record held. */
    LogMark base() {
        return base;
    }

    long lastNumber() {
        return base.recordNumber() + count;
    }

    /** Whether this log passes through the mark. A position names its epoch, so the logs up to there are then the same. */
    boolean contains(LogMark mark) {
        long number = mark.recordNumber();
        return number >= base.recordNumber() && number <= lastNumber() && position(number) == mark.position();
    }

    LogMark mark(long number) {
        return new LogMark(number, position(number));
    }

    long position(long number) {
        return number == base.recordNumber() ? base.position() : positions[slot(number)];
    }

    long location(long number) {
        return locations[slot(number)];
    }

    int sizeBytes(long number) {
        return sizes[slot(number)];
    }

    /** The bytes of the records in {@code (after, through]}. */
    long sizeBytes(long after, long through) {
        long bytes = 0;
        for (long number = after + 1; number <= through; number++) {
            bytes += sizeBytes(number);
        }
        return bytes;
    }

    /** The last record whose position is at most the given one, or the base if there is none. */
    long lastThroughPosition(long position) {
        return lastAtMost(positions, position);
    }

    /** The last record that lies before the location, or the base if there is none. */
    long lastBeforeLocation(long location) {
        return lastAtMost(locations, location - 1);
    }

    void add(long position, long location, int sizeBytes) {
        if (start + count == positions.length) {
            resize();
        }
        positions[start + count] = position;
        locations[start + count] = location;
        sizes[start + count] = sizeBytes;
        count++;
    }

    void truncateAfter(long number) {
        count = (int) (number - base.recordNumber());
    }

    void trimThrough(long number) {
        int removed = (int) (number - base.recordNumber());
        base = mark(number);
        start += removed;
        count -= removed;
        if (positions.length > 4 * (count + MIN_CAPACITY)) {
            resize();
        }
    }

    private long lastAtMost(long[] rising, long value) {
        int low = 0;
        int high = count;
        // Nearly every search ends among the last few records, so it works back from there.
        for (int step = 1; low == 0 && step <= high; step *= 2) {
            if (rising[start + high - step] <= value) {
                low = high - step + 1;
            } else {
                high -= step;
            }
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (rising[start + middle] <= value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return base.recordNumber() + low;
    }

    private int slot(long number) {
        if (number <= base.recordNumber() || number > lastNumber()) {
            throw new IllegalStateException(
                    "Record %d is outside (%d, %d]".formatted(number, base.recordNumber(), lastNumber()));
        }
        return start + (int) (number - base.recordNumber() - 1);
    }

    private void resize() {
        int end = start + count + count / 2 + MIN_CAPACITY;
        positions = Arrays.copyOfRange(positions, start, end);
        locations = Arrays.copyOfRange(locations, start, end);
        sizes = Arrays.copyOfRange(sizes, start, end);
        start = 0;
    }
}
