package io.tidewater.derived.view;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.rollup.Rollup;
import io.tidewater.columns.rollup.SortedRollup;
import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.piece.Expiry;
import io.tidewater.derived.piece.Finder;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.derived.piece.PieceWriter;
import io.tidewater.derived.piece.Selection;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.engine.Statement;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.sql.plan.ViewCompiler;
import io.tidewater.sql.plan.ViewPlan;
import io.tidewater.sql.tree.Parser;
import io.tidewater.sql.tree.Select;
import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A view's pieces: one partial row for each group that their ranges' rows touch. A late row just adds another partial. */
public final class ViewKind implements PieceKind {
    private static final Limits LIMITS = new Limits(16 << 20, 16_000_000, 512 << 20, 1_000_000, 400);
    private static final long PART_ROWS = 250_000;
    private static final long SLICE_ROWS = 100_000;
    private static final long COMPILE_MILLIS = 30_000;
    private static final String INPUT = "input_rows";

    /**
     * One of the two statements that make pieces.
     *
     * @param sql printed once, because the engine finds prepared statements by their text
     * @param rollup the same statement without DuckDB, if it is simple enough
     */
    private record Step(String sql, @Nullable SortedRollup rollup) {}

    private record Compiled(ViewLayout layout, Step build, Step merge) {}

    private final Engine engine;
    private final ViewCompiler compiler;
    private final TableDefinition table;
    private final ViewDefinition view;
    private volatile @Nullable Compiled compiled;

    ViewKind(TableDefinition table, ViewDefinition view, Engine engine, ViewCompiler compiler) {
        this.engine = engine;
        this.compiler = compiler;
        this.table = table;
        this.view = view;
    }

    /** It does not block: the view is compiled when it is first used. */
    public static Binding bind(TableDefinition table, ViewDefinition view, Engine engine, ViewCompiler compiler) {
        return new Binding(
                view.id(), storageId(table, view), view.stageName(), new ViewKind(table, view, engine, compiler));
    }

    /** The layout depends on how rows expire, so each bucket size has pieces of its own. */
    static long storageId(TableDefinition table, ViewDefinition view) {
        ChronoUnit bucket = ViewLayouts.expiryBucket(table);
        return bucket == null ? view.id() : view.id() ^ (bucket.getDuration().toMinutes() << 40);
    }

    ViewLayout layout() {
        return compiled().layout;
    }

    private Compiled compiled() {
        Compiled known = compiled;
        if (known == null) {
            Deadline deadline = Deadline.afterMillis(COMPILE_MILLIS);
            ViewLayout layout = new ViewLayouts(engine, compiler).of(table, view, deadline);
            ViewPlan plan = layout.stored();
            known = new Compiled(
                    layout,
                    step(plan.partialSql(INPUT), plan.tableColumns(), layout, deadline),
                    step(plan.mergeSql(INPUT), plan.partialColumns(), layout, deadline));
            compiled = known;
        }
        return known;
    }

    private Step step(String sql, List<Column> inputs, ViewLayout layout, Deadline deadline) {
        Select select = (Select) new Parser(engine).parse(sql, deadline).body();
        return new Step(layout.ordered(sql), ViewRollups.recognize(select, inputs, layout));
    }

    /** Makes the stored columns from the table's, if the view is simple enough. */
    @Nullable
    SortedRollup buildRollup() {
        return compiled().build.rollup;
    }

    @Nullable
    SortedRollup mergeRollup() {
        return compiled().merge.rollup;
    }

    @Override
    public Limits limits() {
        return LIMITS;
    }

    @Override
    public List<Column> inputColumns(TableDefinition newest) {
        return layout().stored().tableColumns();
    }

    @Override
    public List<Column> pieceColumns(TableDefinition newest) {
        return layout().stored().partialColumns();
    }

    @Override
    public @Nullable Column timeColumn(TableDefinition newest) {
        ViewLayout.TimeKey key = layout().timeKey();
        return key == null ? null : key.column();
    }

    @Override
    public void build(Input rows, TableDefinition newest, PieceWriter out, Deadline deadline) throws IOException {
        SortedRollup rollup = buildRollup();
        if (rollup != null && rows instanceof Input.Stream(BatchStream history)) {
            buildInParts(history, out, deadline);
            return;
        }
        boolean done = rollup != null
                && rows instanceof Input.TableRows live
                && live.files().isEmpty()
                && rollup.run(live.hot(), out::addInOrder);
        if (!done) {
            run(compiled().build.sql, rows, deadline, out::addInOrder);
        }
    }

    /** Grouping each part and then merging them is quicker than one statement, and needs little memory. */
    private void buildInParts(BatchStream history, PieceWriter out, Deadline deadline) throws IOException {
        List<Piece> parts = new ArrayList<>();
        try {
            for (ColumnBatch next = history.next(); next != null; ) {
                List<ColumnBatch> rows = new ArrayList<>();
                for (long count = 0; next != null && count < PART_ROWS; next = history.next()) {
                    rows.add(next);
                    count += next.rowCount();
                }
                try (PieceWriter part = out.another()) {
                    group(rows, deadline, part::addInOrder);
                    parts.add(part.finish(PositionRanges.EMPTY, Floors.NO_TIME, 0));
                }
            }
            if (parts.size() == 1) {
                out.addAll(parts.getFirst());
            } else {
                merge(parts, Expiry.NONE, out, deadline);
            }
        } finally {
            parts.forEach(Piece::close);
        }
    }

    /** The rows have the plan's table columns in order, and the result has the piece's own. */
    private void group(List<ColumnBatch> rows, Deadline deadline, Consumer<ColumnBatch> result) {
        ViewPlan plan = layout().stored();
        SortedRollup rollup = buildRollup();
        if (rollup != null && rollup.run(plan.tableColumns(), rows, result)) {
            return;
        }
        Input input = new Input.Batches(Results.columnsOf(plan.tableColumns()), rows);
        BatchBuilder block = new BatchBuilder(plan.partialColumns());
        run(compiled().build.sql, input, deadline, partials -> {
            for (int index = 0; index < block.columnCount(); index++) {
                block.column(index).addRows(partials.column(index), 0, partials.rowCount());
            }
            result.accept(block.build());
        });
    }

    @Override
    public void merge(List<Piece> pieces, Expiry expiry, PieceWriter out, Deadline deadline) {
        Column key = layout().leadingKey();
        if (key == null) {
            mergeRows(pieces.stream().flatMap(Slices::wholeBlocks).toList(), out, deadline);
            return;
        }
        ViewLayout.TimeKey time = layout().timeKey();
        Slices slices = new Slices(pieces, key, time == null ? 1 : time.window());
        long lowest = expiry.fieldId() == key.fieldId() ? expiry.lowestKept() : Long.MIN_VALUE;
        for (Slices.Slice slice : slices.plan(lowest, SLICE_ROWS)) {
            mergeRows(slices.rowsOf(slice), out, deadline);
        }
    }

    private void mergeRows(List<HotBatch> partials, PieceWriter out, Deadline deadline) {
        SortedRollup rollup = mergeRollup();
        if (!partials.isEmpty() && (rollup == null || !rollup.run(partials, out::addInOrder))) {
            run(
                    compiled().merge.sql,
                    new Input.TableRows(pieceColumns(table), partials, List.of()),
                    deadline,
                    out::addInOrder);
        }
    }

    private void run(String sql, Input input, Deadline deadline, Consumer<ColumnBatch> result) {
        try (BatchStream partials = engine.run(new Statement(sql, List.of(), Map.of(INPUT, input)), deadline)) {
            for (ColumnBatch batch = partials.next(); batch != null; batch = partials.next()) {
                result.accept(batch);
            }
        }
    }

    @Override
    public Finder finder(Selection selection) {
        Rollup totals = selection.totals();
        return totals == null ? Finder.ALL : new Totals(totals, layout().shown());
    }

    /** The rows are filtered in Java first, so a node that has none of the wanted ones never starts DuckDB. */
    @Override
    public List<ColumnBatch> select(
            List<HotBatch> rows, Selection selection, TableDefinition newest, Deadline deadline) {
        ViewPlan plan = layout().stored();
        List<ColumnBatch> wanted = new ArrayList<>();
        RowFilter filter = new RowFilter(plan.tableColumns(), selection.rowFilters(), plan.tableColumns(), wanted::add);
        filter.addAll(rows, () -> {});
        filter.flush();
        List<ColumnBatch> blocks = new ArrayList<>();
        if (!wanted.isEmpty()) {
            group(wanted, deadline, blocks::add);
        }
        return blocks;
    }
}
