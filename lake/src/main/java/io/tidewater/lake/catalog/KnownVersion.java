package io.tidewater.lake.catalog;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.format.CommitId;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.task.Threads;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A committed version in memory. It holds its small manifests, which list the recent files, so planning for recent data
 * needs no store. Any thread may call.
 */
public final class KnownVersion {
    private static final int RESIDENT_FILES = 1_024;
    private static final int RESIDENT_UNSETTLED_FILES = 4_095;
    private static final int REMEMBERED_ROOTS = 32;

    /** How many manifests one reader fetches at a time. */
    static final int MANIFESTS_AHEAD = 6;

    private final Root root;
    private final ManifestCache cache;
    private final long[] sharedBoundary;
    private final Set<String> residentKeys;
    private final Map<String, List<FileEntry>> resident = new ConcurrentHashMap<>();

    /** This root and the last few that this node knew, newest first. */
    private final List<Root> recent;

    KnownVersion(Root root, @Nullable KnownVersion previous, Map<String, List<FileEntry>> parsed, ManifestCache cache) {
        this(root, previous, parsed, cache, cache.admit(root.table(), smallManifests(root)));
    }

    private KnownVersion(
            Root root,
            @Nullable KnownVersion previous,
            Map<String, List<FileEntry>> parsed,
            ManifestCache cache,
            Set<String> residentKeys) {
        this.residentKeys = residentKeys;
        this.root = root;
        this.cache = cache;
        this.sharedBoundary = root.extent().clone();
        this.recent = Stream.concat(Stream.of(root), previous == null ? Stream.empty() : previous.recent.stream())
                .limit(REMEMBERED_ROOTS)
                .toList();
        for (ManifestRef ref : root.manifests()) {
            List<FileEntry> entries = parsed.get(ref.key());
            if (entries == null && previous != null) {
                entries = previous.resident.get(ref.key());
            }
            if (entries != null) {
                remember(ref, entries);
            }
        }
    }

    /** An old version, which takes none of the room that the table's newest has in the cache. */
    static KnownVersion recalled(VersionDelta delta, @Nullable KnownVersion base, ManifestCache cache) {
        Root baseRoot = base == null ? null : base.root;
        Root root = delta.appliedTo(baseRoot);
        Set<String> keys = smallManifests(root).stream().map(ManifestRef::key).collect(Collectors.toSet());
        return new KnownVersion(
                        root, base, delta.entries(baseRoot, base == null ? _ -> null : base::inMemory), cache, keys)
                .alone();
    }

    public Root root() {
        return root;
    }

    public long version() {
        return root.version();
    }

    /** It blocks on the store if the manifest is not in memory. */
    public List<FileEntry> entries(ManifestRef ref, Deadline deadline) {
        List<FileEntry> entries = inMemory(ref);
        if (entries == null) {
            entries = cache.fetch(root.table(), ref, deadline);
            remember(ref, entries);
        }
        return entries;
    }

    /** The files of some manifests that pass a test. It streams, and fetches a few manifests ahead. */
    public Stream<FileEntry> stream(List<ManifestRef> refs, Predicate<FileEntry> wanted, Deadline deadline) {
        Function<ManifestRef, List<FileEntry>> read =
                ref -> entries(ref, deadline).stream().filter(wanted).toList();
        Stream<List<FileEntry>> lists = refs.stream().allMatch(ref -> inMemory(ref) != null)
                ? refs.stream().map(read)
                : refs.stream().gather(Gatherers.mapConcurrent(MANIFESTS_AHEAD, read));
        return lists.flatMap(List::stream);
    }

    /** A copy that keeps no other root alive. */
    KnownVersion alone() {
        return new KnownVersion(root, null, resident, cache, residentKeys);
    }

    /** The table is gone. */
    void release() {
        cache.release(root.table().id());
    }

    long[] sharedBoundary() {
        return sharedBoundary;
    }

    List<ManifestRef> missingResidents() {
        return root.manifests().stream()
                .filter(ref -> isResident(ref) && !resident.containsKey(ref.key()))
                .toList();
    }

    /**
     * Reads, by key, the few small manifests that a later root adds. If it replaced this version without them, every read of recent
     * rows would wait for the store, also on the nodes that hear of it from here.
     */
    Map<String, List<FileEntry>> fetchNewManifests(Root later, Deadline deadline) {
        List<ManifestRef> added = smallManifests(later).stream()
                .filter(ref -> ObjectKeys.version(ref.key()) > version())
                .limit(MANIFESTS_AHEAD)
                .toList();
        try {
            return Threads.inParallel(added, ref -> Map.entry(ref.key(), cache.fetch(later.table(), ref, deadline)))
                    .stream()
                    .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        } catch (TidewaterException e) {
            if (!TableStore.isMissingOrDamaged(e)) {
                throw e;
            }
            // Waiting would not help, and only the reads that need it should fail.
            return Map.of();
        }
    }

    /** The recent files that an older version had and this one lacks, as far as memory shows. */
    List<DataFile> replacedSince(KnownVersion older) {
        Map<String, DataFile> gone = new HashMap<>();
        older.resident.forEach((key, entries) -> {
            if (!resident.containsKey(key)) {
                entries.forEach(entry -> gone.put(entry.key(), entry.file()));
            }
        });
        for (ManifestRef ref : root.manifests()) {
            if (!gone.isEmpty() && ObjectKeys.version(ref.key()) > older.version()) {
                List<FileEntry> entries = inMemory(ref);
                if (entries == null) {
                    return List.of();
                }
                entries.forEach(entry -> gone.remove(entry.key()));
            }
        }
        return List.copyOf(gone.values());
    }

    /**
     * What a node that knows an older version, or none, needs to build this one. It takes a commit's ID because a
     * version number can be used twice, if the store was rolled back by a merge.
     */
    VersionDelta deltaSince(@Nullable CommitId known) {
        Root base = recent.stream()
                .filter(old -> old.snapshot().commit().equals(known))
                .findFirst()
                .orElse(null);
        return VersionDelta.between(base, root, this::inMemory);
    }

    /** A late version whose boundary lies within the given positions, or 0. */
    long versionWithin(long[] positions, Deadline deadline) {
        for (Root old : recent) {
            if (liesWithin(old.extent(), positions)) {
                // The store may have lost a merge since, and its number may be that of later rows now.
                return old.manifests().stream()
                        .mapToLong(ManifestRef::lastSourceVersion)
                        .max()
                        .orElse(0);
            }
        }
        List<CommitId> landmarks = root.landmarks();
        int low = 0;
        int high = landmarks.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            long[] boundary = cache.boundary(root.table().id(), landmarks.get(middle), deadline);
            if (boundary != null && liesWithin(boundary, positions)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low == 0 ? 0 : landmarks.get(low - 1).version();
    }

    private static boolean liesWithin(long[] boundary, long[] positions) {
        for (int partition = 0; partition < boundary.length; partition++) {
            if (boundary[partition] > Math.max(Position.NONE, Cut.at(positions, partition))) {
                return false;
            }
        }
        return true;
    }

    /**
     * Manifests double in size as they age, so a version has only a few small ones. A backfill can put thousands of
     * files beside today's, so those that compaction has yet to finish count as small for longer. Fresh
     * files come first, and then the newest rows, in case the node has no room for all.
     */
    private static List<ManifestRef> smallManifests(Root root) {
        return root.manifests().stream()
                .filter(ref -> ref.files() <= (ref.shelf().settled() ? RESIDENT_FILES : RESIDENT_UNSETTLED_FILES))
                .sorted(Comparator.comparing((ManifestRef ref) ->
                                ref.shelf().byDay() || ref.shelf().settled())
                        .thenComparingLong(ref -> -ref.lastSourceVersion()))
                .toList();
    }

    private boolean isResident(ManifestRef ref) {
        return residentKeys.contains(ref.key());
    }

    @Nullable
    List<FileEntry> inMemory(ManifestRef ref) {
        return isResident(ref) ? resident.get(ref.key()) : cache.find(ref);
    }

    private void remember(ManifestRef ref, List<FileEntry> entries) {
        if (isResident(ref)) {
            resident.put(ref.key(), entries);
        } else {
            cache.put(ref, entries);
        }
    }
}
