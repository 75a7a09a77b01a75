package io.tidewater.derived.view;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.rollup.Rollup;
import io.tidewater.columns.rollup.SortedRollup;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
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
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.lake.Days;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.sql.plan.ViewPlan;
import io.tidewater.sql.postgres.Translator;
import io.tidewater.sql.tree.Parser;
import io.tidewater.sql.tree.Select;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A view's pieces: one partial row for each group that their ranges' rows touch. A late row just adds another partial. */
public final class ViewKind implements PieceKind {
    private static final Limits LIMITS = new Limits(16 << 20, 16_000_000, 512 << 20, 1_000_000, 400);
    private static final long MAX_PART_BYTES = 16 << 20;
    private static final int PART_ROW_BYTES = 32;

    /** So many reads together may take what one step does without a reservation. */
    private static final int READS_AT_ONCE = 64;

    private static final long SLICE_ROWS = 100_000;
    /** A read of all groups for a short time reads this much. journal/layers.md has the figures. */
    private static final long PAST_WINDOW_MICROS = TimeUnit.HOURS.toMicros(6);

    private static final long COMPILE_MILLIS = 30_000;
    private static final String INPUT = "input_rows";

    /** Releases before 0.4.0 used lower numbers. Their pieces may hold discarded or damaged rows, so none is read. */
    private static final long FIRST_LAYOUT = 2_048;

    /** The pieces that 0.4.0 made for these aggregates lack the rows' positions, which settle ties, so none is read. */
    private static final List<String> ARG_EXTREMES =
            List.of("arg_min", "arg_max", "argmin", "argmax", "min_by", "max_by");

    private static final long FIRST_LAYOUT_OF_ARG_EXTREMES = 1 << 20;

    /**
     * One of the two statements that make pieces.
     *
     * @param sql printed once, because the engine finds prepared statements by their text
     * @param rollup the same statement without DuckDB, if it is simple enough
     */
    private record Step(String sql, @Nullable SortedRollup rollup) {}

    private record Compiled(ViewLayout layout, Step build, Step merge) {}

    private final Engine engine;
    private final MemoryPool memory;
    private final ViewLayouts layouts;
    private final TableDefinition table;
    private final ViewDefinition view;
    private volatile @Nullable Compiled compiled;

    ViewKind(TableDefinition table, ViewDefinition view, Engine engine, ViewLayouts layouts, MemoryPool memory) {
        this.engine = engine;
        this.memory = memory;
        this.layouts = layouts;
        this.table = table;
        this.view = view;
    }

    /** It does not block: the view is compiled when it is first used. */
    public static Binding bind(
            TableDefinition table, ViewDefinition view, Engine engine, ViewLayouts layouts, MemoryPool memory) {
        return new Binding(
                view.id(), storageId(view), view.stageName(), new ViewKind(table, view, engine, layouts, memory));
    }

    /** The layout depends on how rows expire and how the SQL is translated, so each has pieces of its own. */
    public static long storageId(ViewDefinition view) {
        String sql = view.sql().toLowerCase(Locale.ROOT);
        long first = ARG_EXTREMES.stream().anyMatch(sql::contains) ? FIRST_LAYOUT_OF_ARG_EXTREMES : FIRST_LAYOUT;
        long edition = Translator.editionOf(view.sql());
        return view.id() ^ ((first + view.layoutChanges()) << 40) ^ (edition << 32);
    }

    ViewLayout layout() {
        return compiled().layout;
    }

    private Compiled compiled() {
        Compiled known = compiled;
        if (known == null) {
            Deadline deadline = Deadline.afterMillis(COMPILE_MILLIS);
            ViewLayout layout = layouts.of(table, view, deadline);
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
    public @Nullable Column dayColumn(TableDefinition newest) {
        ViewLayout.TimeKey key = layout().timeKey();
        return key != null && TimeUnit.DAYS.toMicros(1) % key.step() == 0 ? key.column() : null;
    }

    @Override
    public void copy(BatchStream rows, TableDefinition newest, PieceWriter out, Deadline deadline) {
        for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
            out.addInOrder(batch);
        }
    }

    @Override
    public void build(Input rows, TableDefinition newest, PieceWriter out, Deadline deadline) throws IOException {
        SortedRollup rollup = buildRollup();
        if (rollup != null && rows instanceof Input.Stream(BatchStream history)) {
            buildInParts(history, out, deadline);
            return;
        }
        boolean done = rows instanceof Input.TableRows live
                && live.files().isEmpty()
                && rollUp(rollup, live.hot(), out::addInOrder);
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
                for (long bytes = 0; next != null && bytes < partBytes(); next = history.next()) {
                    rows.add(next);
                    bytes += next.sizeBytes() + (long) PART_ROW_BYTES * next.rowCount();
                }
                try (PieceWriter part = out.another()) {
                    group(rows, deadline, part::addInOrder);
                    parts.add(part.finish(PositionRanges.EMPTY, Floors.NO_TIME, 0));
                }
            }
            if (parts.size() == 1) {
                out.addAll(parts.getFirst());
            } else {
                merge(parts, PieceExpiry.NONE, out, deadline);
            }
        } finally {
            parts.forEach(Piece::close);
        }
    }

    /** The rows have the plan's table columns in order, and the result has the piece's own. */
    private void group(List<ColumnBatch> rows, Deadline deadline, Consumer<ColumnBatch> result) {
        ViewPlan plan = layout().stored();
        long rowCount = rows.stream().mapToLong(ColumnBatch::rowCount).sum();
        if (rollUp(
                buildRollup(),
                rowCount,
                PieceKind.unreservedBytes(memory) / READS_AT_ONCE,
                (rollup, bytes) -> rollup.run(plan.tableColumns(), rows, bytes, result))) {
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
    public void merge(List<Piece> pieces, PieceExpiry expiry, PieceWriter out, Deadline deadline) {
        Column key = layout().leadingKey();
        if (key == null) {
            mergeRows(pieces.stream().flatMap(KeySlices::wholeBlocks).toList(), out, deadline);
            return;
        }
        ViewLayout.TimeKey time = layout().timeKey();
        KeySlices slices = new KeySlices(pieces, key, time == null ? 1 : time.window());
        long lowest = expiry.fieldId() == key.fieldId() ? expiry.lowestKept() : Long.MIN_VALUE;
        for (KeySlices.Slice slice : slices.plan(lowest, SLICE_ROWS)) {
            mergeRows(slices.rowsOf(slice), out, deadline);
            // A block with the end of one window and the start of the next has bounds that every read of either would
            // meet.
            out.endBlock();
        }
    }

    /** Past days are mostly read by group, and each window costs such a read one block. */
    @Override
    public boolean reorderPast(Piece piece, int today, PieceWriter out, Deadline deadline) {
        ViewLayout.TimeKey time = layout().timeKey();
        if (time == null
                || time.isDate()
                || 2 * time.window() > PAST_WINDOW_MICROS
                || layout().stored().keyCount() < 2
                || piece.rowCount() < SLICE_ROWS) {
            return false;
        }
        long first = piece.bounds().low(time.column().fieldId());
        long last = piece.bounds().high(time.column().fieldId());
        if (Days.dayOf(time.column(), last) >= today || last - 2 * time.window() < first) {
            return false;
        }
        String sql = layout().ordered("FROM " + INPUT, PAST_WINDOW_MICROS / 1e6);
        KeySlices slices = new KeySlices(List.of(piece), time.column(), PAST_WINDOW_MICROS);
        for (KeySlices.Slice slice : slices.plan(Long.MIN_VALUE, SLICE_ROWS)) {
            run(
                    sql,
                    new Input.TableRows(pieceColumns(table), slices.rowsOf(slice), List.of()),
                    deadline,
                    out::addInOrder);
            out.endBlock();
        }
        return true;
    }

    private void mergeRows(List<HotBatch> partials, PieceWriter out, Deadline deadline) {
        if (!partials.isEmpty() && !rollUp(mergeRollup(), partials, out::addInOrder)) {
            run(
                    compiled().merge.sql,
                    new Input.TableRows(pieceColumns(table), partials, List.of()),
                    deadline,
                    out::addInOrder);
        }
    }

    private boolean rollUp(@Nullable SortedRollup simple, List<HotBatch> rows, Consumer<ColumnBatch> result) {
        long rowCount = rows.stream().mapToLong(HotBatch::rowCount).sum();
        return rollUp(
                simple,
                rowCount,
                PieceKind.unreservedBytes(memory),
                (rollup, bytes) -> rollup.run(rows, bytes, result));
    }

    /** While seals fill the pool, as many as need no reservation. Through DuckDB, steps would be far slower just when the node is full. */
    @Override
    public long liveStepRows(long waitingRows) {
        SortedRollup rollup = waitingRows == 0 ? null : buildRollup();
        if (rollup == null || rollup.sizeBytes(waitingRows, waitingRows) <= PieceKind.unreservedBytes(memory)) {
            return Long.MAX_VALUE;
        }
        try (MemoryPool.Reservation room =
                memory.ifFree(Math.min(rollup.sizeBytes(waitingRows, waitingRows), memory.stepBytes()))) {
            if (room != null) {
                return Long.MAX_VALUE;
            }
        }
        long rows = waitingRows;
        while (rows > 1 && rollup.sizeBytes(rows, rows) > PieceKind.unreservedBytes(memory)) {
            rows -= Math.ceilDiv(rows, 4);
        }
        return rows;
    }

    /**
     * False leaves the rows to DuckDB, which spills. So a view never waits for the heap, however large it is.
     *
     * @param freeBytes what it may take without a reservation
     */
    private boolean rollUp(
            @Nullable SortedRollup rollup, long rowCount, long freeBytes, BiPredicate<SortedRollup, Long> run) {
        if (rollup == null) {
            return false;
        }
        long bytes = Math.min(rollup.sizeBytes(rowCount, rowCount), memory.stepBytes());
        if (bytes <= freeBytes) {
            return run.test(rollup, bytes);
        }
        try (MemoryPool.Reservation room = memory.ifFree(bytes)) {
            return room != null && run.test(rollup, bytes);
        }
    }

    private long partBytes() {
        return Math.min(MAX_PART_BYTES, PieceKind.unreservedBytes(memory));
    }

    private void run(String sql, Input input, Deadline deadline, Consumer<ColumnBatch> result) {
        try (BatchStream partials = engine.run(new EngineStatement(sql, List.of(), Map.of(INPUT, input)), deadline)) {
            for (ColumnBatch batch = partials.next(); batch != null; batch = partials.next()) {
                result.accept(batch);
            }
        }
    }

    @Override
    public BatchStream subtract(BatchStream all, BatchStream gone) {
        ViewPlan plan = layout().stored();
        Supplier<TidewaterException> unknown =
                () -> new TidewaterException(ErrorCode.TOO_LARGE, "These groups must be computed from their rows");
        DeadRowSubtraction left = new DeadRowSubtraction(
                plan,
                () -> all,
                _ -> {
                    throw unknown.get();
                },
                new LongAdder(),
                memory.newSpare(memory.stepBytes()));
        if (!DeadRowSubtraction.takes(plan) || !left.takeAway(gone, 0)) {
            left.close();
            throw unknown.get();
        }
        return left;
    }

    @Override
    public boolean passesFailingRows() {
        return view.isCurrent();
    }

    @Override
    public PieceFinder finder(PieceSelection selection) {
        Rollup totals = selection.totals();
        return totals == null ? PieceFinder.ALL : new PartialTotals(totals, layout().shown());
    }

    /** The rows are filtered in Java first, so a node that has none of the wanted ones never starts DuckDB. */
    @Override
    public List<ColumnBatch> select(
            List<HotBatch> rows, PieceSelection selection, TableDefinition newest, Deadline deadline) {
        ViewPlan plan = layout().stored();
        List<ColumnBatch> wanted = new ArrayList<>();
        RowFilter filter = new RowFilter(plan.tableColumns(), selection.rowFilters(), plan.tableColumns(), wanted::add);
        filter.addAll(rows, () -> {});
        filter.flush();
        List<ColumnBatch> blocks = new ArrayList<>();
        if (!wanted.isEmpty()) {
            long[] bytes = {0};
            group(wanted, deadline, block -> {
                bytes[0] += block.sizeBytes();
                if (bytes[0] > PieceKind.unreservedBytes(memory)) {
                    throw new TidewaterException(ErrorCode.TOO_LARGE, "The newest rows have too many groups to hold");
                }
                blocks.add(block);
            });
        }
        return blocks;
    }
}
