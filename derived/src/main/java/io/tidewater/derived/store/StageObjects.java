package io.tidewater.derived.store;

import io.tidewater.core.Deadline;
import io.tidewater.spi.objects.FailedDeletes;
import io.tidewater.spi.objects.ObjectStore;
import java.util.List;

/** Lists and deletes the objects of stages, at the store's lowest priority. Calls block. */
public record StageObjects(ObjectStore store) {
    private static final long REQUEST_MILLIS = 30_000;

    public StageObjects {
        store = store.at(ObjectStore.Priority.BACKGROUND);
    }

    List<String> page(String prefix, String startAfter) {
        return store.list(prefix, startAfter, Deadline.afterMillis(REQUEST_MILLIS)).stream()
                .map(ObjectStore.Entry::key)
                .toList();
    }

    public List<String> keys(StageId stage) {
        return store.listAll(stage.prefix(), "", () -> Deadline.afterMillis(REQUEST_MILLIS))
                .map(ObjectStore.Entry::key)
                .toList();
    }

    public FailedDeletes delete(List<String> keys) {
        return keys.isEmpty() ? FailedDeletes.NONE : store.delete(keys, Deadline.afterMillis(REQUEST_MILLIS));
    }
}
