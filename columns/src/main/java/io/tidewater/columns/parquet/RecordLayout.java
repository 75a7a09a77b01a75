package io.tidewater.columns.parquet;

import io.tidewater.columns.parquet.RecordField.Bits;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.spi.log.HotBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says where each column of one tile lies in the few words that make a row's record. */
final class RecordLayout {
    /** Read in order, a small batch comes from memory in one wait, and not in one for each column's head. */
    private static final int TOUCHED_BYTES = 4_096;

    /** In the order of the file's columns, after the partition and the position. */
    final List<RecordField> fields;

    private final @Nullable RecordField[] byFieldId;

    /** The bits that each word has left. */
    private final List<Integer> free = new ArrayList<>();

    /** The number of a row's batch in the tile, above {@link #rowBits} for its place there. That gives its partition and position. */
    Bits source = Bits.NONE;

    int rowBits;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
    private int readAhead;

    private RecordLayout(FileColumns columns) {
        fields = columns.ofUser().stream().map(RecordField::new).toList();
        byFieldId = new RecordField[columns.table().schema().lastFieldId() + 1];
        for (RecordField field : fields) {
            int fieldId = field.column.fieldId();
            byFieldId[fieldId] = columns.dropped().get(fieldId) ? null : field;
        }
    }

    /** Null if a batch has a column that is not a number of up to 8 bytes, or that the table has since dropped or widened. */
    static @Nullable RecordLayout of(FileColumns columns, List<HotBatch> tile) {
        RecordLayout layout = new RecordLayout(columns);
        int mostRows = 0;
        for (HotBatch rows : tile) {
            ColumnBatch batch = rows.batch();
            layout.readAhead += batch.touchStart(TOUCHED_BYTES);
            for (int index = 0, count = batch.columnCount(); index < count; index++) {
                RecordField field = layout.find(batch.fieldId(index));
                if (field == null || !field.cover(batch.column(index))) {
                    return null;
                }
            }
            mostRows = Math.max(mostRows, rows.rowCount());
        }
        layout.place(tile.size(), mostRows);
        return layout;
    }

    @Nullable
    RecordField find(int fieldId) {
        return fieldId < byFieldId.length ? byFieldId[fieldId] : null;
    }

    /** What a row takes with its position and its values at their full widths. A column that no row has takes two bits. */
    long widenedBytes() {
        long bytes = Integer.BYTES + Long.BYTES + fields.size() / 4L;
        for (RecordField field : fields) {
            bytes += field.isAbsent() ? 0 : field.column.type().widthBytes();
        }
        return bytes;
    }

    int wordCount() {
        return free.size();
    }

    private void place(int batchCount, int mostRows) {
        rowBits = BitPacking.bitsOf(mostRows - 1);
        source = take(BitPacking.bitsOf(batchCount - 1) + rowBits);
        for (RecordField field : fields) {
            field.finish(batchCount);
            int width = field.width();
            if (!field.hasNulls()) {
                field.code = take(width);
            } else if (width == Long.SIZE) {
                field.code = take(width);
                field.nullFlag = take(1);
            } else {
                Bits both = take(width + 1);
                field.code = new Bits(both.word(), both.shift(), width);
                field.nullFlag = new Bits(both.word(), both.shift() + width, 1);
            }
        }
    }

    private Bits take(int width) {
        int word = 0;
        while (word < free.size() && free.get(word) < width) {
            word++;
        }
        if (word == free.size()) {
            free.add(Long.SIZE);
        }
        int left = free.set(word, free.get(word) - width);
        return new Bits(word, Long.SIZE - left, width);
    }
}
