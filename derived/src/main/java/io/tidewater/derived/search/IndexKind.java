package io.tidewater.derived.search;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceExpiry;
import io.tidewater.derived.piece.PieceFinder;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.derived.piece.PieceSelection;
import io.tidewater.derived.piece.PieceWriter;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRowChunker;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.table.IndexDefinition;
import io.tidewater.spi.table.Stemming;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.util.VectorUtil;
import org.jspecify.annotations.Nullable;

/**
 * A search index's pieces: whole rows, and an {@link IndexSegment} over one of their columns. A hit then costs a copy from a mapped
 * file, where fetching it from Parquet would cost a page's decompression for each column.
 */
public final class IndexKind implements PieceKind {
    private static final Limits LIMITS = new Limits(8 << 20, 200_000, 128 << 20, 8_192, 64);

    /** History is cut into steps by its rows, which may be far larger than those before. A step that passes this is cut again. */
    private static final long MAX_PIECE_BYTES = LIMITS.fullBytes() * 5 / 4;

    /** Only a single row makes a larger step, and packing it takes {@link #COPIES} of it. */
    private static final long STEP_BYTES = 1 << 20;

    private static final int COPIES = 4;

    /** Each row with a text may be a run of its own. */
    private static final int RUN_BYTES = 24;

    private static final Logger VECTOR_ADVICE = Logger.getLogger("org.apache.lucene.internal.vectorization");

    private final Engine engine;
    private final MemoryPool memory;
    private final int textFieldId;
    private final Stemming stemming;

    private IndexKind(Engine engine, MemoryPool memory, IndexDefinition index) {
        this.memory = memory;
        this.engine = engine;
        this.textFieldId = index.fieldId();
        this.stemming = index.stemming();
    }

    public static Binding bind(IndexDefinition index, Engine engine, MemoryPool memory) {
        return new Binding(index.id(), storageId(index), index.stageName(), new IndexKind(engine, memory, index));
    }

    /**
     * To be called before any request is served. Each virtual thread that waited for these classes would keep its carrier.
     */
    public static void loadLucene() {
        // Its advice is about vectors, which no index has.
        VECTOR_ADVICE.setLevel(Level.SEVERE);
        Codec.getDefault();
        VectorUtil.dotProduct(new float[1], new float[1]);
    }

    public static long storageId(IndexDefinition index) {
        return index.id() ^ (WordTokenizer.RULES_VERSION << 40) ^ index.rebuilds();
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
        List<Column> columns = inputColumns(table);
        int textIndex = textIndex(columns);
        try (IndexSegmentWriter split = new IndexSegmentWriter(out, stemming, PieceKind.unreservedBytes(memory))) {
            if (rows instanceof Input.TableRows live && live.files().isEmpty()) {
                for (HotRowChunker.Step step : HotRowChunker.cut(live.hot(), columns, RUN_BYTES, STEP_BYTES)) {
                    try (MemoryPool.Reservation _ =
                            step.sizeBytes() > STEP_BYTES ? memory.forBackground(COPIES * step.sizeBytes()) : null) {
                        for (ColumnBatch batch : pack(step.batches(), table, (_, _) -> true)) {
                            out.addInOrder(batch);
                            split.add(batch.column(textIndex));
                        }
                    }
                }
            } else {
                String sql = "SELECT * FROM raw WHERE %s IS NOT NULL"
                        .formatted(columns.get(textIndex).name());
                try (BatchStream stream =
                        engine.run(new EngineStatement(sql, List.of(), Map.of("raw", rows)), deadline)) {
                    for (ColumnBatch batch = stream.next(); batch != null; batch = stream.next()) {
                        if (out.sizeBytes() > MAX_PIECE_BYTES) {
                            throw new TidewaterException(ErrorCode.TOO_LARGE, "These rows are too many for one piece");
                        }
                        out.addInOrder(batch);
                        split.add(batch.column(textIndex));
                    }
                }
            }
            split.finish();
        }
    }

    private int textIndex(List<Column> columns) {
        return columns.stream().map(Column::fieldId).toList().indexOf(textFieldId);
    }

    /** The runs of rows that have a text and pass the test. */
    private List<HotBatch> rowsWhere(
            List<HotBatch> batches, TableDefinition table, BiPredicate<ColumnVector, Integer> test) {
        List<HotBatch> runs = new ArrayList<>();
        for (HotBatch hot : batches) {
            for (int column = 0; column < hot.batch().columnCount(); column++) {
                PieceKind.requireKnownField(hot.batch().fieldId(column), table);
            }
            PieceKind.requireKnownTypes(hot.batch(), table.schema().columns());
            int index = hot.batch().indexOf(textFieldId);
            ColumnVector texts = index < 0 ? null : hot.batch().column(index);
            for (int from = hot.fromRow(), to; texts != null && from < hot.toRow(); from = to + 1) {
                to = from;
                while (to < hot.toRow() && !texts.isNull(to) && test.test(texts, to)) {
                    to++;
                }
                if (to > from) {
                    runs.add(new HotBatch(hot.partition(), hot.firstPosition(), hot.batch(), from, to));
                }
            }
        }
        return runs;
    }

    private List<ColumnBatch> pack(
            List<HotBatch> rows, TableDefinition table, BiPredicate<ColumnVector, Integer> test) {
        List<Column> columns = inputColumns(table);
        List<ColumnBatch> batches = new ArrayList<>();
        RowFilter packer = new RowFilter(columns, List.of(), columns, batches::add);
        packer.addAll(rowsWhere(rows, table, test), () -> {});
        packer.flush();
        return batches;
    }

    /** Expired rows stay until their whole piece has expired, which keeps rows and documents in step. */
    @Override
    public void merge(List<Piece> pieces, PieceExpiry expiry, PieceWriter out, Deadline deadline) throws IOException {
        try (IndexSegmentWriter split = new IndexSegmentWriter(out, stemming, PieceKind.unreservedBytes(memory))) {
            for (Piece piece : pieces) {
                out.addAll(piece);
                if (piece.isStorable()) {
                    split.add(IndexSegment.of(piece));
                    continue;
                }
                // Going through the texts again is quicker than joining many small dictionaries.
                for (int block = 0; block < piece.blocks().size(); block++) {
                    ColumnBatch batch = piece.read(block);
                    split.add(batch.column(batch.indexOf(textFieldId)));
                }
            }
            split.finish();
        }
    }

    @Override
    public void prepare(Piece piece) {
        if (piece.rowCount() > 0) {
            IndexSegment.of(piece);
        }
    }

    @Override
    public PieceFinder finder(PieceSelection selection) {
        return new IndexFinder(selection, textFieldId, stemming);
    }

    @Override
    public List<ColumnBatch> select(
            List<HotBatch> rows, PieceSelection selection, TableDefinition table, Deadline deadline) {
        Search search = new Search(Objects.requireNonNull(selection.search()).query(), stemming);
        return pack(rows, table, (texts, row) -> search.matches(texts.sliceAt(row)));
    }
}
