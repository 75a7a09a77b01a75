package io.tidewater.log.wal;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The log that all of a node's replicas share. Entries gather in a buffer, go to the page cache in one write, and are
 * synced in groups. They are read through memory maps, so the page cache decides what stays in memory.
 *
 * <p>A location is {@code segment number * 2^32 + offset}, and only grows. Owned by the log's thread, apart from
 * {@link #segment}.
 */
public final class Wal {
    /** Pinned segments are unmapped only this often. */
    private static final int PINNED_SECONDS = 5;

    /** Queries trust an entry's checksum for at most this long after they have checked it. */
    private static final int VERIFIED_SECONDS = 10;

    public static final MemorySegment NO_BYTES = MemorySegment.ofArray(new byte[0]);

    /** Holds a full turn of this node and of two that it follows. */
    private static final int MAX_BUFFER_BYTES = 4 << 20;

    /** A table of the key index is this much smaller than a segment. */
    private static final int TABLES_PER_SEGMENT = 16;

    private static final MemorySegment PADDING = MemorySegment.ofArray(new byte[8]);

    private record Unsynced(SegmentFile file, int fromOffset) {}

    private final Disk disk;
    private final FilePool pool;
    private final KeyIndex keys;
    private final RandomGenerator random;
    private final ByteBuffer buffer;
    private final MemorySegment bufferBytes;
    private final CRC32C crc = new CRC32C();
    private final Deque<Segment> segments = new ArrayDeque<>();
    private final Map<Integer, Segment> byNumber = new ConcurrentHashMap<>();
    private final List<Unsynced> unsyncedFiles = new ArrayList<>();

    private long tickedSeconds;

    /** Null until this run's first entry: what follows the end of an earlier run's segment may be torn. */
    private @Nullable Segment open;

    /** Where in the open segment the buffer starts. What has been flushed stays in it until {@link #finishTurn}. */
    private int bufferOffset;

    private int flushedOffset;
    private long incarnation;
    private long sizeBytes;
    private long end;
    private long synced;
    private long syncStarted;
    private long unsyncedBytes;
    private boolean syncing;

    public Wal(Disk disk, int segmentBytes, RandomGenerator random) {
        this.disk = disk;
        this.pool = new FilePool(disk, segmentBytes);
        this.keys = new KeyIndex(disk.scratch(), segmentBytes / TABLES_PER_SEGMENT);
        this.random = random;
        this.buffer = ByteBuffer.allocateDirect(Math.min(segmentBytes, MAX_BUFFER_BYTES))
                .order(ByteOrder.LITTLE_ENDIAN);
        this.bufferBytes = MemorySegment.ofBuffer(buffer);
    }

    public static int segmentOf(long location) {
        return (int) (location >>> 32);
    }

    static int offsetOf(long location) {
        return (int) location;
    }

    static long location(int segment, int offset) {
        return (long) segment << 32 | offset;
    }

    /** Reads back earlier runs' entries, all of which are then synced. Call it once, before anything else. */
    public void replay(WalScan.Visitor visitor) {
        WalScan.run(
                disk,
                pool,
                segment -> {
                    incarnation = segment.header.incarnation();
                    adopt(segment);
                },
                visitor);
        Segment last = segments.peekLast();
        if (last != null && !hasSlack()) {
            // The rest of that file was the last run's room for records on their way, and this run cannot append to it.
            last.file.shrink(last.end);
        }
        for (Segment segment : segments) {
            sizeBytes += segment.capacity();
            end = location(segment.number(), segment.end);
        }
        synced = end;
        syncStarted = end;
    }

    public KeyIndex keys() {
        return keys;
    }

    /** The cluster incarnation that the entries belong to, or 0 if there are none. */
    public long incarnation() {
        return incarnation;
    }

    /** A restart ignores all that was written before the first entry of a new incarnation. */
    public void startIncarnation(long next) {
        closeSegment();
        incarnation = next;
    }

    /** Whether an entry of this size can be appended now. False means that the disk is full. */
    public boolean makeRoom(long payloadBytes) {
        return makeRoom(payloadBytes, false);
    }

    /** @param isForDraining whether no seal or trim may be possible without the entry, so that it may take the disk's last bytes */
    public boolean makeRoom(long payloadBytes, boolean isForDraining) {
        if (payloadBytes > Segment.MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException("A log entry cannot hold %s bytes".formatted(payloadBytes));
        }
        int entryBytes = Segment.entryBytes(payloadBytes);
        if (open != null && entryBytes <= open.capacity() - open.end) {
            return true;
        }
        SegmentFile file = pool.take(SegmentHeader.BYTES + entryBytes);
        if (file == null) {
            file = pool.takeRemnant(SegmentHeader.BYTES + entryBytes, isForDraining);
        }
        if (file == null) {
            return false;
        }
        closeSegment();
        Segment last = segments.peekLast();
        SegmentHeader header = new SegmentHeader(
                last == null ? 1 : last.number() + 1, random.nextInt(), incarnation, last == null ? 0 : last.end);
        open = new Segment(file, header);
        adopt(open);
        bufferOffset = 0;
        flushedOffset = 0;
        sizeBytes += SegmentHeader.BYTES;
        stage(header.encode());
        return true;
    }

    /** Whether a whole segment is free for recovery and trimming, which must go on when the disk is full. */
    public boolean hasSlack() {
        return pool.hasSpare();
    }

    /** Whether so many bytes can be appended without using up the slack. */
    public boolean hasRoomFor(long bytes) {
        return pool.hasRoomFor(bytes);
    }

    /** For segments from the next on. */
    public void setSegmentBytes(int bytes) {
        pool.setFileBytes(bytes);
    }

    /** Appends the two parts as one payload, for which {@link #makeRoom} has just said yes. */
    public long append(EntryType type, MemorySegment head, MemorySegment body) {
        crc.reset();
        crc.update(head.asByteBuffer());
        crc.update(body.asByteBuffer());
        return append(type, head, body, (int) crc.getValue());
    }

    /** The same for a payload whose CRC32C is known. */
    public long append(EntryType type, MemorySegment head, MemorySegment body, int payloadCrc) {
        Segment segment = Objects.requireNonNull(open);
        int payloadBytes = (int) (head.byteSize() + body.byteSize());
        int entryBytes = Segment.entryBytes(payloadBytes);
        int descriptor = Segment.descriptor(type, payloadBytes);
        if (buffer.remaining() < Segment.ENTRY_HEADER_BYTES) {
            emptyBuffer();
        }
        buffer.putInt(Segment.checksum(payloadCrc, descriptor, segment.mask())).putInt(descriptor);
        stage(head);
        stage(body);
        stage(PADDING.asSlice(0, entryBytes - Segment.ENTRY_HEADER_BYTES - payloadBytes));
        long location = location(segment.number(), segment.end);
        segment.end += entryBytes;
        sizeBytes += entryBytes;
        unsyncedBytes += entryBytes;
        end = location + entryBytes;
        return location;
    }

    /**
     * An entry's payload, checked against its checksum: the kernel may have written its pages out and read them back at any
     * time. From now on other threads can read it and all before it.
     */
    public MemorySegment read(long location, int payloadBytes) {
        Segment segment = segment(segmentOf(location));
        flushThrough(location, payloadBytes);
        segment.verify(location);
        return segment.payload(location, payloadBytes);
    }

    /** Lets other threads read an entry and all before it. */
    public void flushThrough(long location, int payloadBytes) {
        if (open != null && location + Segment.entryBytes(payloadBytes) > location(open.number(), flushedOffset)) {
            flush();
        }
    }

    /**
     * The records in {@code [from, through)} of one segment, to use before the next append. They are checked unless they are still
     * in the buffer, as those of this turn nearly always are.
     */
    public WalBlock block(long from, long through) {
        if (open != null && from >= location(open.number(), bufferOffset)) {
            return new WalBlock(open.mask(), bufferBytes.asSlice((long) offsetOf(from) - bufferOffset, through - from));
        }
        flush();
        Segment segment = segment(segmentOf(from));
        segment.resident = true;
        WalBlock block = new WalBlock(segment.mask(), segment.file.bytes().asSlice(offsetOf(from), through - from));
        if (!block.forEach((_, _) -> true)) {
            throw new IllegalStateException("An entry from offset %s of log segment %s on fails its checksum"
                    .formatted(offsetOf(from), segment.number()));
        }
        return block;
    }

    /** Starts the buffer again if all of it is flushed, which keeps it in the processor's cache. */
    public void finishTurn() {
        if (bufferOffset + buffer.position() == flushedOffset) {
            emptyBuffer();
        }
    }

    /** Whether a restart would still read the entry here. */
    public boolean holds(long location) {
        Segment segment = byNumber.get(segmentOf(location));
        return segment != null && segment.header.incarnation() == incarnation;
    }

    /** Any thread may call, for a segment that an index points to. */
    public Segment segment(int number) {
        return Objects.requireNonNull(byNumber.get(number), "The segment has been trimmed");
    }

    /** Hands what has gathered to the page cache. */
    public void flush() {
        int bytes = bufferOffset + buffer.position() - flushedOffset;
        if (open == null || bytes == 0) {
            return;
        }
        if (unsyncedFiles.isEmpty() || flushedOffset == 0) {
            unsyncedFiles.add(new Unsynced(open.file, flushedOffset));
        }
        open.file.write(flushedOffset, buffer.slice(flushedOffset - bufferOffset, bytes));
        flushedOffset += bytes;
    }

    /** Starts to sync all that was appended, unless a sync is running: what arrives meanwhile forms the next group. */
    public void sync() {
        flush();
        if (syncing || unsyncedFiles.isEmpty()) {
            return;
        }
        syncing = true;
        List<Unsynced> files = List.copyOf(unsyncedFiles);
        unsyncedFiles.clear();
        long through = end;
        syncStarted = through;
        long bytes = unsyncedBytes;
        disk.sync(() -> force(files), () -> {
            syncing = false;
            synced = through;
            unsyncedBytes -= bytes;
        });
    }

    /** The location just after the last entry. */
    public long end() {
        return end;
    }

    /** Every entry below this location survives a loss of power. */
    public long synced() {
        return synced;
    }

    /** Every entry below this location is synced, or will be when the running sync ends. */
    public long syncStarted() {
        return syncStarted;
    }

    public long unsyncedBytes() {
        return unsyncedBytes;
    }

    /** A closed segment counts with its whole file, since nothing else can use the rest of that. */
    public long sizeBytes() {
        return sizeBytes;
    }

    /** The number of the oldest segment, or 0 if it is also the newest. */
    public int oldestClosedSegment() {
        return segments.size() < 2 ? 0 : segments.getFirst().number();
    }

    /** Frees the oldest segment. No index may point to it, and whatever replaces its entries must be synced. */
    public void trimOldest() {
        Segment segment = segments.removeFirst();
        byNumber.remove(segment.number());
        sizeBytes -= segment.capacity();
        keys.trimThrough(segment.number());
        pool.recycle(segment);
    }

    /**
     * Goes on in a file that has never been used. Each earlier one is deleted once its segment is freed.
     *
     * @return the last of those segments, or -1 if the disk has no room for that now
     */
    public int retireFiles() {
        int last = segments.isEmpty() ? 0 : segments.getLast().number();
        if (last > 0 && (!hasSlack() || disk.lacksRoomToSeal())) {
            return -1;
        }
        pool.retireThrough(last);
        if (last == 0) {
            return 0;
        }
        if (!pool.hasSpare()) {
            return -1;
        }
        closeSegment();
        return makeRoom(0) ? last : -1;
    }

    /** Whether the files that {@link #retireFiles} gave this number for are all gone. */
    public boolean hasDeletedThrough(int segment) {
        return (segments.isEmpty() || segments.getFirst().number() > segment) && pool.hasDeletedThrough(segment);
    }

    /** Recycles files, and keeps the pages that are mapped in to about the given size. */
    public void tick(long nowMillis, long maxResidentBytes) {
        // A seal passes over its records many times, and would fault them in again for each.
        boolean sparesPinned = nowMillis / 1_000 / PINNED_SECONDS == tickedSeconds / PINNED_SECONDS;
        if (nowMillis / 1_000 / VERIFIED_SECONDS != tickedSeconds / VERIFIED_SECONDS) {
            segments.forEach(Segment::forgetChecks);
        }
        tickedSeconds = nowMillis / 1_000;
        pool.tick(nowMillis);
        long residentBytes = 0;
        for (Segment segment : segments.reversed()) {
            if (segment.resident) {
                residentBytes += segment.end;
                if (residentBytes > maxResidentBytes && !(sparesPinned && segment.isPinned())) {
                    // A reader that holds a pin can bring pages back without saying so.
                    segment.resident = segment.isPinned();
                    segment.forgetChecks();
                    disk.runSlowWork(segment.file::unload, () -> {});
                }
            }
        }
    }

    private static void force(List<Unsynced> files) {
        try {
            files.forEach(unsynced -> unsynced.file().force());
        } catch (RuntimeException failure) {
            // The kernel may now hold these pages as clean although the disk lacks them. The next run must not
            // read them back and vouch for them, so the log is made to end before them.
            try {
                files.getFirst()
                        .file()
                        .write(files.getFirst().fromOffset(), ByteBuffer.allocate(Segment.ENTRY_HEADER_BYTES));
            } catch (RuntimeException alsoFailed) {
                failure.addSuppressed(alsoFailed);
            }
            throw failure;
        }
    }

    private void emptyBuffer() {
        flush();
        buffer.clear();
        bufferOffset = flushedOffset;
    }

    private void closeSegment() {
        emptyBuffer();
        if (open != null) {
            sizeBytes += open.capacity() - open.end;
            open = null;
        }
    }

    private void adopt(Segment segment) {
        segments.addLast(segment);
        byNumber.put(segment.number(), segment);
    }

    private void stage(MemorySegment bytes) {
        long copied = 0;
        while (copied < bytes.byteSize()) {
            if (!buffer.hasRemaining()) {
                emptyBuffer();
            }
            int count = (int) Math.min(buffer.remaining(), bytes.byteSize() - copied);
            MemorySegment.copy(bytes, copied, bufferBytes, buffer.position(), count);
            buffer.position(buffer.position() + count);
            copied += count;
        }
    }
}
