package io.tidewater.lake.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.core.Checksums;
import io.tidewater.core.Deadline;
import io.tidewater.core.wire.Records;
import io.tidewater.lake.format.CorruptObjects;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.StoredObject;
import io.tidewater.spi.task.Threads;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Stores and reads the pages of the tables' {@linkplain EditLog logs of edits}, which never change. Any thread may call, and calls block. */
public final class EditPages {
    private static final long CACHE_BYTES = 2 << 20;

    private final ObjectStore store;
    private final Cache<StoredObject, EditLog> cache = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(CACHE_BYTES)
            .weigher((StoredObject page, EditLog _) -> page.sizeBytes())
            .build();

    public EditPages(ObjectStore store) {
        this.store = store;
    }

    public StoredObject put(long tableId, long basis, EditLog page, Deadline deadline) {
        byte[] bytes = Records.toBytes(page);
        String key = ObjectKeys.editPage(tableId, basis, DefinitionObjects.nonce());
        store.put(key, bytes, deadline);
        StoredObject stored = new StoredObject(key, bytes.length, Checksums.crc32c(bytes));
        cache.put(stored, page);
        return stored;
    }

    public EditLog get(StoredObject page, Deadline deadline) {
        EditLog known = cache.getIfPresent(page);
        if (known == null) {
            byte[] bytes = new TableStore(store).read(page.key(), deadline);
            if (Checksums.crc32c(bytes) != page.checksum()) {
                throw CorruptObjects.of("%s, which lists a table's edits, fails its checksum. Put it back from a backup"
                        .formatted(store.locationOf(page.key())));
            }
            known = Records.fromBytes(bytes, EditLog.class);
            cache.put(page, known);
        }
        return known;
    }

    /** @param deadlines gives one for each page */
    public EditLog.Pages reader(Supplier<Deadline> deadlines) {
        return new EditLog.Pages() {
            @Override
            public EditLog read(StoredObject page) {
                return get(page, deadlines.get());
            }

            @Override
            public List<EditLog> readAll(List<StoredObject> pages) {
                return Threads.inParallel(pages, this::read);
            }
        };
    }

    /** Every object of a version's edits, each once. */
    public Set<StoredObject> objectsOf(Root root, long pageTimeoutMillis) {
        Set<StoredObject> objects = new HashSet<>();
        root.editsOrNone().forEachObject(reader(() -> Deadline.afterMillis(pageTimeoutMillis)), objects::add);
        return objects;
    }
}
