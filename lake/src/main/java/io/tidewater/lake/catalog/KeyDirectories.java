package io.tidewater.lake.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.lake.format.FileBounds;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.KeyDirectory;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.KeyPlaces;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.node.SpareMemory;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.TableDefinition;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Looks keys up in the {@linkplain KeyDirectory directories} of their days, and keeps what it has read of those. Any thread may call. */
public final class KeyDirectories {
    /** A head that lacks a wanted file is read again after this long. */
    private static final long STALE_MILLIS = 5_000;

    private static final long PATIENCE_MILLIS = 5_000;
    private static final int MAX_LANES = 256;

    /** A lane has one request under way: its thread, and a head or block both as bytes and parsed. */
    private static final long LANE_BYTES = 64 << 10;

    /** One lookup takes this share of the room that is left, so that many get some. */
    private static final int ROOM_DIVISOR = 2;

    private static final long CACHE_BYTES = 16 << 20;

    private record Head(@Nullable KeyDirectory directory, Deadline fresh) {}

    private record Block(long nonce, int number) {}

    /** @param blocksAtOnce for each day. With none, it uses only what is cached */
    @SuppressWarnings("ArrayRecordComponent")
    private record Search(long[] hashes, int blocksAtOnce, Deadline deadline) {}

    private final ObjectStore store;
    private final SpareMemory memory;
    private final Cache<String, Head> heads = cacheOf(
            head -> head.directory == null ? 0 : head.directory.files().length + head.directory.firstEntries().length);
    private final Cache<Block, long[]> blocks = cacheOf(entries -> entries.length);

    public KeyDirectories(ObjectStore store, MemoryPool pool) {
        this.memory = pool.newSpare(pool.stepBytes() / 4, pool.stepBytes());
        this.store = store;
    }

    private static <K, V> Cache<K, V> cacheOf(ToIntFunction<V> longs) {
        return Caffeine.newBuilder()
                .executor(Runnable::run)
                .softValues()
                .expireAfterAccess(Duration.ofMinutes(5))
                .maximumWeight(CACHE_BYTES)
                .<K, V>weigher((_, value) -> 256 + Long.BYTES * longs.applyAsInt(value))
                .build();
    }

    /** The sorted ones among some files, for each day that has enough of them. */
    public static Map<Integer, List<DataFile>> byDay(TableDefinition table, List<DataFile> files) {
        Column time = table.timeColumn().orElse(null);
        Map<Integer, List<DataFile>> days = files.stream()
                .filter(ObjectKeys::isSorted)
                .collect(Collectors.groupingBy(
                        file -> time == null
                                ? FileEntry.UNSPLIT
                                : (int) FileBounds.times(file, time).firstDay(),
                        HashMap::new,
                        Collectors.toList()));
        days.values().removeIf(own -> own.stream().mapToLong(DataFile::rowCount).sum() <= KeyDirectory.MIN_ROWS);
        return days;
    }

    /** See {@link Catalog#placesOf}. */
    public KeyPlaces placesOf(TableDefinition table, List<DataFile> files, long[] keys, Deadline deadline) {
        Deadline patience = deadline.atMostMillis(Math.min(PATIENCE_MILLIS, deadline.remainingMillis() / 2));
        long[] hashes = Arrays.stream(keys).map(KeyDirectory::hashOf).sorted().toArray();
        Map<Integer, List<DataFile>> days = byDay(table, files);
        Map<String, BitSet> parts = new HashMap<>();
        try (SpareMemory.Loan loan = memory.newLoan()) {
            long wanted = Math.min(MAX_LANES, (long) days.size() * hashes.length);
            int lanes = Math.clamp(Math.ceilDiv(memory.roomBytes() / LANE_BYTES, ROOM_DIVISOR), 0, (int) wanted);
            lanes = loan.tryResize(lanes * LANE_BYTES) ? lanes : 0;
            int daysAtOnce = Math.max(1, Math.min(lanes, days.size()));
            Search search = new Search(hashes, lanes / daysAtOnce, patience);
            days.entrySet().stream()
                    .gather(Gatherers.mapConcurrent(daysAtOnce, day -> {
                        try {
                            return placesIn(
                                    ObjectKeys.keyDirectories(table.id()) + day.getKey(), day.getValue(), search);
                        } catch (TidewaterException _) {
                            // The files' own filters do the same with more requests.
                            return Map.<String, BitSet>of();
                        }
                    }))
                    .forEachOrdered(parts::putAll);
        }
        return new KeyPlaces(parts);
    }

    private boolean mayFetch(Search search) {
        return search.blocksAtOnce > 0 && !store.isSlow();
    }

    private Map<String, BitSet> placesIn(String key, List<DataFile> files, Search search) {
        Map<Long, String> wanted =
                files.stream().collect(Collectors.toMap(file -> ObjectKeys.nonce(file.key()), DataFile::key));
        KeyDirectory directory = headOf(key, wanted.keySet(), search);
        if (directory == null) {
            return Map.of();
        }
        List<Optional<long[]>> found = Arrays.stream(search.hashes)
                .boxed()
                .flatMapToInt(directory::blocksOf)
                .distinct()
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        Math.max(1, search.blocksAtOnce),
                        block -> entriesOf(key, directory, block, search).map(all -> matching(all, search.hashes))))
                .toList();
        if (found.stream().anyMatch(Optional::isEmpty)) {
            if (mayFetch(search)) {
                heads.invalidate(key);
            }
            return Map.of();
        }
        Map<String, BitSet> parts = new HashMap<>();
        Arrays.stream(directory.files(), 0, directory.covered())
                .filter(wanted::containsKey)
                .forEach(file -> parts.put(wanted.get(file), new BitSet()));
        found.stream()
                .flatMapToLong(entries -> Arrays.stream(entries.orElseThrow()))
                .forEach(entry -> {
                    BitSet own = parts.get(wanted.get(directory.files()[KeyDirectory.fileOf(entry)]));
                    if (own != null) {
                        own.set(KeyDirectory.partOf(entry));
                    }
                });
        return parts;
    }

    private static long[] matching(long[] entries, long[] hashes) {
        return Arrays.stream(entries)
                .filter(entry -> Arrays.binarySearch(hashes, entry & ~KeyDirectory.PLACE_MASK) >= 0)
                .toArray();
    }

    private @Nullable KeyDirectory headOf(String key, Set<Long> wanted, Search search) {
        Head head = heads.getIfPresent(key);
        boolean isDue = head == null
                || (head.fresh.hasPassed()
                        && (head.directory == null
                                || Arrays.stream(head.directory.files())
                                                .filter(wanted::contains)
                                                .count()
                                        < wanted.size()));
        if (isDue && mayFetch(search)) {
            head = new Head(
                    KeyDirectory.read(store, key, search.deadline).orElse(null), Deadline.afterMillis(STALE_MILLIS));
            heads.put(key, head);
        }
        return head == null ? null : head.directory;
    }

    private Optional<long[]> entriesOf(String key, KeyDirectory directory, int number, Search search) {
        Block block = new Block(directory.nonce(), number);
        long[] entries = blocks.getIfPresent(block);
        if (entries == null && mayFetch(search)) {
            try {
                entries = directory.entriesOf(
                        number,
                        store.getRange(key, directory.offsetOf(number), directory.lengthOf(number), search.deadline),
                        0);
            } catch (TidewaterException _) {
                // The object may have gone, or been replaced by a shorter one.
                return Optional.empty();
            }
            if (entries != null) {
                blocks.put(block, entries);
            }
        }
        return Optional.ofNullable(entries);
    }
}
