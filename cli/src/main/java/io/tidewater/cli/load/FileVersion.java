package io.tidewater.cli.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import org.apache.commons.io.function.Uncheck;
import org.jspecify.annotations.Nullable;

/**
 * What the file system says of a file at one moment.
 *
 * @param key tells it from another that is moved into its place
 */
record FileVersion(Path path, @Nullable Object key, long sizeBytes, FileTime modified) {
    static FileVersion of(Path file) {
        BasicFileAttributes now = Uncheck.get(() -> Files.readAttributes(file, BasicFileAttributes.class));
        return new FileVersion(file, now.fileKey(), now.size(), now.lastModifiedTime());
    }

    boolean isCurrent() {
        return Files.exists(path) && equals(of(path));
    }

    /** For use before any of the file is sent. */
    void requireCurrent() {
        if (!isCurrent()) {
            throw new UncheckedIOException(new IOException(path + " changed after its check began. Nothing was added"));
        }
    }
}
