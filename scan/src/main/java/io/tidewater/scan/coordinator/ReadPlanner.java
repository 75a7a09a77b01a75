package io.tidewater.scan.coordinator;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.Cut;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Rendezvous;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.CutExpiry;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.task.ReplicaSelector;
import io.tidewater.scan.task.ScanProtocol.StoredFile;
import io.tidewater.scan.task.ScanProtocol.Task;
import io.tidewater.scan.task.ScanSpec;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.DataFile;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which tier and which node reads what. It does no I/O and reads no clock. */
final class ReadPlanner {
    private static final int MAX_NODES_FOR_A_TASK = 3;

    private static final long MAX_TASK_BYTES = 1L << 30;

    /** A task costs a few milliseconds, and one core takes ten times as long to read this much. */
    private static final long MIN_TASK_BYTES = 8 << 20;

    /** About one row group. */
    private static final long MIN_STREAMED_BYTES = 4 << 20;

    /** A smaller scan is over before another node could have fetched its share. */
    private static final long MIN_SHARED_BYTES = 128 << 20;

    private static final long RECENT_MICROS = TimeUnit.MINUTES.toMicros(30);

    /** A healthy node takes well under this, plus the time to fetch its files at this rate. */
    private static final long PATIENCE_MILLIS = 500;

    /** Beyond a few files a lookup is of history, and each takes several requests to the store, for up to a row group. */
    private static final int QUICK_LOOKUP_FILES = 32;

    private static final long LOOKUP_MILLIS_PER_FILE = 60;
    private static final long SLOW_BYTES_PER_MILLI = 50_000;

    /**
     * Unread ranges on either side of a catalog version's boundary.
     *
     * @param fileFilter what files must be filtered to, or null if they can hold nothing else
     */
    record Split(
            PositionRanges cold,
            PositionRanges hot,
            @Nullable PositionRanges fileFilter) {
        /** By partition, a position up to which nothing is wanted of the files, or null if that tells nothing. */
        long @Nullable [] skippedThrough(long[] boundary) {
            if (fileFilter == null) {
                return null;
            }
            long[] positions = boundary.clone();
            for (int range = cold.size() - 1; range >= 0; range--) {
                positions[cold.partition(range)] = cold.after(range);
            }
            // Looking for a version within positions that skip nothing could cost a trip to the store.
            return Arrays.stream(positions).allMatch(position -> position == 0) ? null : positions;
        }
    }

    private ReadPlanner() {}

    static PositionRanges wanted(Cut cut, @Nullable PositionRanges only) {
        PositionRanges all = PositionRanges.upTo(cut.positions());
        return only == null ? all : only.intersect(all);
    }

    static Split split(PositionRanges unread, long[] boundary) {
        PositionRanges durable = PositionRanges.upTo(boundary);
        PositionRanges hot = unread.minus(durable);
        PositionRanges cold = unread.minus(hot);
        return new Split(cold, hot, cold.equals(durable) ? null : cold);
    }

    static Stream<String> runningReaders(Map<String, Member> members) {
        return members.values().stream()
                .filter(member -> member.state().isRunning() && member.roles().contains(Member.Role.QUERY))
                .map(Member::id);
    }

    /** How long a task may take before it is also given to a stand-in. A lookup reads little of its files. */
    static long patienceMillis(Task task) {
        long bytes = task.files().stream().mapToLong(StoredFile::wantedBytes).sum();
        return PATIENCE_MILLIS
                + (task.job().key() == null
                        ? bytes / SLOW_BYTES_PER_MILLI
                        : LOOKUP_MILLIS_PER_FILE * Math.max(0, task.files().size() - QUICK_LOOKUP_FILES));
    }

    /** Whether it is small enough to be run twice at once. */
    static boolean mayHedge(Task task) {
        return ReplicaSelector.suitsFollowers(task.hot());
    }

    /** A few running nodes that can run a node's task, with that one first. Hot ranges that they lack are left to the next round. */
    static List<String> nodesFor(String own, Task task, List<Assignment> assignments, Map<String, Member> members) {
        Stream<String> able = task.hot().isEmpty()
                ? runningReaders(members)
                        .sorted(Rendezvous.orderFor(task.files().getFirst().key()))
                : ReplicaSelector.runningReplicas(assignments.get(task.hot().partition(0)), members);
        return able.sorted(Comparator.comparing(node -> !node.equals(own)))
                .limit(MAX_NODES_FOR_A_TASK)
                .toList();
    }

    /** Whether reading all these files is so quick that a reader which wants only the first rows can wait for the last. */
    static boolean isBrief(List<DataFile> files) {
        return files.stream().mapToLong(DataFile::sizeBytes).sum() <= MAX_TASK_BYTES;
    }

    /**
     * Gives each part to its file's writer, which has it cached, or else to the query node that rendezvous hashing picks.
     *
     * @param failed nodes to avoid, unless there are no others
     */
    static Map<String, List<FilePart>> assignFiles(
            List<FilePart> parts, Map<String, Member> members, Set<String> failed, String self) {
        Set<String> readers =
                runningReaders(members).filter(node -> !failed.contains(node)).collect(Collectors.toSet());
        return parts.stream().collect(Collectors.groupingBy(part -> {
            String writer = part.file().writer();
            Member member = members.get(writer);
            // A writer that is cold or slow is the second choice. It may have the only copy outside the store.
            boolean byWriter = readers.contains(writer)
                    || (member != null
                            && member.state().isRunning()
                            && !failed.contains(writer)
                            && (member.duty() == Member.Duty.ON ? part.file().level() == 0 : !failed.isEmpty()));
            return byWriter
                    ? writer
                    : Rendezvous.first(readers, part.file().key()).orElse(self);
        }));
    }

    /** A task leases its files all at once, so they must be a small part of a cache. */
    static FileQueue.Sizes taskSizes(FileQueue.Use use, long cacheBytes, int cores) {
        // A rollup runs on one thread, where any other fragment takes all that a node has.
        int atOnce = use == FileQueue.Use.ROLLUP ? Math.clamp(cores / 2, 2, 8) : 2;
        long mostBytes = Math.min(MAX_TASK_BYTES, cacheBytes / (4L * atOnce));
        long leastBytes = use == FileQueue.Use.STREAM ? MIN_STREAMED_BYTES : MIN_TASK_BYTES;
        return new FileQueue.Sizes(Math.clamp(mostBytes / 16, 1, leastBytes), Math.max(1, mostBytes), atOnce);
    }

    static FileQueue.Use useOf(ScanSpec job, ScanRequest.@Nullable Fragment fragment) {
        if (job.key() != null) {
            return FileQueue.Use.LOOKUP;
        }
        if (fragment == null || fragment.streams()) {
            return FileQueue.Use.STREAM;
        }
        return fragment.rollup() == null ? FileQueue.Use.SUMMARY : FileQueue.Use.ROLLUP;
    }

    /** Whether other nodes should fetch some of these files so that all finish together. */
    static boolean isWorthSharing(List<FilePart> parts, FileQueue.Sizes sizes) {
        return parts.stream().mapToLong(FilePart::bytes).sum() > Math.min(MIN_SHARED_BYTES, sizes.mostBytes());
    }

    /** The files of recent time are soon merged away, so copies of them on other nodes would serve few scans. */
    static boolean isRecent(@Nullable Column time, List<ColumnFilter> filters, long nowMicros) {
        return time != null
                && filters.stream()
                        .anyMatch(filter -> filter.fieldId() == time.fieldId()
                                && CutExpiry.startsAt(
                                        filter, RowFilter.floorOf(time.type(), nowMicros - RECENT_MICROS)));
    }
}
