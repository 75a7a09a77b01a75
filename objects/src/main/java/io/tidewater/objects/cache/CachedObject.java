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
import java.util.Arrays;
import java.util.BitSet;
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
 * <p>The file of checksums has 8 bytes for each block, big-endian: 1 if it is stored, then its CRC-32C.
 */
final class CachedObject {
    static final int BLOCK_BYTES = BlockChecksums.BLOCK_BYTES;
    static final int MAX_RUN_BYTES = 4 << 20;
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
    private final int[] checksums;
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
        this.checksums = new int[Math.toIntExact(Math.ceilDiv(sizeBytes, BLOCK_BYTES))];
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
        for (int block = 0; block < checksums.length && saved.remaining() >= Long.BYTES; block++) {
            stored.set(block, saved.getInt() == 1);
            checksums[block] = saved.getInt();
            storedBytes += stored.get(block) ? lengthOf(block, block + 1) : 0;
        }
        return storedBytes;
    }

    synchronized boolean isWhole() {
        return trusted.nextClearBit(0) >= checksums.length;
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
            checksums[block] = checksum(bytes, lengthOf(run.first(), block), lengthOf(block, block + 1));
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
        byte[] buffer = new byte[BLOCK_BYTES];
        for (int block = run.first(); block < run.end(); block++) {
            boolean intact = isIntact(block, buffer);
            synchronized (this) {
                stored.set(block, intact);
                trusted.set(block, intact && generation == run.generation());
            }
            lostBytes += intact ? 0 : lengthOf(block, block + 1);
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
            expected = Arrays.copyOfRange(checksums, first, end);
        }
        byte[] bytes = new byte[lengthOf(first, end)];
        try (RandomAccessFile file = new RandomAccessFile(data.toFile(), "r")) {
            file.seek(offsetOf(first));
            file.readFully(bytes);
        } catch (IOException _) {
            return new byte[0];
        }
        boolean intact = IntStream.range(first, end)
                .allMatch(block ->
                        checksum(bytes, lengthOf(first, block), lengthOf(block, block + 1)) == expected[block - first]);
        return intact ? bytes : new byte[0];
    }

    /** Takes a whole file over with its writer's checksums, unless a reader has begun to fetch the object. */
    synchronized boolean adopt(CheckedFile whole, long nowNanos) throws IOException {
        if (!stored.isEmpty() || !running.isEmpty()) {
            return false;
        }
        System.arraycopy(whole.checksums(), 0, checksums, 0, checksums.length);
        Files.move(whole.path(), data, StandardCopyOption.REPLACE_EXISTING);
        lastWritten = Files.getLastModifiedTime(data);
        trustedSinceNanos = nowNanos;
        admit(0, checksums.length);
        return true;
    }

    void delete() throws IOException {
        Files.deleteIfExists(data);
        Files.deleteIfExists(sums);
    }

    private void admit(int first, int end) throws IOException {
        ByteBuffer entries = ByteBuffer.allocate((end - first) * Long.BYTES);
        for (int block = first; block < end; block++) {
            entries.putInt(1).putInt(checksums[block]);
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

    private boolean isIntact(int block, byte[] buffer) {
        try (RandomAccessFile file = new RandomAccessFile(data.toFile(), "r")) {
            int length = lengthOf(block, block + 1);
            file.seek(offsetOf(block));
            file.readFully(buffer, 0, length);
            return checksum(buffer, 0, length) == checksums[block];
        } catch (IOException _) {
            return false;
        }
    }

    private static int checksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
