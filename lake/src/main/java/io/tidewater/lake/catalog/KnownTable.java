package io.tidewater.lake.catalog;

import io.tidewater.core.PositionRanges;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.Root;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The newest version of one table that this node knows, and the pins on it and on older ones. Any thread may call. */
final class KnownTable {
    private static final long MAX_REMEMBERED_AGE = 1 << 13;

    private final Map<Long, Integer> pinCounts = new HashMap<>();
    private final List<CompletableFuture<Void>> waiters = new ArrayList<>();
    private volatile @Nullable KnownVersion newest;
    private volatile boolean goneBack;

    /** Older versions are never adopted, since their files may be gone. */
    private long leastVersion;

    /** Replaced versions by their turn in being replaced: one or two for each doubling of age. */
    private final NavigableMap<Long, KnownVersion> remembered = new TreeMap<>();

    private long replacedCount;
    private CompletableFuture<Void> nextPin = CompletableFuture.completedFuture(null);

    @Nullable
    KnownVersion newest() {
        return newest;
    }

    /** Takes a version unless a newer one is known. Returns it, or null if it was not taken. */
    @Nullable
    KnownVersion adopt(Root root, Map<String, List<FileEntry>> parsed, ManifestCache cache) {
        KnownVersion adopted;
        List<CompletableFuture<Void>> woken;
        synchronized (this) {
            if (root.version() < leastVersion) {
                return null;
            }
            adopted = new KnownVersion(root, newest, parsed, cache);
            if (newest != null) {
                remember(newest);
            }
            newest = adopted;
            leastVersion = root.version() + 1;
            woken = takeWaiters();
        }
        woken.forEach(waiter -> waiter.complete(null));
        return adopted;
    }

    private void remember(KnownVersion replaced) {
        remembered.put(++replacedCount, replaced.alone());
        remembered
                .keySet()
                .removeIf(turn -> replacedCount - turn >= Math.min(4 * Long.lowestOneBit(turn), MAX_REMEMBERED_AGE));
    }

    /** The remembered versions and the newest, by turn. */
    synchronized NavigableMap<Long, KnownVersion> history() {
        NavigableMap<Long, KnownVersion> all = new TreeMap<>(remembered);
        if (newest != null) {
            all.put(replacedCount + 1, newest);
        }
        return all;
    }

    /** Goes on from an earlier run's {@link #history}. */
    synchronized void recall(NavigableMap<Long, KnownVersion> history) {
        if (!history.isEmpty()) {
            remembered.clear();
            remembered.putAll(history);
            replacedCount = history.lastKey();
        }
    }

    synchronized void forgetRemembered(Predicate<Root> test) {
        remembered.values().removeIf(version -> test.test(version.root()));
    }

    /** Null if only the newest version covers the ranges, or none does. */
    synchronized @Nullable KnownVersion oldestWith(PositionRanges ranges) {
        return remembered.values().stream()
                .filter(version -> ranges.liesWithin(version.sharedBoundary()))
                .findFirst()
                .orElse(null);
    }

    boolean hasGoneBack() {
        return goneBack;
    }

    void setGoneBack(boolean value) {
        List<CompletableFuture<Void>> woken;
        synchronized (this) {
            if (goneBack == value) {
                return;
            }
            goneBack = value;
            woken = takeWaiters();
        }
        woken.forEach(waiter -> waiter.complete(null));
    }

    private List<CompletableFuture<Void>> takeWaiters() {
        List<CompletableFuture<Void>> all = List.copyOf(waiters);
        waiters.clear();
        return all;
    }

    /** Completes once there is something to tell a node that knows only this much, or after the given time. */
    synchronized CompletableFuture<Void> whenNews(long version, boolean knownGoneBack, long timeoutMillis) {
        KnownVersion known = newest;
        if (goneBack != knownGoneBack || (known != null && known.version() > version)) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> waiter = new CompletableFuture<>();
        waiters.removeIf(CompletableFuture::isDone);
        waiters.add(waiter);
        return waiter.completeOnTimeout(null, timeoutMillis, TimeUnit.MILLISECONDS);
    }

    /** What depends on it runs under this table's lock. */
    synchronized CompletableFuture<Void> whenPinned() {
        if (nextPin.isDone()) {
            nextPin = new CompletableFuture<>();
        }
        return nextPin;
    }

    synchronized @Nullable PinnedVersion pin(ManifestPlanners planners) {
        nextPin.complete(null);
        KnownVersion known = newest;
        if (known == null) {
            return null;
        }
        long version = known.version();
        pinCounts.merge(version, 1, Integer::sum);
        return new PinnedVersion(known, planners, () -> unpin(version));
    }

    /** The versions that this node may read. From now on it reads no other below {@code horizon}. */
    synchronized List<Long> versionsInUse(long horizon) {
        if (horizon == NodeCatalog.PinQuery.DROPPED) {
            forget();
        }
        leastVersion = Math.max(leastVersion, horizon);
        Set<Long> versions = new TreeSet<>(pinCounts.keySet());
        KnownVersion known = newest;
        if (known != null) {
            versions.add(known.version());
        }
        return List.copyOf(versions);
    }

    /** Lets go of the newest version of a table that is gone. Pins stay. */
    synchronized void forget() {
        KnownVersion known = newest;
        if (known != null) {
            leastVersion = Math.max(leastVersion - 1, known.version());
            newest = null;
            known.release();
            remembered.clear();
        }
    }

    private synchronized void unpin(long version) {
        pinCounts.computeIfPresent(version, (_, count) -> count == 1 ? null : count - 1);
    }
}
