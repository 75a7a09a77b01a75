package io.tidewater.columns.parquet;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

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

    /** Some rows of a batch. Each is guessed to encode to {@code cellBytes}, and its texts. */
    private record Piece(HotBatch rows, int cellBytes, long textBytes) {
        long encodedBytes() {
            return (long) cellBytes * rows.rowCount() + textBytes;
        }

        long heapBytes() {
            return encodedBytes() + (long) ROW_BYTES * rows.rowCount() + TEXT_COPIES * textBytes;
        }
    }

    private final FileColumns columns;
    private final long maxBytes;
    private final List<Piece> pieces = new ArrayList<>();
    private final BitSet textFields = new BitSet();
    private long totalBytes;

    private HotSlices(List<HotBatch> batches, FileColumns columns, long maxBytes) {
        this.columns = columns;
        this.maxBytes = maxBytes;
        List<Column> stored = columns.ofUser();
        int[] widths =
                new int[1 + stored.stream().mapToInt(Column::fieldId).max().orElse(-1)];
        for (Column column : stored) {
            textFields.set(column.fieldId(), column.type().widthBytes() == 0);
            widths[column.fieldId()] = textFields.get(column.fieldId())
                    ? 2 * Integer.BYTES
                    : column.type().widthBytes();
        }
        for (HotBatch rows : batches) {
            ColumnBatch batch = rows.batch();
            int width = 0;
            for (int index = 0, count = batch.columnCount(); index < count; index++) {
                int fieldId = batch.fieldId(index);
                width += fieldId < widths.length ? widths[fieldId] : 0;
            }
            // Numbers mostly encode to under half of their width.
            add(rows, stored.size() / NULLS_PER_BYTE + width / 2);
        }
    }

    /** Each slice takes at most {@code maxBytes} of heap, unless it is one row. */
    static List<Slice> of(List<HotBatch> batches, FileColumns columns, long maxBytes) {
        return new HotSlices(batches, columns, maxBytes).cut();
    }

    private void add(HotBatch rows, int cellBytes) {
        long textBytes = 0;
        for (ColumnVector text : textsOf(rows.batch())) {
            textBytes += text.intAt(rows.toRow()) - text.intAt(rows.fromRow());
        }
        Piece piece = new Piece(rows, cellBytes, textBytes);
        long bytes = piece.heapBytes();
        if (rows.rowCount() > PIECE_ROWS || (rows.rowCount() > 1 && bytes > maxBytes / SLACK_DIVISOR)) {
            int middle = (rows.fromRow() + rows.toRow()) >>> 1;
            add(rows.withRows(rows.fromRow(), middle), cellBytes);
            add(rows.withRows(middle, rows.toRow()), cellBytes);
        } else if (rows.rowCount() > 0) {
            pieces.add(piece);
            totalBytes += bytes;
        }
    }

    private List<ColumnVector> textsOf(ColumnBatch batch) {
        return textFields.isEmpty()
                ? List.of()
                : IntStream.range(0, batch.columnCount())
                        .filter(index -> textFields.get(batch.fieldId(index)))
                        .mapToObj(batch::column)
                        .filter(column -> column.type().widthBytes() == 0)
                        .toList();
    }

    private List<Slice> cut() {
        long limitBytes = Slice.evenLimit(totalBytes, maxBytes);
        List<Slice> slices = new ArrayList<>();
        for (int start = 0, end = 0; start < pieces.size(); start = end) {
            long bytes = 0;
            do {
                bytes += pieces.get(end++).heapBytes();
            } while (end < pieces.size() && bytes + pieces.get(end).heapBytes() <= limitBytes);
            slices.add(sliceOf(pieces.subList(start, end), bytes));
        }
        return slices;
    }

    private Slice sliceOf(List<Piece> some, long heapBytes) {
        List<HotBatch> batches = some.stream().map(Piece::rows).toList();
        long encodedBytes = some.stream().mapToLong(Piece::encodedBytes).sum();
        long copiedBytes = batches.stream().anyMatch(TinyBatches::isTiny) ? Math.min(3 * encodedBytes, maxBytes) : 0;
        return new Slice(
                batches.stream().mapToInt(HotBatch::rowCount).sum(),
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
