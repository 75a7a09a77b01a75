package io.tidewater.lake.publish;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.format.CorruptObjects;
import io.tidewater.lake.format.Publication;
import io.tidewater.lake.format.PublishedKeys;
import io.tidewater.spi.objects.ObjectStore;
import org.jspecify.annotations.Nullable;

/**
 * A table's current publication, as it was read.
 *
 * @param publication null if there is none. A damaged one counts as none, since all of it can be made again
 * @param etag null if there is no object
 */
record StoredPublication(
        @Nullable Publication publication, @Nullable String etag) {
    static StoredPublication read(ObjectStore store, long tableId, Deadline deadline) {
        String key = PublishedKeys.current(tableId);
        ObjectStore.Versioned found = store.get(key, deadline).orElse(null);
        if (found == null) {
            return new StoredPublication(null, null);
        }
        try {
            return new StoredPublication(Publication.fromBytes(key, found.bytes()), found.etag());
        } catch (TidewaterException e) {
            if (!CorruptObjects.isCauseOf(e)) {
                throw e;
            }
            return new StoredPublication(null, found.etag());
        }
    }
}
