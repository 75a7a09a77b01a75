package io.tidewater.lake.upkeep;

import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.ObjectKeys;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Tells which of a table's days have changed, without reading a manifest twice. It keeps a number for each day of each manifest, and not
 * its files. One thread owns it.
 */
final class DayListing {
    /** A round reads no more new manifests than this. */
    private static final int MAX_MANIFESTS = 8;

    /** Of a day with more files, the newest are sorted among themselves. Each takes about a kilobyte of heap. */
    private static final int MAX_FILES = 65_536;

    /** By manifest and day, the sum of the files' nonces. */
    private final Map<String, Map<Integer, Long>> sums = new HashMap<>();

    private List<ManifestRef> manifests = List.of();
    private NavigableMap<Integer, Long> days = new TreeMap<>();

    /** By day, a number that changes with its files. It leaves out the days of manifests that it has yet to read, the oldest ones. */
    NavigableMap<Integer, Long> update(List<ManifestRef> now, Function<ManifestRef, List<FileEntry>> reader) {
        if (isComplete() && now.equals(manifests)) {
            return days;
        }
        manifests = now;
        sums.keySet().retainAll(now.stream().map(ManifestRef::key).collect(Collectors.toSet()));
        unread().stream()
                .sorted(Comparator.comparingInt(ref -> ref.shelf().byDay() ? -ref.lastDay() : Integer.MIN_VALUE))
                .limit(MAX_MANIFESTS)
                .forEach(ref -> sums.put(
                        ref.key(),
                        reader.apply(ref).stream()
                                .collect(Collectors.toMap(
                                        FileEntry::day, entry -> ObjectKeys.nonce(entry.key()), Long::sum))));
        days = new TreeMap<>();
        sums.values().forEach(own -> own.forEach((day, sum) -> days.merge(day, sum, Long::sum)));
        for (ManifestRef ref : unread()) {
            if (!ref.shelf().byDay()) {
                days.remove(FileEntry.UNSPLIT);
            } else if (ref.firstDay() <= ref.lastDay()) {
                days.subMap(ref.firstDay(), true, ref.lastDay(), true).clear();
            }
            if (ref.hasNullDay()) {
                days.remove(FileEntry.NULL_DAY);
            }
        }
        return days;
    }

    boolean isComplete() {
        return sums.size() == manifests.size();
    }

    List<FileEntry> filesOf(int day, Function<ManifestRef, List<FileEntry>> reader) {
        return manifests.reversed().stream()
                .filter(ref -> sums.getOrDefault(ref.key(), Map.of()).containsKey(day))
                .flatMap(ref -> reader.apply(ref).stream())
                .filter(entry -> entry.day() == day)
                .limit(MAX_FILES)
                .toList();
    }

    private List<ManifestRef> unread() {
        return manifests.stream().filter(ref -> !sums.containsKey(ref.key())).toList();
    }
}
