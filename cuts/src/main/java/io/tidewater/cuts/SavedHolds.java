package io.tidewater.cuts;

import io.tidewater.core.Checksums;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Records;
import io.tidewater.spi.task.FailureTracker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The keys of standing holds on a node's disk, so that they outlive a restart of all nodes. Without them a leader only refuses more,
 * so failures are reported and not thrown. Each file's name starts with its table's ID and a dash, by which a scrub finds it. Calls block.
 */
final class SavedHolds {
    /** An earlier build would not scrub the folder. */
    static final int LEVEL = 8;

    private final Path folder;

    SavedHolds(Path nodeDirectory) {
        this.folder = nodeDirectory.resolve("holds");
    }

    void save(HeldWrites.Notice notice) {
        byte[] body = Records.toBytes(notice);
        try {
            Files.createDirectories(folder);
            Files.write(
                    fileOf(notice),
                    ByteBuffer.allocate(Integer.BYTES + body.length)
                            .putInt(Checksums.crc32c(body))
                            .put(body)
                            .array());
            for (Path path : List.of(fileOf(notice), folder)) {
                try (FileChannel channel = FileChannel.open(path)) {
                    channel.force(true);
                }
            }
        } catch (IOException e) {
            FailureTracker.report("Saving " + fileOf(notice), e);
        }
    }

    /** Those that are sound. */
    List<HeldWrites.Notice> read() {
        List<HeldWrites.Notice> notices = new ArrayList<>();
        for (Path file : files()) {
            try {
                byte[] bytes = Files.readAllBytes(file);
                if (bytes.length > Integer.BYTES) {
                    byte[] body = Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length);
                    if (ByteBuffer.wrap(bytes).getInt() == Checksums.crc32c(body)) {
                        notices.add(Records.fromBytes(body, HeldWrites.Notice.class));
                    }
                }
            } catch (IOException | TidewaterException | UncheckedIOException e) {
                FailureTracker.report("Reading " + file, e);
            }
        }
        return notices;
    }

    void keepOnly(Collection<HeldWrites.Notice> notices) {
        Set<Path> wanted = notices.stream().map(this::fileOf).collect(Collectors.toSet());
        for (Path file : files()) {
            if (!wanted.contains(file)) {
                delete(file);
            }
        }
    }

    void delete(HeldWrites.Notice notice) {
        delete(fileOf(notice));
    }

    private static void delete(Path file) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            FailureTracker.report("Deleting " + file, e);
        }
    }

    private List<Path> files() {
        try (Stream<Path> files = Files.list(folder)) {
            return files.toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            FailureTracker.report("Listing " + folder, e);
            return List.of();
        }
    }

    private Path fileOf(HeldWrites.Notice notice) {
        return folder.resolve("%s-%s-%s"
                .formatted(
                        notice.tableId(), notice.hold().runId(), notice.hold().number()));
    }
}
