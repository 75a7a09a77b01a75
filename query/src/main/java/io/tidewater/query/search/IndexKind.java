package io.tidewater.query.search;

import io.tidewater.core.Deadline;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.query.engine.BatchStream;
import io.tidewater.query.engine.Engine;
import io.tidewater.query.engine.Input;
import io.tidewater.query.engine.Statement;
import io.tidewater.query.stage.Candidates;
import io.tidewater.query.stage.Expiry;
import io.tidewater.query.stage.Piece;
import io.tidewater.query.stage.PieceKind;
import io.tidewater.query.stage.PieceWriter;
import io.tidewater.query.stage.Selection;
import io.tidewater.spi.table.IndexDefinition;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * A search index's pieces: whole rows, and a {@link Split} over one of their columns. A hit then costs a copy from a mapped
 * file, where fetching it from Parquet would cost a page's decompression for each column.
 */
public final class IndexKind implements PieceKind {
    private static final Limits LIMITS = new Limits(8 << 20, 200_000, 128 << 20);
    private static final long MAX_HEAP_MERGE_BYTES = 24 << 20;

    private final Engine engine;
    private final int textFieldId;

    private IndexKind(Engine engine, int textFieldId) {
        this.engine = engine;
        this.textFieldId = textFieldId;
    }

    public static Binding bind(IndexDefinition index, Engine engine) {
        return new Binding(index.id(), index.id(), index.stageName(), new IndexKind(engine, index.fieldId()));
    }

    /** The same column under a name that SQL need not quote. */
    static Column plainlyNamed(Column column) {
        return column.fieldId() < Column.FIRST_USER_FIELD_ID
                ? column
                : new Column(column.fieldId(), "field_" + column.fieldId(), column.type(), true);
    }

    @Override
    public Limits limits() {
        return LIMITS;
    }

    @Override
    public List<Column> inputColumns(TableDefinition table) {
        return Stream.concat(Stream.of(Column.PARTITION, Column.POSITION), table.schema().columns().stream())
                .map(IndexKind::plainlyNamed)
                .toList();
    }

    @Override
    public List<Column> pieceColumns(TableDefinition table) {
        return inputColumns(table);
    }

    @Override
    public @Nullable Column timeColumn(TableDefinition table) {
        return table.timeColumn().orElse(null);
    }

    /** Rows without a text are left out, since not even a search for what is absent matches them. */
    @Override
    public void build(Input rows, TableDefinition table, PieceWriter out, Deadline deadline) throws IOException {
        Column text = plainlyNamed(table.schema().find(textFieldId).orElseThrow());
        int textIndex = inputColumns(table).indexOf(text);
        String sql = "SELECT * FROM raw WHERE %s IS NOT NULL".formatted(text.name());
        boolean isLiveStep = rows instanceof Input.TableRows;
        try (BatchStream stream = engine.run(new Statement(sql, List.of(), Map.of("raw", rows)), deadline);
                SplitWriter split = new SplitWriter(isLiveStep ? null : out.scratchPath())) {
            for (ColumnBatch batch = stream.next(); batch != null; batch = stream.next()) {
                out.addInOrder(batch);
                ColumnVector texts = batch.column(textIndex);
                for (int row = 0; row < batch.rowCount(); row++) {
                    split.add(texts.textAt(row));
                }
            }
            split.finish(out);
        }
    }

    /** Expired rows stay until their whole piece has expired, which keeps rows and documents in step. */
    @Override
    public void merge(List<Piece> pieces, Expiry expiry, PieceWriter out, Deadline deadline) throws IOException {
        long bytes = pieces.stream().mapToLong(Piece::sizeBytes).sum();
        try (SplitWriter split = new SplitWriter(bytes <= MAX_HEAP_MERGE_BYTES ? null : out.scratchPath())) {
            pieces.forEach(out::addAll);
            split.addAll(pieces.stream().map(Split::of).toList());
            split.finish(out);
        }
    }

    @Override
    public Function<Piece, Candidates> finder(Selection selection) {
        Query query = new Search(Objects.requireNonNull(selection.search())).toQuery(Split.FIELD);
        return piece -> Split.of(piece).find(query);
    }
}
