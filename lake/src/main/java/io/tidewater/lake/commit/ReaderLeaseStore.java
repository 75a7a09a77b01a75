package io.tidewater.lake.commit;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.format.CorruptObjects;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.ReaderLeases;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.task.Threads;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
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
     *
     * @param otherClocks the lease is dated by each of these and by this machine's clock, so it runs if any of them is right
     */
    public void lease(long tableId, long version, List<Long> otherClocks, Deadline deadline) {
        String key = ObjectKeys.loans(tableId);
        List<Long> clocks = Stream.concat(Stream.of(System.currentTimeMillis()), otherClocks.stream())
                .toList();
        while (true) {
            Optional<ObjectStore.Versioned> found = store.get(key, deadline);
            ReaderLeases before = parseIfIntact(key, found);
            // A damaged list may have held any version, so the one that replaces it holds them all.
            ReaderLeases after = before != null ? before : ReaderLeases.NONE;
            for (long millis : clocks) {
                after = before != null ? after : after.with(0, millis, retentionMillis);
                after = after.with(version, millis, retentionMillis);
            }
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
