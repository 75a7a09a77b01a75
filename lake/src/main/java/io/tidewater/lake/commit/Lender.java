package io.tidewater.lake.commit;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.format.Damage;
import io.tidewater.lake.format.Keys;
import io.tidewater.lake.format.Loans;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.task.Threads;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Keeps tables' {@link Loans} in the store, where they outlast any node. Any thread on any node may call. Calls block. */
public final class Lender {
    private static final long RETRY_MILLIS = 20;
    private static final long PUT_PATIENCE_MILLIS = 5_000;

    private final ObjectStore store;
    private final long retentionMillis;

    public Lender(ObjectStore store, long retentionMillis) {
        this.store = store;
        this.retentionMillis = retentionMillis;
    }

    /** The caller has the version pinned until this returns. A collector asks for pins first, and then for loans. */
    public void lend(long tableId, long version, Deadline deadline) {
        String key = Keys.loans(tableId);
        long nowMillis = System.currentTimeMillis();
        while (true) {
            Optional<ObjectStore.Versioned> found = store.get(key, deadline);
            Loans before = parseIfIntact(key, found);
            // A damaged list may have held any version, so the one that replaces it holds them all.
            Loans base = before != null ? before : Loans.NONE.with(0, nowMillis, retentionMillis);
            Loans after = base.with(version, nowMillis, retentionMillis);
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

    public Loans loans(long tableId, Deadline deadline) {
        String key = Keys.loans(tableId);
        return parse(key, store.get(key, deadline));
    }

    private static @Nullable Loans parseIfIntact(String key, Optional<ObjectStore.Versioned> found) {
        try {
            return parse(key, found);
        } catch (TidewaterException e) {
            if (Damage.isCauseOf(e)) {
                return null;
            }
            throw e;
        }
    }

    private static Loans parse(String key, Optional<ObjectStore.Versioned> found) {
        return found.map(object -> Loans.fromBytes(key, object.bytes())).orElse(Loans.NONE);
    }
}
