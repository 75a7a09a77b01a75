package io.tidewater.columns.vector;

import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32;

/**
 * A growing buffer with one cursor, for writing or reading. Eight spare bytes follow whatever has been reserved, so loops
 * can load and store whole words at any offset.
 */
public final class Bytes extends OutputStream {
    public static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    public static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    public static final VarHandle BIG_LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private static final int LARGE_BYTES = 4 << 20;

    public byte[] array = new byte[64];
    public int at;

    /** Makes room for this many bytes after the cursor. */
    public void reserve(int count) {
        int needed = Math.addExact(at, count + Long.BYTES);
        if (needed > array.length) {
            array = Arrays.copyOf(array, Math.max(needed, array.length + array.length / 2));
        }
    }

    /** Whether the buffer has grown too large to keep for the next use. */
    public boolean isLarge() {
        return array.length > LARGE_BYTES;
    }

    /** Empties the buffer, and lets go of a large one. */
    public void clear() {
        array = isLarge() ? new byte[64] : array;
        at = 0;
    }

    @Override
    public void write(int value) {
        reserve(1);
        array[at++] = (byte) value;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        reserve(length);
        System.arraycopy(bytes, offset, array, at, length);
        at += length;
    }

    public void writeInt(int value) {
        reserve(4);
        INT.set(array, at, value);
        at += 4;
    }

    public void writeVarint(long value) {
        reserve(10);
        long rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            array[at++] = (byte) (rest | 0x80);
        }
        array[at++] = (byte) rest;
    }

    public void writeSignedVarint(long value) {
        writeVarint(value << 1 ^ value >> 63);
    }

    /** The CRC-32 of some bytes, as Parquet's page headers have it. */
    public static int checksum(byte[] bytes, int offset, int length) {
        CRC32 crc = new CRC32();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }

    public int readInt() {
        at += 4;
        return (int) INT.get(array, at - 4);
    }

    public long readVarint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = array[at++];
            value |= (long) (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    public long readSignedVarint() {
        long zigzag = readVarint();
        return zigzag >>> 1 ^ -(zigzag & 1);
    }
}
