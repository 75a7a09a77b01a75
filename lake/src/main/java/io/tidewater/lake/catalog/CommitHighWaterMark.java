package io.tidewater.lake.catalog;

import io.tidewater.lake.format.Root;
import io.tidewater.spi.task.FailureTracker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The highest count of log records that this node has seen committed to one table in one incarnation, kept through
 * restarts. Commits only add records, so a current version with fewer shows that the store has been rolled back. A
 * retention floor or an edit counts as one record, since its rows must not come back. Calls block, and any thread may call.
 */
public final class CommitHighWaterMark {
    private static final String FOLDER = "seen-records";
    private static final int BYTES = 3 * Long.BYTES;
    private static final long UNREAD = -1;

    /** What a file holds. */
    public record Saved(long incarnation, long count) {
        public static final Saved NONE = new Saved(0, 0);

        public long countIn(long wanted) {
            return incarnation == wanted ? count : 0;
        }
    }

    private final Path file;
    private final long incarnation;
    private volatile long count = UNREAD;
    private boolean deleted;

    public CommitHighWaterMark(Path nodeDirectory, long tableId, long incarnation) {
        this.file = nodeDirectory.resolve(FOLDER).resolve(Long.toString(tableId));
        this.incarnation = incarnation;
    }

    /** By table ID. */
    public static Map<Long, Saved> allIn(Path nodeDirectory) {
        Path folder = nodeDirectory.resolve(FOLDER);
        Map<Long, Saved> all = new HashMap<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
            for (Path file : files) {
                try {
                    all.put(Long.parseLong(file.getFileName().toString()), read(file));
                } catch (NumberFormatException _) {
                    // The file belongs to no table.
                }
            }
        } catch (NoSuchFileException _) {
            // Nothing has been seen.
        } catch (IOException | DirectoryIteratorException e) {
            FailureTracker.report("Reading " + folder, e);
        }
        return all;
    }

    /** It may be too low, as after a loss of power, and never too high. */
    public long count() {
        return count == UNREAD ? load() : count;
    }

    public static long countIn(Root root) {
        return Arrays.stream(root.recordNumbers()).sum()
                + root.table().floorCount()
                + root.editsOrNone().count();
    }

    /** Writes in place and without a sync. */
    synchronized void note(Root root) {
        long records = countIn(root);
        if (deleted || records <= count()) {
            return;
        }
        count = records;
        ByteBuffer bytes =
                ByteBuffer.allocate(BYTES).putLong(incarnation).putLong(records).putLong(~records);
        try {
            Files.createDirectories(file.getParent());
            Files.write(file, bytes.array(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        } catch (IOException e) {
            FailureTracker.report("Saving " + file, e);
        }
    }

    synchronized void delete() {
        deleted = true;
        new VersionFile<>(file, Long.class).delete();
    }

    private synchronized long load() {
        if (count == UNREAD) {
            count = read(file).countIn(incarnation);
        }
        return count;
    }

    private static Saved read(Path file) {
        try {
            ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
            boolean isWhole = bytes.remaining() == BYTES && bytes.getLong(8) == ~bytes.getLong(16);
            return isWhole ? new Saved(bytes.getLong(0), bytes.getLong(8)) : Saved.NONE;
        } catch (NoSuchFileException _) {
            return Saved.NONE;
        } catch (IOException e) {
            FailureTracker.report("Reading " + file, e);
            return Saved.NONE;
        }
    }
}
