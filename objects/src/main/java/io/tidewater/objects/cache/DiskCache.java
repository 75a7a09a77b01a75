package io.tidewater.objects.cache;

import io.tidewater.core.Deadline;
import io.tidewater.objects.cache.CacheSpace.Slot;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.objects.ObjectStore.Priority;
import io.tidewater.spi.task.Threads;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.apache.commons.io.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link FileCache} in a node's {@code cache} folder, which may be deleted at any time. */
public final class DiskCache implements FileCache, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskCache.class);
    private static final Setting<Long> MAX_BYTES = Setting.bytes(
            "cache.max_bytes", "8GiB", "Disk for copies of objects. Unless it is set, at most a tenth of the disk.");
    private static final Setting<Long> MIN_FREE_BYTES = Setting.bytes(
            "cache.min_free_bytes",
            "1GiB",
            "The cache shrinks to leave this much of its disk free, but keeps a quarter as much for queries."
                    + " Unless it is set, at most a fiftieth of the disk.");
    private static final Setting<Long> VERIFY_INTERVAL = Setting.millis(
            "cache.verify_interval", "30m", "How long a cached block is used before its checksum is checked again.");
    public static final List<Setting<?>> SETTINGS = List.of(MAX_BYTES, MIN_FREE_BYTES, VERIFY_INTERVAL);

    private static final long TRIM_INTERVAL_SECONDS = 2;

    /** What the caches of all priorities have in common. */
    private record Shared(
            Path scratch, CacheSpace space, Fetcher fetcher, Threads trimmer, LongAdder hits, LongAdder misses) {}

    private final Shared shared;
    private final Priority priority;

    private DiskCache(Shared shared, Priority priority) {
        this.shared = shared;
        this.priority = priority;
    }

    public static DiskCache open(NodeContext context, ObjectStore store) {
        File disk = context.directory().toFile();
        return open(context, store, disk::getUsableSpace);
    }

    static DiskCache open(NodeContext context, ObjectStore store, LongSupplier freeDiskBytes) {
        Metrics metrics = context.metrics();
        Path scratch = context.directory().resolve("cache/scratch");
        try {
            Path copies = Files.createDirectories(context.directory().resolve("cache/v1"));
            FileUtils.cleanDirectory(Files.createDirectories(scratch).toFile());
            long diskBytes = copies.toFile().getTotalSpace();
            long minFreeBytes = sized(context, MIN_FREE_BYTES, diskBytes / 50);
            CacheSpace space = new CacheSpace(
                    copies,
                    sized(context, MAX_BYTES, diskBytes / 10),
                    freeDiskBytes,
                    minFreeBytes,
                    metrics.counter("cache_evictions_total", "Objects evicted from the file cache"));
            space.load();
            metrics.gauge("cache_bytes", "Bytes in the file cache", space::usedBytes);
            metrics.gauge("cache_max_bytes", "The file cache's budget", space::maxBytes);
            metrics.gauge("cache_objects", "Objects in the file cache, whole or in part", space::objectCount);
            Fetcher fetcher = new Fetcher(
                    store,
                    space,
                    context.bytesFor(MemoryShare.FILE_FETCHES),
                    context.settings().get(VERIFY_INTERVAL),
                    metrics);
            Threads trimmer = Threads.virtual("cache-trim");
            context.background()
                    .repeat(
                            "Trimming the file cache",
                            trimmer,
                            TimeUnit.SECONDS.toMillis(TRIM_INTERVAL_SECONDS),
                            space::trim);
            LongAdder hits = metrics.counter("cache_hits_total", "Opens that fetched nothing");
            LongAdder misses = metrics.counter("cache_misses_total", "Opens that fetched from the store");
            return new DiskCache(new Shared(scratch, space, fetcher, trimmer, hits, misses), Priority.URGENT);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot open the file cache in " + context.directory(), e);
        }
    }

    @Override
    public FileCache at(Priority other) {
        return new DiskCache(shared, other);
    }

    @Override
    public Lease open(String key, long sizeBytes, Deadline deadline) {
        return open(key, sizeBytes, List.of(new Piece(0, sizeBytes)), deadline);
    }

    @Override
    public Lease open(String key, long sizeBytes, List<Piece> pieces, Deadline deadline) {
        BitSet blocks = new BitSet();
        for (Piece piece : pieces) {
            Objects.checkFromIndexSize(piece.offset(), piece.length(), sizeBytes);
            if (piece.length() > 0) {
                blocks.set((int) (piece.offset() / CachedObject.BLOCK_BYTES), (int)
                        Math.ceilDiv(piece.offset() + piece.length(), CachedObject.BLOCK_BYTES));
            }
        }
        Slot slot = shared.space().lease(key, sizeBytes);
        try {
            long fetchedBytes = shared.fetcher().ensure(new Fetcher.Demand(key, slot, priority, deadline), blocks);
            (fetchedBytes == 0 ? shared.hits() : shared.misses()).increment();
            return new SlotLease(shared.space(), slot, fetchedBytes, new AtomicBoolean());
        } catch (RuntimeException e) {
            shared.space().release(slot);
            throw e;
        }
    }

    @Override
    public Path scratchFile() {
        try {
            Path scratch = shared.scratch();
            return (Files.isDirectory(scratch) ? scratch : Files.createDirectories(scratch))
                    .resolve(UUID.randomUUID().toString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The store has the object, so a file that does not fit is just deleted. */
    @Override
    public void adopt(String key, Path file) {
        try {
            try {
                tryAdopt(key, file);
            } finally {
                Files.deleteIfExists(file);
            }
        } catch (IOException e) {
            LOG.warn("Could not cache {}: {}", key, e.toString());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public void whenFull(Runnable letGo) {
        shared.space().whenFull(letGo);
    }

    @Override
    public long capacityBytes() {
        return shared.space().maxBytes();
    }

    @Override
    public void forget(String key, long sizeBytes) {
        shared.space().forget(key, sizeBytes);
    }

    @Override
    public void close() {
        shared.trimmer().close();
    }

    private void tryAdopt(String key, Path file) throws IOException, InterruptedException {
        CacheSpace space = shared.space();
        long sizeBytes = Files.size(file);
        if (sizeBytes > space.maxBytes()) {
            return;
        }
        Slot slot = space.lease(key, sizeBytes);
        long unusedBytes = 0;
        try {
            if (space.reserve(slot, sizeBytes, Deadline.afterMillis(0))) {
                unusedBytes = sizeBytes;
                if (slot.object().adopt(file, System.nanoTime())) {
                    unusedBytes = 0;
                }
            }
        } finally {
            space.refund(slot, unusedBytes);
            space.release(slot);
        }
    }

    private static long sized(NodeContext context, Setting<Long> setting, long shareOfDisk) {
        long bytes = context.settings().get(setting);
        return context.settings().has(setting) ? bytes : Math.min(bytes, shareOfDisk);
    }

    private record SlotLease(CacheSpace space, Slot slot, long fetchedBytes, AtomicBoolean closed) implements Lease {
        @Override
        public Path path() {
            return slot.object().path();
        }

        @Override
        public void close() {
            if (!closed.getAndSet(true)) {
                space.release(slot);
            }
        }
    }
}
