package io.tidewater.lake.catalog;

import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.Root;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A version on its way from node to node. Its size does not depend on how many files the table has.
 *
 * @param baseVersion the version that it builds on, or 0 if it is whole
 * @param root lists only the manifests that the base lacks
 * @param removed the base's manifests that are gone
 * @param entries the content of the new manifests that are small
 */
record News(long baseVersion, Root root, Set<String> removed, Map<String, List<FileEntry>> entries) {
    static News between(@Nullable Root base, Root root, Map<String, List<FileEntry>> resident) {
        Set<String> removed = new HashSet<>();
        if (base != null) {
            base.manifests().forEach(ref -> removed.add(ref.key()));
        }
        List<ManifestRef> added = new ArrayList<>();
        Map<String, List<FileEntry>> entries = new HashMap<>();
        for (ManifestRef ref : root.manifests()) {
            if (!removed.remove(ref.key())) {
                added.add(ref);
                Optional.ofNullable(resident.get(ref.key())).ifPresent(files -> entries.put(ref.key(), files));
            }
        }
        return new News(base == null ? 0 : base.version(), root.withManifests(added), removed, entries);
    }

    Root appliedTo(Root base) {
        return root.withManifests(Stream.concat(
                        base.manifests().stream().filter(ref -> !removed.contains(ref.key())),
                        root.manifests().stream())
                .toList());
    }
}
