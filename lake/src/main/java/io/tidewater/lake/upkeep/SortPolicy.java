package io.tidewater.lake.upkeep;

import io.tidewater.core.schema.Column;
import io.tidewater.lake.format.FileBounds;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.lake.Sorting;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Chooses when a table's days are sorted, newest first. {@link SortPlan} says how. It reads no clock. One thread owns it.
 *
 * <p>A day that has ended is sorted once it has nearly stopped growing. Only its <em>mature</em> files take part, whose rows have
 * been in the table for a pause, so late rows can go on arriving. The current day is distributed hour by hour.
 */
final class SortPolicy {
    /** Reads of the last few minutes should find those in files of their own. */
    private static final long CLOSING_MILLIS = TimeUnit.MINUTES.toMillis(15);

    private static final long HOUR_MICROS = TimeUnit.HOURS.toMicros(1);

    /** Late rows wait until they reach this share, so each byte of them causes about ten to be rewritten. */
    private static final double TOLERANCE = 0.1;
    /** A day that grows by more than this in a pause is under a backfill. */
    private static final double MAX_GROWTH = 0.05;
    /** The tolerance at that growth, and for rows without a day while any arrive. */
    private static final double GROWING_TOLERANCE = 1;

    /** For this many pauses a day waits for rows that may be in unsplit files. */
    private static final int UNSPLIT_PAUSES = 4;
    /** While a table grows, {@link FileMergePolicy} merges fewer rows than this with fewer requests. */
    private static final long LEAST_ROWS = 500_000;

    private static final int DAYS_PER_ROUND = 64;
    private static final int FILES_PER_ROUND = 16_384;
    /** A day is not planned again for a millisecond for each so many of its files. */
    private static final int FILES_PER_MILLI = 10;

    private static final long UNRIPE_MILLIS = 1_000;
    private static final long OPEN_MILLIS = 60_000;

    /** The time by both clocks. The wall clock only tells which days and hours have ended. */
    record Now(long millis, long wallClockMillis) {}

    private record Seen(long millis, long version) {}

    private static final class Day {
        long files;
        boolean isDue;
        long dueBytes;
        /** The mature files up to this version are the sort's while it is due. */
        long heldVersion;

        long restsUntilMillis = Long.MIN_VALUE;
        long staleMillis = Long.MIN_VALUE;
        long grewMillis;

        Day(long nowMillis) {
            grewMillis = nowMillis;
        }
    }

    private final LakeSettings settings;
    private final long pauseMillis;
    private final DayListing listing = new DayListing();
    private final Map<Integer, Day> days = new HashMap<>();
    private final Deque<Seen> versions = new ArrayDeque<>();
    private long matureVersion;
    private boolean isBehind;

    /** @param pauseMillis longer than the usual time between seals */
    SortPolicy(LakeSettings settings, long pauseMillis) {
        this.settings = settings;
        this.pauseMillis = pauseMillis;
    }

    /**
     * Some of the merges that are due.
     *
     * @param unsplit the files that are yet to be split by day
     * @param wanted how many could start now
     * @param reader may block on the store
     */
    List<FileMergePolicy.Job> plan(
            SortPlan.Terms terms,
            Function<ManifestRef, List<FileEntry>> reader,
            List<FileEntry> unsplit,
            int wanted,
            Now now) {
        Root root = terms.root();
        if (Sorting.order(root.table()).isEmpty()) {
            return List.of();
        }
        noteVersion(root.version(), now.millis());
        NavigableMap<Integer, Long> listed = listing.update(root.manifests(), reader);
        isBehind = !listing.isComplete();
        if (!isBehind) {
            days.keySet().retainAll(listed.keySet());
        }
        List<FileMergePolicy.Job> jobs = new ArrayList<>();
        int daysLeft = DAYS_PER_ROUND;
        int filesLeft = FILES_PER_ROUND;
        for (Map.Entry<Integer, Long> entry : listed.descendingMap().entrySet()) {
            int number = entry.getKey();
            Day day = days.computeIfAbsent(number, _ -> new Day(now.millis()));
            boolean needsLook =
                    day.isDue ? jobs.size() < wanted : day.files != entry.getValue() || now.millis() >= day.staleMillis;
            if (!needsLook
                    || (number == FileEntry.UNSPLIT && root.table().timeColumn().isPresent())) {
                continue;
            }
            if (daysLeft <= 0 || filesLeft <= 0 || now.millis() < day.restsUntilMillis) {
                isBehind = true;
                continue;
            }
            List<FileEntry> files = listing.filesOf(number, reader);
            daysLeft--;
            filesLeft -= files.size();
            day.files = entry.getValue();
            day.restsUntilMillis = now.millis() + files.size() / FILES_PER_MILLI;
            SortPlan plan =
                    isOpen(number, now) ? planHours(terms, day, files, now) : planDay(terms, day, files, unsplit, now);
            day.isDue = !plan.isDone();
            day.dueBytes =
                    plan.jobs().stream().mapToLong(FileMergePolicy.Job::bytes).sum();
            jobs.addAll(plan.jobs());
        }
        return jobs;
    }

    /** Whether a sort is about to take the file, so that any other merge of it would be wasted. */
    boolean holds(FileEntry file) {
        Day day = days.get(file.day());
        return day != null && day.isDue && file.sourceVersion() <= day.heldVersion;
    }

    /** Whether another round should follow soon. */
    boolean hasWork() {
        return isBehind || days.values().stream().anyMatch(day -> day.isDue);
    }

    /** What the merges that are known to be due have to read. */
    long dueBytes() {
        return days.values().stream().mapToLong(day -> day.dueBytes).sum();
    }

    private void noteVersion(long version, long nowMillis) {
        if (versions.isEmpty() || versions.getLast().version() != version) {
            versions.add(new Seen(nowMillis, version));
        }
        while (versions.size() > 0 && nowMillis - versions.getFirst().millis() >= pauseMillis) {
            matureVersion = versions.removeFirst().version();
        }
    }

    private static boolean isOpen(int day, Now now) {
        return day >= TimeUnit.MILLISECONDS.toDays(now.wallClockMillis() - CLOSING_MILLIS);
    }

    private SortPlan planDay(SortPlan.Terms terms, Day day, List<FileEntry> files, List<FileEntry> unsplit, Now now) {
        FileEntry some = files.getFirst();
        // Rows without a day never stop coming, so their files are first merged as those of the current day are.
        List<FileEntry> mature = files.stream()
                .filter(file -> isMature(file) && (some.hasDay() || isSettled(terms, file)))
                .toList();
        double matureBytes = bytesOf(mature);
        double growth = bytesOf(files.stream().filter(file -> !isMature(file)).toList()) / Math.max(1, matureBytes);
        boolean tableGrows = terms.root().manifests().stream().anyMatch(ref -> ref.lastSourceVersion() > matureVersion);
        day.grewMillis = growth > MAX_GROWTH ? now.millis() : day.grewMillis;
        boolean waits = some.hasDay()
                && (growth > MAX_GROWTH
                        || (now.millis() - day.grewMillis < UNSPLIT_PAUSES * pauseMillis
                                && expectedBytes(terms, some.day(), unsplit) > MAX_GROWTH * matureBytes));
        double tolerance = some.hasDay() || growth == 0
                ? Math.max(TOLERANCE, GROWING_TOLERANCE * growth / MAX_GROWTH)
                : GROWING_TOLERANCE;
        SortPlan plan = new SortPlan(terms, tolerance, tableGrows ? LEAST_ROWS : 0);
        if (!waits) {
            plan.sort(mature);
        }
        day.heldVersion = some.hasDay() ? matureVersion : 0;
        day.staleMillis = waits || growth > 0
                ? now.millis() + UNRIPE_MILLIS
                : tableGrows && files.stream().anyMatch(file -> !isSettled(terms, file))
                        ? now.millis() + pauseMillis / 2
                        : Long.MAX_VALUE;
        return plan;
    }

    /** What the day is about to get from files that will be split, if their rows are spread evenly. */
    private static double expectedBytes(SortPlan.Terms terms, int day, List<FileEntry> unsplit) {
        Column time = terms.root().table().timeColumn().orElseThrow();
        double bytes = 0;
        double rows = 0;
        boolean isLarge = false;
        for (FileEntry entry : unsplit) {
            FileBounds.Times times = FileBounds.times(entry.file(), time);
            if (times.firstDay() <= day && day <= times.lastDay()) {
                bytes += (double) entry.file().sizeBytes() / (double) times.dayCount();
                rows += (double) entry.file().rowCount() / (double) times.dayCount();
                isLarge |=
                        times.dayCount() == 1 || entry.isLarge(terms.settings().settledBytes());
            }
        }
        return isLarge || rows >= ParquetFiles.MIN_ROWS_PER_DAY ? bytes : 0;
    }

    private SortPlan planHours(SortPlan.Terms terms, Day day, List<FileEntry> files, Now now) {
        Column time = terms.root().table().timeColumn().orElseThrow();
        Function<FileEntry, Long> hourOf =
                file -> Math.floorDiv(FileBounds.times(file.file(), time).upper(), HOUR_MICROS);
        long openHour = TimeUnit.MILLISECONDS.toHours(now.wallClockMillis() - CLOSING_MILLIS);
        // A date says nothing of the hour.
        boolean hasHours = time.type().widthBytes() == Long.BYTES;
        List<FileEntry> closed = files.stream()
                .filter(file -> hasHours && isMature(file) && isSettled(terms, file) && hourOf.apply(file) < openHour)
                .toList();
        List<FileEntry> sorted =
                closed.stream().filter(file -> ObjectKeys.isSorted(file.file())).toList();
        SortPlan plan = new SortPlan(terms, TOLERANCE, 0);
        double dayVolume = plan.volumeOf(closed) * 24 / Math.max(1, Math.floorMod(openHour, 24));
        for (List<FileEntry> hour : closed.stream()
                .filter(file -> !ObjectKeys.isSorted(file.file()))
                .collect(Collectors.groupingBy(hourOf, TreeMap::new, Collectors.toList()))
                .values()) {
            // One hour at a time, since the first gives the others their cuts.
            if (plan.isDone()) {
                plan.sortHour(hour, sorted, dayVolume);
            }
        }
        day.heldVersion = 0;
        day.staleMillis = now.millis() + Math.min(OPEN_MILLIS, pauseMillis);
        return plan;
    }

    private boolean isMature(FileEntry file) {
        return file.sourceVersion() <= matureVersion;
    }

    private boolean isSettled(SortPlan.Terms terms, FileEntry file) {
        return file.isSettled(terms.root().table(), settings.settledBytes());
    }

    private static double bytesOf(List<FileEntry> files) {
        return (double)
                files.stream().mapToLong(file -> file.file().sizeBytes()).sum();
    }
}
