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

    /** It unpacks anew at each call. */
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
}
