package io.tidewater.scan.engine;

import io.tidewater.core.PositionRanges;

/** {@link PositionRanges#contains} without its search, for testing millions of rows. */
public final class RangeLookup {
    private final PositionRanges ranges;
    /** By partition, its first range; the entry after the last partition's ends them. */
    private final int[] firstRange;

    public RangeLookup(PositionRanges ranges) {
        this.ranges = ranges;
        firstRange = new int[ranges.isEmpty() ? 1 : ranges.partition(ranges.size() - 1) + 2];
        int range = 0;
        for (int partition = 0; partition < firstRange.length; partition++) {
            while (range < ranges.size() && ranges.partition(range) < partition) {
                range++;
            }
            firstRange[partition] = range;
        }
    }

    public boolean contains(int partition, long position) {
        if (partition < 0 || partition >= firstRange.length - 1) {
            return false;
        }
        for (int range = firstRange[partition]; range < firstRange[partition + 1]; range++) {
            if (position <= ranges.through(range)) {
                return position > ranges.after(range);
            }
        }
        return false;
    }
}
