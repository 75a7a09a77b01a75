package io.tidewater.objects.cache;

import static io.tidewater.objects.cache.CachedObject.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.objects.FileCache.Lease;
import io.tidewater.spi.objects.FileCache.Piece;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskCacheTest {
    private static final int MIB = 1 << 20;

    @TempDir
    Path directory;

    private final AtomicLong servedBytes = new AtomicLong();
    private final AtomicLong requests = new AtomicLong();
    private final AtomicLong freeDiskBytes = new AtomicLong(1L << 40);
    private final Metrics metrics = new Metrics();
    private final MemoryObjectStore store = new MemoryObjectStore() {
        @Override
        public byte[] getRange(String key, long offset, int length, Deadline deadline) {
            byte[] bytes = super.getRange(key, offset, length, deadline);
            servedBytes.addAndGet(bytes.length);
            requests.incrementAndGet();
            return bytes;
        }
    };
    private DiskCache cache;

    @AfterEach
    void close() {
        cache.close();
    }

    @Test
    void fetchesOnlyMissingBlocksAndEachOnce() throws Exception {
        start("64MiB");
        byte[] content = object("a", 9 * MIB + 5);
        try (Lease lease = cache.open("a", content.length, List.of(new Piece(content.length - 3, 3)), soon())) {
            assertThat(lease.fetchedBytes()).isEqualTo(5);
            assertThat(Files.readAllBytes(lease.path()))
                    .hasSize(content.length)
                    .endsWith(Arrays.copyOfRange(content, content.length - 3, content.length));
        }
        inParallel(16, _ -> read("a", content));
        assertThat(servedBytes).hasValue(content.length);
        assertThat(read("a", content)).isZero();
        assertThat(read("empty", object("empty", 0))).isZero();
    }

    @Test
    void aShortGapIsFetchedWithItsNeighboursAndALongOneIsNot() {
        start("64MiB");
        object("a", MIB);
        List<Piece> pieces = List.of(new Piece(0, 1), new Piece(3L * BLOCK_BYTES, 1), new Piece(MIB - 1, 1));
        try (Lease lease = cache.open("a", MIB, pieces, soon())) {
            assertThat(lease.fetchedBytes()).isEqualTo(5L * BLOCK_BYTES);
        }
        cache.open("a", MIB, List.of(new Piece(6L * BLOCK_BYTES, 1)), soon()).close();
        try (Lease lease = cache.open("a", MIB, List.of(new Piece(0, 1), new Piece(6L * BLOCK_BYTES, 1)), soon())) {
            assertThat(lease.fetchedBytes()).isZero();
        }
    }

    @Test
    void scatteredPiecesOfANarrowStretchTakeFewRequests() {
        start("64MiB");
        object("a", 4 * MIB);
        List<Piece> pieces = IntStream.range(0, 16)
                .mapToObj(number -> new Piece(number * MIB / 4, 1))
                .toList();
        cache.open("a", 4 * MIB, pieces, soon()).close();
        assertThat(requests).hasValue(5);
    }

    @Test
    void aCopyWithTheBlocksOfAnEarlierReleaseIsDeleted() throws IOException {
        start("64MiB");
        Path path = pathOf("a", object("a", 100));
        cache.close();
        Path sums = path.resolveSibling(path.getFileName().toString().replace(".data", ".sums"));
        Files.write(sums, new byte[] {0, 0, 0, 1, 0, 0, 0, 0});
        start("64MiB");
        assertThat(path).doesNotExist();
    }

    @Test
    void evictsTheLeastRecentlyUsedButNeverALeasedFile() throws IOException {
        start("3MiB");
        byte[] a = object("a", MIB);
        byte[] b = object("b", MIB);
        byte[] c = object("c", MIB);
        try (Lease held = cache.open("a", MIB, soon())) {
            read("b", b);
            read("c", c);
            read("b", b);
            read("d", object("d", MIB));
            assertThat(held.path()).hasBinaryContent(a);
            assertThat(read("b", b)).isZero();
            assertThat(read("c", c)).isEqualTo(MIB);
            object("large", 3 * MIB);
            assertFails(ErrorCode.OVERLOADED, () -> cache.open("large", 3 * MIB, soon()));
        }
        assertThat(bytesOnDisk()).isLessThanOrEqualTo(3 * MIB);
    }

    @Test
    void copiesOfAnErasedTableGoAlsoAfterARestartAndOnceReleased() throws IOException {
        start("64MiB");
        List<String> keys = List.of(
                "tables/00000000000000a1/data/07/x_0-n_1.parquet",
                "derived/a1/5/v1-7.piece",
                "tables/f0000000000000b2/data/07/x_0-n_1.parquet",
                "derived/f0000000000000b2/5/v1-7.piece");
        List<Path> paths =
                keys.stream().map(key -> pathOf(key, object(key, 100))).toList();
        cache.close();
        start("64MiB");

        try (Lease held = cache.open(keys.getFirst(), 100, soon())) {
            cache.retainTables(Set.of(0xf0000000000000b2L));
            assertThat(held.path()).exists();
        }

        assertThat(paths.stream().filter(Files::exists)).isEqualTo(paths.subList(2, 4));
    }

    @Test
    void aScrubTakesCopiesThatNameNoTableAndFilesThatAreNotListed() throws IOException {
        start("64MiB");
        String otherKey = "derived/b2/5/v1-7.piece";
        Path other = pathOf(otherKey, object(otherKey, 100));
        for (boolean isPurged : List.of(true, false)) {
            // Release 0.4.0 named a copy by a hash of its key.
            String hash = "a76786f2-04d2-3fa4-8d66-5ce047e4e3b" + (isPurged ? 0 : 1);
            Path nameless = pathOf(hash, object(hash, 100));
            Path undeleted = Files.writeString(other.resolveSibling("derived%2Fa1%2F5%2Fv1-7.piece_4_99.data"), "rows");

            assertThat(cache.dropDeleted(0xa1, isPurged)).isTrue();

            assertThat(List.of(other, nameless, undeleted))
                    .filteredOn(Files::exists)
                    .containsExactly(other);
        }
    }

    @Test
    void leasesThatAreOnlyKeptGiveWayToARead() throws IOException {
        start("2MiB");
        object("kept", 2 * MIB);
        Lease kept = cache.open("kept", 2 * MIB, soon());
        cache.whenFull(kept::close);

        assertThat(read("wanted", object("wanted", MIB))).isEqualTo(MIB);
        assertThat(kept.path()).doesNotExist();
    }

    @Test
    void survivesRestartAndRefetchesOnlyDamagedBlocks() throws IOException {
        start("64MiB");
        byte[] content = object("a", MIB);
        Path path = pathOf("a", content);
        Path leftover = Files.writeString(cache.scratchFile(), "half written");
        flipByte(path, 3L * BLOCK_BYTES);
        cache.close();
        start("64MiB");
        assertThat(read("a", content)).isEqualTo(BLOCK_BYTES);
        assertThat(leftover).doesNotExist();
    }

    @Test
    void noticesFilesThatChangeWhileItRuns() throws IOException {
        start("64MiB");
        byte[] content = object("a", MIB);
        Path path = pathOf("a", content);
        flipByte(path, 0);
        Files.setLastModifiedTime(path, FileTime.fromMillis(1));
        assertThat(read("a", content)).isEqualTo(BLOCK_BYTES);
        Files.delete(path);
        assertThat(read("a", content)).isEqualTo(MIB);
        assertThat(metrics.all().get("cache_bytes").value().getAsDouble()).isEqualTo(MIB);
    }

    @Test
    void findsSilentDamageOnceTrustHasAged() throws Exception {
        start(Map.of("cache.verify_interval", "1ms"));
        byte[] content = object("a", MIB);
        Path path = pathOf("a", content);
        FileTime written = Files.getLastModifiedTime(path);
        flipByte(path, MIB - 1);
        Files.setLastModifiedTime(path, written);
        Thread.sleep(5);
        assertThat(read("a", content)).isEqualTo(BLOCK_BYTES);
    }

    @Test
    void findsDamageFromBetweenAFilesUploadAndItsAdoption() throws Exception {
        start(Map.of("cache.verify_interval", "1ms"));
        byte[] content = object("a", MIB + 1);
        CheckedFile sealed = CheckedFile.write(cache.scratchFile(), content);
        flipByte(sealed.path(), BLOCK_BYTES);
        cache.adopt("a", sealed);
        Thread.sleep(5);
        assertThat(read("a", content)).isEqualTo(BLOCK_BYTES);
    }

    @Test
    void adoptedFilesAreReadWhileTheStoreIsDownAndGoWhenForgotten() throws IOException {
        start("64MiB");
        byte[] content = object("a", MIB + 1);
        cache.adopt("a", CheckedFile.write(cache.scratchFile(), content));
        store.setDown(true);
        try (Lease lease = cache.open("a", content.length, soon())) {
            cache.forget("a", content.length);
            assertThat(lease.path()).hasBinaryContent(content);
        }
        assertFails(ErrorCode.UNAVAILABLE, () -> read("a", content));
        assertThat(bytesOnDisk()).isZero();
        store.setDown(false);
        assertThat(read("a", content)).isEqualTo(content.length);
    }

    @Test
    void aFullDiskWithAnEmptyCacheRefusesAndClearsByItself() throws IOException {
        start("64MiB");
        byte[] content = object("b", MIB);
        freeDiskBytes.set(0);
        assertFails(ErrorCode.OVERLOADED, () -> read("b", content));
        CheckedFile sealed = CheckedFile.write(cache.scratchFile(), content);
        cache.adopt("b", sealed);
        assertThat(sealed.path()).doesNotExist();
        assertThat(bytesOnDisk()).isZero();
        freeDiskBytes.set(1L << 40);
        assertThat(read("b", content)).isEqualTo(MIB);
    }

    @Test
    void onAFullDiskReadsTakeTurnsInTheRoomThatTheCacheHas() throws IOException {
        start("64MiB");
        byte[] first = object("a", MIB);
        read("a", first);
        long bytesBefore = bytesOnDisk();
        freeDiskBytes.set(0);

        assertThat(read("b", object("b", MIB))).isEqualTo(MIB);
        assertThat(read("a", first)).isEqualTo(MIB);
        assertThat(bytesOnDisk()).isLessThanOrEqualTo(bytesBefore);
    }

    @Test
    void onAFullDiskAllButFilesInUseGiveWayToASeal() throws IOException {
        start("64MiB");
        byte[] used = object("used", MIB);
        read("idle", object("idle", MIB));
        object("kept", MIB);
        cache.whenFull(cache.open("kept", MIB, soon())::close);
        try (Lease lease = cache.open("used", MIB, soon())) {
            assertThat(cache.giveWay()).as("while the disk has room").isFalse();
            assertThat(bytesOnDisk()).isGreaterThanOrEqualTo(3 * MIB);

            freeDiskBytes.set(0);
            assertThat(cache.giveWay()).isTrue();
            assertThat(bytesOnDisk()).isLessThan(2 * MIB);
            assertThat(lease.path()).hasBinaryContent(used);
            assertThat(cache.giveWay()).isFalse();
        }
    }

    @Test
    void readsThatFailInAnOutageEvictNothing() throws IOException {
        start("1MiB");
        byte[] recent = object("recent", MIB);
        read("recent", recent);
        store.setDown(true);
        assertFails(ErrorCode.UNAVAILABLE, () -> cache.open("old", MIB, soon()));
        assertThat(read("recent", recent)).isZero();
    }

    @Test
    void missingAndShortObjectsAreErrors() {
        start("64MiB");
        object("short", 10);
        assertFails(ErrorCode.NOT_FOUND, () -> cache.open("absent", 10, soon()));
        assertFails(ErrorCode.INTERNAL, () -> cache.open("short", 11, soon()));
    }

    @Test
    void randomPiecesAreRightUnderConstantEviction() throws Exception {
        start("12MiB");
        List<byte[]> contents = IntStream.range(0, 40)
                .mapToObj(index -> object("k" + index, MIB + index))
                .toList();
        inParallel(8, seed -> {
            Random random = new Random(seed);
            for (int round = 0; round < 400; round++) {
                int index = random.nextInt(contents.size());
                byte[] content = contents.get(index);
                int offset = random.nextInt(content.length);
                byte[] piece = new byte[random.nextInt(content.length - offset + 1)];
                try (Lease lease = cache.open(
                                "k" + index, content.length, List.of(new Piece(offset, piece.length)), soon());
                        RandomAccessFile file =
                                new RandomAccessFile(lease.path().toFile(), "r")) {
                    file.seek(offset);
                    file.readFully(piece);
                }
                assertThat(Arrays.mismatch(piece, Arrays.copyOfRange(content, offset, offset + piece.length)))
                        .isEqualTo(-1);
                assertThat(metrics.all().get("cache_bytes").value().getAsDouble())
                        .isBetween(0.0, 12.0 * MIB);
            }
        });
    }

    private interface Task {
        void run(int index) throws IOException;
    }

    private static void inParallel(int count, Task task) throws Exception {
        try (var threads = Executors.newFixedThreadPool(count)) {
            List<Callable<Void>> tasks = IntStream.range(0, count)
                    .<Callable<Void>>mapToObj(index -> () -> {
                        task.run(index);
                        return null;
                    })
                    .toList();
            for (var result : threads.invokeAll(tasks)) {
                result.get();
            }
        }
    }

    private void start(String maxBytes) {
        start(Map.of("cache.max_bytes", maxBytes));
    }

    private void start(Map<String, String> settings) {
        NodeContext context = new NodeContext("n1", 1, directory, 2, 1L << 30, new Settings(settings), metrics, null);
        cache = DiskCache.open(context, store, freeDiskBytes::get);
    }

    private byte[] object(String key, int sizeBytes) {
        byte[] content = new byte[sizeBytes];
        new Random(key.hashCode()).nextBytes(content);
        store.put(key, content, soon());
        return content;
    }

    /** Checks the whole copy, and returns what had to be fetched. */
    private long read(String key, byte[] expected) throws IOException {
        try (Lease lease = cache.open(key, expected.length, soon())) {
            assertThat(Arrays.mismatch(Files.readAllBytes(lease.path()), expected))
                    .isEqualTo(-1);
            return lease.fetchedBytes();
        }
    }

    private Path pathOf(String key, byte[] content) {
        try (Lease lease = cache.open(key, content.length, soon())) {
            return lease.path();
        }
    }

    private long bytesOnDisk() throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("cache/v1"))) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }

    private static void flipByte(Path path, long offset) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int old = file.read();
            file.seek(offset);
            file.write(~old);
        }
    }

    private static void assertFails(ErrorCode code, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        TidewaterException.class, e -> assertThat(e.code()).isEqualTo(code));
    }

    private static Deadline soon() {
        return Deadline.afterMillis(30_000);
    }
}
