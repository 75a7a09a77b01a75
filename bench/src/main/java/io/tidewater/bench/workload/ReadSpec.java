package io.tidewater.bench.workload;

import static io.tidewater.bench.workload.Rules.require;

/**
 * One kind of read. Reads of one name are reported together.
 *
 * @param windowSeconds how far back it looks, or 0 for all of time
 * @param p99Ms the limit, or 0 for none
 */
public record ReadSpec(String name, Kind kind, double perSecond, int windowSeconds, double p99Ms) {
    /** Scaling down leaves at least this rate, so that a small run still checks every kind. */
    private static final double LEAST_PER_SECOND = 2;

    public enum Kind {
        /** The rows of one key of a batch, with that batch's token. */
        KEY,
        /** The same for any key, on a schedule and with the latest token, so it can be far more frequent than batches. */
        LOOKUP,
        /** One group's rows of the view. */
        VIEW,
        /** Totals for each second, over all keys. */
        RECENT,
        /** Totals for each minute of the rows that have one word of a batch, with that batch's token. */
        SEARCH,
        /** Totals for each key of one group, at the durable watermark. */
        TOTALS,
        /** One of many different statements, each with totals over time for one key or group, from the table itself. */
        PANELS,
        /** Totals over all rows. */
        SCAN;

        public boolean isByKey() {
            return this == KEY || this == LOOKUP;
        }

        /** Whether a write sets it off, and it is timed from when that write was due. */
        public boolean followsWrite() {
            return this == KEY || this == SEARCH;
        }
    }

    public ReadSpec {
        Rules.requireName(name);
        require(kind != null && perSecond > 0, "a read needs a kind and per_second");
        require(windowSeconds >= 0 && p99Ms >= 0, "times cannot be negative");
        require(
                windowSeconds > 0 || (!kind.isByKey() && kind != Kind.RECENT && kind != Kind.PANELS),
                "this read needs window_seconds");
        require(windowSeconds == 0 || (kind != Kind.TOTALS && kind != Kind.SCAN), "totals and scans have no window");
    }

    ReadSpec resized(WorkloadResize resize) {
        // Shards keep the partitions, and their reads must add up to the workload's.
        double least = resize.partitions() < 1 ? Math.min(perSecond, LEAST_PER_SECOND) : 0;
        double rate = Math.max(perSecond * resize.population(), least);
        return new ReadSpec(name, kind, rate, windowSeconds, p99Ms);
    }
}
