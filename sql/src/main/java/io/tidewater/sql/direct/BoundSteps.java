package io.tidewater.sql.direct;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.sql.plan.Arguments;
import io.tidewater.sql.plan.Conditions;
import io.tidewater.sql.plan.Constants;
import io.tidewater.sql.plan.Step;
import io.tidewater.sql.tree.Expr;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A plan's steps with the values of one statement's parameters. One thread uses it, for one pass over the rows. */
public final class BoundSteps {
    private final List<Function<Frame, @Nullable Frame>> actions = new ArrayList<>();
    private boolean needAllRows;
    private long rowsToSkip;
    private long rowsWanted = Long.MAX_VALUE;

    private BoundSteps() {}

    /**
     * Empty if a value is in any doubt.
     *
     * @param exactFilters gives filters that pass just the rows that meet some conditions, if there are such
     */
    public static Optional<BoundSteps> of(
            List<Step> steps,
            Arguments arguments,
            Function<List<Conditions.Condition>, Optional<List<ColumnFilter>>> exactFilters) {
        BoundSteps bound = new BoundSteps();
        for (Step step : steps) {
            bound.needAllRows |= step.needsAllRows();
            boolean isSure = switch (step) {
                case Step.Filter(var conditions) ->
                    exactFilters
                            .apply(conditions)
                            .map(filters -> bound.addFilter(conditions, filters))
                            .orElse(false);
                case Step.Bucket bucket -> bound.actions.add(frame -> frame.withBuckets(bucket));
                case Step.Group group -> bound.actions.add(frame -> Grouping.run(group, frame));
                case Step.Sort(var keys) ->
                    bound.actions.add(frame ->
                            frame.sort(keys, bound.rowsToSkip + bound.rowsWanted == 1 && isLastToChoose(step, steps)));
                case Step.Project(var columns) -> bound.actions.add(frame -> frame.project(columns));
                case Step.Limit(var count, var offset) ->
                    bound.limit(countOf(count, arguments), countOf(offset, arguments));
            };
            if (!isSure) {
                return Optional.empty();
            }
        }
        return Optional.of(bound);
    }

    boolean needAllRows() {
        return needAllRows;
    }

    /** False once its limit is reached. */
    public boolean wantMore() {
        return rowsWanted > 0;
    }

    /** Null if DuckDB must run the statement after all. That happens only if the steps need all rows. */
    public @Nullable Frame apply(Frame input) {
        Frame frame = input;
        for (Function<Frame, @Nullable Frame> action : actions) {
            frame = action.apply(frame);
            if (frame == null) {
                return null;
            }
        }
        int from = (int) Math.min(rowsToSkip, frame.count());
        int count = (int) Math.min(rowsWanted, frame.count() - from);
        rowsToSkip -= from;
        rowsWanted -= count;
        return count == frame.count() ? frame : frame.slice(from, from + count);
    }

    /** Whether only the limit leaves out or reorders rows after this step. */
    private static boolean isLastToChoose(Step step, List<Step> steps) {
        return steps.subList(steps.indexOf(step) + 1, steps.size()).stream()
                .allMatch(later -> later instanceof Step.Project || later instanceof Step.Limit);
    }

    private boolean addFilter(List<Conditions.Condition> conditions, List<ColumnFilter> filters) {
        RowFilter filter = new RowFilter(
                conditions.stream().map(Conditions.Condition::column).toList(), filters, List.of(), _ -> {});
        actions.add(frame -> frame.filter(filter));
        return filter.usesEveryFilter();
    }

    private boolean limit(long count, long offset) {
        rowsWanted = count;
        rowsToSkip = offset;
        return count >= 0 && offset >= 0;
    }

    /** Negative for anything but a small whole number. */
    private static long countOf(Expr expr, Arguments arguments) {
        return Constants.evaluate(expr, arguments)
                .filter(value -> value instanceof Integer || value instanceof Long)
                .map(value -> ((Number) value).longValue())
                .filter(count -> count <= Integer.MAX_VALUE)
                .orElse(-1L);
    }
}
