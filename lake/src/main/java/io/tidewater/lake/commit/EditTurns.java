package io.tidewater.lake.commit;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Since;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.table.Edit;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The statements in one of a table's queues, in the order in which they first asked. Each must keep asking, or it loses its place.
 * It reads no clock. Any thread may call.
 */
public final class EditTurns {
    public static final long NOT_YET = -1;

    /** A statement that has not asked for this long is taken for gone. */
    static final long SILENT_MILLIS = 3_000;

    private static final int MAX_WAITING = 10_000;

    /** @param id drawn at random for the turn */
    public record Ask(long tableId, EditStore.Queue queue, long id, boolean isDone) {}

    /** Gives the table's newest version once it is the caller's turn, or else {@link #NOT_YET} after a while. */
    @Since(Edit.LEVEL)
    public static final Method<Ask, Long> ASK = Method.of(
                    360, "lake.editTurn", Method.Lane.CONTROL, Ask.class, Long.class)
            .withDetours();

    private static final class Place {
        final CompletableFuture<Long> start = new CompletableFuture<>();
        long askedMillis;
        long version = NOT_YET;
    }

    private final LongSupplier newestVersion;

    /** Guarded by this. */
    private final SequencedMap<Long, Place> places = new LinkedHashMap<>();

    public EditTurns(LongSupplier newestVersion) {
        this.newestVersion = newestVersion;
    }

    /** The result completes when the turn starts. */
    public CompletableFuture<Long> ask(Ask ask, long nowMillis) {
        Place own;
        Place first;
        synchronized (this) {
            own = ask.isDone ? places.remove(ask.id) : placeOf(ask.id);
            if (own != null) {
                own.askedMillis = nowMillis;
            }
            first = first(nowMillis);
        }
        if (first != null) {
            first.start.complete(first.version);
        }
        return own == null || ask.isDone ? CompletableFuture.completedFuture(NOT_YET) : own.start.copy();
    }

    private Place placeOf(long id) {
        if (places.size() >= MAX_WAITING && !places.containsKey(id)) {
            throw new TidewaterException(ErrorCode.OVERLOADED, "Too many statements wait to edit this table");
        }
        return places.computeIfAbsent(id, _ -> new Place());
    }

    private @Nullable Place first(long nowMillis) {
        while (!places.isEmpty() && nowMillis - places.firstEntry().getValue().askedMillis > SILENT_MILLIS) {
            places.pollFirstEntry();
        }
        Place first = places.isEmpty() ? null : places.firstEntry().getValue();
        if (first != null && first.version == NOT_YET) {
            first.version = newestVersion.getAsLong();
        }
        return first;
    }

    /** The version after which the running edit names its objects, which must not be condemned. */
    public synchronized long oldestBasis(long nowMillis) {
        Place first = first(nowMillis);
        return first == null ? Long.MAX_VALUE : first.version;
    }
}
