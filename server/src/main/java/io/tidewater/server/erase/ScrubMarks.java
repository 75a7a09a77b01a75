package io.tidewater.server.erase;

import io.tidewater.lake.LakePart;
import io.tidewater.spi.task.FailureTracker;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The tables whose rows a node may have, each with the last ERASE that it has scrubbed. They are empty files in its folder
 * {@code scrubbed}, named by those two numbers. The lack of a mark proves nothing. Calls block, and any thread may call.
 */
public final class ScrubMarks {
    private static final String FOLDER = "scrubbed";
    private static final Pattern MARK = Pattern.compile("(\\d{1,19})-(\\d{1,10})");

    /** No table has this ID, so its mark gets the node scrubbed as for a purged one. */
    private static final long FORGOTTEN_TABLES = 0;

    private final Path folder;
    private final Map<Long, Integer> marks = new HashMap<>();

    ScrubMarks(Path nodeFolder) throws IOException {
        folder = Files.createDirectories(nodeFolder.resolve(FOLDER));
        syncFolder(nodeFolder);
        try (Stream<Path> files = Files.list(folder)) {
            files.map(file -> MARK.matcher(file.getFileName().toString()))
                    .filter(Matcher::matches)
                    .forEach(name ->
                            marks.merge(Long.valueOf(name.group(1)), Integer.valueOf(name.group(2)), Math::min));
        }
    }

    /** Before a node starts: a log without marks, as release 0.4.0 leaves it, may have rows of any table that there has been. */
    public static void supplyIfMissing(Path nodeFolder, long memoryBytes) {
        if (Files.exists(nodeFolder.resolve(FOLDER))) {
            return;
        }
        try {
            if (!NodePlace.LOG.entriesIn(nodeFolder).isEmpty()) {
                Map<Long, Integer> tables = new HashMap<>(Map.of(FORGOTTEN_TABLES, 0));
                LakePart.tablesSeenIn(nodeFolder, memoryBytes).forEach(tableId -> tables.put(tableId, 0));
                new ScrubMarks(nodeFolder).raise(tables);
            }
        } catch (IOException e) {
            // A node with a full disk must still start. It is scrubbed once somebody waits for that.
            FailureTracker.report("Noting the tables whose rows this node may have", e);
        }
    }

    synchronized Map<Long, Integer> all() {
        return Map.copyOf(marks);
    }

    /** By table ID, the ERASE that its mark must name at least. */
    synchronized void raise(Map<Long, Integer> erasures) throws IOException {
        Map<Long, Integer> raised = new HashMap<>(erasures);
        raised.entrySet().removeIf(mark -> marks.getOrDefault(mark.getKey(), -1) >= mark.getValue());
        if (raised.isEmpty()) {
            return;
        }
        for (Map.Entry<Long, Integer> mark : raised.entrySet()) {
            Files.write(pathOf(mark.getKey(), mark.getValue()), new byte[0]);
        }
        syncFolder(folder);
        for (Map.Entry<Long, Integer> mark : raised.entrySet()) {
            remove(mark.getKey());
            marks.put(mark.getKey(), mark.getValue());
        }
    }

    /** A mark that a loss of power brings back only gets the node scrubbed again. */
    synchronized void remove(long tableId) throws IOException {
        Integer erasure = marks.get(tableId);
        if (erasure != null) {
            Files.deleteIfExists(pathOf(tableId, erasure));
            marks.remove(tableId);
        }
    }

    private Path pathOf(long tableId, int erasure) {
        return folder.resolve(tableId + "-" + erasure);
    }

    static void syncFolder(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder)) {
            channel.force(true);
        }
    }
}
