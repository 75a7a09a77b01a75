package io.tidewater.objects.cache;

import io.tidewater.spi.objects.BlockChecksums;
import io.tidewater.spi.objects.CheckedFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One object's sparse copy, in blocks. A block is absent, stored, or stored and trusted, and only trusted blocks are
 * handed out. Nothing here relies on a sync: trust ends with the process, when the file changes behind this class's back, and
 * with age, and is regained by reading the block against its checksum.
 *
 * <p>The file of checksums has 8 bytes for each block, big-endian: 2 if it is stored, then its CRC-32C.
 */
final class CachedObject {
    static final int BLOCK_BYTES = BlockChecksums.BLOCK_BYTES;
    static final int MAX_RUN_BYTES = 4 << 20;
    /** One request fetches a gap of this size sooner than a second one could skip it. */
    private static final int MAX_GAP_BLOCKS = (96 << 10) / BLOCK_BYTES;

    /** Blocks that all lie within so many, as a lookup's do, take a few requests at most. */
    private static final int NARROW_BLOCKS = (8 << 20) / BLOCK_BYTES;

    private static final int MAX_NARROW_RUNS = 5;
    private static final int VERIFIED_AT_ONCE = (128 << 10) / BLOCK_BYTES;
    /** Releases up to 0.5.0 had larger blocks, and marked them with 1. */
    private static final int STORED = 2;

    static final String DATA_SUFFIX = ".data";
    static final String SUMS_SUFFIX = ".sums";

    /** Neighbouring blocks that one thread fetches or, if they are stored, verifies. Others wait for {@code done}. */
    record Run(int first, int end, boolean stored, int generation, CompletableFuture<Void> done) {}

    /** What stands between a reader and its blocks: runs that it must carry out, and runs that others have begun. */
    record Work(List<Run> own, List<Run> others) {
        static final Work NONE = new Work(List.of(), List.of());

        boolean isEmpty() {
            return own.isEmpty() && others.isEmpty();
        }
    }

    private final Path data;
    private final Path sums;
    private final long sizeBytes;
    private final int blockCount;
    private final SparseInts checksums;
    private final BitSet stored = new BitSet();
    private final BitSet trusted = new BitSet();
    private final List<Run> running = new ArrayList<>();
    private @Nullable FileTime lastWritten;
    private long trustedSinceNanos;
    /** Rises whenever trust is withdrawn, which voids the verifications then under way. */
    private int generation;

    CachedObject(Path stem, long sizeBytes) {
        this.data = Path.of(stem + DATA_SUFFIX);
        this.sums = Path.of(stem + SUMS_SUFFIX);
        this.sizeBytes = sizeBytes;
        this.blockCount = Math.toIntExact(Math.ceilDiv(sizeBytes, BLOCK_BYTES));
        this.checksums = new SparseInts(blockCount);
    }

    List<Path> files() {
        return List.of(data, sums);
    }

    Path path() {
        return data;
    }

    long offsetOf(int block) {
        return Math.min(sizeBytes, (long) block * BLOCK_BYTES);
    }

    int lengthOf(int first, int end) {
        return (int) (offsetOf(end) - offsetOf(first));
    }

    /** Reads the checksums that an earlier run left, and returns the bytes that they cover. */
    synchronized long load() throws IOException {
        ByteBuffer saved = ByteBuffer.wrap(Files.readAllBytes(sums));
        long storedBytes = 0;
        for (int block = 0; block < blockCount && saved.remaining() >= Long.BYTES; block++) {
            int mark = saved.getInt();
            int checksum = saved.getInt();
            if (mark == STORED) {
                stored.set(block);
                checksums.set(block, checksum);
                storedBytes += lengthOf(block, block + 1);
            } else if (mark == 1) {
                throw new IOException("The copy has blocks of another size");
            }
        }
        return storedBytes;
    }

    synchronized boolean isWhole() {
        return trusted.nextClearBit(0) >= blockCount;
    }

    /** The caller must {@link #finish} each of its own runs. */
    synchronized Work claim(BitSet wanted, long nowNanos, long trustNanos) throws IOException {
        noticeOutsideChange();
        if (nowNanos - trustedSinceNanos > trustNanos && !trusted.isEmpty()) {
            distrust();
        }
        if (trusted.isEmpty()) {
            trustedSinceNanos = nowNanos;
        }
        BitSet missing = (BitSet) wanted.clone();
        missing.andNot(trusted);
        if (missing.isEmpty()) {
            return Work.NONE;
        }
        List<Run> others = running.stream()
                .filter(run -> !missing.get(run.first(), run.end()).isEmpty())
                .toList();
        others.forEach(run -> missing.clear(run.first(), run.end()));
        bridgeGaps(missing);
        List<Run> own = new ArrayList<>();
        int first = missing.nextSetBit(0);
        while (first >= 0) {
            int end = first + 1;
            while (missing.get(end)
                    && stored.get(end) == stored.get(first)
                    && end - first < MAX_RUN_BYTES / BLOCK_BYTES) {
                end++;
            }
            own.add(new Run(first, end, stored.get(first), generation, new CompletableFuture<>()));
            first = missing.nextSetBit(end);
        }
        running.addAll(own);
        return new Work(own, others);
    }

    /** Adds the short gaps between blocks that must be fetched, unless any of a gap is here or on its way. */
    private void bridgeGaps(BitSet missing) {
        record Gap(int first, int end) {
            int length() {
                return end - first;
            }
        }
        BitSet taken = (BitSet) stored.clone();
        running.forEach(run -> taken.set(run.first(), run.end()));
        List<Gap> gaps = new ArrayList<>();
        for (int first = missing.nextSetBit(0), next; first >= 0; first = next) {
            int gap = missing.nextClearBit(first);
            next = missing.nextSetBit(gap);
            if (next >= 0 && taken.get(gap - 1, next + 1).isEmpty()) {
                gaps.add(new Gap(gap, next));
            }
        }
        gaps.sort(Comparator.comparingInt(Gap::length));
        boolean isNarrow = missing.length() - missing.nextSetBit(0) <= NARROW_BLOCKS;
        for (int at = 0; at < gaps.size(); at++) {
            Gap gap = gaps.get(at);
            if (gap.length() <= MAX_GAP_BLOCKS || (isNarrow && gaps.size() - at >= MAX_NARROW_RUNS)) {
                missing.set(gap.first(), gap.end());
            }
        }
    }

    synchronized void finish(Run run) {
        running.remove(run);
    }

    synchronized void store(Run run, byte[] bytes) throws IOException {
        noticeOutsideChange();
        try (RandomAccessFile file = new RandomAccessFile(data.toFile(), "rw")) {
            file.seek(offsetOf(run.first()));
            file.write(bytes);
        }
        lastWritten = Files.getLastModifiedTime(data);
        for (int block = run.first(); block < run.end(); block++) {
            checksums.set(block, checksum(bytes, lengthOf(run.first(), block), lengthOf(block, block + 1)));
        }
        admit(run.first(), run.end());
    }

    /** Only so that the kernel does not write gigabytes at once, later. */
    void writeOut() throws IOException {
        try (FileChannel file = FileChannel.open(data, StandardOpenOption.WRITE)) {
            file.force(false);
        }
    }

    /** Trusts the blocks that match their checksums, forgets the others, and returns the bytes forgotten. */
    long verify(Run run) {
        long lostBytes = 0;
        for (int first = run.first(); first < run.end(); first += VERIFIED_AT_ONCE) {
            int end = Math.min(run.end(), first + VERIFIED_AT_ONCE);
            byte[] bytes = read(first, end);
            synchronized (this) {
                for (int block = first; block < end; block++) {
                    boolean intact = bytes.length > 0
                            && checksum(bytes, lengthOf(first, block), lengthOf(block, block + 1))
                                    == checksums.get(block);
                    stored.set(block, intact);
                    trusted.set(block, intact && generation == run.generation());
                    lostBytes += intact ? 0 : lengthOf(block, block + 1);
                }
            }
        }
        return lostBytes;
    }

    /** Whole blocks for another node, which will trust them. It gives no bytes unless all match their checksums. */
    byte[] readVerified(long offset, int length) {
        int first = (int) (offset / BLOCK_BYTES);
        int end = (int) Math.ceilDiv(offset + length, BLOCK_BYTES);
        int[] expected;
        synchronized (this) {
            if (stored.nextClearBit(first) < end) {
                return new byte[0];
            }
            expected = IntStream.range(first, end).map(checksums::get).toArray();
        }
        byte[] bytes = read(first, end);
        boolean intact = bytes.length > 0
                && IntStream.range(first, end)
                        .allMatch(block -> checksum(bytes, lengthOf(first, block), lengthOf(block, block + 1))
                                == expected[block - first]);
        return intact ? bytes : new byte[0];
    }

    /** Takes a whole file over with its writer's checksums, unless a reader has begun to fetch the object. */
    synchronized boolean adopt(CheckedFile whole, long nowNanos) throws IOException {
        if (!stored.isEmpty() || !running.isEmpty()) {
            return false;
        }
        for (int block = 0; block < blockCount; block++) {
            checksums.set(block, whole.checksums()[block]);
        }
        Files.move(whole.path(), data, StandardCopyOption.REPLACE_EXISTING);
        lastWritten = Files.getLastModifiedTime(data);
        trustedSinceNanos = nowNanos;
        admit(0, blockCount);
        return true;
    }

    void delete() throws IOException {
        Files.deleteIfExists(data);
        Files.deleteIfExists(sums);
    }

    private void admit(int first, int end) throws IOException {
        ByteBuffer entries = ByteBuffer.allocate((end - first) * Long.BYTES);
        for (int block = first; block < end; block++) {
            entries.putInt(STORED).putInt(checksums.get(block));
        }
        try (RandomAccessFile file = new RandomAccessFile(sums.toFile(), "rw")) {
            file.seek((long) first * Long.BYTES);
            file.write(entries.array());
        }
        stored.set(first, end);
        trusted.set(first, end);
    }

    /** One stat on each use notices a file that was removed, cut short or overwritten. */
    private void noticeOutsideChange() throws IOException {
        try {
            BasicFileAttributes found = Files.readAttributes(data, BasicFileAttributes.class);
            if (found.size() == sizeBytes && found.lastModifiedTime().equals(lastWritten)) {
                return;
            }
        } catch (NoSuchFileException _) {
            Files.createDirectories(data.getParent());
        }
        distrust();
        try (RandomAccessFile file = new RandomAccessFile(data.toFile(), "rw")) {
            if (file.length() != sizeBytes) {
                file.setLength(sizeBytes);
            }
        }
        lastWritten = Files.getLastModifiedTime(data);
    }

    private void distrust() {
        trusted.clear();
        generation++;
    }

    /** No bytes if they cannot be read. */
    private byte[] read(int first, int end) {
        byte[] bytes = new byte[lengthOf(first, end)];
        try (RandomAccessFile file = new RandomAccessFile(data.toFile(), "r")) {
            file.seek(offsetOf(first));
            file.readFully(bytes);
            return bytes;
        } catch (IOException _) {
            return new byte[0];
        }
    }

    private static int checksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
