package io.tidewater.reads.rows;

import io.tidewater.columns.rollup.Rollup;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.sql.direct.Frame;
import io.tidewater.sql.direct.Grouping;
import io.tidewater.sql.plan.Step;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Groups a view's rows into partial rows, and those into fewer. */
final class PartialRowMerger {
    private PartialRowMerger() {}

    /** The rollup over a frame that has these columns: one for each key, and then one for each measure. */
    static Step.Group byPlace(Rollup rollup, List<Column> columns, UnaryOperator<Rollup.Function> function) {
        int keyCount = rollup.keys().size();
        IntFunction<Column> at =
                index -> Step.columnAt(index, "", columns.get(index).type());
        return new Step.Group(
                IntStream.range(0, keyCount).mapToObj(at).toList(),
                IntStream.range(keyCount, columns.size())
                        .mapToObj(index -> new Rollup.Measure(
                                function.apply(
                                        rollup.measures().get(index - keyCount).function()),
                                at.apply(index)))
                        .toList());
    }

    static Step.Group ofPartials(Rollup rollup, List<Column> columns) {
        return byPlace(
                rollup,
                columns,
                function -> function == Rollup.Function.COUNT ? Rollup.Function.SUM_OF_COUNTS : function);
    }

    static Frame run(Step.Group grouping, Frame rows) {
        Frame grouped = Grouping.run(grouping, rows);
        if (grouped == null) {
            throw new TidewaterException(ErrorCode.TOO_LARGE, "A sum is near the limit of its type");
        }
        return grouped;
    }
}
