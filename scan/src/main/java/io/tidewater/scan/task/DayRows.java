package io.tidewater.scan.task;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.lake.Days;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives exactly those rows of a stream that lie in some days, with only its first columns. */
public final class DayRows implements BatchStream {
    private final BatchStream source;
    private final List<Column> columns;
    private final Column time;
    private final int timeIndex;
    private final Days days;
    private final BatchBuilder kept;
    private final ColumnValues times = new ColumnValues(false);

    /** @param timeIndex of the time among the source's columns, which begin with {@code columns} */
    public DayRows(BatchStream source, List<Column> columns, Column time, int timeIndex, Days days) {
        this.source = source;
        this.columns = columns;
        this.time = time;
        this.timeIndex = timeIndex;
        this.days = days;
        this.kept = new BatchBuilder(columns);
    }

    public static int dayOf(Column time, ColumnValues times, int row) {
        return times.nulls[row] ? Days.NO_TIME : Days.dayOf(time, times.words[row]);
    }

    @Override
    public List<ResultColumn> columns() {
        return Results.columnsOf(columns);
    }

    @Override
    public @Nullable ColumnBatch next() {
        for (ColumnBatch batch = source.next(); batch != null; batch = source.next()) {
            times.reset(time.type()).add(batch.column(timeIndex), 0, batch.rowCount());
            for (int from = 0, to; from < times.size; from = to + 1) {
                to = from;
                while (to < times.size && days.contains(dayOf(time, times, to))) {
                    to++;
                }
                if (to - from == times.size && batch.columnCount() == columns.size()) {
                    return batch;
                }
                for (int index = 0; to > from && index < columns.size(); index++) {
                    kept.column(index).addRows(batch.column(index), from, to);
                }
            }
            if (kept.rowCount() > 0) {
                return kept.build();
            }
        }
        return null;
    }

    @Override
    public void close() {
        source.close();
    }
}
