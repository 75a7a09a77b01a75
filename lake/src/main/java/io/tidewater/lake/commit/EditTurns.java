package io.tidewater.lake.commit;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.Since;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.table.Edit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The statements in one of a table's queues, in the order in which they first asked. Each must keep asking, or it loses its place.
 * One that could not finish in its time is refused, so that the turns go to those that can. It reads no clock. Any thread may call.
 */
public final class EditTurns {
    public static final long NOT_YET = -1;

    /** A statement that has not asked for this long is taken for gone. */
    static final long SILENT_MILLIS = 3_000;

    private static final int MAX_WAITING = 10_000;
    private static final long MIN_RETRY_MILLIS = 100;

    /** The next turns are taken to last as long as so many before them. Fewer, such as those of cold nodes, refuse nobody. */
    private static final int SAMPLES = 16;

    private static final int MIN_SAMPLES = 8;

    /** The table's edits may be quite different after it has had none for this long. */
    private static final long FORGET_MILLIS = 10_000;

    /** A statement is let in if it will wait for at most this share of its time. */
    private static final double MAX_WAIT_SHARE = 0.7;

    /** If that proves wrong, one that has less than this share left yields to those behind it. */
    private static final double MIN_LEFT_SHARE = 0.2;

    /**
     * @param id drawn at random for the turn
     * @param remainingMillis what the statement has left. Without it, it is never refused for its time
     */
    public record Ask(
            long tableId,
            EditStore.Queue queue,
            long id,
            boolean isDone,
            @Since(8) @Nullable Integer remainingMillis) {}

    /** Gives the table's newest version once it is the caller's turn, or else {@link #NOT_YET} after a while. */
    @Since(Edit.LEVEL)
    public static final Method<Ask, Long> ASK = Method.of(
                    360, "lake.editTurn", Method.Lane.CONTROL, Ask.class, Long.class)
            .withDetours();

    private static final class Place {
        final CompletableFuture<Long> start = new CompletableFuture<>();
        long askedMillis;
        long startedMillis;
        long version = NOT_YET;

        /** A turn that starts later is of little use. */
        long lastStartMillis = Long.MAX_VALUE;
    }

    private final LongSupplier newestVersion;

    /** Guarded by this. */
    private final SequencedMap<Long, Place> places = new LinkedHashMap<>();

    /** How long the last turns took. Guarded by this. */
    private final Deque<Long> samples = new ArrayDeque<>();

    private long lastEndMillis;

    public EditTurns(LongSupplier newestVersion) {
        this.newestVersion = newestVersion;
    }

    /** The result completes when the turn starts, or fails with a {@linkplain #isRefusal refusal}. */
    public CompletableFuture<Long> ask(Ask ask, long nowMillis) {
        Place own;
        Place first;
        List<Place> late = new ArrayList<>();
        synchronized (this) {
            own = ask.isDone ? end(ask.id, nowMillis) : placeOf(ask, nowMillis);
            first = first(nowMillis, late);
        }
        late.forEach(place -> place.start.completeExceptionally(refusal(MIN_RETRY_MILLIS)));
        if (first != null) {
            first.start.complete(first.version);
        }
        return own == null || ask.isDone ? CompletableFuture.completedFuture(NOT_YET) : own.start.copy();
    }

    /** Whether the statement must give up, and not ask again. */
    public static boolean isRefusal(TidewaterException failure) {
        return failure.code() == ErrorCode.OVERLOADED && failure.problem().outcome() == Outcome.NOT_WRITTEN;
    }

    private static TidewaterException refusal(long retryMillis) {
        return Problem.of(
                        ErrorCode.OVERLOADED,
                        "Too many statements wait to edit this table for this one to finish in its time; run it again, or change more rows in one")
                .withOutcome(Outcome.NOT_WRITTEN)
                .withRetryAfterMillis(Math.max(MIN_RETRY_MILLIS, retryMillis))
                .toException();
    }

    private @Nullable Place end(long id, long nowMillis) {
        Place ended = places.remove(id);
        if (ended != null && ended.version != NOT_YET) {
            samples.addLast(nowMillis - ended.startedMillis);
            if (samples.size() > SAMPLES) {
                samples.removeFirst();
            }
            lastEndMillis = nowMillis;
        }
        return ended;
    }

    private Place placeOf(Ask ask, long nowMillis) {
        Place place = places.get(ask.id);
        if (place == null) {
            if (places.isEmpty() && nowMillis - lastEndMillis > FORGET_MILLIS) {
                samples.clear();
            }
            place = admit(ask.remainingMillis, nowMillis);
            places.put(ask.id, place);
        }
        place.askedMillis = nowMillis;
        return place;
    }

    private Place admit(@Nullable Integer remainingMillis, long nowMillis) {
        long turnMillis = usualTurnMillis();
        long waitMillis = places.size() * turnMillis;
        if (places.size() >= MAX_WAITING
                || (remainingMillis != null && waitMillis > MAX_WAIT_SHARE * remainingMillis)) {
            throw refusal(waitMillis / 2);
        }
        Place place = new Place();
        if (remainingMillis != null) {
            place.lastStartMillis = nowMillis + (long) ((1 - MIN_LEFT_SHARE) * remainingMillis);
        }
        return place;
    }

    /** The mean without the two longest, since a rare import says nothing of the next turns. */
    private long usualTurnMillis() {
        return samples.size() < MIN_SAMPLES
                ? 0
                : (long) samples.stream()
                        .mapToLong(Long::longValue)
                        .sorted()
                        .limit(samples.size() - 2)
                        .average()
                        .orElseThrow();
    }

    /** Starts the first one's turn, once those are gone that are silent or late. */
    private @Nullable Place first(long nowMillis, List<Place> late) {
        while (!places.isEmpty()) {
            Place first = places.firstEntry().getValue();
            if (nowMillis - first.askedMillis > SILENT_MILLIS) {
                places.pollFirstEntry();
            } else if (first.version == NOT_YET && nowMillis > first.lastStartMillis && places.size() > 1) {
                late.add(places.pollFirstEntry().getValue());
            } else {
                if (first.version == NOT_YET) {
                    first.version = newestVersion.getAsLong();
                    first.startedMillis = nowMillis;
                }
                return first;
            }
        }
        return null;
    }

    /** The version after which the running edit names its objects, which must not be condemned. */
    public synchronized long oldestBasis(long nowMillis) {
        Place first = first(nowMillis, new ArrayList<>());
        return first == null ? Long.MAX_VALUE : first.version;
    }
}
