package io.tidewater.scan;

/**
 * What a scan read, summed over its fragments.
 *
 * @param replans how often a part had to be planned again at the same cut
 */
public record ScanStatistics(Tier hot, Tier cold, long planMicros, int replans, QueryWait longest) {
    public static final ScanStatistics NONE = new ScanStatistics(Tier.NONE, Tier.NONE, 0, 0, QueryWait.NONE);

    /**
     * The work in one tier.
     *
     * @param files none in the hot tier
     * @param bytes the size of the batches or files that were left after pruning
     * @param fetchedBytes what had to come from the object store
     * @param rows in those batches or files
     */
    public record Tier(int fragments, long files, long bytes, long fetchedBytes, long rows, long micros) {
        public static final Tier NONE = new Tier(0, 0, 0, 0, 0, 0);

        public Tier plus(Tier other) {
            return new Tier(
                    fragments + other.fragments,
                    files + other.files,
                    bytes + other.bytes,
                    fetchedBytes + other.fetchedBytes,
                    rows + other.rows,
                    micros + other.micros);
        }
    }
}
