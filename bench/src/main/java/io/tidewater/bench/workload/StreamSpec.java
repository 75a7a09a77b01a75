package io.tidewater.bench.workload;

import static io.tidewater.bench.workload.Rules.require;

import io.tidewater.core.Level;
import java.util.Objects;

/**
 * Producers that write alike. Either {@code flushMs} or {@code batchRows} is set, and the rate gives the other.
 *
 * @param skew the Zipf exponent of the producers' shares of the rate
 * @param stray the share of rows whose key is not the producer's own
 * @param lateMs a row's time lies up to this far before its batch is due
 * @param intervalMs if set, times are rounded down to a multiple of it
 * @param coverPartitions whether producer IDs are picked so that all partitions are written evenly
 * @param p99Ms the limit for acknowledgments, or 0 for none
 */
public record StreamSpec(
        String name,
        int producers,
        double rowsPerSecond,
        int flushMs,
        int batchRows,
        Level level,
        double skew,
        Keys keys,
        double stray,
        long lateMs,
        long intervalMs,
        boolean coverPartitions,
        double p99Ms) {

    public enum Keys {
        /** Any of the table's keys. */
        ANY,
        /** The producer's own share of them. */
        OWN,
        /** A new key for each row. */
        SERIAL
    }

    public StreamSpec {
        Rules.requireName(name);
        level = Objects.requireNonNullElse(level, Level.REPLICATED);
        keys = Objects.requireNonNullElse(keys, Keys.ANY);
        require(producers > 0 && rowsPerSecond > 0, "a stream needs producers and rows_per_second");
        require(
                Math.min(flushMs, batchRows) == 0 && Math.max(flushMs, batchRows) > 0,
                "a stream needs either flush_ms or batch_rows");
        require(level != Level.ACCEPTED, "answers cannot be checked against positions that are only accepted");
        require(lateMs >= 0 && intervalMs >= 0 && p99Ms >= 0, "times cannot be negative");
        Rules.requireShare("skew", skew);
        Rules.requireShare("stray", stray);
    }

    /** Each producer's rows per second, fastest first. */
    public double[] producerRates() {
        double[] rates = new double[producers];
        double total = 0;
        for (int rank = 0; rank < producers; rank++) {
            rates[rank] = Math.pow(rank + 1, -skew);
            total += rates[rank];
        }
        for (int rank = 0; rank < producers; rank++) {
            rates[rank] *= rowsPerSecond / total;
        }
        return rates;
    }

    /** The mean size of a batch from a producer with this rate. */
    public double rowsPerBatch(double producerRate) {
        return batchRows > 0 ? batchRows : producerRate * flushMs / 1_000;
    }

    StreamSpec resized(WorkloadResize resize) {
        return new StreamSpec(
                name,
                Rules.scale(producers, resize.population()),
                rowsPerSecond * resize.rows(),
                flushMs,
                batchRows,
                level,
                skew,
                keys,
                stray,
                lateMs,
                intervalMs,
                coverPartitions,
                p99Ms);
    }
}
