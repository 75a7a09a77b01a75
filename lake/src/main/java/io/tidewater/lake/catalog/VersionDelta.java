package io.tidewater.lake.catalog;

import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table version as it is sent from node to node: the difference from a version that the receiver knows. Its size does
 * not depend on how many files the table has, and a file's entry is sent once, however many manifests list it in turn.
 *
 * @param baseVersion the version that it builds on, or 0 if it is whole
 * @param root lists only the manifests that the base lacks
 * @param removed the base's manifests that are gone
 * @param contents for the new manifests that the sender has in memory, the nonces of their files
 * @param added those of their files that the base lacks
 */
record VersionDelta(
        long baseVersion, Root root, Set<String> removed, Map<String, long[]> contents, List<FileEntry> added) {
    /** Beyond this many files, the receiver fetches the manifests that it needs. */
    private static final int MAX_FILES = 16_384;

    /** Gives a manifest's entries, or null if they are not in memory. */
    interface InMemory extends Function<ManifestRef, @Nullable List<FileEntry>> {}

    static VersionDelta between(@Nullable Root base, Root root, InMemory manifests) {
        long baseVersion = base == null ? 0 : base.version();
        Set<String> removed = new HashSet<>();
        if (base != null) {
            base.manifests().forEach(ref -> removed.add(ref.key()));
        }
        List<ManifestRef> fresh = new ArrayList<>();
        Map<String, long[]> contents = new HashMap<>();
        List<FileEntry> added = new ArrayList<>();
        int room = MAX_FILES;
        // Newest first, since those list the recent files.
        for (ManifestRef ref : root.manifests().reversed()) {
            if (removed.remove(ref.key())) {
                continue;
            }
            fresh.add(ref);
            List<FileEntry> entries = ref.files() <= room ? manifests.apply(ref) : null;
            if (entries != null) {
                room -= entries.size();
                contents.put(
                        ref.key(),
                        entries.stream()
                                .mapToLong(entry -> ObjectKeys.nonce(entry.key()))
                                .toArray());
                entries.stream()
                        .filter(entry -> entry.addedVersion() > baseVersion)
                        .forEach(added::add);
            }
        }
        return new VersionDelta(
                baseVersion, root.withManifests(List.copyOf(fresh.reversed())), removed, contents, added);
    }

    /** @param base null if and only if the delta is whole */
    Root appliedTo(@Nullable Root base) {
        return root.withManifests(Stream.concat(
                        manifestsOf(base).filter(ref -> !removed.contains(ref.key())), root.manifests().stream())
                .toList());
    }

    /** By key, the entries of those new manifests that can be put together from this delta and the base's manifests. */
    Map<String, List<FileEntry>> entries(@Nullable Root base, InMemory manifests) {
        Map<Long, FileEntry> byNonce = new HashMap<>();
        added.forEach(entry -> byNonce.put(ObjectKeys.nonce(entry.key()), entry));
        manifestsOf(base).filter(ref -> removed.contains(ref.key())).forEach(ref -> {
            List<FileEntry> old = manifests.apply(ref);
            if (old != null) {
                old.forEach(entry -> byNonce.put(ObjectKeys.nonce(entry.key()), entry));
            }
        });
        Map<String, List<FileEntry>> entries = new HashMap<>();
        contents.forEach((key, nonces) -> {
            if (Arrays.stream(nonces).allMatch(byNonce::containsKey)) {
                entries.put(key, Arrays.stream(nonces).mapToObj(byNonce::get).toList());
            }
        });
        return entries;
    }

    private static Stream<ManifestRef> manifestsOf(@Nullable Root base) {
        return base == null ? Stream.empty() : base.manifests().stream();
    }
}
