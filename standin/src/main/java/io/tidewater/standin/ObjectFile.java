package io.tidewater.standin;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.time.Instant;

/**
 * What follows an object's content in its file, so that one rename replaces both.
 *
 * <pre>
 * content | key | ETag | modified, ms since 1970 (8) | content length (8) | "TWO1" (4)
 * </pre>
 *
 * Numbers are big-endian, and texts are as {@link DataOutputStream#writeUTF} writes them.
 */
record ObjectFile(String key, String etag, Instant modified, long sizeBytes) {
    private static final int MAGIC = 0x54574f31;
    private static final int TAIL_BYTES = Long.BYTES + Integer.BYTES;
    private static final int MAX_FOOTER_BYTES = 8 << 10;

    byte[] footer() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream out = new DataOutputStream(bytes);
        out.writeUTF(key);
        out.writeUTF(etag);
        out.writeLong(modified.toEpochMilli());
        out.writeLong(sizeBytes);
        out.writeInt(MAGIC);
        return bytes.toByteArray();
    }

    static ObjectFile read(FileChannel file) throws IOException {
        long start = Math.max(0, file.size() - MAX_FOOTER_BYTES);
        byte[] end = Channels.newInputStream(file.position(start)).readAllBytes();
        if (end.length < TAIL_BYTES || ByteBuffer.wrap(end).getInt(end.length - Integer.BYTES) != MAGIC) {
            throw new IOException("It does not end in the footer of format 1");
        }
        long sizeBytes = ByteBuffer.wrap(end).getLong(end.length - TAIL_BYTES);
        if (sizeBytes < start || sizeBytes > start + end.length) {
            throw new IOException("Its footer gives a wrong length");
        }
        DataInputStream in = new DataInputStream(new ByteArrayInputStream(end));
        in.skipNBytes(sizeBytes - start);
        return new ObjectFile(in.readUTF(), in.readUTF(), Instant.ofEpochMilli(in.readLong()), sizeBytes);
    }
}
