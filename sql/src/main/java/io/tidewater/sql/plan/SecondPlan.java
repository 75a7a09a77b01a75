package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import java.util.List;

/**
 * A slower plan, for a statement whose ordinary one has failed where it need not.
 *
 * @param sorts further inputs of the plan's SQL, and of each other's
 */
public record SecondPlan(Plan plan, List<Sort> sorts) {
    /** The first {@code wanted} rows of this SQL, in the order of the bytes in their last column. */
    public record Sort(String input, String sql, List<ResultColumn> columns, long wanted) {}
}
