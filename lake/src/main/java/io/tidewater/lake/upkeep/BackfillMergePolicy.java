package io.tidewater.lake.upkeep;

import io.tidewater.core.schema.Column;
import io.tidewater.lake.format.FileBounds;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Delays the merges of a backfill, whose large fresh files each span several past days, until one merge of them gives
 * every day a full-sized file. If they were merged sooner, their rows would all be rewritten a second time. Reads of
 * recent time do not open them, and they are released once other lookups have spent as much as that rewrite would cost.
 * It does no I/O and reads no clock. One thread owns it.
 */
final class BackfillMergePolicy {
    private static final int MAX_INPUTS = 256;

    /** Rows that come in order of time can span two. */
    private static final int MIN_DAYS = 3;

    /** Days are uneven, and sorted rows take less room. */
    private static final double MARGIN = 1.25;

    /** The inputs of the merges that are due, and the files that are not held. */
    record Share(List<List<FileEntry>> due, Collection<FileEntry> others) {}

    private final LakeSettings settings;
    private final ReadSamples readSamples;
    private final long pauseMillis;
    private long newestVersion;
    private long grownMillis;

    /** @param pauseMillis once no such file has come for this long, none is held */
    BackfillMergePolicy(LakeSettings settings, ReadSamples readSamples, long pauseMillis) {
        this.readSamples = readSamples;
        this.settings = settings;
        this.pauseMillis = pauseMillis;
    }

    Share review(TableDefinition table, Collection<FileEntry> files, long today, long nowMillis) {
        Share noneHeld = new Share(List.of(), files);
        Column time = table.timeColumn().orElse(null);
        if (time == null) {
            return noneHeld;
        }
        List<FileEntry> held = files.stream()
                .filter(file -> belongs(file, time, today))
                .sorted(Comparator.comparingLong(FileEntry::sourceVersion))
                .toList();
        if (held.isEmpty()) {
            return noneHeld;
        }
        if (held.getLast().sourceVersion() > newestVersion) {
            newestVersion = held.getLast().sourceVersion();
            grownMillis = nowMillis;
        }
        long wantedBytes = bytesToSettle(held.stream()
                .map(file -> FileBounds.times(file.file(), time))
                .reduce(FileBounds.Times::with)
                .orElseThrow());
        long unpaidRows = held.stream()
                .mapToLong(entry -> entry.file().rowCount() - readSamples.paidRows(entry.file()))
                .sum();
        if (unpaidRows <= 0 || wantedBytes > settings.maxSplitBytes() || nowMillis - grownMillis >= pauseMillis) {
            return noneHeld;
        }
        return new Share(
                cut(held, wantedBytes),
                files.stream().filter(file -> !belongs(file, time, today)).toList());
    }

    private static List<List<FileEntry>> cut(List<FileEntry> files, long wantedBytes) {
        List<List<FileEntry>> full = new ArrayList<>();
        long bytes = 0;
        for (int start = 0, end = 1; end <= files.size(); end++) {
            bytes += files.get(end - 1).file().sizeBytes();
            if (bytes >= wantedBytes || end - start == MAX_INPUTS) {
                full.add(List.copyOf(files.subList(start, end)));
                start = end;
                bytes = 0;
            }
        }
        return full;
    }

    private boolean belongs(FileEntry entry, Column time, long today) {
        if (entry.day() != FileEntry.UNSPLIT || entry.file().level() > 0) {
            return false;
        }
        FileBounds.Times times = FileBounds.times(entry.file(), time);
        return times.dayCount() >= MIN_DAYS
                && bytesToSettle(times)
                        <= Math.min(
                                settings.maxSplitBytes(),
                                MAX_INPUTS * entry.file().sizeBytes())
                && times.lastDay() < today;
    }

    private long bytesToSettle(FileBounds.Times times) {
        return (long) (MARGIN * times.dayCount() * settings.settledBytes());
    }
}
