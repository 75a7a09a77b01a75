package io.tidewater.derived.build;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Since;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.wire.Method;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceBlocks;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.derived.piece.RowBounds;
import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.store.Slice;
import io.tidewater.derived.store.StageId;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.task.DayRows;
import io.tidewater.spi.lake.Days;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.BulkPacer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Does one job of {@link Folding} on this node: merges some pieces, and may divide their rows by day. Calls block. */
public final class SliceFolder {
    /** Rows with more days than these are divided into runs of days. */
    private static final int MAX_SLICES = 1_024;

    /**
     * @param keyVersion for the new pieces' keys
     * @param daysPerSlice 0 to make one piece. Otherwise a power of two, at whose multiples the rows are divided
     * @param floorMicros rows below it may be left out
     */
    public record Job(
            StageId stage,
            long keyVersion,
            PositionRanges ranges,
            List<Manifest.Entry> inputs,
            int daysPerSlice,
            long floorMicros) {}

    /** @param slices null if the rows cannot be merged or divided. Undivided ones are said to have all days */
    public record Folded(@Nullable List<Slice> slices) {}

    @Since(7)
    public static final Method<Job, Folded> FOLD = Method.of(
                    606, "fold slice", Method.Lane.BULK, Job.class, Folded.class)
            .withDetours();

    private final Derivation stage;
    private final PieceKind kind;
    private final PieceMaker maker;
    private final PieceMaintenance maintenance;
    private final SliceMaker uploader;
    private final BulkPacer pacer;

    SliceFolder(
            Derivation stage, PieceMaker maker, PieceMaintenance maintenance, SliceMaker uploader, BulkPacer pacer) {
        this.stage = stage;
        this.kind = stage.kind();
        this.maker = maker;
        this.maintenance = maintenance;
        this.uploader = uploader;
        this.pacer = pacer;
    }

    public Folded fold(Job job) {
        List<Piece> pieces = new ArrayList<>();
        try {
            for (Manifest.Entry input : job.inputs) {
                Piece piece = maintenance.openOrLose(input);
                if (piece == null) {
                    throw new TidewaterException(ErrorCode.UNAVAILABLE, "A piece was lost or replaced");
                }
                pieces.add(piece);
            }
            return new Folded(job.daysPerSlice == 0 ? merge(job, pieces) : divide(job, pieces));
        } catch (IOException | RuntimeException e) {
            // Pieces count dead rows too, so a sum can overflow in their merge that no read would.
            if (QueryErrors.isDueToSql(TidewaterException.from(e))) {
                return new Folded(null);
            }
            throw TidewaterException.from(e);
        } finally {
            pieces.forEach(Piece::close);
        }
    }

    private @Nullable List<Slice> merge(Job job, List<Piece> pieces) throws IOException {
        if (pieces.stream().mapToInt(piece -> piece.uncomputed().size()).sum() > PieceMaker.MAX_UNCOMPUTED_RANGES) {
            return null;
        }
        long startNanos = System.nanoTime();
        try (Piece merged = maker.merge(pieces, job.ranges, job.floorMicros, true)) {
            pacer.leaveRoom(System.nanoTime() - startNanos);
            return slicesOf(merged, Days.ALL, job);
        }
    }

    private @Nullable List<Slice> divide(Job job, List<Piece> pieces) throws IOException {
        // Nothing tells in which days the uncomputed rows lie.
        if (pieces.stream().anyMatch(piece -> !piece.uncomputed().isEmpty())) {
            return null;
        }
        TableDefinition table = maker.table();
        Column time = Objects.requireNonNull(kind.dayColumn(table));
        List<Days> runs = runsOf(daysIn(pieces, time), job.daysPerSlice);
        if (runs.isEmpty()) {
            return List.of();
        }
        if (runs.size() == 1 && pieces.size() == 1) {
            return List.of(Slice.made(runs.getFirst(), 0, job.inputs));
        }
        if (runs.size() > 1 && kind.pieceColumns(table).contains(Column.POSITION)) {
            return extract(pieces, runs, time, table, job);
        }
        try (Piece merged = maker.merge(pieces, job.ranges, job.floorMicros, true)) {
            return runs.size() == 1
                    ? slicesOf(merged, runs.getFirst(), job)
                    : extract(List.of(merged), runs, time, table, job);
        }
    }

    private List<Slice> extract(List<Piece> pieces, List<Days> runs, Column time, TableDefinition table, Job job)
            throws IOException {
        List<Column> columns = kind.pieceColumns(table);
        int timeIndex = columns.stream().map(Column::fieldId).toList().indexOf(time.fieldId());
        List<Slice> slices = new ArrayList<>();
        for (Days days : runs) {
            BatchStream rows = new DayRows(
                    new PieceBlocks(pieces, columns, bounds -> days.overlaps(daysOf(bounds, time))),
                    columns,
                    time,
                    timeIndex,
                    days);
            BatchStream paced = new Portions(rows, Long.MAX_VALUE, pacer).next();
            if (paced != null) {
                try (Piece part = maker.part(pieces, paced, job.ranges, table)) {
                    slices.addAll(slicesOf(part, days, job));
                }
            }
        }
        return slices;
    }

    private List<Slice> slicesOf(Piece piece, Days days, Job job) throws IOException {
        return piece.rowCount() == 0 && piece.uncomputed().isEmpty()
                ? List.of()
                : List.of(Slice.made(
                        days, 0, List.of(uploader.upload(piece, stage.id().newPieceKey(job.keyVersion)))));
    }

    private static SortedSet<Integer> daysIn(List<Piece> pieces, Column time) {
        SortedSet<Integer> days = new TreeSet<>();
        ColumnValues times = new ColumnValues(false);
        for (Piece piece : pieces) {
            for (int number = 0; number < piece.blocks().size(); number++) {
                ColumnBatch block = piece.read(number);
                times.reset(time.type()).add(block.column(block.indexOf(time.fieldId())), 0, block.rowCount());
                for (int row = 0, last = Integer.MIN_VALUE; row < times.size; row++) {
                    int day = DayRows.dayOf(time, times, row);
                    if (day != last) {
                        days.add(day);
                        last = day;
                    }
                }
            }
        }
        return days;
    }

    /** Every job cuts at the same multiples, so the slices of different jobs overlap no further than one such run. */
    private static List<Days> runsOf(SortedSet<Integer> days, int width) {
        SortedMap<Integer, Days> runs = new TreeMap<>();
        days.forEach(day -> runs.merge(Math.floorDiv(day, width), new Days(day, day), Days::span));
        return runs.size() > MAX_SLICES ? runsOf(days, 2 * width) : List.copyOf(runs.values());
    }

    private static Days daysOf(RowBounds bounds, Column time) {
        int fieldId = time.fieldId();
        return Days.of(time, bounds.low(fieldId), bounds.high(fieldId), bounds.mayHaveNulls(fieldId));
    }
}
