package io.tidewater.lake.catalog;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Records;
import io.tidewater.lake.format.SideFile;
import io.tidewater.spi.task.FailureTracker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;

/** A record about a table's versions on this node's disk. It is only a copy, so failures are reported and not thrown. */
record VersionFile<T>(Path path, Class<T> type) {
    static final String UNFINISHED = ".next";

    /** A loss of power leaves the old content or the new. */
    void write(T content) {
        try {
            Path folder = Files.createDirectories(path.getParent());
            Path next = folder.resolve(path.getFileName() + UNFINISHED);
            Files.write(next, SideFile.VERSION.wrap(List.of(Records.toBytes(content))));
            force(next, StandardOpenOption.WRITE);
            Files.move(next, path, StandardCopyOption.ATOMIC_MOVE);
            force(folder, StandardOpenOption.READ);
        } catch (IOException e) {
            FailureTracker.report("Saving " + path, e);
        }
    }

    /**
     * A damaged file is discarded, and so reported once. One that cannot be read just now stays.
     *
     * @param maxBytes a larger one counts as damaged. Releases before 0.4.0 saved bounds for every column, without any limit
     */
    Optional<T> read(long maxBytes) {
        try {
            if (Files.size(path) > maxBytes) {
                throw new TidewaterException(ErrorCode.TOO_LARGE, "It is too large for this node's heap");
            }
            return Optional.of(
                    Records.fromBytes(SideFile.VERSION.unwrap(path.toString(), Files.readAllBytes(path)), type));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            FailureTracker.report("Reading " + path, e);
            return Optional.empty();
        } catch (TidewaterException | UncheckedIOException e) {
            FailureTracker.report("Reading " + path, e);
            delete();
            return Optional.empty();
        }
    }

    void delete() {
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            FailureTracker.report("Deleting " + path, e);
        }
    }

    private static void force(Path path, StandardOpenOption mode) throws IOException {
        try (FileChannel channel = FileChannel.open(path, mode)) {
            channel.force(true);
        }
    }
}
