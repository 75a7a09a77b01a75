package io.tidewater.sql.plan;

import io.tidewater.spi.table.Deletion;
import java.util.List;

/**
 * The condition of a DELETE or an ERASE, as one that depends on its row alone: parameters, the clock and subqueries have become constants.
 *
 * @param rows the query of the rows that meet it, for the filters that it implies
 * @param predicate as a {@link Deletion} has it. Each column keeps the type that it has now, even if it is widened
 * @param possible the same, but also true for a row that it cannot decide, since a part of it fails there
 */
public record ClosedCondition(
        ParsedSelect rows, String predicate, String possible, List<Integer> fieldIds, ConditionForm form) {}
