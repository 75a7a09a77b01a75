package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How to answer a SELECT at any cut. All its SQL takes the statement's own parameters and then, as one more, the moment
 * at which the statement began.
 *
 * @param sql what the coordinator runs over the reads
 * @param steps the same as the SQL, if it is plain enough to run without DuckDB
 * @param alternatives null if it is one itself, or there can be none
 * @param inPlace the names of the scans that the coordinator reads in place
 */
public record Plan(
        String sql,
        List<Read> reads,
        List<ResultColumn> columns,
        @Nullable List<Step> steps,
        @Nullable AlternativePlans alternatives,
        List<Split> splits,
        Set<String> inPlace) {
    private static final int COLUMNS_OF_A_USUAL_PLAN = 200;

    public Plan(String sql, List<Read> reads, List<ResultColumn> columns, @Nullable List<Step> steps) {
        this(sql, reads, columns, steps, null, List.of(), Set.of());
    }

    /** For how many usual plans it counts in a cache. A short statement with many stars can have a million columns. */
    public int weight() {
        int inputs = reads.stream().mapToInt(read -> read.columns().size()).sum();
        return 1
                + (columns.size() + inputs + (alternatives == null ? 0 : alternatives.columnCount()))
                        / COLUMNS_OF_A_USUAL_PLAN;
    }
}
