package io.tidewater.lake.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.core.Deadline;
import io.tidewater.lake.format.CommitId;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.Keys;
import io.tidewater.lake.format.ManifestCodec;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parsed manifests that are too large to stay with their versions, and the boundaries of landmarks. */
final class ManifestCache {
    private static final int ENTRY_HEAP_BYTES = 300;
    private static final int BOUNDS_HEAP_BYTES = 90;

    private final TableStore store;
    private final Cache<String, List<FileEntry>> manifests;
    private final Cache<String, long[]> boundaries;

    ManifestCache(TableStore store, long maxBytes) {
        this.store = store;
        this.manifests = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maxBytes - maxBytes / 8)
                .weigher((String _, List<FileEntry> entries) -> entries.size()
                        * (ENTRY_HEAP_BYTES
                                + BOUNDS_HEAP_BYTES
                                        * entries.getLast().file().bounds().size()))
                .build();
        this.boundaries = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maxBytes / 8)
                .weigher((String _, long[] boundary) -> ENTRY_HEAP_BYTES + Long.BYTES * boundary.length)
                .build();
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
        String key = Keys.root(tableId, landmark);
        long[] boundary = boundaries.getIfPresent(key);
        if (boundary == null && !store.objects().isKnownDown()) {
            boundary = store.root(tableId, landmark, deadline).boundary();
            boundaries.put(key, boundary);
        }
        return boundary;
    }
}
