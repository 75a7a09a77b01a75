package io.tidewater.derived.resolved;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.table.AddedRanks;
import io.tidewater.spi.table.PrimaryKey;
import io.tidewater.spi.table.TableDefinition;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns batches of a table with a primary key into {@link PackedRows}, and back. A value of over 8 bytes is its length and then its bytes.
 * The other values start with one bit for each, which is set for a null. Any thread may use it.
 *
 * @param key without the time column
 * @param others what the table's views read, beside the key and the version
 * @param logs the table's count of partitions, which is the number of that with the added rows
 */
record RowPacker(@Nullable Column time, @Nullable Column version, List<Column> key, List<Column> others, int logs) {
    static RowPacker of(TableDefinition table, Set<Integer> viewFieldIds) {
        PrimaryKey key = Objects.requireNonNull(table.primaryKey());
        return new RowPacker(
                table.timeColumn().orElse(null),
                key.versionIn(table.schema()).orElse(null),
                key.columnsIn(table.schema()).stream()
                        .filter(column -> column.fieldId() != table.timeFieldId())
                        .toList(),
                table.schema().columns().stream()
                        .filter(column -> viewFieldIds.contains(column.fieldId()) && !key.uses(column.fieldId()))
                        .toList(),
                table.partitionCount());
    }

    List<Column> columns() {
        return Stream.of(
                        key.stream(),
                        others.stream(),
                        Stream.of(Column.PARTITION, Column.POSITION),
                        Stream.ofNullable(time),
                        Stream.ofNullable(version))
                .flatMap(Function.identity())
                .toList();
    }

    /** @param batch it has the {@link #columns} in order, and perhaps one more, which is negative for the rows that a DELETE hides */
    PackedRows pack(ColumnBatch batch, AddedRanks ranks) {
        ColumnValues[] values = new ColumnValues[batch.columnCount()];
        for (int index = 0; index < values.length; index++) {
            values[index] = new ColumnValues(false).reset(batch.column(index).type());
            values[index].add(batch.column(index), 0, batch.rowCount());
        }
        List<Column> columns = columns();
        long[] zeros = new long[batch.rowCount()];
        long[] partitions = values[columns.indexOf(Column.PARTITION)].words;
        long[] positions = values[columns.indexOf(Column.POSITION)].words;
        long[] times = time == null ? zeros : values[columns.indexOf(time)].words;
        long[] versions = version == null ? zeros : values[columns.indexOf(version)].words;
        long[] signs = values.length == columns.size() ? zeros : values[columns.size()].words;
        int keyCount = key.size();
        int otherCount = others.size();
        int nullWords = nullWords();
        PackedRows rows = new PackedRows();
        rows.reserve(Math.toIntExact((long) batch.rowCount()
                        * (PackedRows.TIME
                                + 1
                                + keyCount
                                + nullWords
                                + otherCount
                                + (Arrays.stream(partitions, 0, zeros.length).anyMatch(partition -> partition == logs)
                                        ? 1
                                        : 0))
                + Arrays.stream(values).mapToLong(RowPacker::longWords).sum()));
        long[] words = rows.words;
        for (int row = 0; row < zeros.length; row++) {
            int start = rows.end;
            words[start + PackedRows.POSITION] = positions[row];
            words[start + PackedRows.VERSION] = versions[row];
            words[start + PackedRows.TIME] = times[row];
            int at = start + PackedRows.TIME + 1;
            for (int index = 0; index < keyCount; index++) {
                at = write(values[index], row, words, at);
            }
            int keyEnd = at;
            at += nullWords;
            for (int index = 0; index < otherCount; index++) {
                words[keyEnd + (index >>> 6)] |= values[keyCount + index].nulls[row] ? 1L << index : 0;
                at = write(values[keyCount + index], row, words, at);
            }
            boolean isAdded = partitions[row] == logs;
            if (isAdded) {
                words[at++] = ranks.leastLogOf(logs, positions[row]);
            }
            words[start] = PackedRows.head(
                    at - start, keyEnd - start - PackedRows.TIME, (int) partitions[row], isAdded, signs[row] < 0);
            rows.end = at;
        }
        return rows;
    }

    /** @param wanted some of the {@link #columns}, under any names */
    ColumnBatch unpack(PackedRows rows, List<Column> wanted) {
        List<Column> columns = columns();
        ColumnValues[] values = columns.stream()
                .map(column -> new ColumnValues(false).reset(column.type()))
                .toArray(ColumnValues[]::new);
        int[] starts = IntStream.iterate(0, start -> start < rows.end, start -> start + rows.length(start))
                .toArray();
        Arrays.stream(values).forEach(column -> column.grow(starts.length));
        for (int row = 0; row < starts.length; row++) {
            int at = starts[row] + PackedRows.TIME + 1;
            int column = 0;
            while (column < key.size()) {
                at = read(rows.words, at, values[column++], row);
            }
            int keyEnd = at;
            at += nullWords();
            for (int index = 0; index < others.size(); index++) {
                ColumnValues into = values[column++];
                into.nulls[row] = (rows.words[keyEnd + (index >>> 6)] >>> index & 1) != 0;
                into.hasNulls |= into.nulls[row];
                at = read(rows.words, at, into, row);
            }
            values[column++].words[row] = rows.partition(starts[row]);
            values[column++].words[row] = rows.position(starts[row]);
            if (time != null) {
                values[column++].words[row] = rows.time(starts[row]);
            }
            if (version != null) {
                values[column].words[row] = rows.words[starts[row] + PackedRows.VERSION];
            }
        }
        List<Integer> fieldIds = columns.stream().map(Column::fieldId).toList();
        int[] all = IntStream.range(0, starts.length).toArray();
        BatchBuilder batch = new BatchBuilder(wanted);
        for (int index = 0; index < wanted.size(); index++) {
            values[fieldIds.indexOf(wanted.get(index).fieldId())].copyTo(batch.column(index), all, all.length);
        }
        return batch.build();
    }

    boolean canUnpack(List<Column> wanted) {
        List<Column> own = columns();
        return wanted.stream()
                .allMatch(column -> own.stream()
                        .anyMatch(same -> same.fieldId() == column.fieldId()
                                && same.type().equals(column.type())));
    }

    private int nullWords() {
        return Math.ceilDiv(others.size(), Long.SIZE);
    }

    /** What a column's values take beyond one word each. */
    private static long longWords(ColumnValues values) {
        return ColumnValues.isBinary(values.type)
                ? Arrays.stream(values.words, 0, values.size)
                        .map(span -> Math.ceilDiv(ColumnValues.lengthOf(span), Long.BYTES))
                        .sum()
                : 0;
    }

    private static int write(ColumnValues values, int row, long[] words, int at) {
        if (!ColumnValues.isBinary(values.type)) {
            words[at] = values.words[row];
            return at + 1;
        }
        int length = ColumnValues.lengthOf(values.words[row]);
        words[at] = length;
        MemorySegment.copy(
                values.heap.array,
                ColumnValues.offsetOf(values.words[row]),
                MemorySegment.ofArray(words),
                ValueLayout.JAVA_BYTE,
                Long.BYTES * (at + 1L),
                length);
        return at + 1 + Math.ceilDiv(length, Long.BYTES);
    }

    private static int read(long[] words, int at, ColumnValues into, int row) {
        if (!ColumnValues.isBinary(into.type)) {
            into.words[row] = words[at];
            return at + 1;
        }
        int length = (int) words[at];
        into.heap.reserve(length);
        into.words[row] = ColumnValues.span(into.heap.at, length);
        MemorySegment.copy(
                MemorySegment.ofArray(words),
                ValueLayout.JAVA_BYTE,
                Long.BYTES * (at + 1L),
                into.heap.array,
                into.heap.at,
                length);
        into.heap.at += length;
        return at + 1 + Math.ceilDiv(length, Long.BYTES);
    }
}
