package io.tidewater.reads.rows;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.schema.Column;
import io.tidewater.sql.direct.Frame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A subject's rows as bytes, the same in messages and in memory. A key that is a whole number is left out, since whoever
 * has found the row knows it.
 *
 * <pre>
 * a bit for each column, set if it is null | the time | the other columns
 * a value has its type's width, or an i32 length and its bytes
 * </pre>
 */
public final class RowLayout {
    private final Subject subject;
    private final int maskBytes;

    /** The columns in the order in which they are stored, and their widths. */
    private final int[] order;

    private final int[] widths;

    /** 0 if rows differ in size. */
    private final int fixedBytes;

    private final boolean hasOnlyWords;

    public RowLayout(Subject subject) {
        this.subject = subject;
        List<Column> columns = subject.columns();
        maskBytes = Math.ceilDiv(columns.size(), Byte.SIZE);
        order = IntStream.range(0, columns.size())
                .filter(index -> index != subject.keyIndex() || !subject.hasWholeKey() || index == subject.timeIndex())
                .boxed()
                .sorted(Comparator.comparing(index -> index != subject.timeIndex()))
                .mapToInt(Integer::intValue)
                .toArray();
        widths = Arrays.stream(order)
                .map(index -> columns.get(index).type().widthBytes())
                .toArray();
        fixedBytes = Arrays.stream(widths).anyMatch(width -> width == 0)
                ? 0
                : maskBytes + Arrays.stream(widths).sum();
        hasOnlyWords = fixedBytes > 0 && Arrays.stream(widths).allMatch(width -> width <= Long.BYTES);
    }

    /** Null if rows differ in size. A view's are merged instead. */
    @Nullable
    RowPacker newPacker() {
        if (fixedBytes == 0 || subject.rollup() != null) {
            return null;
        }
        List<RowPacker.Word> words = new ArrayList<>();
        int at = 0;
        while (at < maskBytes) {
            words.add(new RowPacker.Word(at++, 1, -1));
        }
        for (int place = 0; place < widths.length; place++) {
            int width = Math.min(widths[place], Long.BYTES);
            for (int end = at + widths[place]; at < end; at += width) {
                words.add(new RowPacker.Word(at, width, place));
            }
        }
        return new RowPacker(this, words);
    }

    public Subject subject() {
        return subject;
    }

    /** Adds an entry for each chosen row: its key word, and the row. */
    void writeEntries(List<ColumnValues> columns, int[] chosen, int count, Bytes out) {
        if (!hasOnlyWords) {
            for (int index = 0; index < count; index++) {
                out.reserve(Long.BYTES);
                Bytes.LONG.set(out.array, out.at, keyWord(columns, chosen[index]));
                out.at += Long.BYTES;
                write(columns, chosen[index], out);
            }
            return;
        }
        int stride = Long.BYTES + fixedBytes;
        out.reserve(count * stride + Long.BYTES);
        byte[] bytes = out.array;
        Arrays.fill(bytes, out.at, out.at + count * stride, (byte) 0);
        // A narrow value spills into what follows it, so the columns go in order and the keys last.
        for (int place = 0, offset = Long.BYTES + maskBytes; place < order.length; offset += widths[place++]) {
            ColumnValues values = columns.get(order[place]);
            for (int index = 0, at = out.at; index < count; index++, at += stride) {
                boolean isNull = values.nulls[chosen[index]];
                Bytes.LONG.set(bytes, at + offset, isNull ? 0 : values.words[chosen[index]]);
                if (isNull) {
                    bytes[at + Long.BYTES + (place >>> 3)] |= (byte) (1 << (place & 7));
                }
            }
        }
        long[] keys = subject.hasWholeKey() ? columns.get(subject.keyIndex()).words : null;
        for (int index = 0; index < count; index++, out.at += stride) {
            Bytes.LONG.set(bytes, out.at, keys == null ? keyWord(columns, chosen[index]) : keys[chosen[index]]);
        }
    }

    /** 0 if rows are not found by a key. */
    long keyWord(List<ColumnValues> columns, int row) {
        if (subject.keyIndex() < 0) {
            return 0;
        }
        ColumnValues keys = columns.get(subject.keyIndex());
        return ColumnValues.isBinary(keys.type) ? keys.hashOf(keys.words[row]) : keys.words[row];
    }

    void write(List<ColumnValues> columns, int row, Bytes out) {
        out.reserve(maskBytes + 16 * order.length);
        int mask = out.at;
        Arrays.fill(out.array, mask, mask + maskBytes, (byte) 0);
        out.at += maskBytes;
        for (int place = 0; place < order.length; place++) {
            ColumnValues values = columns.get(order[place]);
            boolean isNull = values.nulls[row];
            long word = isNull ? 0 : values.words[row];
            if (isNull) {
                out.array[mask + (place >>> 3)] |= (byte) (1 << (place & 7));
            }
            int width = widths[place];
            if (width == 0) {
                out.writeInt(ColumnValues.lengthOf(word));
                out.write(values.heap.array, ColumnValues.offsetOf(word), ColumnValues.lengthOf(word));
                out.reserve(16 * order.length);
                continue;
            }
            if (width != 16) {
                Bytes.LONG.set(out.array, out.at, word);
            } else if (!isNull) {
                System.arraycopy(values.heap.array, ColumnValues.offsetOf(word), out.array, out.at, 16);
            }
            out.at += width;
        }
    }

    public int sizeAt(byte[] bytes, int offset) {
        if (fixedBytes > 0) {
            return fixedBytes;
        }
        int at = offset + maskBytes;
        for (int width : widths) {
            at += width > 0 ? width : Integer.BYTES + (int) Bytes.INT.get(bytes, at);
        }
        return at - offset;
    }

    /** A row without one is the earliest of all, or the latest if the subject keeps those. */
    long timeAt(byte[] bytes, int offset) {
        if (subject.timeIndex() < 0 || (bytes[offset] & 1) != 0) {
            return subject.keepsTimeless() ? Long.MAX_VALUE : Subject.ALWAYS;
        }
        return widths[0] == 4
                ? (int) Bytes.INT.get(bytes, offset + maskBytes)
                : (long) Bytes.LONG.get(bytes, offset + maskBytes);
    }

    /**
     * The rows from a time on, as the subject's columns.
     *
     * @param floor the time below which retention may have removed rows
     * @return null if one of them lies below the floor
     */
    public @Nullable Frame read(List<KeyRows> found, long since, long floor) {
        List<KeyRows.Plain> plain = new ArrayList<>(found.size());
        found.forEach(rows -> plain.add(rows.plain()));
        int most = 0;
        for (KeyRows.Plain rows : plain) {
            for (int at = rows.from(); at < rows.to(); at += sizeAt(rows.bytes(), at)) {
                most++;
            }
        }
        ColumnValues[] columns = new ColumnValues[subject.columns().size()];
        for (int index = 0; index < columns.length; index++) {
            columns[index] =
                    new ColumnValues(true).reset(subject.columns().get(index).type());
            columns[index].grow(most);
        }
        int count = 0;
        for (KeyRows.Plain rows : plain) {
            int first = count;
            byte[] bytes = rows.bytes();
            for (int at = rows.from(); at < rows.to(); at += sizeAt(bytes, at)) {
                long time = timeAt(bytes, at);
                if (time >= since) {
                    if (time < floor && (subject.timeIndex() < 0 || (bytes[at] & 1) == 0)) {
                        return null;
                    }
                    read(bytes, at, columns, count++);
                }
            }
            if (subject.hasWholeKey()) {
                Arrays.fill(columns[subject.keyIndex()].words, first, count, rows.key());
            }
        }
        for (ColumnValues column : columns) {
            column.size = count;
        }
        return Frame.of(Arrays.asList(columns), count);
    }

    private void read(byte[] bytes, int offset, ColumnValues[] columns, int row) {
        int at = offset + maskBytes;
        for (int place = 0; place < order.length; place++) {
            ColumnValues values = columns[order[place]];
            int width = widths[place];
            if (width == 0) {
                width = (int) Bytes.INT.get(bytes, at);
                at += Integer.BYTES;
            }
            if ((bytes[offset + (place >>> 3)] >>> (place & 7) & 1) != 0) {
                values.nulls[row] = true;
                values.hasNulls = true;
            } else {
                values.words[row] = switch (widths[place]) {
                    case 8 -> (long) Bytes.LONG.get(bytes, at);
                    case 4 -> (int) Bytes.INT.get(bytes, at);
                    case 1 -> bytes[at];
                    default -> {
                        values.heap.write(bytes, at, width);
                        yield ColumnValues.span(values.heap.at - width, width);
                    }
                };
            }
            at += width;
        }
    }
}
