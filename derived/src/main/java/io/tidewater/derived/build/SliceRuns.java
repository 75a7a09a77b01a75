package io.tidewater.derived.build;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.derived.store.Edit;
import io.tidewater.derived.store.Layer;
import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.store.Slice;
import io.tidewater.spi.lake.Days;
import io.tidewater.spi.node.Halving;
import io.tidewater.spi.task.FailureTracker;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The slices of one stage on which the committer has work under way, and those on which it has failed. Any thread may call. */
final class SliceRuns implements AutoCloseable {
    static final String WORK = "Making the layers of a view or search index";

    /** The share of the usual rows that a slice's jobs have is counted in so many parts. */
    static final int FULL_SHARE = 64;

    static final long RETRY_MILLIS = 500;

    private static final int MAX_DOUBLINGS = 11;

    private record Place(long layerId, Days days, Slice.State state) {
        static Place of(Layer layer, Slice slice) {
            return new Place(layer.id(), slice.days(), slice.state());
        }
    }

    private record Failure(String message, int count, Deadline retryAt, long share) {}

    private final Derivation stage;
    private final Threads waiting;
    private final FailureTracker tracker;

    /** With the version in the keys of their new pieces. */
    private final Map<Place, Long> begun = new ConcurrentHashMap<>();

    private final Map<Place, Failure> failures = new ConcurrentHashMap<>();
    private final AtomicLong ended = new AtomicLong();

    SliceRuns(Derivation stage, Threads waiting, FailureTracker tracker) {
        this.tracker = tracker;
        this.stage = stage;
        this.waiting = waiting;
    }

    /** Why the last work on some slice failed, or empty. */
    String failure() {
        return failures.values().stream().map(Failure::message).findAny().orElse("");
    }

    /** The lowest version in the key of a piece that may yet be entered. */
    long oldestKeyVersion() {
        return begun.values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
    }

    /** Forgets the failures of slices that are gone. Returns when the caller should look again, as a task does. */
    long retryMillis(Manifest manifest) {
        failures.keySet()
                .removeIf(place -> manifest.allLayers().stream()
                        .noneMatch(layer -> layer.slicesIn(place.days).stream()
                                .anyMatch(slice -> Place.of(layer, slice).equals(place))));
        if (failures.isEmpty() && begun.isEmpty()) {
            tracker.succeeded();
        }
        return failures.isEmpty() ? Task.SLEEP : RETRY_MILLIS;
    }

    /** It rises whenever some work has ended. */
    long endedCount() {
        return ended.get();
    }

    void forgetFailures() {
        failures.clear();
        tracker.succeeded();
    }

    /** It is halved each time that the slice's jobs do not fit. */
    long shareOf(Layer layer, Slice slice) {
        Failure last = failures.get(Place.of(layer, slice));
        return last == null ? FULL_SHARE : last.share;
    }

    /** A part of some work has not fitted, and the work goes on in smaller ones. */
    void noteMisfit(Throwable failure) {
        tracker.failedLastingly(failure);
    }

    boolean isBusy(Layer layer) {
        return begun.keySet().stream().anyMatch(place -> place.layerId == layer.id());
    }

    /** Whether work on it may begin. */
    boolean isFree(Layer layer, Slice slice) {
        Place place = Place.of(layer, slice);
        Failure last = failures.get(place);
        return !begun.containsKey(place) && (last == null || last.retryAt.hasPassed());
    }

    /**
     * Begins the work on this thread, and commits its edit once it has ended. If the slice has changed since the caller looked, it does nothing.
     *
     * @param work takes the version for its keys
     */
    void run(Layer layer, Slice slice, LongFunction<CompletableFuture<Edit>> work) {
        Place place = Place.of(layer, slice);
        Manifest manifest = stage.state().manifest();
        if (manifest.allLayers().stream()
                .noneMatch(now -> now.id() == layer.id() && now.slices().contains(slice))) {
            return;
        }
        begun.put(place, manifest.version());
        CompletableFuture<Edit> edit;
        try {
            edit = work.apply(manifest.version());
        } catch (RuntimeException | Error e) {
            edit = CompletableFuture.failedFuture(e);
        }
        edit.thenAcceptAsync(stage::commit, waiting).whenComplete((_, failure) -> end(place, failure));
    }

    private void end(Place place, @Nullable Throwable failure) {
        if (failure == null) {
            failures.remove(place);
            if (failures.isEmpty()) {
                tracker.succeeded();
            }
        } else {
            TidewaterException cause = TidewaterException.from(failure);
            Failure last = failures.get(place);
            int count = last == null ? 1 : last.count + 1;
            // Running out of memory ends the engine's process, and with it other statements.
            int doublings = cause.code().isTransient() ? Math.min(count - 1, 3) : Math.min(count + 4, MAX_DOUBLINGS);
            String message =
                    String.valueOf(cause.getMessage()).lines().findFirst().orElse("");
            Halving share = new Halving(1, last == null ? FULL_SHARE : last.share);
            if (PortionHalving.doesNotFit(cause)) {
                share.halve(share.size());
            }
            failures.put(
                    place, new Failure(message, count, Deadline.afterMillis(RETRY_MILLIS << doublings), share.size()));
            if (cause.code().isTransient()) {
                tracker.failed(cause);
            } else {
                tracker.failedLastingly(cause);
            }
        }
        begun.remove(place);
        ended.incrementAndGet();
        stage.layersChanged();
    }

    @Override
    public void close() {
        tracker.close();
    }
}
