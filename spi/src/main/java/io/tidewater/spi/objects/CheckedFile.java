package io.tidewater.spi.objects;

import io.tidewater.core.Checksums;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A local file, and what its writer put into it. The disk may give back something else.
 *
 * @param checksum CRC32C of all its bytes, taken while they were still in memory
 */
public record CheckedFile(Path path, long sizeBytes, int checksum) {
    private static final class Damage extends IOException {
        private static final long serialVersionUID = 1;

        Damage(@Nullable Throwable cause) {
            super(cause);
        }
    }

    public static CheckedFile write(Path path, byte[] bytes) throws IOException {
        return new CheckedFile(Files.write(path, bytes), bytes.length, Checksums.crc32c(bytes));
    }

    /** Whether a failure came from {@link #damaged}, so that only a new file can help. */
    public static boolean isDamage(Throwable failure) {
        return TidewaterException.from(failure).getCause() instanceof Damage;
    }

    /** @param cause why it could not be read, or null if it reads differently */
    public TidewaterException damaged(@Nullable IOException cause) {
        return new TidewaterException(
                ErrorCode.INTERNAL,
                "The file %s is damaged: %s".formatted(path, cause == null ? "its bytes are not as written" : cause),
                new Damage(cause));
    }
}
