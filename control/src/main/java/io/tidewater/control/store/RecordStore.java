package io.tidewater.control.store;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidewater.core.Build;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.JsonSeal;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Records;
import io.tidewater.spi.objects.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads and replaces the cluster record. Calls block, and fail with UNAVAILABLE if the store does not answer. */
public final class RecordStore {
    static final String KEY = "cluster/record.json";

    private static final long REQUEST_MILLIS = 10_000;
    private static final long PLANT_MILLIS = 60_000;
    private static final Pattern MISREAD = Pattern.compile("[#?]|/\\.{0,2}/");
    private static final ObjectMapper JSON = Records.configure(new ObjectMapper());

    /** A record and the ETag under which it can be replaced, which is null if the store has none. */
    record Stored(ClusterRecord record, @Nullable String etag) {}

    private final ObjectStore store;

    public RecordStore(ObjectStore store) {
        this.store = store;
    }

    /**
     * Iceberg's metadata names files by URI, and has no escapes. A cluster that already lives at such a location may stay.
     *
     * @throws IllegalArgumentException if other engines would take the store's location for another
     */
    public static void requireFitForNewCluster(String location) {
        if (MISREAD.matcher(location.substring(location.indexOf("://") + "://".length()))
                .find()) {
            throw new IllegalArgumentException(
                    "store.prefix cannot hold #, ?, or a folder that is empty or named . or .., since other engines could not read the tables");
        }
    }

    /** Empty if the store holds no cluster. */
    public Optional<ClusterRecord> find() {
        return Optional.of(read().record()).filter(record -> record.incarnation() != 0);
    }

    /** Plants a backup's record in a store that has none. It gets a new ID, so any empty nodes can take it up, and no old one. */
    public void plant(ClusterRecord record, Instant backedUpAt) {
        ClusterRecord orphan = record.planted(new SecureRandom().nextLong(1, Long.MAX_VALUE), backedUpAt);
        Deadline deadline = Deadline.afterMillis(PLANT_MILLIS);
        Stored held = new Stored(ClusterRecord.NONE, null);
        while (held.etag() == null) {
            held = deadline.hasPassed()
                    ? replace(held, orphan)
                    : put(held, orphan).orElseGet(this::read);
        }
        if (!held.record().equals(orphan)) {
            throw startedMeanwhile();
        }
    }

    /** For a restore that has found the store unused, and may have stalled since. */
    public void requireNone() {
        if (find().isPresent()) {
            throw startedMeanwhile();
        }
    }

    private TidewaterException startedMeanwhile() {
        return new TidewaterException(
                ErrorCode.INVALID_REQUEST, "A cluster has started on %s meanwhile".formatted(store.address()));
    }

    /** Whether any table has objects here. */
    boolean showsTables() {
        return !store.list("tables/", "", Deadline.afterMillis(REQUEST_MILLIS)).isEmpty();
    }

    Stored read() {
        return read(Deadline.afterMillis(REQUEST_MILLIS));
    }

    Stored read(Deadline deadline) {
        return store.get(KEY, deadline)
                .map(object -> new Stored(parse(object.bytes()), object.etag()))
                .orElse(new Stored(ClusterRecord.NONE, null));
    }

    /** Makes one attempt, and returns what the store holds afterwards, whoever wrote it. It fails if nothing changed. */
    Stored replace(Stored current, ClusterRecord next) {
        return put(current, next).orElseGet(() -> readBack(current));
    }

    private Optional<Stored> put(Stored current, ClusterRecord next) {
        byte[] bytes;
        try {
            bytes = JsonSeal.add(JSON.writeValueAsBytes(next));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return store.putIf(KEY, bytes, current.etag(), Deadline.afterMillis(REQUEST_MILLIS))
                .map(etag -> new Stored(next, etag));
    }

    private Stored readBack(Stored before) {
        Stored after = read();
        if (Objects.equals(after.etag(), before.etag())) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The store did not take " + store.locationOf(KEY));
        }
        return after;
    }

    private ClusterRecord parse(byte[] bytes) {
        try {
            JsonSeal.checkIfPresent(bytes);
            JsonNode tree = JSON.readTree(bytes);
            int format = tree.path("formatVersion").asInt();
            if (format < 1) {
                throw new IOException("it names no format");
            }
            Build.THIS.requireLevel(format, store.locationOf(KEY));
            return JSON.treeToValue(tree, ClusterRecord.class);
        } catch (IOException e) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE, "Cannot read %s: %s".formatted(store.locationOf(KEY), e.getMessage()), e);
        }
    }
}
