package io.tidewater.control.raft;

import io.tidewater.core.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.ratis.protocol.exceptions.ChecksumException;
import org.apache.ratis.util.AtomicFileOutputStream;

/** A file that is replaced whole: a big-endian CRC32C, and then the content. */
public final class ChecksummedFile {
    private ChecksummedFile() {}

    public static void write(Path file, byte[] content) throws IOException {
        replace(
                file,
                ByteBuffer.allocate(Integer.BYTES + content.length)
                        .putInt(Checksums.crc32c(content))
                        .put(content)
                        .array());
    }

    /** A write that fails leaves the old file. Closing the stream would put the part in its place. */
    static void replace(Path file, byte[] bytes) throws IOException {
        AtomicFileOutputStream out = new AtomicFileOutputStream(file.toFile());
        try {
            out.write(bytes);
            out.close();
        } finally {
            out.abort();
        }
    }

    /** Fails with a {@link ChecksumException} if the file is damaged, and also if it holds no content. */
    public static byte[] read(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        byte[] content = Arrays.copyOfRange(bytes, Math.min(Integer.BYTES, bytes.length), bytes.length);
        if (content.length == 0
                || Checksums.crc32c(content) != ByteBuffer.wrap(bytes).getInt()) {
            throw new ChecksumException("The checksum of %s does not match".formatted(file), 0);
        }
        return content;
    }
}
