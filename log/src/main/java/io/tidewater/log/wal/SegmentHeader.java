package io.tidewater.log.wal;

import io.tidewater.core.Checksums;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The first bytes of a segment, little-endian.
 *
 * <pre>
 * "TWAL" | u32 version | i32 number | i32 salt | i64 incarnation | i32 previous end | u32 CRC32C of the rest
 * </pre>
 *
 * @param salt drawn at random, since a disk that was rolled back uses some numbers a second time
 * @param previousEnd the length of segment {@code number - 1}, which shows whether that one is whole
 */
record SegmentHeader(int number, int salt, long incarnation, int previousEnd) {
    static final int BYTES = 32;

    private static final int MAGIC = 0x4C41_5754;
    /**
     * Version 3 differs only in having no tenures, version 2 no producer pages, and version 1 no index pages either.
     */
    private static final int VERSION = 5;

    /** Null if the file is erased or its header is damaged. */
    static @Nullable SegmentHeader read(MemorySegment file) {
        if (file.byteSize() < BYTES) {
            return null;
        }
        ByteBuffer in = file.asSlice(0, BYTES).asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        if (in.getInt() != MAGIC || in.getInt(BYTES - 4) != checksum(in)) {
            return null;
        }
        int version = in.getInt();
        if (version < 1 || version > VERSION) {
            throw new IllegalStateException(
                    "The log has format %s, and this release reads formats up to %s".formatted(version, VERSION));
        }
        return new SegmentHeader(in.getInt(), in.getInt(), in.getLong(), in.getInt());
    }

    static void erase(SegmentFile file) {
        file.write(0, ByteBuffer.allocate(BYTES));
        file.force();
    }

    MemorySegment encode() {
        ByteBuffer out = ByteBuffer.allocate(BYTES).order(ByteOrder.LITTLE_ENDIAN);
        out.putInt(MAGIC).putInt(VERSION).putInt(number).putInt(salt);
        out.putLong(incarnation).putInt(previousEnd).putInt(checksum(out));
        return MemorySegment.ofArray(out.array());
    }

    private static int checksum(ByteBuffer header) {
        return Checksums.crc32c(header.slice(0, BYTES - 4));
    }
}
