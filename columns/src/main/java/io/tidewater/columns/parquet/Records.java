package io.tidewater.columns.parquet;

import io.tidewater.columns.parquet.RecordField.Bits;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.log.HotBatch;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Joins the columns of a tile's rows into records, which it keeps in the order of their files. It keeps its arrays for the next tile. */
final class Records {
    private static final int BLOCK_ROWS = 1_024;

    /** By word, and then by row. */
    long[][] words = new long[0][];

    private final long[] codes = new long[BLOCK_ROWS];
    private final int[] spare = new int[BLOCK_ROWS];
    private final int[] slots = new int[BLOCK_ROWS];
    private long[][] staged = new long[0][];

    /** The file of each row, as the rows come. */
    private char[] places = new char[0];

    /** Returns where the rows of each of the days' places start, and where the last end. */
    int[] load(RecordLayout layout, List<HotBatch> tile, @Nullable RecordField time, Days days) {
        int rowCount = tile.stream().mapToInt(HotBatch::rowCount).sum();
        reserve(layout.wordCount(), rowCount);
        int[] starts = new int[days.size() + 1];
        int only = onlyPlace(time, days);
        if (only < 0 && time != null) {
            place(tile, time, days, starts);
        } else {
            starts[only + 1] = rowCount;
        }
        for (int place = 0; place < days.size(); place++) {
            starts[place + 1] += starts[place];
        }
        int[] next = starts.clone();
        int done = 0;
        for (int number = 0; number < tile.size(); number++) {
            HotBatch rows = tile.get(number);
            for (int from = rows.fromRow(); from < rows.toRow(); from += BLOCK_ROWS) {
                int count = Math.min(BLOCK_ROWS, rows.toRow() - from);
                stage(layout, rows.batch(), from, count, ((long) number << layout.rowBits) + from - rows.fromRow());
                if (only < 0) {
                    scatter(layout.wordCount(), done, count, next);
                } else {
                    for (int word = 0; word < layout.wordCount(); word++) {
                        System.arraycopy(staged[word], 0, words[word], done, count);
                    }
                }
                done += count;
            }
        }
        return starts;
    }

    private void reserve(int wordCount, int rowCount) {
        if (words.length < wordCount || words[0].length < rowCount) {
            // The old ones go first, since only one tile's memory is reserved.
            words = new long[0][];
            places = new char[0];
            words = new long[wordCount][rowCount + rowCount / 16];
            staged = new long[wordCount][BLOCK_ROWS];
        }
    }

    /** The place of all rows, or -1 if they may have several. */
    private static int onlyPlace(@Nullable RecordField time, Days days) {
        if (time == null) {
            return days.placeOf(Days.NONE);
        }
        long[] bounds = time.bounds();
        ColumnType type = time.column.type();
        return bounds.length > 0 && Days.of(type, bounds[0]) == Days.of(type, bounds[1])
                ? days.placeOf(Days.of(type, bounds[0]))
                : -1;
    }

    private void place(List<HotBatch> tile, RecordField time, Days days, int[] counts) {
        places = places.length < words[0].length ? new char[words[0].length] : places;
        ColumnType type = time.column.type();
        int done = 0;
        for (HotBatch rows : tile) {
            int index = rows.batch().indexOf(time.column.fieldId());
            for (int from = rows.fromRow(); from < rows.toRow(); from += BLOCK_ROWS) {
                int count = Math.min(BLOCK_ROWS, rows.toRow() - from);
                if (index < 0) {
                    Arrays.fill(codes, 0, count, Days.NONE);
                } else {
                    ColumnVector times = rows.batch().column(index);
                    times.copyWords(from, count, codes, 0, spare);
                    for (int row = 0; row < count; row++) {
                        codes[row] = Days.of(type, codes[row]);
                    }
                    times.fillNulls(from, count, Days.NONE, codes, 0);
                }
                for (int row = 0; row < count; row++) {
                    int place = days.placeOf(codes[row]);
                    places[done + row] = (char) place;
                    counts[place + 1]++;
                }
                done += count;
            }
        }
    }

    private void stage(RecordLayout layout, ColumnBatch batch, int from, int count, long firstSource) {
        // The source is the lowest field of the first word.
        long[] first = staged[0];
        for (int row = 0; row < count; row++) {
            first[row] = firstSource + row;
        }
        for (int word = 1; word < layout.wordCount(); word++) {
            Arrays.fill(staged[word], 0, count, 0);
        }
        for (int at = 0; at < layout.fields.size(); at++) {
            RecordField field = layout.fields.get(at);
            int fieldId = field.column.fieldId();
            int index = at < batch.columnCount() && batch.fieldId(at) == fieldId ? at : batch.indexOf(fieldId);
            if (index < 0) {
                Arrays.fill(codes, 0, count, 1);
                join(field.nullFlag, count);
                continue;
            }
            ColumnVector vector = batch.column(index);
            field.encode(vector, from, count, codes, spare);
            join(field.code, count);
            long[] flags = staged[field.nullFlag.word()];
            for (int row = vector.nextNull(from); row < from + count; row = vector.nextNull(row + 1)) {
                flags[row - from] |= 1L << field.nullFlag.shift();
            }
        }
    }

    private void join(Bits bits, int count) {
        long[] from = codes;
        long[] into = staged[bits.word()];
        int shift = bits.shift();
        for (int row = 0; row < count; row++) {
            into[row] |= from[row] << shift;
        }
    }

    private void scatter(int wordCount, int first, int count, int[] next) {
        for (int row = 0; row < count; row++) {
            slots[row] = next[places[first + row]]++;
        }
        for (int word = 0; word < wordCount; word++) {
            long[] from = staged[word];
            long[] into = words[word];
            for (int row = 0; row < count; row++) {
                into[slots[row]] = from[row];
            }
        }
    }
}
