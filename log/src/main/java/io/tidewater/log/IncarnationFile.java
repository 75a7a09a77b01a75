package io.tidewater.log;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidewater.core.Checksums;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/**
 * Names the cluster incarnation that this node's logs belong to. The controller's client reads it before the
 * node registers, since surviving logs block a restore. The log's first sync in a run also syncs the folder.
 */
final class IncarnationFile {
    private final Path path;
    private long recorded;

    IncarnationFile(Path folder) {
        this.path = folder.resolve("incarnation");
    }

    /** 0 if there is none. A damaged file counts as a lost disk. */
    long read() {
        try {
            String text = Files.exists(path) ? new String(Files.readAllBytes(path), US_ASCII) : "";
            long named = text.matches("\\d{1,18} \\w+") ? Long.parseLong(text.split(" ", 2)[0]) : 0;
            return text.equals(textOf(named)) ? named : 0;
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + path, e);
        }
    }

    void record(long incarnation) {
        if (incarnation == 0 || incarnation == recorded) {
            return;
        }
        try {
            if (read() != incarnation) {
                Path fresh = path.resolveSibling("incarnation.new");
                Files.deleteIfExists(fresh);
                Files.writeString(fresh, textOf(incarnation), StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
                Files.move(fresh, path, StandardCopyOption.ATOMIC_MOVE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + path, e);
        }
        recorded = incarnation;
    }

    /** One flipped bit can turn a digit into another, so a checksum follows. */
    private static String textOf(long incarnation) {
        return incarnation + " "
                + Integer.toHexString(
                        Checksums.crc32c(Long.toString(incarnation).getBytes(US_ASCII)));
    }
}
