package io.tidewater.scan.batch;

import io.tidewater.core.Cut;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.scan.batch.BatchProtocol.Response;
import io.tidewater.scan.batch.BatchProtocol.Rows;
import io.tidewater.scan.batch.BatchProtocol.Skipped;
import io.tidewater.scan.batch.BatchProtocol.Task;
import io.tidewater.scan.batch.BatchProtocol.Work;
import io.tidewater.scan.task.RangeCoverage;
import io.tidewater.spi.stage.ProvedPositions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps track of a batch's cut and of what each of its reads still lacks, and makes each round's tasks from that. It does no I/O and
 * reads no clock, and one thread owns it.
 *
 * <p>A read needs its splits, and the hot rows between the base snapshot and the cut. At any time each of those is in one place: with
 * the read, in the task of one awaited node, or read. A partition's position never changes once it is known. So a read that lacks
 * nothing has exactly the rows of the cut.
 */
public final class BatchProgress<P> {
    private static final int[] NO_PARTITIONS = new int[0];

    /** One read of the batch. */
    public static final class Read<P> {
        private final RangeCoverage hot = new RangeCoverage(PositionRanges.EMPTY);
        private final List<ColumnBatch> rows = new ArrayList<>();

        /** Those that no node has been given, or that one has given back. */
        private List<P> splits;

        private int hotAttempts;
        private boolean isDeferred;
        private boolean isDeclined;

        private Read(List<P> splits) {
            this.splits = splits;
        }

        /** Whether no batch can answer it. */
        public boolean isDeclined() {
            return isDeclined;
        }

        /** Between rounds and once the cut is known, whether {@link #unread} is all that it lacks. */
        public boolean hasAllSplits() {
            return splits.isEmpty();
        }

        public PositionRanges unread() {
            return hot.unread();
        }

        /** How many rounds have tried for the ranges that are unread. */
        public int hotAttempts() {
            return hotAttempts;
        }

        public List<ColumnBatch> rows() {
            return rows;
        }
    }

    /** One call to each of some nodes. */
    public record Round<P>(List<Read<P>> reads, Map<String, Task<P>> tasks, boolean fetches, Set<String> awaited) {}

    private final Cut open;
    private final long[] base;
    private final long[] positions;
    private final BitSet unproved = new BitSet();
    private final List<Read<P>> reads = new ArrayList<>();

    /**
     * @param open the cut without its positions
     * @param base the positions of the base snapshot
     * @param logs the table's count of partitions. The rows that edits have added stay at the snapshot's position
     */
    public BatchProgress(Cut open, long[] base, int logs) {
        this.open = open;
        this.base = base;
        this.positions = base.clone();
        unproved.set(0, logs);
    }

    /** Before any round. */
    public Read<P> add(List<P> splits) {
        reads.add(new Read<>(splits));
        return reads.getLast();
    }

    /** Null while a partition has no position. */
    public @Nullable Cut cut() {
        return unproved.isEmpty() ? open.withPositions(positions) : null;
    }

    /** Between rounds, takes the positions that are lacking from a cut that was chosen after the batch began. */
    public void completeCut(Cut chosen) {
        declineIfLater(chosen.schemaVersion());
        PositionRanges.Builder added = new PositionRanges.Builder();
        unproved.stream().forEach(partition -> {
            positions[partition] = Math.max(base[partition], chosen.position(partition));
            added.add(partition, base[partition], positions[partition]);
        });
        unproved.clear();
        PositionRanges ranges = added.build();
        reads.forEach(read -> read.hot.expect(ranges));
    }

    /**
     * Hands out what these reads lack. Those that wait for the store are left out while there are others, which they would hold up.
     *
     * @param leaders by node, the partitions to prove: all in a first round that has no cut, and otherwise none
     * @param assignHot may leave ranges out, which then stay unread
     * @param assignSplits gives null if they are too many for a batch
     */
    public Round<P> beginRound(
            Collection<Read<P>> unfinished,
            Map<String, int[]> leaders,
            Function<PositionRanges, Map<String, PositionRanges>> assignHot,
            Function<List<P>, @Nullable Map<String, List<P>>> assignSplits) {
        boolean fetches = unfinished.stream().allMatch(read -> read.isDeferred);
        List<Read<P>> included = new ArrayList<>(unfinished.size());
        List<Map<String, Work<P>>> assignments = new ArrayList<>(unfinished.size());
        Set<String> nodes = new LinkedHashSet<>(leaders.keySet());
        // The reads of a batch mostly lack the same.
        Work<P> last = Work.none();
        Map<String, Work<P>> byNode = Map.of();
        for (Read<P> read : unfinished) {
            if (read.isDeferred && !fetches) {
                continue;
            }
            Work<P> lacking = new Work<>(read.unread(), read.splits);
            if (!lacking.equals(last)) {
                last = lacking;
                byNode = join(assignHot.apply(lacking.hot()), assignSplits.apply(lacking.splits()));
                nodes.addAll(byNode == null ? Set.of() : byNode.keySet());
            }
            if (byNode == null) {
                read.isDeclined = true;
                continue;
            }
            read.splits = List.of();
            read.hotAttempts += lacking.hot().isEmpty() ? 0 : 1;
            included.add(read);
            assignments.add(byNode);
        }
        Map<String, Task<P>> tasks = new LinkedHashMap<>();
        if (included.isEmpty()) {
            nodes.clear();
        }
        nodes.forEach(node -> tasks.put(node, taskOf(node, leaders.getOrDefault(node, NO_PARTITIONS), assignments)));
        return new Round<>(included, tasks, fetches, nodes);
    }

    private @Nullable Map<String, Work<P>> join(
            Map<String, PositionRanges> hot, @Nullable Map<String, List<P>> splits) {
        if (splits == null) {
            return null;
        }
        Map<String, Work<P>> byNode = new HashMap<>();
        splits.forEach((node, own) -> byNode.put(node, new Work<>(PositionRanges.EMPTY, own)));
        hot.forEach((node, ranges) -> byNode.put(node, new Work<>(ranges, splits.getOrDefault(node, List.of()))));
        return byNode;
    }

    private Task<P> taskOf(String node, int[] partitions, List<Map<String, Work<P>>> assignments) {
        long[] after = new long[partitions.length];
        Arrays.setAll(after, index -> base[partitions[index]]);
        List<Work<P>> work = new ArrayList<>(assignments.size());
        Work<P> none = Work.none();
        assignments.forEach(byNode -> work.add(byNode.getOrDefault(node, none)));
        return new Task<>(partitions, after, work);
    }

    /** Takes a node's response. Returns false, and ignores it, if the node has been {@linkplain #abandon abandoned}. */
    public boolean take(Round<P> round, String node, Response response) {
        if (!round.awaited.remove(node)) {
            return false;
        }
        Task<P> task = Objects.requireNonNull(round.tasks.get(node));
        declineIfLater(response.schemaVersion());
        for (int index = 0; index < task.partitions().length; index++) {
            if (response.proved()[index] != ProvedPositions.UNPROVED) {
                positions[task.partitions()[index]] = response.proved()[index];
                unproved.clear(task.partitions()[index]);
            }
        }
        for (int index = 0; index < round.reads.size(); index++) {
            Read<P> read = round.reads.get(index);
            Work<P> work = task.work().get(index);
            switch (response.results().get(index)) {
                case Rows(List<ColumnBatch> batches, PositionRanges missing) -> {
                    read.rows.addAll(batches);
                    // Ranges that were proved and read in one call are never listed, which saves a pass over them for
                    // each read.
                    if (work.hot().isEmpty()) {
                        read.hot.expect(missing);
                        read.hotAttempts = missing.isEmpty() ? read.hotAttempts : 1;
                    } else {
                        read.hot.cover(work.hot().minus(missing));
                    }
                }
                case Skipped why -> {
                    read.hot.expect(task.rangesUpTo(response.proved()));
                    giveBack(read, work);
                    read.isDeferred = true;
                    read.isDeclined |= why == Skipped.DECLINED || round.fetches;
                }
            }
        }
        return true;
    }

    /** Stops waiting for a node, and leaves its task to the next round. Returns false if it was not awaited. */
    public boolean abandon(Round<P> round, String node) {
        boolean wasAwaited = round.awaited.remove(node);
        List<Work<P>> work = Objects.requireNonNull(round.tasks.get(node)).work();
        for (int index = 0; wasAwaited && index < work.size(); index++) {
            giveBack(round.reads.get(index), work.get(index));
        }
        return wasAwaited;
    }

    private void giveBack(Read<P> read, Work<P> work) {
        read.splits =
                Stream.concat(read.splits.stream(), work.splits().stream()).toList();
    }

    /** The reads were planned for one schema, and a position that comes with a later one may have rows of that. */
    private void declineIfLater(int schemaVersion) {
        if (schemaVersion > open.schemaVersion()) {
            reads.forEach(read -> read.isDeclined = true);
        }
    }
}
