package io.tidewater.lake.format;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The envelope of the objects that are not Iceberg's.
 *
 * <pre>
 * 4 bytes of magic | u8 format | body | u32 CRC32C of all before it, big-endian
 * </pre>
 */
public enum SideFile {
    ROOT(0x54575254, 1), // TWRT
    /** Format 2 differs only in having no incarnations, and format 1 in having no tenures either. */
    STATE(0x54575354, 3), // TWST
    LOANS(0x54574C4E, 1), // TWLN
    PUBLICATION(0x54575042, 1), // TWPB
    /** Only on nodes' disks. */
    VERSION(0x54575653, 1); // TWVS

    private static final int HEADER_BYTES = 5;

    private final int magic;
    private final byte format;

    SideFile(int magic, int format) {
        this.magic = magic;
        this.format = (byte) format;
    }

    public byte[] wrap(List<byte[]> bodyParts) {
        int end =
                HEADER_BYTES + bodyParts.stream().mapToInt(part -> part.length).sum();
        byte[] bytes = new byte[end + Integer.BYTES];
        ByteBuffer out = ByteBuffer.wrap(bytes).putInt(magic).put(format);
        bodyParts.forEach(out::put);
        out.putInt(checksum(bytes, end));
        return bytes;
    }

    public byte[] unwrap(String key, byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        int end = bytes.length - Integer.BYTES;
        if (end < HEADER_BYTES || in.getInt(0) != magic || in.getInt(end) != checksum(bytes, end)) {
            throw CorruptObjects.of("Object %s is damaged".formatted(key));
        }
        if (in.get(4) < 1 || in.get(4) > format) {
            throw new TidewaterException(
                    ErrorCode.INTERNAL,
                    "Object %s has format %s, which this release cannot read".formatted(key, in.get(4)));
        }
        return Arrays.copyOfRange(bytes, HEADER_BYTES, end);
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
