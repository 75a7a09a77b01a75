package io.tidewater.columns.parquet;

import io.tidewater.columns.parquet.ChunkEncoder.Chunk;
import io.tidewater.spi.lake.ParquetFiles.Written;
import io.tidewater.spi.task.BulkPacer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The files that one pass over some rows writes, with one open for each day. Closing deletes unfinished work. */
final class OutputFiles implements AutoCloseable {
    /** Whatever its size. */
    static final long ONE_FILE = Long.MAX_VALUE;

    /** Whatever its size, as long as its footer has room. */
    static final long ANY_SIZE = ONE_FILE - 1;

    /** A backfill's row groups can be small, and each sync makes the disk flush its cache. */
    private static final long SYNC_STEP_BYTES = 2 << 20;

    private final FileColumns columns;
    private final Supplier<Path> newPath;
    private final long targetBytes;
    private final long maxHeapBytes;
    private final @Nullable BulkPacer pacer;
    private final Map<Long, OutputFile> openByDay = new TreeMap<>();
    private final List<Written> written = new ArrayList<>();
    private final List<Path> unclaimed = new ArrayList<>();

    /** @param pacer if given, each row group waits for its turn, and files go to the disk as they grow */
    OutputFiles(FileColumns columns, Supplier<Path> newPath, long targetBytes, @Nullable BulkPacer pacer) {
        this(columns, newPath, targetBytes, Long.MAX_VALUE, pacer);
    }

    /** @param maxHeapBytes files end early so that the footers of those that are open stay within this */
    OutputFiles(
            FileColumns columns,
            Supplier<Path> newPath,
            long targetBytes,
            long maxHeapBytes,
            @Nullable BulkPacer pacer) {
        this.maxHeapBytes = maxHeapBytes;
        this.columns = columns;
        this.newPath = newPath;
        this.targetBytes = targetBytes;
        this.pacer = pacer;
    }

    /** Those of the file that will take the group. A sorting writes one file after another, so this ends any other. */
    FileKeys keysOf(RowGroupLayout.Group group) throws IOException {
        for (long day : List.copyOf(openByDay.keySet())) {
            if (day != group.day()) {
                finish(day);
            }
        }
        return fileFor(group).keys();
    }

    private OutputFile fileFor(RowGroupLayout.Group group) throws IOException {
        OutputFile file = openByDay.get(group.day());
        if (file == null) {
            unclaimed.add(newPath.get());
            file = new OutputFile(unclaimed.getLast(), columns);
            openByDay.put(group.day(), file);
        }
        return file;
    }

    void add(RowGroupLayout.Group group, List<Chunk> chunks) throws IOException {
        add(group, chunks, true);
    }

    void add(RowGroupLayout.Group group, List<Chunk> chunks, boolean mayEndFile) throws IOException {
        OutputFile file = fileFor(group);
        long bytes = chunks.stream().mapToLong(Chunk::length).sum();
        if (pacer != null) {
            pacer.awaitTurn(bytes);
        }
        boolean passesStep = (file.sizeBytes() + bytes) / SYNC_STEP_BYTES > file.sizeBytes() / SYNC_STEP_BYTES;
        file.addRowGroup(group.rowCount(), chunks, pacer != null && passesStep);
        if (mayEndFile && targetBytes != ONE_FILE && (file.sizeBytes() >= targetBytes || !file.hasRoom())) {
            finish(group.day());
        }
        while (heapBytes() > maxHeapBytes) {
            // More row groups of the same day are likely to follow, so its file ends last.
            finish(openByDay.entrySet().stream()
                    .filter(open -> open.getKey() != group.day())
                    .max(Comparator.comparingLong(open -> open.getValue().heapBytes()))
                    .map(Map.Entry::getKey)
                    .orElse(group.day()));
        }
    }

    /** What the open files keep for their footers. */
    long heapBytes() {
        return openByDay.values().stream().mapToLong(OutputFile::heapBytes).sum();
    }

    /** The files then belong to the caller. */
    List<Written> finish() throws IOException {
        for (long day : List.copyOf(openByDay.keySet())) {
            finish(day);
        }
        unclaimed.clear();
        return written;
    }

    private void finish(long day) throws IOException {
        written.add(Objects.requireNonNull(openByDay.remove(day)).finish(day == Days.NONE ? null : (int) day));
    }

    @Override
    public void close() throws IOException {
        for (Path path : unclaimed) {
            Files.deleteIfExists(path);
        }
    }
}
