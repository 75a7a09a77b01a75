package io.tidewater.lake.commit;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.format.CorruptObjects;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.ReaderLeases;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.task.Threads;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each table's {@link ReaderLeases} in the store, where they outlast any node. Any thread on any node may call.
 * Calls block.
 */
public final class ReaderLeaseStore {
    private static final long RETRY_MILLIS = 20;
    private static final long PUT_PATIENCE_MILLIS = 5_000;

    private final ObjectStore store;
    private final long retentionMillis;

    public ReaderLeaseStore(ObjectStore store, long retentionMillis) {
        this.store = store;
        this.retentionMillis = retentionMillis;
    }

    /**
     * The caller has the version pinned until this returns. A collector asks for pins first, and then for reader
     * leases.
     */
    public void lease(long tableId, long version, Deadline deadline) {
        String key = ObjectKeys.loans(tableId);
        long nowMillis = System.currentTimeMillis();
        while (true) {
            Optional<ObjectStore.Versioned> found = store.get(key, deadline);
            ReaderLeases before = parseIfIntact(key, found);
            // A damaged list may have held any version, so the one that replaces it holds them all.
            ReaderLeases base = before != null ? before : ReaderLeases.NONE.with(0, nowMillis, retentionMillis);
            ReaderLeases after = base.with(version, nowMillis, retentionMillis);
            String etag = found.map(ObjectStore.Versioned::etag).orElse(null);
            if (after.equals(before)
                    || store.putIf(key, after.toBytes(), etag, deadline.atMostMillis(PUT_PATIENCE_MILLIS))
                            .isPresent()) {
                return;
            }
            TableStore.requireTime(tableId, deadline);
            Threads.backOff(RETRY_MILLIS);
        }
    }

    public ReaderLeases leases(long tableId, Deadline deadline) {
        String key = ObjectKeys.loans(tableId);
        return parse(key, store.get(key, deadline));
    }

    private static @Nullable ReaderLeases parseIfIntact(String key, Optional<ObjectStore.Versioned> found) {
        try {
            return parse(key, found);
        } catch (TidewaterException e) {
            if (CorruptObjects.isCauseOf(e)) {
                return null;
            }
            throw e;
        }
    }

    private static ReaderLeases parse(String key, Optional<ObjectStore.Versioned> found) {
        return found.map(object -> ReaderLeases.fromBytes(key, object.bytes())).orElse(ReaderLeases.NONE);
    }
}
