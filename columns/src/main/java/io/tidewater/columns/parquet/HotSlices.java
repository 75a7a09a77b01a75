package io.tidewater.columns.parquet;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Cuts the rows of a seal into slices. */
final class HotSlices {
    /** What the writer's arrays and the loader's take for each row. */
    private static final int ROW_BYTES = 36;

    /** Beside its encoded form: a column's text, and the room that it grows into. */
    private static final int TEXT_COPIES = 2;

    /** A null takes a bit, and a share of its page. */
    private static final int NULLS_PER_BYTE = 4;

    private static final int PIECE_ROWS = 1 << 16;

    /** A piece takes at most this share of a slice. */
    private static final int SLACK_DIVISOR = 8;

    /** So many batches' headers are read ahead at a time. */
    private static final int AHEAD = 32;

    private static final long NO_TIME = Long.MIN_VALUE;

    /**
     * Some rows of a batch.
     *
     * @param widthBytes of a row, without its texts
     * @param micros the time of the first row
     */
    private record Piece(HotBatch rows, int rowCount, int widthBytes, long textBytes, long micros) {}

    private final int timeFieldId;
    private final long maxBytes;
    private final List<Piece> wholes = new ArrayList<>();
    private final BitSet fields;
    private final FileColumns columns;
    private int timeIndex;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
    private int readAhead;

    HotSlices(TableDefinition table, List<HotBatch> batches, long maxBytes) {
        this(
                table,
                batches,
                maxBytes,
                new BitSet(),
                batches.stream().mapToLong(HotBatch::rowCount).sum());
    }

    /**
     * It looks at each batch once, since a small one costs little but the wait for its header.
     *
     * @param maxBytes the most heap that a slice takes, unless it is one row
     * @param fields those of the seal's other batches. It adds its own
     * @param sealRows with those batches
     */
    HotSlices(TableDefinition table, List<HotBatch> batches, long maxBytes, BitSet fields, long sealRows) {
        this.fields = fields;
        this.timeFieldId = table.timeFieldId();
        this.maxBytes = maxBytes;
        for (int from = 0; from < batches.size(); from += AHEAD) {
            int to = Math.min(batches.size(), from + AHEAD);
            for (int at = from; at < to; at++) {
                readAhead += batches.get(at).batch().rowCount();
            }
            for (int at = from; at < to; at++) {
                readAhead += batches.get(at).batch().touch(timeIndex);
            }
            for (int at = from; at < to; at++) {
                wholes.add(survey(batches.get(at)));
            }
        }
        this.columns = FileColumns.of(table, fields, sealRows);
    }

    FileColumns columns() {
        return columns;
    }

    /** Batches that start after this time share no slice with the others. */
    List<Slice> cut(long recentMicros) {
        List<Piece> old = new ArrayList<>();
        List<Piece> recent = new ArrayList<>();
        wholes.forEach(whole -> divide(whole, whole.micros() > recentMicros ? recent : old));
        return Stream.concat(cut(old).stream(), cut(recent).stream()).toList();
    }

    private Piece survey(HotBatch rows) {
        ColumnBatch batch = rows.batch();
        int widthBytes = 0;
        long textBytes = 0;
        long micros = NO_TIME;
        for (int index = 0, count = batch.columnCount(); index < count; index++) {
            ColumnVector column = batch.column(index);
            int width = column.type().widthBytes();
            fields.set(batch.fieldId(index));
            widthBytes += width == 0 ? 2 * Integer.BYTES : width;
            textBytes += width == 0 ? column.intAt(rows.toRow()) - column.intAt(rows.fromRow()) : 0;
            if (batch.fieldId(index) == timeFieldId && rows.rowCount() > 0 && !column.isNull(rows.fromRow())) {
                timeIndex = index;
                micros = width == Long.BYTES
                        ? column.longAt(rows.fromRow())
                        : TimeUnit.DAYS.toMicros(column.intAt(rows.fromRow()));
            }
        }
        return new Piece(rows, rows.rowCount(), widthBytes, textBytes, micros);
    }

    /** A guess: numbers mostly encode to under half of their width. */
    private long encodedBytes(Piece piece) {
        long rowBytes = (long) columns.ofUser().size() / NULLS_PER_BYTE + piece.widthBytes() / 2;
        return rowBytes * piece.rowCount() + piece.textBytes();
    }

    private long heapBytes(Piece piece) {
        return encodedBytes(piece) + (long) ROW_BYTES * piece.rowCount() + TEXT_COPIES * piece.textBytes();
    }

    private void divide(Piece piece, List<Piece> into) {
        if (piece.rowCount() > PIECE_ROWS || (piece.rowCount() > 1 && heapBytes(piece) > maxBytes / SLACK_DIVISOR)) {
            HotBatch rows = piece.rows();
            int middle = (rows.fromRow() + rows.toRow()) >>> 1;
            divide(survey(rows.withRows(rows.fromRow(), middle)), into);
            divide(survey(rows.withRows(middle, rows.toRow())), into);
        } else if (piece.rowCount() > 0) {
            into.add(piece);
        }
    }

    private List<Slice> cut(List<Piece> pieces) {
        long[] heapBytes = pieces.stream().mapToLong(this::heapBytes).toArray();
        long limitBytes = Slice.evenLimit(Arrays.stream(heapBytes).sum(), maxBytes);
        List<Slice> slices = new ArrayList<>();
        for (int start = 0, end = 0; start < pieces.size(); start = end) {
            long bytes = 0;
            do {
                bytes += heapBytes[end++];
            } while (end < pieces.size() && bytes + heapBytes[end] <= limitBytes);
            slices.add(sliceOf(pieces.subList(start, end), bytes));
        }
        return slices;
    }

    private Slice sliceOf(List<Piece> some, long heapBytes) {
        List<HotBatch> batches = some.stream().map(Piece::rows).toList();
        long encodedBytes = some.stream().mapToLong(this::encodedBytes).sum();
        long copiedBytes = batches.stream().anyMatch(TinyBatches::isTiny) ? Math.min(3 * encodedBytes, maxBytes) : 0;
        return new Slice(
                some.stream().mapToInt(Piece::rowCount).sum(),
                encodedBytes,
                heapBytes + copiedBytes,
                () -> joined(batches, copiedBytes));
    }

    private Slice.Loader joined(List<HotBatch> batches, long copiedBytes) {
        List<Column> present = columns.ofUser().stream()
                .filter(column -> columns.filled().get(column.fieldId())
                        && !columns.dropped().get(column.fieldId()))
                .toList();
        HotLoader joined = new HotLoader(TinyBatches.join(batches, present, copiedBytes), columns);
        return (fieldId, into, afterPart) -> (columns.dropped().get(fieldId) ? new HotLoader(batches, columns) : joined)
                .load(fieldId, into, afterPart);
    }
}
