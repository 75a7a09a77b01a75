package io.tidewater.log.wal;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files that hold no segment. Syncing a file that was written before needs no journal commit, so they are reused. */
final class FilePool {
    /** Longer than the time between seals, each of which frees many files at once. */
    private static final long KEEP_SPARE_MILLIS = 60_000;

    /** A disk that discards freed blocks holds up syncs meanwhile, so spares go one at a time. */
    private static final long DELETE_GAP_MILLIS = 1_000;

    /** One is the slack for a full disk, and the other is the next segment. */
    private static final int MIN_SPARES = 2;

    /** A full disk's last bytes are taken in files of this part of a segment. */
    private static final int REMNANT_DIVISOR = 64;

    private record Spare(SegmentFile file, long sinceMillis) {}

    private final Disk disk;
    private final Deque<Spare> spares = new ArrayDeque<>();
    private final List<Segment> awaitingReaders = new ArrayList<>();
    /** The numbers of the segments that have been freed, and whose files are neither spares nor being deleted yet. */
    private final NavigableSet<Integer> recycling = new TreeSet<>();

    /** The files of the segments up to this one are not used again. */
    private int retiredThrough;

    private volatile int fileBytes;
    private int deleting;
    private long taken;
    private boolean allocating;
    private boolean diskFull;

    /** Whether the last attempt to make a file failed. The node counts as impaired until one succeeds. */
    private boolean refused;

    private long nowMillis;
    private long nextDeleteMillis = Long.MIN_VALUE;

    FilePool(Disk disk, int fileBytes) {
        this.disk = disk;
        this.fileBytes = fileBytes;
    }

    /** Null if the disk is full. An entry too big for the usual size gets a file of its own. */
    @Nullable
    SegmentFile take(int neededBytes) {
        if (neededBytes > fileBytes) {
            return allocate(neededBytes);
        }
        SegmentFile file = hasSpare() ? spares.removeLast().file() : null;
        if (file != null && taken++ > 0) {
            allocateAhead(MIN_SPARES - spares.size());
        }
        return file;
    }

    /** For when {@link #take} has failed. See {@link Disk#allocateRemnant}. */
    @Nullable
    SegmentFile takeRemnant(int neededBytes, boolean makesRoom) {
        return disk.allocateRemnant(Math.max(neededBytes, fileBytes / REMNANT_DIVISOR), makesRoom);
    }

    /** Whether it would still have its spares after so many more bytes of segments. */
    boolean hasRoomFor(long bytes) {
        return bytes + (long) (MIN_SPARES - spares.size()) * fileBytes <= disk.roomBytes();
    }

    boolean hasSpare() {
        if (spares.isEmpty() && !diskFull) {
            SegmentFile file = allocate(fileBytes);
            diskFull = file == null;
            if (file != null) {
                add(file);
            }
        }
        return !spares.isEmpty();
    }

    /** Takes a file whose header is not valid. */
    void add(SegmentFile file) {
        if (file.bytes().byteSize() == fileBytes) {
            spares.addLast(new Spare(file, nowMillis));
        } else {
            delete(file);
        }
    }

    /** Segments are erased oldest first, so those that a restart finds are always the end of the log, unbroken. */
    void recycle(Segment segment) {
        recycling.add(segment.number());
        disk.runSlowWork(() -> SegmentHeader.erase(segment.file), () -> awaitingReaders.add(segment));
    }

    /** A used file keeps its old entries, so the spares are deleted, and so are the files of the segments up to this one once they are freed. */
    void retireThrough(int segment) {
        retiredThrough = segment;
        deleteSpares();
    }

    void setFileBytes(int bytes) {
        if (bytes != fileBytes) {
            fileBytes = bytes;
            deleteSpares();
        }
    }

    private void deleteSpares() {
        spares.forEach(spare -> delete(spare.file()));
        spares.clear();
    }

    /** Whether it holds nothing of the freed segments up to this one, which were retired. */
    boolean hasDeletedThrough(int segment) {
        return deleting == 0 && recycling.floor(segment) == null;
    }

    private void delete(SegmentFile file) {
        deleting++;
        disk.runSlowWork(file::delete, () -> deleting--);
    }

    void tick(long now) {
        nowMillis = now;
        diskFull = false;
        if (refused) {
            allocateAhead(1);
        }
        awaitingReaders.removeIf(segment -> {
            if (segment.isPinned()) {
                return false;
            }
            disk.runSlowWork(segment.file::unload, () -> {
                recycling.remove(segment.number());
                if (segment.number() <= retiredThrough) {
                    delete(segment.file);
                } else {
                    add(segment.file);
                }
            });
            return true;
        });
        if (spares.size() > MIN_SPARES
                && (disk.lacksRoomToSeal()
                        || (now >= nextDeleteMillis && now - spares.getFirst().sinceMillis() > KEEP_SPARE_MILLIS))) {
            nextDeleteMillis = now + DELETE_GAP_MILLIS;
            delete(spares.removeFirst().file());
        }
    }

    private @Nullable SegmentFile allocate(int sizeBytes) {
        SegmentFile file = disk.allocate(sizeBytes);
        refused = file == null;
        return file;
    }

    /** Making a file can wait for the file system's journal, so a log that is growing has that done on another thread. */
    private void allocateAhead(int wanted) {
        if (allocating || diskFull || wanted <= 0) {
            return;
        }
        allocating = true;
        refused = false;
        List<SegmentFile> made = new ArrayList<>();
        disk.runSlowWork(
                () -> Stream.generate(() -> disk.allocate(fileBytes))
                        .limit(wanted)
                        .takeWhile(Objects::nonNull)
                        .forEach(made::add),
                () -> {
                    allocating = false;
                    // The log's thread may have been refused since these were made.
                    refused |= made.size() < wanted;
                    made.forEach(this::add);
                });
    }
}
