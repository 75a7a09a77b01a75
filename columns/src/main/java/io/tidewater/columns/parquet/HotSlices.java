package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.Values;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.Steps;
import java.util.ArrayList;
import java.util.List;

/** Cuts the rows of a seal into slices. */
final class HotSlices {
    /** A column's text, the room that it grows into, and its encoded form. */
    private static final int TEXT_COPIES = 3;

    /** A null takes a bit, and a share of its page. */
    private static final int NULLS_PER_BYTE = 4;

    private static final int PART_ROWS = 1 << 16;

    private HotSlices() {}

    /** Each slice takes at most {@code maxBytes} of heap, unless it is one row. */
    static List<Slice> of(List<HotBatch> batches, FileColumns columns, long maxBytes) {
        List<Column> stored = columns.ofUser();
        Steps.Costs encoded = new Steps.Costs(stored.size() / NULLS_PER_BYTE, 1);
        Steps.Costs heap = new Steps.Costs(encoded.rowBytes() + Slice.ROW_BYTES, TEXT_COPIES);
        long limit = Slice.evenLimit(sizeOf(batches, stored, heap), maxBytes);
        List<Slice> slices = new ArrayList<>();
        for (Steps.Step step : Steps.cutSparse(batches, stored, heap, limit)) {
            long encodedBytes = sizeOf(step.batches(), stored, encoded);
            boolean hasTiny = step.batches().stream().anyMatch(TinyBatches::isTiny);
            long copiedBytes = hasTiny ? Math.min(encodedBytes, maxBytes / 2) : 0;
            slices.add(new Slice(
                    step.rowCount(),
                    encodedBytes,
                    step.sizeBytes() + copiedBytes,
                    () -> loaderOf(step.batches(), columns, copiedBytes)));
        }
        return slices;
    }

    private static long sizeOf(List<HotBatch> batches, List<Column> columns, Steps.Costs costs) {
        long bytes = 0;
        for (Steps.Step step : Steps.cutSparse(batches, columns, costs, Long.MAX_VALUE)) {
            bytes += step.sizeBytes();
        }
        return bytes;
    }

    private static Slice.Loader loaderOf(List<HotBatch> batches, FileColumns columns, long copiedBytes) {
        List<Column> present = columns.ofUser().stream()
                .filter(column -> columns.filled().get(column.fieldId())
                        && !columns.dropped().get(column.fieldId()))
                .toList();
        List<HotBatch> joined = TinyBatches.join(batches, present, copiedBytes);
        return (fieldId, into, afterPart) -> {
            boolean isDropped = columns.dropped().get(fieldId);
            for (HotBatch rows : isDropped ? batches : joined) {
                boolean isVoid = isDropped && !holdsValidValues(rows, fieldId, into);
                for (int from = rows.fromRow(); from < rows.toRow(); from += PART_ROWS) {
                    HotBatch part = rows.withRows(from, Math.min(rows.toRow(), from + PART_ROWS));
                    if (isVoid) {
                        into.addNulls(part.rowCount());
                    } else {
                        into.add(fieldId, part);
                    }
                    afterPart.run();
                }
            }
        };
    }

    /**
     * Releases before 0.4.0 logged anything in a column that had been dropped. No cut has both such a batch and that column, so
     * nobody can miss the values.
     */
    private static boolean holdsValidValues(HotBatch rows, int fieldId, Values wanted) {
        int index = rows.batch().indexOf(fieldId);
        return index >= 0 && BatchCheck.fits(rows.batch().column(index), new Column(fieldId, "", wanted.type, true));
    }
}
