package io.tidewater.objects.cache;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.objects.cache.CacheSpace.Slot;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.objects.CheckedFile;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.objects.ObjectStore.Priority;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.Threads;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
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
                    + " Unless it is set, at most a fiftieth of the disk, or an eighth of it up to 40 MiB.");
    private static final Setting<Long> VERIFY_INTERVAL = Setting.millis(
            "cache.verify_interval", "30m", "How long a cached block is used before its checksum is checked again.");
    public static final List<Setting<?>> SETTINGS = List.of(MAX_BYTES, MIN_FREE_BYTES, VERIFY_INTERVAL);

    private static final long TRIM_INTERVAL_SECONDS = 2;
    private static final long WRITEBACK_INTERVAL_MILLIS = 1_000;
    private static final long ERASE_INTERVAL_MILLIS = 20_000;
    private static final long LOOK_MILLIS = 60_000;
    private static final int LOOKS_AT_ONCE = 64;

    /** See {@link FileCache}. */
    private static final Pattern TABLE_OF_KEY = Pattern.compile("[^/]+/(\\p{XDigit}{1,16})/");

    /** Room for the file of the largest write, which no smaller seal can take. */
    private static final long SEAL_BYTES = 40 << 20;

    /** What the caches of all priorities have in common. */
    private record Shared(
            Path scratch,
            ObjectStore store,
            CacheSpace space,
            BlockFetcher fetcher,
            CacheReplicator replicator,
            Writeback writeback,
            Threads writer,
            Threads trimmer,
            LongAdder hits,
            LongAdder misses,
            LongAdder fetched,
            long verifyMillis) {}

    private final Shared shared;
    private final Priority priority;
    private final Runnable beforeWaiting;

    private DiskCache(Shared shared, Priority priority, Runnable beforeWaiting) {
        this.beforeWaiting = beforeWaiting;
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
            long minFreeBytes = sized(context, MIN_FREE_BYTES, Math.clamp(SEAL_BYTES, diskBytes / 50, diskBytes / 8));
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
            long verifyMillis = context.settings().get(VERIFY_INTERVAL);
            Writeback writeback = new Writeback(
                    new DirtyPages(Path.of("/proc")), context.background().pacer()::restAfterWriting);
            Threads writer = Threads.platform("cache-writeback", 1);
            context.background()
                    .task(
                            "Writing out cached files",
                            Background.NO_TABLE,
                            writer,
                            () -> writeback.writeNext(Deadline.nowMillis()) ? 0 : WRITEBACK_INTERVAL_MILLIS)
                    .wake();
            BlockFetcher fetcher = new BlockFetcher(
                    store,
                    space,
                    context.bytesFor(MemoryShare.FILE_FETCHES),
                    verifyMillis,
                    context.background().pacer(),
                    writeback,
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
            LongAdder fetched =
                    metrics.counter("cache_fetched_bytes_total", "Bytes that the file cache fetched from the store");
            CacheReplicator replicator = new CacheReplicator(context, store, space, fetcher);
            return new DiskCache(
                    new Shared(
                            scratch,
                            store,
                            space,
                            fetcher,
                            replicator,
                            writeback,
                            writer,
                            trimmer,
                            hits,
                            misses,
                            fetched,
                            verifyMillis),
                    Priority.URGENT,
                    () -> {});
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot open the file cache in " + context.directory(), e);
        }
    }

    /** From now on, recent objects have a second copy on another of the cluster's query nodes. */
    public void shareWith(Cluster cluster, String self) {
        shared.replicator().serve();
        cluster.subscribe(state -> {
            Function<Predicate<Member>, List<String>> others = which -> state.members().values().stream()
                    .filter(member -> member.state().isRunning() && which.test(member))
                    .map(Member::id)
                    .filter(node -> !node.equals(self))
                    .sorted()
                    .toList();
            shared.replicator().setOthers(others.apply(member -> member.roles().contains(Member.Role.QUERY)));
            shared.replicator()
                    .setOffDuty(others.apply(
                            member -> member.duty() == Member.Duty.SLOW || member.duty() == Member.Duty.PREPARING));
        });
    }

    /**
     * From now on, copies of a table's objects go once the table is erased, also if that happened while this node was down. It is
     * repeated, since a query that was running may fetch more.
     */
    public void dropErasedTables(Background background, Cluster cluster) {
        background.repeat("Dropping erased tables from the file cache", shared.trimmer(), ERASE_INTERVAL_MILLIS, () -> {
            ClusterState state = cluster.state();
            if (state.incarnation() != 0) {
                retainTables(state.tables().keySet());
            }
        });
    }

    /**
     * Drops the copies of a table's objects that the store no longer has, or all if it is purged. It blocks.
     *
     * @return false if some are leased, and go only later
     */
    public boolean dropDeleted(long tableId, boolean isPurged) {
        Set<String> gone = keysOf(tableId);
        if (!isPurged) {
            gone.retainAll(gone.stream()
                    .gather(Gatherers.windowFixed(LOOKS_AT_ONCE))
                    .flatMap(keys -> shared.store().at(Priority.BACKGROUND).absent(keys, LOOK_MILLIS).stream())
                    .collect(Collectors.toSet()));
        }
        // A copy that names no table may be of this one. Release 0.4.0 named them all by a hash.
        shared.space()
                .retainOnly(
                        key -> !gone.contains(key) && TABLE_OF_KEY.matcher(key).lookingAt());
        if (Collections.disjoint(gone, keysOf(tableId))) {
            try {
                shared.space().deleteUnlisted();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return true;
        }
        shared.space().endIdleLeases();
        return false;
    }

    private Set<String> keysOf(long tableId) {
        return shared.space()
                .keys()
                .filter(key -> {
                    Matcher table = TABLE_OF_KEY.matcher(key);
                    return table.lookingAt() && HexFormat.fromHexDigitsToLong(table.group(1)) == tableId;
                })
                .collect(Collectors.toCollection(HashSet::new));
    }

    void retainTables(Set<Long> tableIds) {
        shared.space().retainOnly(key -> {
            Matcher table = TABLE_OF_KEY.matcher(key);
            return table.lookingAt() && tableIds.contains(HexFormat.fromHexDigitsToLong(table.group(1)));
        });
    }

    CacheReplicator replicator() {
        return shared.replicator();
    }

    @Override
    public FileCache at(Priority other) {
        return new DiskCache(shared, other, beforeWaiting);
    }

    @Override
    public FileCache beforeWaiting(Runnable action) {
        return new DiskCache(shared, priority, action);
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
            AtomicLong fromStore = new AtomicLong();
            BlockFetcher.Source source = (offset, length) -> {
                byte[] bytes = priority == Priority.URGENT
                        ? shared.replicator().borrow(key, sizeBytes, offset, length, deadline)
                        : null;
                if (bytes == null) {
                    bytes = download(key, offset, length, deadline);
                    fromStore.addAndGet(length);
                }
                return bytes;
            };
            shared.fetcher()
                    .ensure(new BlockFetcher.Demand(key, slot, priority, deadline, source, beforeWaiting), blocks);
            if (priority == Priority.URGENT) {
                shared.replicator().noteRead(key);
            }
            long fetchedBytes = fromStore.get();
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
    public void adopt(String key, CheckedFile file) {
        try {
            try {
                tryAdopt(key, file);
            } finally {
                Files.deleteIfExists(file.path());
            }
        } catch (IOException e) {
            LOG.warn("Could not cache {}: {}", key, e.toString());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** In an outage the seal could not be uploaded, and the copies could not be fetched again. */
    @Override
    public boolean giveWay() {
        return !shared.store().isKnownDown() && shared.space().giveWay();
    }

    @Override
    public void whenFull(Runnable letGo) {
        shared.space().whenFull(letGo);
    }

    @Override
    public long verifyIntervalNanos() {
        return TimeUnit.MILLISECONDS.toNanos(shared.verifyMillis());
    }

    @Override
    public long capacityBytes() {
        return shared.space().maxBytes();
    }

    @Override
    public void forget(String key, long sizeBytes) {
        shared.replicator().forget(key, sizeBytes);
    }

    @Override
    public void close() {
        shared.replicator().close();
        shared.writer().close();
        shared.trimmer().close();
    }

    private byte[] download(String key, long offset, int length, Deadline deadline) {
        byte[] bytes = shared.store().at(priority).getRange(key, offset, length, deadline);
        if (bytes.length != length) {
            throw new TidewaterException(
                    ErrorCode.INTERNAL,
                    "Object %s gave %s of %s bytes at offset %s, so it is not of the size recorded for it"
                            .formatted(key, bytes.length, length, offset));
        }
        shared.fetched().add(length);
        return bytes;
    }

    private void tryAdopt(String key, CheckedFile file) throws IOException, InterruptedException {
        CacheSpace space = shared.space();
        long sizeBytes = file.sizeBytes();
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
                    shared.replicator().noteWritten(key, sizeBytes);
                    if (sizeBytes >= Writeback.MIN_BYTES) {
                        shared.writeback().add(slot.object().path(), 0, sizeBytes, Deadline.nowMillis());
                    }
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
        public boolean isWhole() {
            return slot.object().isWhole();
        }

        @Override
        public void close() {
            if (!closed.getAndSet(true)) {
                space.release(slot);
            }
        }
    }
}
