package io.tidewater.lake.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.core.Deadline;
import io.tidewater.lake.format.CommitId;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestCodec;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.table.TableDefinition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides which parsed manifests stay with their versions, and caches the others and the boundaries of landmarks. */
final class ManifestCache {
    private static final int ENTRY_HEAP_BYTES = 300;
    private static final int BOUNDS_HEAP_BYTES = 90;

    private final TableStore store;
    private final Cache<String, List<FileEntry>> manifests;
    private final Cache<String, long[]> boundaries;

    // Guarded by this. By table, what its newest version keeps of its own.
    private final Map<Long, Long> residentBytes = new HashMap<>();
    private final long maxResidentBytes;
    private long totalResidentBytes;

    ManifestCache(TableStore store, long maxBytes, long maxResidentBytes) {
        this.store = store;
        this.maxResidentBytes = maxResidentBytes;
        this.manifests = Caffeine.newBuilder()
                .executor(Runnable::run)
                .softValues()
                .maximumWeight(maxBytes - maxBytes / 8)
                .weigher((String _, List<FileEntry> entries) -> entries.size()
                        * (ENTRY_HEAP_BYTES
                                + BOUNDS_HEAP_BYTES
                                        * entries.getLast().file().bounds().size()))
                .build();
        this.boundaries = Caffeine.newBuilder()
                .executor(Runnable::run)
                .softValues()
                .maximumWeight(maxBytes / 8)
                .weigher((String _, long[] boundary) -> ENTRY_HEAP_BYTES + Long.BYTES * boundary.length)
                .build();
    }

    /**
     * The keys of those manifests that a table's newest version may keep. A table gets what the others have left, and at least an
     * equal share, which they give back as their own versions change.
     *
     * @param wanted the most useful first
     */
    synchronized Set<String> admit(TableDefinition table, List<ManifestRef> wanted) {
        release(table.id());
        long roomBytes = Math.max(maxResidentBytes - totalResidentBytes, maxResidentBytes / (residentBytes.size() + 1));
        long entryBytes =
                ENTRY_HEAP_BYTES + (long) BOUNDS_HEAP_BYTES * Math.min(table.fieldCount(), ColumnBounds.MAX_LISTED);
        Set<String> keys = new HashSet<>();
        long bytes = 0;
        for (ManifestRef ref : wanted) {
            if (bytes + ref.files() * entryBytes <= roomBytes) {
                bytes += ref.files() * entryBytes;
                keys.add(ref.key());
            }
        }
        residentBytes.put(table.id(), bytes);
        totalResidentBytes += bytes;
        return keys;
    }

    synchronized void release(long tableId) {
        totalResidentBytes -= Objects.requireNonNullElse(residentBytes.remove(tableId), 0L);
    }

    @Nullable
    List<FileEntry> find(ManifestRef ref) {
        return manifests.getIfPresent(ref.key());
    }

    void put(ManifestRef ref, List<FileEntry> entries) {
        manifests.put(ref.key(), entries);
    }

    List<FileEntry> fetch(TableDefinition table, ManifestRef ref, Deadline deadline) {
        return ManifestCodec.decode(table, ref, store.read(ref.key(), deadline));
    }

    /** Null if it is not cached and the store is down. */
    long @Nullable [] boundary(long tableId, CommitId landmark, Deadline deadline) {
        String key = ObjectKeys.root(tableId, landmark);
        long[] boundary = boundaries.getIfPresent(key);
        if (boundary == null && !store.objects().isKnownDown()) {
            boundary = store.root(tableId, landmark, deadline).extent();
            boundaries.put(key, boundary);
        }
        return boundary;
    }
}
