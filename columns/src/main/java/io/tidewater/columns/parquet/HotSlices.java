package io.tidewater.columns.parquet;

import io.tidewater.columns.parquet.HotLoader.Part;
import io.tidewater.columns.vector.Values;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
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

    /** A piece takes at most this share of a slice, and ranges of keys leave as much room for what the sample got wrong. */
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

    /**
     * Each slice takes at most {@code maxBytes} of heap, unless it is one row.
     *
     * @param byKey whether they are to be ranges of keys. That takes a pass over the batches for each, unless batches lie within them
     */
    static List<Slice> of(List<HotBatch> batches, FileColumns columns, long maxBytes, boolean byKey) {
        HotSlices slices = new HotSlices(batches, columns, maxBytes);
        Column key = columns.table().keyColumn().or(columns.table()::timeColumn).orElse(null);
        return byKey && key != null && slices.totalBytes > maxBytes ? slices.cutByKey(key) : slices.cutInTurn();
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

    private List<Slice> cutInTurn() {
        Filling filling = new Filling(Slice.evenLimit(totalBytes, maxBytes));
        pieces.forEach(piece -> filling.add(piece, Part.whole(piece.rows()), piece.textBytes()));
        return filling.finish();
    }

    /** A range that turns out too large becomes several slices. */
    private List<Slice> cutByKey(Column key) {
        List<HotBatch> batches = pieces.stream().map(Piece::rows).toList();
        int count = Math.clamp(Math.ceilDiv(totalBytes, maxBytes - maxBytes / SLACK_DIVISOR), 1, KeyRanges.MAX_COUNT);
        KeyRanges ranges = new KeyRanges(batches, key, count);
        List<Filling> fillings =
                Stream.generate(() -> new Filling(maxBytes)).limit(count).toList();
        Values keys = new Values(false).reset(key.type());
        byte[] found = new byte[PIECE_ROWS];
        Iterator<Piece> next = pieces.iterator();
        HotLoader.ofWhole(batches, columns).load(key.fieldId(), keys, () -> {
            Piece piece = next.next();
            ranges.find(keys, found);
            if (Arrays.equals(found, 0, keys.size - 1, found, 1, keys.size)) {
                fillings.get(found[0]).add(piece, Part.whole(piece.rows()), piece.textBytes());
            } else {
                share(piece, Arrays.copyOf(found, keys.size), fillings);
            }
            keys.reset(key.type());
        });
        return fillings.stream().flatMap(filling -> filling.finish().stream()).toList();
    }

    private void share(Piece piece, byte[] ofRows, List<Filling> fillings) {
        int[] counts = new int[fillings.size()];
        long[] textBytes = new long[fillings.size()];
        for (byte range : ofRows) {
            counts[range]++;
        }
        int first = piece.rows().fromRow();
        for (ColumnVector text : textsOf(piece.rows().batch())) {
            for (int row = 0; row < ofRows.length; row++) {
                textBytes[ofRows[row]] += text.intAt(first + row + 1) - text.intAt(first + row);
            }
        }
        for (int range = 0; range < counts.length; range++) {
            if (counts[range] > 0) {
                fillings.get(range).add(piece, new Part(piece.rows(), ofRows, range, counts[range]), textBytes[range]);
            }
        }
    }

    private Slice.Loader joined(List<HotBatch> batches, long copiedBytes) {
        List<Column> present = columns.ofUser().stream()
                .filter(column -> columns.filled().get(column.fieldId())
                        && !columns.dropped().get(column.fieldId()))
                .toList();
        HotLoader joined = HotLoader.ofWhole(TinyBatches.join(batches, present, copiedBytes), columns);
        return (fieldId, into, afterPart) -> (columns.dropped().get(fieldId)
                        ? HotLoader.ofWhole(batches, columns)
                        : joined)
                .load(fieldId, into, afterPart);
    }

    /** Slices that are filled one after another. */
    private final class Filling {
        private final long limitBytes;
        private final List<Slice> slices = new ArrayList<>();
        private List<Part> parts = new ArrayList<>();
        private int rowCount;
        private long encodedBytes;
        private long heapBytes;

        Filling(long limitBytes) {
            this.limitBytes = limitBytes;
        }

        void add(Piece piece, Part part, long textBytes) {
            long bytes = piece.heapBytes(part.count(), textBytes);
            if (heapBytes + bytes > limitBytes) {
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
            if (taken.stream().anyMatch(part -> part.ranges() != null)) {
                slices.add(new Slice(rowCount, encodedBytes, heapBytes, () -> new HotLoader(taken, columns)));
            } else if (!taken.isEmpty()) {
                List<HotBatch> batches = taken.stream().map(Part::rows).toList();
                long copiedBytes =
                        batches.stream().anyMatch(TinyBatches::isTiny) ? Math.min(3 * encodedBytes, maxBytes) : 0;
                slices.add(
                        new Slice(rowCount, encodedBytes, heapBytes + copiedBytes, () -> joined(batches, copiedBytes)));
            }
            parts = new ArrayList<>();
            rowCount = 0;
            encodedBytes = 0;
            heapBytes = 0;
        }
    }
}
