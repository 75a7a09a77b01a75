package io.tidewater.scan.split;

import io.tidewater.core.Deadline;
import io.tidewater.scan.engine.BatchStream;
import java.util.List;
import java.util.function.IntFunction;

/** Writes a part's rows on the node that computes them. See {@link SpreadRows}. */
public interface PartSink {
    /** Consecutive numbers. */
    record Range(long first, int count) {}

    /**
     * Returns a report for the coordinator.
     *
     * @param destination as the coordinator gave it
     * @param numbers gives so many that no other part has. It blocks
     */
    byte[] write(
            byte[] destination, BatchStream rows, IntFunction<List<Range>> numbers, Runnable check, Deadline deadline);
}
