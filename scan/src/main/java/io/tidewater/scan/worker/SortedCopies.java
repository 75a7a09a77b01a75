package io.tidewater.scan.worker;

import com.github.benmanes.caffeine.cache.Cache;
import io.tidewater.columns.parquet.FileSource;
import io.tidewater.scan.cache.Caches;
import io.tidewater.scan.task.ScanProtocol.StoredFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Local copies of data files that are sorted by a {@linkplain SoughtColumns sought column} in place of the key, so that a task
 * reads one page of each row group instead of all. A file is copied once the scans that a copy would have saved have cost as much as
 * making it, so at most half of the work is ever wasted. Copies are scratch files, and go when they are no longer read. Any thread
 * may call. See {@code journal/lookups-by-any-column.md}.
 */
final class SortedCopies {
    /** Sorting and writing a value costs as much as reading so many. */
    static final int COPYING_COST = 16;
    /** A smaller file has too few pages to skip. */
    static final long LEAST_ROWS = 32_768;
    /** Each sweep is {@link HotKeys#SWEEP_MILLIS} after the last. */
    static final int MAX_IDLE_SWEEPS = 30;

    private static final int PAUSED_SWEEPS = 15;
    private static final int MAX_WATCHED_FILES = 16_384;
    /** The same rows take more room when their keys are out of order. */
    private static final int GROWTH = 2;

    private static final Logger LOG = LoggerFactory.getLogger(SortedCopies.class);

    interface Sorter {
        /** How many columns the table's files have. */
        int fieldCount(long tableId);

        /** Blocks, and gives scratch files whose keys are their paths. */
        List<StoredFile> sort(long tableId, StoredFile file, int fieldId) throws IOException;
    }

    private record Name(String fileKey, int fieldId) {}

    private static final class Copy {
        /** Empty while it is being made. */
        List<StoredFile> files = List.of();

        long sizeBytes;
        int idleSweeps;
        /** Its readers, its maker, and one for as long as it is listed. */
        int holders = 2;
    }

    private final Sorter sorter;
    private final Executor thread;
    private final long maxBytes;
    /** The values that tasks have read of each file that has no copy. */
    private final Cache<Name, Long> spent = Caches.ofCount(MAX_WATCHED_FILES);

    // Guarded by this.
    private final Map<Name, Copy> copies = new HashMap<>();
    private long sizeBytes;
    private boolean isSorting;
    private int pausedSweeps;

    SortedCopies(Sorter sorter, Executor thread, long maxBytes) {
        this.sorter = sorter;
        this.thread = thread;
        this.maxBytes = maxBytes;
    }

    /** The same rows, from copies where there are such. Other files come from {@code rest}. */
    synchronized Reading open(List<StoredFile> files, int fieldId, OpenFiles.Origin rest) {
        Reading reading = new Reading(rest);
        for (StoredFile file : files) {
            Name name = new Name(file.key(), fieldId);
            Copy copy = file.isWhole() ? copies.get(name) : null;
            if (copy == null || copy.files.isEmpty()) {
                reading.files.add(file);
            } else {
                copy.holders++;
                copy.idleSweeps = 0;
                reading.held.add(copy);
                reading.files.addAll(copy.files);
                copy.files.forEach(part -> reading.names.put(part.key(), name));
            }
        }
        return reading;
    }

    /** Says that a task has read so many values of a file to find a few rows by this field. */
    void noteScan(long tableId, StoredFile file, int fieldId, long values) {
        if (file.rowCount() < LEAST_ROWS || !file.isWhole()) {
            return;
        }
        Name name = new Name(file.key(), fieldId);
        if (spent.asMap().merge(name, values, Long::sum)
                >= COPYING_COST * file.rowCount() * sorter.fieldCount(tableId)) {
            Copy copy = begin(name, GROWTH * file.sizeBytes());
            if (copy != null) {
                spent.invalidate(name);
                thread.execute(() -> make(tableId, file, name, copy));
            }
        }
    }

    synchronized void sweep() {
        pausedSweeps = Math.max(0, pausedSweeps - 1);
        for (Name name : List.copyOf(copies.keySet())) {
            Copy copy = copies.get(name);
            if (copy != null && !copy.files.isEmpty() && ++copy.idleSweeps > MAX_IDLE_SWEEPS) {
                drop(name);
            }
        }
    }

    /** Makes none for a while, and returns whether all have left the disk. */
    synchronized boolean dropAll() {
        pausedSweeps = PAUSED_SWEEPS;
        List.copyOf(copies.keySet()).forEach(this::drop);
        return sizeBytes == 0;
    }

    synchronized long sizeBytes() {
        return sizeBytes;
    }

    /** One is made at a time. A file that has to wait is offered again by its next scan. */
    private synchronized @Nullable Copy begin(Name name, long bytes) {
        if (isSorting || pausedSweeps > 0 || copies.containsKey(name) || sizeBytes + bytes > maxBytes) {
            return null;
        }
        isSorting = true;
        Copy copy = new Copy();
        resize(copy, bytes);
        copies.put(name, copy);
        return copy;
    }

    private void make(long tableId, StoredFile file, Name name, Copy copy) {
        List<StoredFile> made = List.of();
        try {
            made = sorter.sort(tableId, file, name.fieldId());
        } catch (IOException | RuntimeException e) {
            LOG.info("Cannot make a sorted copy of {}, so queries go on scanning it: {}", file.key(), e.toString());
        } finally {
            finish(name, copy, made);
        }
    }

    private synchronized void finish(Name name, Copy copy, List<StoredFile> made) {
        isSorting = false;
        copy.files = made;
        resize(copy, made.stream().mapToLong(StoredFile::sizeBytes).sum());
        if (made.isEmpty()) {
            drop(name);
        }
        release(copy);
    }

    private void resize(Copy copy, long bytes) {
        sizeBytes += bytes - copy.sizeBytes;
        copy.sizeBytes = bytes;
    }

    private synchronized void drop(Name name) {
        Copy copy = copies.remove(name);
        if (copy != null) {
            release(copy);
        }
    }

    private synchronized void release(Copy copy) {
        if (--copy.holders == 0) {
            resize(copy, 0);
            for (StoredFile file : copy.files) {
                try {
                    Files.deleteIfExists(Path.of(file.key()));
                } catch (IOException e) {
                    LOG.warn("Cannot delete {}, which stays until the next start: {}", file.key(), e.toString());
                }
            }
        }
    }

    /** A task's files. The copies among them stay on the disk until this is closed. */
    final class Reading implements OpenFiles.Origin, AutoCloseable {
        private final OpenFiles.Origin rest;
        private final List<StoredFile> files = new ArrayList<>();
        private final List<Copy> held = new ArrayList<>();
        /** By the key of each copy's file. */
        private final Map<String, Name> names = new HashMap<>();

        private Reading(OpenFiles.Origin rest) {
            this.rest = rest;
        }

        List<StoredFile> files() {
            return files;
        }

        boolean isCopy(StoredFile file) {
            return names.containsKey(file.key());
        }

        @Override
        public FileSource open(StoredFile file) {
            return isCopy(file) ? new FileSource(Path.of(file.key()), file.sizeBytes()) : rest.open(file);
        }

        @Override
        public void discard(StoredFile file) {
            Name name = names.get(file.key());
            if (name == null) {
                rest.discard(file);
            } else {
                drop(name);
            }
        }

        @Override
        public void close() {
            held.forEach(SortedCopies.this::release);
        }
    }
}
