package io.tidewater.query.search;

import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.query.engine.BatchStream;
import io.tidewater.query.engine.Results;
import io.tidewater.query.engine.Statement;
import io.tidewater.query.sql.extension.Searches;
import io.tidewater.query.stage.Concatenation;
import io.tidewater.query.stage.Expiry;
import io.tidewater.query.stage.PieceReader;
import io.tidewater.query.stage.RawRows;
import io.tidewater.query.stage.Selection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the rows at a cut that match a search: in an index's pieces, and by testing each row that those do not cover. */
public final class IndexReads implements Searches {
    private final PieceReader pieces;
    private final RawRows raw;

    public IndexReads(PieceReader pieces, RawRows raw) {
        this.pieces = pieces;
        this.raw = raw;
    }

    @Override
    public BatchStream matches(Read read, Deadline deadline) {
        // A malformed search is refused here, before any node could take it for a failure of its own.
        SearchParser.parse(read.query());
        List<ResultColumn> columns = Results.columnsOf(read.columns());
        Expiry expiry =
                Expiry.of(read.table().timeColumn().orElse(null), read.cut().retentionFloorMicros());
        Selection selection = new Selection(read.columns(), read.filters(), expiry, read.query());
        PieceReader.Read indexed = pieces.read(read.index().id(), read.cut(), selection, columns, deadline);
        return new Concatenation(indexed.rows()).add(() -> test(read, indexed.uncovered(), deadline));
    }

    private @Nullable BatchStream test(Read read, PositionRanges ranges, Deadline deadline) {
        Column text = read.table().schema().find(read.index().fieldId()).orElseThrow();
        List<Column> inputs = Stream.concat(read.columns().stream(), Stream.of(text))
                .map(IndexKind::plainlyNamed)
                .distinct()
                .toList();
        String sql = "SELECT %s FROM %s WHERE matches(%s, $1)"
                .formatted(
                        read.columns().stream()
                                .map(column -> IndexKind.plainlyNamed(column).name())
                                .collect(Collectors.joining(", ")),
                        RawRows.INPUT,
                        IndexKind.plainlyNamed(text).name());
        Statement statement = new Statement(sql, List.of(read.query()), Map.of());
        RawRows.Shortcut shortcut = (rows, result) -> {
            keepMatching(read, inputs, rows, result);
            return true;
        };
        RawRows.Work work = new RawRows.Work(statement, shortcut, inputs, Results.columnsOf(read.columns()));
        return raw.compute(work, read.cut(), ranges, read.filters(), deadline);
    }

    /** The inputs start with the wanted columns. */
    private static void keepMatching(
            Read read, List<Column> inputs, List<ColumnBatch> rows, Consumer<ColumnBatch> result) {
        Search search = new Search(read.query());
        int textIndex = inputs.stream()
                .map(Column::fieldId)
                .toList()
                .indexOf(read.index().fieldId());
        BatchBuilder matching = new BatchBuilder(read.columns());
        for (ColumnBatch batch : rows) {
            ColumnVector texts = batch.column(textIndex);
            for (int row = 0; row < batch.rowCount(); row++) {
                if (!texts.isNull(row) && search.matches(texts.textAt(row))) {
                    for (int index = 0; index < matching.columnCount(); index++) {
                        matching.column(index).addRows(batch.column(index), row, row + 1);
                    }
                }
            }
            if (matching.rowCount() > 0) {
                result.accept(matching.build());
            }
        }
    }
}
