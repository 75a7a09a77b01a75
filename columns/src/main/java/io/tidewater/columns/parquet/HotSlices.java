package io.tidewater.columns.parquet;

import io.tidewater.columns.parquet.HotLoader.Part;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Cuts the rows of a seal into slices: one for each of its {@link Buckets}, or more for one that has turned out too large. */
final class HotSlices {
    /** What the writer's arrays and the loader's take for each row. */
    private static final int ROW_BYTES = 36;

    /** Beside its encoded form: a column's text, and the room that it grows into. */
    private static final int TEXT_COPIES = 2;

    /** A null takes a bit, and a share of its page. */
    private static final int NULLS_PER_BYTE = 4;

    private static final int PIECE_ROWS = 1 << 16;

    /** A piece takes at most this share of a slice, and buckets leave as much room for what the sample got wrong. */
    private static final int SLACK_DIVISOR = 8;

    /** Some rows of a batch. Each is guessed to encode to {@code cellBytes}, and its texts. */
    private record Piece(HotBatch rows, int cellBytes, long textBytes) {
        long heapBytes(int rowCount, long textBytes) {
            return (long) (ROW_BYTES + cellBytes) * rowCount + (1 + TEXT_COPIES) * textBytes;
        }
    }

    private final FileColumns columns;
    private final long maxBytes;
    private final List<Piece> pieces = new ArrayList<>();
    private final BitSet textFields = new BitSet();
    private long totalRows;
    private long totalBytes;

    private HotSlices(List<HotBatch> batches, FileColumns columns, long maxBytes) {
        this.columns = columns;
        this.maxBytes = maxBytes;
        List<Column> stored = columns.ofUser();
        int[] widths = new int[1 + stored.stream().mapToInt(Column::fieldId).max().orElse(-1)];
        for (Column column : stored) {
            textFields.set(column.fieldId(), column.type().widthBytes() == 0);
            widths[column.fieldId()] = textFields.get(column.fieldId()) ? 2 * Integer.BYTES : column.type().widthBytes();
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

    /**
     * Each slice takes at most {@code maxBytes} of heap, unless it is one row. No slice has rows from both sides of {@code sinceMicros}.
     */
    static List<Slice> of(List<HotBatch> batches, FileColumns columns, long maxBytes, long sinceMicros, boolean byDay) {
        return new HotSlices(batches, columns, maxBytes).cut(sinceMicros, byDay);
    }

    private void add(HotBatch rows, int cellBytes) {
        long textBytes = 0;
        for (ColumnVector text : textsOf(rows.batch())) {
            textBytes += text.intAt(rows.toRow()) - text.intAt(rows.fromRow());
        }
        Piece piece = new Piece(rows, cellBytes, textBytes);
        long bytes = piece.heapBytes(rows.rowCount(), textBytes);
        if (rows.rowCount() > PIECE_ROWS || (rows.rowCount() > 1 && bytes > maxBytes / SLACK_DIVISOR)) {
            int middle = (rows.fromRow() + rows.toRow()) >>> 1;
            add(rows.withRows(rows.fromRow(), middle), cellBytes);
            add(rows.withRows(middle, rows.toRow()), cellBytes);
        } else if (rows.rowCount() > 0) {
            pieces.add(piece);
            totalRows += rows.rowCount();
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

    private List<Slice> cut(long sinceMicros, boolean byDay) {
        Buckets buckets = new Buckets(pieces.stream().map(Piece::rows).toList(), columns);
        // Buckets take a byte for each row. Very narrow rows are too many for that, and are sliced as they come.
        if (totalRows <= maxBytes / 4) {
            columns.table().timeColumn().ifPresent(time -> buckets.splitByTime(time, sinceMicros, byDay));
            if (totalBytes > maxBytes) {
                buckets.splitByKey(Math.max(1, (maxBytes - maxBytes / SLACK_DIVISOR) * totalRows / totalBytes));
            }
        }
        List<Filling> fillings = IntStream.range(0, buckets.count())
                .mapToObj(bucket -> new Filling(buckets.dayOf(bucket)))
                .toList();
        int[] counts = new int[fillings.size()];
        long[] textBytes = new long[fillings.size()];
        for (int at = 0; at < pieces.size(); at++) {
            Piece piece = pieces.get(at);
            HotBatch rows = piece.rows();
            byte[] ofRows = buckets.ofRows(at);
            if (ofRows == null) {
                int bucket = buckets.of(at, 0);
                fillings.get(bucket).add(piece, new Part(rows, null, bucket, rows.rowCount()), piece.textBytes());
                continue;
            }
            count(piece, ofRows, counts, textBytes);
            for (int bucket = 0; bucket < counts.length; bucket++) {
                if (counts[bucket] > 0) {
                    fillings.get(bucket).add(piece, new Part(rows, ofRows, bucket, counts[bucket]), textBytes[bucket]);
                    counts[bucket] = 0;
                    textBytes[bucket] = 0;
                }
            }
        }
        return fillings.stream().flatMap(filling -> filling.finish().stream()).toList();
    }

    private void count(Piece piece, byte[] ofRows, int[] counts, long[] textBytes) {
        for (byte bucket : ofRows) {
            counts[bucket]++;
        }
        int first = piece.rows().fromRow();
        for (ColumnVector text : textsOf(piece.rows().batch())) {
            for (int row = 0; row < ofRows.length; row++) {
                textBytes[ofRows[row]] += text.intAt(first + row + 1) - text.intAt(first + row);
            }
        }
    }

    /** The slices of one bucket. */
    private final class Filling {
        private final long day;
        private final List<Slice> slices = new ArrayList<>();
        private List<Part> parts = new ArrayList<>();
        private int rowCount;
        private long encodedBytes;
        private long heapBytes;

        Filling(long day) {
            this.day = day;
        }

        void add(Piece piece, Part part, long textBytes) {
            long bytes = piece.heapBytes(part.count(), textBytes);
            if (heapBytes + bytes > maxBytes) {
                endSlice();
            }
            parts.add(part);
            rowCount += part.count();
            encodedBytes += (long) piece.cellBytes() * part.count() + textBytes;
            heapBytes += bytes;
        }

        List<Slice> finish() {
            endSlice();
            return slices;
        }

        private void endSlice() {
            List<Part> taken = parts;
            if (!taken.isEmpty()) {
                slices.add(new Slice(rowCount, encodedBytes, heapBytes, day, () -> new HotLoader(taken, columns)));
            }
            parts = new ArrayList<>();
            rowCount = 0;
            encodedBytes = 0;
            heapBytes = 0;
        }
    }
}
