package io.tidewater.derived.search;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.rollup.Rollup;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.piece.PieceExpiry;
import io.tidewater.derived.piece.PieceSelection;
import io.tidewater.derived.read.Concatenation;
import io.tidewater.derived.read.OldRows;
import io.tidewater.derived.read.PieceReader;
import io.tidewater.derived.read.PieceRoute;
import io.tidewater.derived.read.RawRows;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.batch.ReadRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.Days;
import io.tidewater.sql.extension.Searches;
import io.tidewater.sql.plan.Read;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the rows at a cut that match a search: in an index's pieces, and by testing each row that those do not cover. */
public final class IndexReads implements Searches {
    private static final long MAX_ROWS_WITHOUT_TURN = 10_000;

    private final Engine engine;
    private final PieceReader pieces;
    private final PieceRoute batched;
    private final RawRows raw;

    public IndexReads(Engine engine, PieceReader pieces, PieceRoute batched, RawRows raw) {
        this.batched = batched;
        this.engine = engine;
        this.pieces = pieces;
        this.raw = raw;
    }

    @Override
    public @Nullable ReadRequest<?, ?> batchRequest(Read read) {
        PieceSelection selection = selectionOf(read);
        boolean needsEngine = read.summary() != null
                && Objects.requireNonNull(selection.search()).rollup() == null;
        return needsEngine || OldRows.mayBeWanted(read.table(), read.cut(), read.filters(), 0)
                ? null
                : batched.request(
                        IndexKind.storageId(read.index()),
                        read.cut(),
                        selection,
                        (cut, ranges, deadline) -> rest(read, read.summary(), cut, ranges, deadline));
    }

    private static PieceSelection selectionOf(Read read) {
        // A malformed search is refused here, before any node could take it for a failure of its own.
        SearchParser.parse(read.query(), read.index().stemming());
        Rollup rollup = read.summary() == null ? null : read.summary().rollup();
        boolean canFilter = new RowFilter(read.columns(), read.filters(), List.of(), _ -> {}).usesEveryFilter();
        PieceSelection.Sought sought =
                new PieceSelection.Sought(read.query(), canFilter ? rollup : null, canFilter ? read.ranking() : null);
        PieceExpiry expiry = PieceExpiry.of(
                read.table().timeColumn().orElse(null), read.cut().floors().highest());
        return new PieceSelection(read.columns(), read.filters(), List.of(), expiry, sought);
    }

    @Override
    public BatchStream matches(Read read, Deadline deadline) {
        PieceSelection selection = selectionOf(read);
        PieceSelection.Sought sought = Objects.requireNonNull(selection.search());
        ScanRequest.Fragment summary = read.summary();
        List<ResultColumn> hitColumns = Results.columnsOf(read.columns());
        PositionRanges only = read.only();
        if (only != null) {
            Supplier<BatchStream> found = () -> raw.compute(test(read, null), read.cut(), only, deadline);
            return summary == null ? found.get() : summarize(summary, hitColumns, found, deadline);
        }
        PieceReader.Rest tested = uncovered -> rest(read, null, read.cut(), uncovered, deadline);
        long storageId = IndexKind.storageId(read.index());
        PieceReader.Request hits = new PieceReader.Request(
                storageId,
                read.cut(),
                selection,
                hitColumns,
                tested,
                (ranges, days) -> unmade(read, ranges, days, deadline));
        if (summary == null) {
            return pieces.read(hits, deadline);
        }
        if (sought.rollup() == null) {
            return summarize(summary, hitColumns, () -> pieces.read(hits, deadline), deadline);
        }
        PieceReader.Rest summed = uncovered -> rest(read, summary, read.cut(), uncovered, deadline);
        List<ResultColumn> columns = Results.columnsOf(sought.rollup().resultColumns());
        PieceReader.Unmade unmade =
                (ranges, days) -> summarize(summary, hitColumns, () -> unmade(read, ranges, days, deadline), deadline);
        return pieces.read(
                new PieceReader.Request(storageId, read.cut(), selection, columns, summed, unmade), deadline);
    }

    /** The hits that pieces of these ranges and days would give. */
    private BatchStream unmade(Read read, PositionRanges ranges, Days days, Deadline deadline) {
        Column time =
                read.cut().floors().isEmpty() ? null : read.table().timeColumn().orElse(null);
        Concatenation hits = new Concatenation(Results.columnsOf(read.columns()));
        for (RawRows.Work work : test(read, time, "NOT TRUE", read.filters()).within(days, read.table())) {
            hits.add(() ->
                    raw.computeInTurn(read.index().id(), MAX_ROWS_WITHOUT_TURN, work, read.cut(), ranges, deadline));
        }
        return hits;
    }

    private BatchStream summarize(
            ScanRequest.Fragment summary, List<ResultColumn> columns, Supplier<BatchStream> hits, Deadline deadline) {
        EngineStatement statement = summary.statement();
        Map<String, Input> inputs = Map.of(summary.inputName(), new Input.Reopened(columns, hits));
        return engine.run(new EngineStatement(statement.sql(), statement.parameters(), inputs), deadline);
    }

    /** The hits that pieces do not give, or their summary. Null if there can be none. */
    private @Nullable BatchStream rest(
            Read read, ScanRequest.@Nullable Fragment summary, Cut cut, PositionRanges uncovered, Deadline deadline) {
        OldRows old = OldRows.of(read.table(), cut, read.filters(), uncovered, 0);
        if (uncovered.isEmpty() && old == null) {
            return null;
        }
        List<ResultColumn> columns = Results.columnsOf(read.columns());
        Supplier<BatchStream> hits = () -> new Concatenation(columns)
                .add(() -> uncovered.isEmpty()
                        ? null
                        : raw.computeInTurn(
                                read.index().id(), MAX_ROWS_WITHOUT_TURN, test(read, null), cut, uncovered, deadline))
                .add(() -> old == null ? null : raw.compute(test(read, old), cut, old.ranges(), deadline));
        return summary == null ? hits.get() : summarize(summary, columns, hits, deadline);
    }

    private static RawRows.Work test(Read read, @Nullable OldRows old) {
        return old == null ? test(read, null, "", read.filters()) : test(read, old.time(), "TRUE", old.filters());
    }

    /** @param isOld with a time, what must hold of whether that lies before the floor */
    private static RawRows.Work test(Read read, @Nullable Column time, String isOld, List<ColumnFilter> filters) {
        Column text = read.table().schema().find(read.index().fieldId()).orElseThrow();
        List<Column> inputs = Stream.concat(
                        read.columns().stream(), time == null ? Stream.of(text) : Stream.of(text, time))
                .map(IndexKind::plainlyNamed)
                .distinct()
                .toList();
        String sql = "SELECT %s FROM %s WHERE %smatches(%s, $1, $2)"
                .formatted(
                        read.columns().stream()
                                .map(column -> IndexKind.plainlyNamed(column).name())
                                .collect(Collectors.joining(", ")),
                        RawRows.INPUT,
                        time == null
                                ? ""
                                : "(%s) IS %s AND "
                                        .formatted(
                                                OldRows.isBeforeFloor(IndexKind.plainlyNamed(time), read.cut()), isOld),
                        IndexKind.plainlyNamed(text).name());
        return new RawRows.Work(
                new EngineStatement(
                        sql, List.of(read.query(), read.index().stemming().label()), Map.of()),
                inputs,
                filters);
    }
}
