package io.tidewater.derived.build;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** Finds the rows on which a view fails even when it gets them alone, by trying runs of them. One thread uses it. */
final class FailingRows {
    private final BatchBuilder run;
    private final Predicate<ColumnBatch> fails;
    private final PositionSet.Builder found = new PositionSet.Builder();

    /** A faulty source tends to repeat its value, which needs no second trial. */
    private byte[] lastFailed = {};

    FailingRows(List<Column> inputColumns, Predicate<ColumnBatch> fails) {
        this.run = new BatchBuilder(inputColumns);
        this.fails = fails;
    }

    /** @param rows they begin with the input columns, and have their partitions and positions */
    void search(ColumnBatch rows) {
        for (int from = 0, length = rows.rowCount(); from < rows.rowCount(); ) {
            length = Math.min(length, rows.rowCount() - from);
            for (int index = 0; index < run.columnCount(); index++) {
                run.column(index).addRows(rows.column(index), from, from + length);
            }
            ColumnBatch tried = run.build();
            if (!Arrays.equals(tried.asArray(), lastFailed) && !fails.test(tried)) {
                from += length;
                length *= 2;
            } else if (length > 1) {
                length /= 2;
            } else {
                lastFailed = tried.asArray();
                found.add(
                        rows.column(rows.indexOf(Column.PARTITION.fieldId())).intAt(from),
                        rows.column(rows.indexOf(Column.POSITION.fieldId())).longAt(from));
                from++;
            }
        }
    }

    PositionSet found() {
        return found.build();
    }
}
