package io.tidewater.lake.format;

import io.tidewater.core.Checksums;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A manifest, with enough about its files to skip it unread.
 *
 * @param firstDay above {@code lastDay} if no file has a day
 * @param addedFiles those that this manifest's own commit added
 * @param checksum CRC32C of the manifest, since Avro has none. Null if a release before 0.4.0 wrote it
 */
public record ManifestRef(
        String key,
        long sizeBytes,
        Group shelf,
        int files,
        long rows,
        long dataBytes,
        int addedFiles,
        long addedRows,
        int firstDay,
        int lastDay,
        boolean hasNullDay,
        long firstSourceVersion,
        long lastSourceVersion,
        @Nullable Integer checksum) {
    /**
     * The kind of files in a manifest, stored as {@code shelf}. Iceberg needs a manifest for each partition spec, and
     * keeping settled files apart means that compaction never rewrites the large manifests of history.
     */
    public record Group(boolean byDay, boolean settled) {}

    public static ManifestRef of(String key, byte[] bytes, Group shelf, List<FileEntry> entries) {
        long version = ObjectKeys.version(key);
        var added = entries.stream()
                .filter(entry -> entry.addedVersion() == version)
                .mapToLong(entry -> entry.file().rowCount())
                .summaryStatistics();
        var days = entries.stream()
                .filter(FileEntry::hasDay)
                .mapToInt(FileEntry::day)
                .summaryStatistics();
        var sources = entries.stream().mapToLong(FileEntry::sourceVersion).summaryStatistics();
        return new ManifestRef(
                key,
                bytes.length,
                shelf,
                entries.size(),
                entries.stream().mapToLong(entry -> entry.file().rowCount()).sum(),
                entries.stream().mapToLong(entry -> entry.file().sizeBytes()).sum(),
                (int) added.getCount(),
                added.getSum(),
                days.getMin(),
                days.getMax(),
                entries.stream().anyMatch(entry -> entry.day() == FileEntry.NULL_DAY),
                sources.getMin(),
                sources.getMax(),
                Checksums.crc32c(bytes));
    }

    public boolean mayHaveTimesBefore(long micros) {
        return !shelf.byDay() || firstDay <= Math.floorDiv(micros - 1, FileBounds.MICROS_PER_DAY);
    }

    public boolean mayHold(FileEntry entry) {
        boolean dayFits = switch (entry.day()) {
            case FileEntry.UNSPLIT -> !shelf.byDay();
            case FileEntry.NULL_DAY -> hasNullDay;
            default -> firstDay <= entry.day() && entry.day() <= lastDay;
        };
        return dayFits && firstSourceVersion <= entry.sourceVersion() && entry.sourceVersion() <= lastSourceVersion;
    }
}
