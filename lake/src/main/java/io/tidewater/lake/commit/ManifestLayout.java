package io.tidewater.lake.commit;

import static java.util.Objects.requireNonNull;

import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Decides which manifests one commit writes. For each {@link ManifestRef.Group}, the new files and those that remain of
 * changed manifests go into one manifest, which absorbs those of up to twice its size. So each group has only a
 * logarithmic number of manifests that are not full, and a file's entry is rewritten a logarithmic number of times.
 * Full manifests are cut in order of day.
 */
final class ManifestLayout {
    static final int MAX_FILES = 8_192;
    private static final int FULL_FILES = MAX_FILES / 2;
    private static final int ALWAYS_SWALLOWED_FILES = 8;

    record Draft(ManifestRef.Group group, List<FileEntry> entries) {}

    private final Function<ManifestRef, List<FileEntry>> reader;
    private final Function<FileEntry, ManifestRef.Group> groupOf;
    private final List<ManifestRef> untouched;
    private final List<FileEntry> removed = new ArrayList<>();

    /** The files that this commit's manifests will list, by key. */
    private final Map<String, FileEntry> loose = new LinkedHashMap<>();

    ManifestLayout(
            List<ManifestRef> manifests,
            Function<ManifestRef, List<FileEntry>> reader,
            Function<FileEntry, ManifestRef.Group> groupOf) {
        this.groupOf = groupOf;
        this.untouched = new ArrayList<>(manifests);
        this.reader = reader;
    }

    void add(FileEntry entry) {
        loose.put(entry.key(), entry);
    }

    /** Removes all of the files, or none if one is not in the table. */
    boolean remove(List<FileEntry> entries) {
        for (FileEntry entry : entries) {
            ManifestRef.Group group = groupOf.apply(entry);
            if (!loose.containsKey(entry.key())) {
                Optional<ManifestRef> holder = untouched.stream()
                        .filter(ref -> ref.mayHold(entry))
                        .sorted(Comparator.comparing(ref -> !ref.shelf().equals(group)))
                        .filter(ref -> reader.apply(ref).stream()
                                .anyMatch(held -> held.key().equals(entry.key())))
                        .findFirst();
                if (holder.isEmpty()) {
                    return false;
                }
                open(holder.get()).forEach(this::add);
            }
        }
        entries.forEach(entry -> removed.add(requireNonNull(loose.remove(entry.key()))));
        return true;
    }

    /** False if the table has that manifest no more. */
    boolean rewrite(String key) {
        Optional<ManifestRef> found =
                untouched.stream().filter(ref -> ref.key().equals(key)).findFirst();
        found.ifPresent(ref -> open(ref).forEach(this::add));
        return found.isPresent();
    }

    /** Writes the manifests that are not full again. There are few of them, however large the table is. */
    void rewriteSmall() {
        untouched.stream()
                .filter(ref -> ref.files() < FULL_FILES)
                .toList()
                .forEach(ref -> open(ref).forEach(this::add));
    }

    /** The manifests to write. After this, {@link #untouched} lists those that stay. */
    List<Draft> finish() {
        List<Draft> drafts = new ArrayList<>();
        loose.values().stream()
                .collect(Collectors.groupingBy(groupOf, LinkedHashMap::new, Collectors.toCollection(ArrayList::new)))
                .forEach((group, entries) -> {
                    swallowSmaller(group, entries);
                    entries.sort(Comparator.comparingInt(FileEntry::day).thenComparingLong(FileEntry::sourceVersion));
                    int size = Math.ceilDiv(entries.size(), Math.ceilDiv(entries.size(), MAX_FILES));
                    entries.stream()
                            .gather(Gatherers.windowFixed(size))
                            .forEach(part -> drafts.add(new Draft(group, part)));
                });
        return drafts;
    }

    List<FileEntry> removed() {
        return removed;
    }

    List<ManifestRef> untouched() {
        return untouched;
    }

    private void swallowSmaller(ManifestRef.Group group, List<FileEntry> entries) {
        List<ManifestRef> candidates = untouched.stream()
                .filter(ref -> ref.files() < FULL_FILES && ref.shelf().equals(group))
                .sorted(Comparator.comparingInt(ManifestRef::files))
                .toList();
        for (ManifestRef ref : candidates) {
            if (ref.files() <= Math.max(ALWAYS_SWALLOWED_FILES, 2 * entries.size())) {
                entries.addAll(open(ref));
            }
        }
    }

    private List<FileEntry> open(ManifestRef ref) {
        untouched.remove(ref);
        return reader.apply(ref);
    }
}
