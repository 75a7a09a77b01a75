package io.tidewater.reads.rows;

import io.tidewater.columns.vector.Bytes;
import org.jspecify.annotations.Nullable;

/** One key's rows in a {@link RowLayout}, of which the first may be packed. Nobody changes these bytes, so any thread may read them. */
public final class KeyRows {
    private final long key;
    private final @Nullable RowPacker packer;
    private final byte[] bytes;
    private final int from;
    private final int packedTo;
    private final int to;
    private final int sizeBytes;

    public KeyRows(long key, byte[] bytes, int from, int to) {
        this(key, null, bytes, from, from, to);
    }

    KeyRows(long key, @Nullable RowPacker packer, byte[] bytes, int from, int packedTo, int to) {
        this.key = key;
        this.packer = packer;
        this.bytes = bytes;
        this.from = from;
        this.packedTo = packedTo;
        this.to = to;
        sizeBytes = (packer == null ? 0 : packer.unpackedBytes(bytes, from, packedTo)) + to - packedTo;
    }

    /** Rows side by side, none of them packed. */
    public record Plain(long key, byte[] bytes, int from, int to) {}

    /** Once they are unpacked. */
    public int sizeBytes() {
        return sizeBytes;
    }

    /** It unpacks anew at each call, so reserve {@link #sizeBytes} first. */
    public Plain plain() {
        if (packer == null || packedTo == from) {
            return new Plain(key, bytes, from, to);
        }
        Bytes rows = new Bytes();
        rows.reserve(sizeBytes);
        packer.unpack(bytes, from, packedTo, rows);
        rows.write(bytes, packedTo, to - packedTo);
        return new Plain(key, rows.array, 0, rows.at);
    }

    /** Gives the rows as entries, some at a time. One thread uses it. */
    final class Cursor {
        private int at = from;
        private int rowInBlock;

        int heldBytes() {
            return bytes.length;
        }

        /** Adds entries until {@code out} has about so many bytes, and returns whether it has given all. */
        boolean writeTo(RowLayout layout, Bytes out, int maxBytes) {
            Bytes rows = new Bytes();
            while (packer != null && at < packedTo && out.at < maxBytes) {
                int left = RowPacker.rowCountAt(bytes, at) - rowInBlock;
                int count = Math.min(left, Math.ceilDiv(maxBytes - out.at, Long.BYTES + packer.rowBytes));
                rows.at = 0;
                packer.unpackRows(bytes, at, rowInBlock, count, rows);
                for (int row = 0; row < rows.at; row += packer.rowBytes) {
                    writeEntry(rows.array, row, packer.rowBytes, out);
                }
                rowInBlock = count == left ? 0 : rowInBlock + count;
                at += count == left ? RowPacker.sizeAt(bytes, at) : 0;
            }
            for (int size; at < to && out.at < maxBytes; at += size) {
                size = layout.sizeAt(bytes, at);
                writeEntry(bytes, at, size, out);
            }
            return at == to;
        }

        private void writeEntry(byte[] rows, int offset, int size, Bytes out) {
            out.reserve(Long.BYTES);
            Bytes.LONG.set(out.array, out.at, key);
            out.at += Long.BYTES;
            out.write(rows, offset, size);
        }
    }
}
