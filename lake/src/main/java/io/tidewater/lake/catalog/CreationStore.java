package io.tidewater.lake.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.Deadline;
import io.tidewater.core.wire.Records;
import io.tidewater.spi.lake.Creation;
import io.tidewater.spi.objects.ObjectStore;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;

/** Keeps each {@link Creation} in an object that only a conditional PUT replaces. Any thread may call, and calls block. */
public record CreationStore(ObjectStore store) {
    private static final String FOLDER = "cluster/creations/";

    /** Applies the change until it changes nothing more, and gives what is stored then. */
    public Creation change(String table, String producer, UnaryOperator<Creation> change, Deadline deadline) {
        String key =
                FOLDER + UUID.nameUUIDFromBytes((table.toLowerCase(Locale.ROOT) + '\0' + producer).getBytes(UTF_8));
        while (true) {
            Optional<ObjectStore.Versioned> stored = store.get(key, deadline);
            Creation before = stored.map(object -> Records.fromBytes(object.bytes(), Creation.class))
                    .orElse(Creation.NONE);
            Creation after = change.apply(before);
            String etag = stored.map(ObjectStore.Versioned::etag).orElse(null);
            if (after.equals(before)
                    || store.putIf(key, Records.toBytes(after), etag, deadline).isPresent()) {
                return after;
            }
        }
    }
}
