package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to answer a SELECT at any cut. All its SQL takes the statement's own parameters and then, as one more, the moment
 * at which the statement began.
 *
 * @param sql what the coordinator runs over the reads
 * @param steps the same as the SQL, if it is plain enough to run without DuckDB
 */
public record Plan(
        String sql,
        List<Read> reads,
        List<ResultColumn> columns,
        @Nullable List<Step> steps) {
    private static final int COLUMNS_OF_A_USUAL_PLAN = 200;

    /** For how many usual plans it counts in a cache. A short statement with many stars can have a million columns. */
    public int weight() {
        int inputs = reads.stream().mapToInt(read -> read.columns().size()).sum();
        return 1 + (columns.size() + inputs) / COLUMNS_OF_A_USUAL_PLAN;
    }
}
