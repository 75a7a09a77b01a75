package io.tidewater.lake.catalog;

import io.tidewater.core.Deadline;
import io.tidewater.core.wire.Records;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.StoredObject;
import java.util.List;

/** The conditions of ERASEs, each in an object of its own. Calls block. */
public record ErasureConditions(ObjectStore store, DefinitionObjects objects) {
    private static final long TIMEOUT_MILLIS = 60_000;

    public Erasure put(long tableId, ErasureCondition condition, Erasure.Footprint footprint, Deadline deadline) {
        StoredObject object = objects.upload(
                ObjectKeys.erasure(tableId, footprint.schemaVersion(), DefinitionObjects.nonce()),
                Records.toBytes(condition),
                deadline);
        return new Erasure(object.key(), object.sizeBytes(), object.checksum(), footprint);
    }

    public ErasureCondition get(Erasure erasure, Deadline deadline) {
        return objects.get(erasure, deadline);
    }

    /** Deletes the conditions of the ERASEs up to this one. With them go those that failed statements and conversions have left. */
    public void deleteThrough(long tableId, int schemaVersion) {
        new TableStore(store).forEachPage(ObjectKeys.erasures(tableId), TIMEOUT_MILLIS, keys -> {
            List<String> old = keys.stream()
                    .filter(key -> ObjectKeys.version(key) <= schemaVersion)
                    .toList();
            if (!old.isEmpty()) {
                store.delete(old, Deadline.afterMillis(TIMEOUT_MILLIS)).requireNone();
            }
        });
    }
}
