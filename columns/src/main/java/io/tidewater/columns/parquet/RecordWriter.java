package io.tidewater.columns.parquet;

import io.tidewater.columns.parquet.ChunkEncoder.Chunk;
import io.tidewater.columns.parquet.RecordField.Bits;
import io.tidewater.columns.parquet.RowGroupLayout.Group;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts tiles of packed batches without widening them, and writes them as row groups. A row's numbers are joined into a few words,
 * so a sort moves those and not every column, and each batch is visited once and not for each column. See journal/sealing-once.md.
 */
final class RecordWriter implements AutoCloseable {
    /** What the sort's arrays take for each row. */
    private static final int SORT_ROW_BYTES = 32;

    private final FileColumns columns;
    private final Days days;
    private final long maxGroupBytes;
    private final Records records = new Records();
    private final RowSorter sorter = new RowSorter();
    private final ColumnValues keys = new ColumnValues(false);
    private final ColumnValues typed = new ColumnValues(false);
    private final ChunkEncoder encoder = new ChunkEncoder();
    private final SortedWord codes = new SortedWord();
    private final SortedWord flags = new SortedWord();
    private int[] order = new int[0];

    /** Where the day that is being written starts among the records. The order counts from there. */
    private int dayStart;

    /** @param maxGroupBytes the most heap for one row group. Wide rows would otherwise leave room only for tiles of a few */
    RecordWriter(FileColumns columns, Days days, long maxGroupBytes) {
        this.maxGroupBytes = maxGroupBytes;
        this.columns = columns;
        this.days = days;
    }

    /** The most heap that a tile takes: its records, the sort's arrays, and one row group in order and encoded. */
    long heapBytes(RecordLayout layout, int rowCount) {
        long groupRows = groupsOf(layout).groups(0, 0, rowCount).getFirst().rowCount();
        return (long) rowCount * (Long.BYTES * layout.wordCount() + SORT_ROW_BYTES) * 17 / 16
                + groupRows * groupRowBytes(layout);
    }

    /** Numbers mostly encode to under half of their width. */
    private RowGroupLayout groupsOf(RecordLayout layout) {
        return new RowGroupLayout(layout.widenedBytes() / 2, null, null, maxGroupBytes / groupRowBytes(layout));
    }

    private static long groupRowBytes(RecordLayout layout) {
        return layout.widenedBytes() + 2 * Long.BYTES;
    }

    /** @param tile in order of partition and position, which rows with the same key keep */
    void write(RecordLayout layout, List<HotBatch> tile, OutputFiles outputs) throws IOException {
        TableDefinition table = columns.table();
        RecordField time =
                table.timeColumn().map(column -> layout.find(column.fieldId())).orElse(null);
        RecordField key =
                table.keyColumn().map(column -> layout.find(column.fieldId())).orElse(time);
        int[] starts = records.load(layout, tile, time, days);
        Sources sources = new Sources(layout, tile);
        RowGroupLayout groups = groupsOf(layout);
        for (int place = 0; place < days.size(); place++) {
            int rowCount = starts[place + 1] - starts[place];
            if (rowCount > 0) {
                dayStart = starts[place];
                sort(key, rowCount);
                for (Group group : groups.groups(days.dayAt(place), 0, rowCount)) {
                    outputs.add(group, encode(layout, sources, key, group));
                }
            }
        }
    }

    @Override
    public void close() {
        encoder.close();
    }

    private void sort(@Nullable RecordField key, int rowCount) {
        order = order.length < rowCount ? new int[rowCount + rowCount / 16] : order;
        keys.reset(ColumnType.BIGINT).grow(rowCount);
        Bits bits = key == null ? Bits.NONE : key.code;
        extract(records.words[bits.word()], dayStart, rowCount, bits, keys.words);
        if (key != null) {
            key.widen(keys.words, rowCount);
            long[] nulls = records.words[key.nullFlag.word()];
            for (int row = 0; key.hasNulls() && row < rowCount; row++) {
                keys.words[row] &= (nulls[dayStart + row] >>> key.nullFlag.shift() & 1) - 1;
            }
        }
        sorter.sort(keys, order);
    }

    private List<Chunk> encode(RecordLayout layout, Sources sources, @Nullable RecordField key, Group group)
            throws IOException {
        codes.start(group);
        flags.start(group);
        Chunk[] chunks = new Chunk[columns.all().size()];
        chunks[0] = encoder.encode(Column.PARTITION, sources.of(Column.PARTITION), group.breaks());
        chunks[1] = encoder.encode(Column.POSITION, sources.of(Column.POSITION), group.breaks());
        List<Integer> byWord = IntStream.range(0, layout.fields.size())
                .boxed()
                .sorted(Comparator.comparingInt(
                        index -> layout.fields.get(index).code.word()))
                .toList();
        for (int index : byWord) {
            RecordField field = layout.fields.get(index);
            chunks[2 + index] = encoder.encode(field.column, new FieldRows(field, field.equals(key)), group.breaks());
        }
        return List.of(chunks);
    }

    private static void extract(long[] words, int from, int count, Bits bits, long[] into) {
        int shift = bits.shift();
        long mask = bits.mask();
        for (int row = 0; row < count; row++) {
            into[row] = words[from + row] >>> shift & mask;
        }
    }

    /** One word of a row group's records, in their sorted order. */
    private final class SortedWord {
        private long[] sorted = new long[0];
        private int from;
        private int count;
        private int held;

        void start(Group group) {
            from = group.from();
            count = group.rowCount();
            held = -1;
        }

        long[] of(int word) {
            if (held != word) {
                sorted = sorted.length < count ? new long[count + count / 16] : sorted;
                long[] source = records.words[word];
                long[] into = sorted;
                int[] rows = order;
                for (int row = 0, first = from, start = dayStart, end = count; row < end; row++) {
                    into[row] = source[start + rows[first + row]];
                }
                held = word;
            }
            return sorted;
        }
    }

    private final class FieldRows implements ColumnRows {
        private final RecordField field;
        private final boolean isSorted;

        FieldRows(RecordField field, boolean isSorted) {
            this.field = field;
            this.isSorted = isSorted;
            typed.reset(field.column.type());
        }

        @Override
        public ColumnValues values() {
            return typed;
        }

        @Override
        public void gather(int from, int to, PageValues page) {
            extract(codes.of(field.code.word()), from - codes.from, to - from, field.code, page.words);
            page.rows = to - from;
            page.count = page.rows;
            if (field.hasNulls()) {
                page.dropFlagged(flagWords(), from - codes.from, field.nullFlag.shift());
            }
        }

        @Override
        public boolean hasValue(int from, int to) {
            return !field.hasNulls()
                    || IntStream.range(from, to)
                            .anyMatch(row -> (flagWords()[row - codes.from] >>> field.nullFlag.shift() & 1) == 0);
        }

        @Override
        public void widen(long[] words, int count) {
            field.widen(words, count);
        }

        @Override
        public int codeBits() {
            return field.code.width();
        }

        @Override
        public boolean isOnGrid() {
            return !isSorted && field.isOnGrid();
        }

        private long[] flagWords() {
            return (field.nullFlag.word() == field.code.word() ? codes : flags).of(field.nullFlag.word());
        }
    }

    /** The partitions and positions of a tile's rows. */
    private final class Sources {
        private final RecordLayout layout;
        private final long[] partitions;
        private final long[] positions;

        Sources(RecordLayout layout, List<HotBatch> tile) {
            this.layout = layout;
            partitions = tile.stream().mapToLong(HotBatch::partition).toArray();
            positions = tile.stream()
                    .mapToLong(rows -> rows.firstPosition() + rows.fromRow())
                    .toArray();
        }

        ColumnRows of(Column column) {
            boolean isPosition = column.equals(Column.POSITION);
            long[] ofBatch = isPosition ? positions : partitions;
            int rowBits = layout.rowBits;
            long rowMask = isPosition ? (1L << rowBits) - 1 : 0;
            typed.reset(column.type());
            return new ColumnRows() {
                @Override
                public ColumnValues values() {
                    return typed;
                }

                @Override
                public void gather(int from, int to, PageValues page) {
                    long[] words = page.words;
                    extract(codes.of(layout.source.word()), from - codes.from, to - from, layout.source, words);
                    for (int row = 0; row < to - from; row++) {
                        words[row] = ofBatch[(int) (words[row] >>> rowBits)] + (words[row] & rowMask);
                    }
                    page.rows = to - from;
                    page.count = page.rows;
                }

                @Override
                public boolean hasValue(int from, int to) {
                    return true;
                }
            };
        }
    }
}
