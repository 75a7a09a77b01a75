package io.tidewater.spi.objects;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A local file, and what its writer put into it. The disk may give back something else.
 *
 * @param checksums of its {@linkplain BlockChecksums blocks}, taken while they were still in memory
 */
public record CheckedFile(Path path, long sizeBytes, int[] checksums) {
    private static final class Damage extends IOException {
        private static final long serialVersionUID = 1;

        Damage(@Nullable Throwable cause) {
            super(cause);
        }
    }

    public static CheckedFile write(Path path, byte[] bytes) throws IOException {
        return new CheckedFile(Files.write(path, bytes), bytes.length, BlockChecksums.of(bytes));
    }

    /** For a file that another process has just written, and that is taken as it reads now. */
    public static CheckedFile of(Path path) {
        return read(path, new CRC32C());
    }

    /** For a file of which only the CRC32C of the whole is known. It reads the file, and fails if that differs. */
    public static CheckedFile read(Path path, int wholeChecksum) {
        CRC32C whole = new CRC32C();
        CheckedFile file = read(path, whole);
        if ((int) whole.getValue() != wholeChecksum) {
            throw damaged(path, null);
        }
        return file;
    }

    private static CheckedFile read(Path path, CRC32C whole) {
        BlockChecksums blocks = new BlockChecksums();
        try (CheckedInputStream in = new CheckedInputStream(Files.newInputStream(path), whole)) {
            long sizeBytes = in.transferTo(new CheckedOutputStream(OutputStream.nullOutputStream(), blocks));
            return new CheckedFile(path, sizeBytes, blocks.toArray());
        } catch (IOException e) {
            throw damaged(path, e);
        }
    }

    /** Whether a failure came from {@link #damaged}, so that only a new file can help. */
    public static boolean isDamage(Throwable failure) {
        return TidewaterException.from(failure).getCause() instanceof Damage;
    }

    /** @param cause why it could not be read, or null if it reads differently */
    public TidewaterException damaged(@Nullable IOException cause) {
        return damaged(path, cause);
    }

    private static TidewaterException damaged(Path path, @Nullable IOException cause) {
        return new TidewaterException(
                ErrorCode.INTERNAL,
                "The file %s is damaged: %s".formatted(path, cause == null ? "its bytes are not as written" : cause),
                new Damage(cause));
    }
}
