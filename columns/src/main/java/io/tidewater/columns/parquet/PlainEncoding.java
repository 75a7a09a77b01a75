package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.schema.ColumnType;
import java.util.Arrays;

/** Parquet's PLAIN encoding, to and from the words of {@link ColumnValues}. */
final class PlainEncoding {
    private PlainEncoding() {}

    static void write(ColumnValues column, long[] words, int from, int to, Bytes out) {
        switch (PhysicalType.physical(column.type)) {
            case BOOLEAN -> BitPacking.pack(words, from, to - from, 0, 1, out);
            case INT32, FLOAT -> {
                out.reserve(4 * (to - from));
                for (int index = from; index < to; index++) {
                    Bytes.INT.set(out.array, out.at + 4 * (index - from), (int) words[index]);
                }
                out.at += 4 * (to - from);
            }
            case INT64, DOUBLE -> BitPacking.pack(words, from, to - from, 0, 64, out);
            case BYTE_ARRAY -> {
                for (int index = from; index < to; index++) {
                    out.writeInt(ColumnValues.lengthOf(words[index]));
                    out.write(
                            column.heap.array,
                            ColumnValues.offsetOf(words[index]),
                            ColumnValues.lengthOf(words[index]));
                }
            }
            default -> {
                int length = PhysicalType.fixedBytes(column.type);
                for (int index = from; index < to; index++) {
                    out.write(column.heap.array, ColumnValues.offsetOf(words[index]) + 16 - length, length);
                }
            }
        }
    }

    /** Reads values stored as {@code type}, after passing over some. Those of more than 8 bytes go to the heap. */
    static void read(Bytes in, ColumnType type, int skipped, Bytes heap, long[] words, int from, int to) {
        switch (PhysicalType.physical(type)) {
            case BOOLEAN -> BitPacking.unpack(in, 1, skipped, words, from, to);
            case INT32, FLOAT -> {
                in.at += 4 * skipped;
                for (int index = from; index < to; index++) {
                    words[index] = (int) Bytes.INT.get(in.array, in.at + 4 * (index - from));
                }
                in.at += 4 * (to - from);
            }
            case INT64, DOUBLE -> {
                in.at += 8 * skipped;
                for (int index = from; index < to; index++) {
                    words[index] = (long) Bytes.LONG.get(in.array, in.at + 8 * (index - from));
                }
                in.at += 8 * (to - from);
            }
            case BYTE_ARRAY -> {
                for (int left = skipped; left > 0; left--) {
                    int length = in.readInt();
                    in.at += length;
                }
                int start = in.at;
                for (int index = from; index < to; index++) {
                    int length = in.readInt();
                    words[index] = ColumnValues.span(heap.at + in.at - start, length);
                    in.at += length;
                }
                heap.write(in.array, start, in.at - start);
            }
            default -> {
                int length = PhysicalType.fixedBytes(type);
                in.at += length * skipped;
                for (int index = from; index < to; index++, in.at += length) {
                    words[index] = ColumnValues.span(heap.at, 16);
                    heap.reserve(16);
                    Arrays.fill(heap.array, heap.at, heap.at + 16 - length, (byte) (in.array[in.at] >> 7));
                    heap.at += 16 - length;
                    heap.write(in.array, in.at, length);
                }
            }
        }
    }
}
