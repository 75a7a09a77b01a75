package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import java.util.List;

/**
 * A block that runs in parts on many nodes. The coordinator reads their rows as a {@link Read.Internal}.
 *
 * @param input that read's name
 * @param sql what each part runs over its own {@code reads}, which are all read in place
 * @param by the columns of which a part reads only some values. The other tables are read whole by each part
 * @param isResult whether the parts' rows are those of the whole statement, so that the coordinator only passes them on
 */
public record Split(
        String input,
        String sql,
        List<ResultColumn> columns,
        List<Read.Scan> reads,
        List<ColumnOrigin> by,
        boolean isResult) {
    Split asResult() {
        return new Split(input, sql, columns, reads, by, true);
    }

    /**
     * A way to split some block.
     *
     * @param inputs the names of all the tables' reads
     * @param holdsRows whether some step keeps all its rows in memory, as a window does
     */
    public record Option(List<ColumnOrigin> by, List<String> inputs, boolean holdsRows, boolean groups) {}
}
