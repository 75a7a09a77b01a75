package io.tidewater.lake.upkeep;

import io.tidewater.core.Floors;
import io.tidewater.core.Since;
import io.tidewater.core.schema.Column;
import io.tidewater.lake.format.FileBounds;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ManifestRef;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.settings.LakeSettings;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.ParquetFiles;
import io.tidewater.spi.lake.Sorting;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which files of one table to merge. It does no I/O and reads no clock. One thread owns it.
 *
 * <p>Files are merged within a group: one day's, or the unsplit ones. A merge takes a group's smallest files, and only
 * if it makes even the largest of them several times larger. So a row is rewritten a logarithmic number of times on its
 * way to a settled file. Queries pay for each recent file, so recent groups merge at {@code compaction.fan_in}; old
 * days under a backfill wait until it pauses, or for many more. A group that has gone quiet is tidied up at a small,
 * fixed rate of work. Files are merged sooner once {@linkplain ReadSamples lookups have paid for it}.
 */
public final class FileMergePolicy {
    private static final int OLD_DAY_FAN_IN = 100;
    private static final int MAX_INPUTS = 256;
    private static final int MAX_WAITING_FILES = 32;
    private static final int NODES_PER_WAITING_FILE = 4;
    private static final int MAX_PACED_JOBS = 32;
    private static final long MIN_PACED_BYTES = 32 << 20;

    /** Below this, opening a file costs more than its rows do, so all count as this size. */
    private static final long TINY_ROWS = 8_192;

    /** What any merge costs in requests and a commit, as rows. */
    private static final long MERGE_OVERHEAD_ROWS = 500_000;

    private static final long QUIET_MILLIS = 3_000;
    private static final long QUIET_ROWS_PER_MILLI = 50;

    private static final long MAX_PAUSE_MILLIS = 30_000;

    /**
     * @param day of every output, unless {@code splitByDay}
     * @param floors the rows that these remove are left out
     * @param sorting null for a merge that only makes files larger
     */
    public record Job(
            List<FileEntry> inputs,
            boolean splitByDay,
            int day,
            Floors floors,
            @Since(7) @Nullable Sorting sorting) {
        public Job(List<FileEntry> inputs, boolean splitByDay, int day, Floors floors) {
            this(inputs, splitByDay, day, floors, null);
        }

        public long bytes() {
            return inputs.stream().mapToLong(input -> input.file().sizeBytes()).sum();
        }

        public long rows() {
            return inputs.stream().mapToLong(input -> input.file().rowCount()).sum();
        }
    }

    private record Activity(long sourceVersion, long sinceMillis) {}

    private final LakeSettings settings;

    /** Longer than the usual time between seals, so a stream that is quiet for this long has paused. */
    private final long pauseMillis;

    private Map<Integer, Activity> activity = Map.of();
    private boolean trickling;
    private final ReadSamples readSamples = new ReadSamples();

    public FileMergePolicy(LakeSettings settings) {
        this.settings = settings;
        this.pauseMillis = Math.clamp(2 * settings.sealIntervalMillis(), QUIET_MILLIS, MAX_PAUSE_MILLIS);
    }

    long pauseMillis() {
        return pauseMillis;
    }

    /** Any thread may add to them. */
    public ReadSamples readSamples() {
        return readSamples;
    }

    /** The gaps between a trickle's seals are no quiet: tidying in each would double the table's requests. */
    void setTrickling(boolean value) {
        trickling = value;
    }

    /**
     * The merges that are due, the most useful first. No two share a file.
     *
     * @param files those that are not settled, and not part of a running merge
     * @param today by the wall clock, which only tells recent days from old ones
     */
    public List<Job> plan(Root root, Collection<FileEntry> files, int nodes, long today, long nowMillis) {
        Map<Integer, List<FileEntry>> groups =
                files.stream().collect(Collectors.groupingBy(FileEntry::day, TreeMap::new, Collectors.toList()));
        int newestDay =
                root.manifests().stream().mapToInt(ManifestRef::lastDay).max().orElse(0);
        // A lookup asks every node at once, so a larger cluster opens more files in the same time.
        int recentFanIn = Math.clamp(nodes / NODES_PER_WAITING_FILE, settings.fanIn(), MAX_WAITING_FILES);
        Map<Integer, Activity> seen = new HashMap<>();
        List<Job> jobs = new ArrayList<>();
        groups.forEach((day, group) -> {
            long sourceVersion =
                    group.stream().mapToLong(FileEntry::sourceVersion).max().orElseThrow();
            Activity last = activity.get(day);
            Activity now = last != null && last.sourceVersion() >= sourceVersion
                    ? last
                    : new Activity(sourceVersion, nowMillis);
            seen.put(day, now);
            boolean recent = day == FileEntry.UNSPLIT || day == newestDay || day == today;
            long quietMillis = recent && trickling ? 0 : nowMillis - now.sinceMillis();
            planGroup(root, group, recent ? recentFanIn : OLD_DAY_FAN_IN, quietMillis, jobs);
        });
        activity = seen;
        readSamples.retainOnly(files.stream().map(FileEntry::key));
        jobs.sort(Comparator.comparingLong(job -> job.rows() / job.inputs().size()));
        return jobs;
    }

    /**
     * Whether a job that is due should wait for others to end. The days of a backfill come due together, and merging
     * them all at once would take the disks from the logs. With a long queue of jobs, though, catching up matters more.
     */
    static boolean waitsItsTurn(Job job, int dueJobs, List<Job> running, int nodes, long today) {
        Predicate<Job> isPaced =
                some -> some.day() != FileEntry.UNSPLIT && some.day() < today && some.bytes() >= MIN_PACED_BYTES;
        return dueJobs <= MAX_PACED_JOBS
                && isPaced.test(job)
                && running.stream().filter(isPaced).count() >= Math.ceilDiv(nodes, 2);
    }

    private void planGroup(Root root, List<FileEntry> group, int fanIn, long quietMillis, List<Job> jobs) {
        List<FileEntry> rest = group.stream()
                .sorted(Comparator.comparingLong(entry -> entry.file().rowCount()))
                .toList();
        for (int count = dueCount(rest, fanIn, quietMillis); count > 0; count = dueCount(rest, fanIn, quietMillis)) {
            Job job = job(root, List.copyOf(rest.subList(0, count)));
            if (quietMillis < QUIET_MILLIS && gainsByWaiting(job, job(root, rest))) {
                return;
            }
            jobs.add(job);
            rest = rest.subList(count, rest.size());
        }
        for (FileEntry lone : rest) {
            if (lone.day() == FileEntry.UNSPLIT) {
                Job job = job(root, List.of(lone));
                boolean gainsDay = job.splitByDay() || job.day() != FileEntry.UNSPLIT;
                if (lone.isLarge(settings.settledBytes()) || (gainsDay && quietMillis >= pauseMillis)) {
                    jobs.add(job);
                }
            }
        }
    }

    /**
     * Whether a few more fresh files would make the results larger: those of each day, or one of the target size.
     *
     * @param all a merge of every file that waits, also those that are too large to be due yet
     */
    private boolean gainsByWaiting(Job job, Job all) {
        if (all.bytes() > settings.targetFileBytes()) {
            return false;
        }
        if (job.splitByDay()) {
            return all.inputs().size() < MAX_WAITING_FILES;
        }
        return job.inputs().getFirst().day() == FileEntry.UNSPLIT
                && job.bytes() >= settings.settledBytes()
                && job.bytes() / job.inputs().size() >= settings.targetFileBytes() / MAX_WAITING_FILES;
    }

    /** How many of these files, from the smallest on, are due to be merged. */
    private int dueCount(List<FileEntry> ascending, int fanIn, long quietMillis) {
        // A backfill is when the nodes are busiest, and few queries open its days.
        boolean deferred = fanIn == OLD_DAY_FAN_IN && quietMillis < pauseMillis && ascending.size() < fanIn;
        int due = 0;
        long bytes = 0;
        long totalRows = 0;
        long paidRows = 0;
        for (int count = 1; count <= ascending.size(); count++) {
            DataFile largest = ascending.get(count - 1).file();
            long rows = Math.max(TINY_ROWS, largest.rowCount());
            bytes += largest.sizeBytes();
            totalRows += rows;
            paidRows += count == 1 ? 0 : readSamples.paidRows(largest);
            if (count > MAX_INPUTS || bytes > settings.targetFileBytes()) {
                return count > 2 && !deferred ? count - 1 : 0;
            }
            boolean grows = count >= fanIn && totalRows >= (fanIn - 1) * rows;
            // The result is settled even if ordering halves it, so waiting for more would save no rewrite.
            boolean settles = count > 1 && bytes >= 2 * settings.settledBytes();
            // Tidying takes all files of like size at once, rather than pair by pair as its allowance grows.
            boolean endsTier =
                    count == ascending.size() || ascending.get(count).file().rowCount() > 2 * totalRows;
            // The gap between two seals of a backfill is no quiet.
            boolean tidies = quietMillis >= QUIET_MILLIS
                    && !(deferred && largest.level() == 0)
                    && endsTier
                    && 2 * totalRows >= 3 * rows
                    && totalRows - count * TINY_ROWS <= quietMillis * QUIET_ROWS_PER_MILLI;
            if (grows || (settles && !deferred) || tidies || paidRows >= totalRows + MERGE_OVERHEAD_ROWS) {
                due = count;
            }
        }
        return due;
    }

    /** A merge of files of one group. */
    public Job job(Root root, List<FileEntry> inputs) {
        Floors floors = root.removed();
        if (ObjectKeys.isSorted(inputs.getFirst().file())) {
            return new Job(inputs, false, inputs.getFirst().day(), floors, Sorting.whole(root.table()));
        }
        Job whole = new Job(inputs, false, inputs.getFirst().day(), floors);
        Column time = root.table().timeColumn().orElse(null);
        if (time == null || whole.day() != FileEntry.UNSPLIT) {
            return whole;
        }
        FileBounds.Times times = inputs.stream()
                .map(input -> FileBounds.times(input.file(), time))
                .reduce(FileBounds.Times::with)
                .orElseThrow();
        long days = times.dayCount();
        if (days == 1 && !times.mayHaveNulls()) {
            return new Job(inputs, false, (int) times.firstDay(), floors);
        }
        boolean split = (days <= ParquetFiles.MAX_DAYS && whole.rows() / days >= ParquetFiles.MIN_ROWS_PER_DAY)
                || whole.bytes() >= settings.settledBytes()
                || inputs.stream().anyMatch(input -> ObjectKeys.isFull(input.file()));
        return new Job(inputs, split, FileEntry.UNSPLIT, floors);
    }
}
