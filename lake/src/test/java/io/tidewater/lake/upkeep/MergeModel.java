package io.tidewater.lake.upkeep;

import io.tidewater.lake.format.FileBounds;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.DataFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The real {@link FileMergePolicy} on made-up files and a made-up clock. A merge takes a fixed time for the store, plus a
 * time for each row.
 */
final class MergeModel {
    private static final int TODAY = 100;
    private static final long TICK_MILLIS = 250;
    private static final long MERGE_OVERHEAD_MILLIS = 500;
    private static final long MERGED_ROWS_PER_MILLI = 3_000;

    private record Running(FileMergePolicy.Job job, long endMillis) {}

    private final int bytesPerRow;
    private final LakeSettings settings;
    private final FileMergePolicy policy;
    private final Root root = Root.beforeFirst(Tables.readings(1));
    private final Map<String, FileEntry> files = new LinkedHashMap<>();
    private final Map<String, Map<Integer, Long>> rowsByDay = new HashMap<>();
    private final List<Running> running = new ArrayList<>();
    private final Random random = new Random(1);
    private boolean uneven;
    private boolean byDay;
    private int nodes = 3;
    private long nowMillis;
    private long version;
    private long sealedRows;
    private long mergedRows;
    private final LongSummaryStatistics recentFiles = new LongSummaryStatistics();

    MergeModel(int bytesPerRow, String... settings) {
        this.bytesPerRow = bytesPerRow;
        this.settings = Tables.settings(settings);
        this.policy = new FileMergePolicy(this.settings);
    }

    MergeModel onNodes(int count) {
        nodes = count;
        return this;
    }

    /** As when seals are made for durable writes that come at random. */
    MergeModel withUnevenFiles() {
        uneven = true;
        return this;
    }

    /** As large seals do. */
    MergeModel sealingByDay() {
        byDay = true;
        return this;
    }

    /** Seals files at a steady rate, each with live rows and perhaps a backfill over the 14 days before. */
    MergeModel run(int seconds, double filesPerSecond, long liveRowsPerSecond, long backfillRowsPerSecond) {
        double due = 0;
        for (long endMillis = nowMillis + 1_000L * seconds; nowMillis < endMillis; nowMillis += TICK_MILLIS) {
            for (due += filesPerSecond * TICK_MILLIS / 1_000; due >= 1; due--) {
                double fileSeconds = (uneven ? 0.4 + 0.6 * random.nextExponential() : 1) / filesPerSecond;
                Map<Integer, Long> days = new TreeMap<>(Map.of(TODAY, (long) (liveRowsPerSecond * fileSeconds)));
                for (int day = TODAY - 14; day < TODAY && backfillRowsPerSecond > 0; day++) {
                    days.put(day, (long) (backfillRowsPerSecond * fileSeconds / 14));
                }
                version++;
                if (byDay) {
                    days.forEach((day, rows) -> sealedRows +=
                            add(Map.of(day, rows), day, 0, version, Math.min(nowMicros(), (day + 1) * Tables.DAY - 1)));
                } else {
                    sealedRows += add(days, FileEntry.UNSPLIT, 0, version, nowMicros());
                }
            }
            tick();
        }
        return this;
    }

    /** Rows written by merges, for each row sealed. */
    double rewrites() {
        return (double) mergedRows / sealedRows;
    }

    /** The mean number of files that overlap the last five minutes, once five have passed. */
    double recentFiles() {
        return recentFiles.getAverage();
    }

    int fileCount() {
        return files.size();
    }

    private void tick() {
        for (Running merge : List.copyOf(running)) {
            if (merge.endMillis() <= nowMillis) {
                running.remove(merge);
                finish(merge.job());
            }
        }
        Set<String> busy = running.stream()
                .flatMap(merge -> merge.job().inputs().stream())
                .map(FileEntry::key)
                .collect(Collectors.toSet());
        List<FileEntry> free = files.values().stream()
                .filter(entry -> !entry.isSettled(root.table(), settings.settledBytes()) && !busy.contains(entry.key()))
                .toList();
        policy.plan(root, free, nodes, TODAY, nowMillis)
                .forEach(job -> running.add(
                        new Running(job, nowMillis + MERGE_OVERHEAD_MILLIS + job.rows() / MERGED_ROWS_PER_MILLI)));
        if (nowMillis > 300_000) {
            recentFiles.accept(files.values().stream()
                    .filter(entry -> upper(entry) > nowMicros() - 300_000_000)
                    .count());
        }
    }

    private void finish(FileMergePolicy.Job job) {
        Map<Integer, Long> days = new TreeMap<>();
        for (FileEntry input : job.inputs()) {
            files.remove(input.key());
            rowsByDay.remove(input.key()).forEach((day, rows) -> days.merge(day, rows, Long::sum));
        }
        long source =
                job.inputs().stream().mapToLong(FileEntry::sourceVersion).max().orElseThrow();
        long upper = job.inputs().stream().mapToLong(MergeModel::upper).max().orElseThrow();
        if (job.splitByDay()) {
            days.forEach((day, rows) ->
                    add(Map.of(day, rows), day, 1, source, Math.min(upper, (day + 1) * Tables.DAY - 1)));
        } else {
            add(days, job.day(), 1, source, upper);
        }
        mergedRows += job.rows();
    }

    private long add(Map<Integer, Long> days, int day, int level, long source, long upperMicros) {
        long rows = days.values().stream().mapToLong(Long::longValue).sum();
        DataFile named = Tables.file(0, level, rows, Collections.min(days.keySet()) * Tables.DAY, upperMicros);
        DataFile file = ObjectKeys.describe(named.key(), bytesPerRow * rows, rows, named.bounds());
        files.put(file.key(), new FileEntry(file, day, source, source));
        rowsByDay.put(file.key(), days);
        return rows;
    }

    private long nowMicros() {
        return TODAY * Tables.DAY + 1_000 * nowMillis;
    }

    private static long upper(FileEntry entry) {
        return FileBounds.times(entry.file(), Tables.TIME).upper();
    }
}
