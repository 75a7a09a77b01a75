package io.tidewater.scan.engine;

import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A relation that a statement reads by name. Where the columns are {@link ResultColumn}s, batches match them by order,
 * and SQL sees each column as its {@code sqlType} again, so one statement's result can be another's input.
 */
public sealed interface Input {
    /** Batches that can be scanned any number of times. With none, it is a stub to describe a statement against. */
    record Batches(List<ResultColumn> columns, List<ColumnBatch> batches) implements Input {}

    /** A stream, for a statement that names it once. A second scan fails: use {@link Engine#materialize} for that. */
    record Stream(BatchStream stream) implements Input {}

    /** Rows that each scan opens afresh, and that the engine closes. The estimate guides the order of joins. */
    record Reopened(List<ResultColumn> columns, Supplier<BatchStream> open, long estimatedRows) implements Input {
        public Reopened(List<ResultColumn> columns, Supplier<BatchStream> open) {
            this(columns, open, RowSource.STREAM_ROWS_GUESS);
        }
    }

    /** A SELECT without parameters from the statement's other inputs. */
    record Select(String sql) implements Input {}

    /**
     * Rows of one table from both tiers, matched by field ID. A column that a batch or file lacks is NULL, and narrower
     * types are widened.
     *
     * @param columns what SQL sees; it may include {@link Column#PARTITION} and {@link Column#POSITION}
     * @param hot all of these rows are read
     */
    record TableRows(List<Column> columns, List<HotBatch> hot, List<Files> files) implements Input {}

    /**
     * Local Parquet files of a table.
     *
     * @param only the positions to read, or null for every row
     * @param rows the rows to read of each file, or null for all. Row groups outside them are not touched
     * @param stored all the columns of each file, if they are known and the same. Only then does DuckDB know how many rows there are
     * @param kept if given, there is one file, and only these of its rows are read
     */
    record Files(
            List<Path> paths,
            @Nullable PositionRanges only,
            @Nullable RowSpan rows,
            List<Column> stored,
            @Nullable Kept kept) {
        public Files(List<Path> paths, @Nullable PositionRanges only, @Nullable RowSpan rows, List<Column> stored) {
            this(paths, only, rows, stored, null);
        }

        public Files(List<Path> paths, @Nullable PositionRanges only, @Nullable RowSpan rows) {
            this(paths, only, rows, List.of());
        }

        public Files(List<Path> paths, @Nullable PositionRanges only) {
            this(paths, only, null);
        }
    }

    /**
     * A deletion vector.
     *
     * @param bits one for each row of the file from the first on
     * @param guards whether no part of the statement may see another row, since it could fail on that
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Kept(long firstRow, long[] bits, boolean guards) {}

    /** Rows by their order in a file, from 0. */
    record RowSpan(long first, long count) {}
}
