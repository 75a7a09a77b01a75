package io.tidewater.reads.mirror;

import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.reads.mirror.PullProtocol.Answer;
import io.tidewater.reads.mirror.PullProtocol.Part;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's passes over its log for one subject. Each makes the entries of all shards, and is kept for whoever asks for the same rows: a
 * second hub, a mirror that has fallen behind its hub, or a call that is made again. Every answer ends where a pass does, so the asker's next
 * one fits. One that does not fit costs a pass up to where the kept ones begin. So the log is read about once, however many ask.
 *
 * <p>It does no I/O and reads no clock, and one thread owns it.
 */
final class SharedPasses {
    /** An answer with this much is cut short. */
    static final long MAX_ANSWER_BYTES = 4 << 20;

    /** Passes are kept for this long after rows were last asked for twice. With a single asker, none is. */
    private static final long SHARING_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** An asker that these have not brought to a kept pass gets the rest in one. */
    private static final int MAX_STOPS = 3;

    // What a pass takes beside its entries: by itself, and for each partition or shard.
    private static final int PASS_BYTES = 128;
    private static final int ITEM_BYTES = 24;

    /** For each shard, the entries of some ranges from a time on. */
    record Pass(PositionRanges ranges, long since, List<byte[]> byShard) {}

    interface Log {
        /** Passes over the ranges, or over a start of each if they are too much. It throws if rows have left the hot tier. */
        Pass read(PositionRanges wanted, long since);
    }

    /** What one call may still cost, and where its parts stand. Those that it cannot afford get only what is kept, and are asked for again. */
    static final class Call {
        private final List<Part> parts;
        private final Deque<Integer> nearestFirst;
        private long readBytes = 2 * MAX_ANSWER_BYTES;
        private long replyBytes = 2 * MAX_ANSWER_BYTES;

        /** Passes that were cut short. */
        private int backlogs;

        Call(List<Part> parts) {
            this.parts = parts;
            double[] starts = parts.stream()
                    .mapToDouble(part -> part.pull().encodedSubject().subject.shardCount() == 1
                            ? Double.MAX_VALUE
                            : Arrays.stream(part.span().after()).average().orElse(0))
                    .toArray();
            nearestFirst = IntStream.range(0, parts.size())
                    .boxed()
                    .sorted(Comparator.comparingDouble(index -> -starts[index]))
                    .collect(Collectors.toCollection(ArrayDeque::new));
        }

        /**
         * The index of the part to answer next, or -1. Shared parts go first, and then those that are least behind. Once one proves to be
         * far behind, the last goes first and picks the others up on its way, so that a backlog is read once for all.
         */
        int next() {
            if (nearestFirst.isEmpty()) {
                return -1;
            }
            boolean isShared = parts.get(nearestFirst.getFirst())
                            .pull()
                            .encodedSubject()
                            .subject
                            .shardCount()
                    == 1;
            return backlogs == 0 || isShared ? nearestFirst.removeFirst() : nearestFirst.removeLast();
        }

        private boolean mayRead() {
            return readBytes > 0 && backlogs < 2;
        }
    }

    private final PullBuffer.Budget budget;
    private final Queue<Pass> kept = new ArrayDeque<>();
    private final EarliestTime earliest;

    /** By partition, how far any pass has gone. */
    private final long[] ends;

    private long askedNanos;
    private long sharingUntilNanos;

    SharedPasses(int partitionCount, PullBuffer.Budget budget, long nowNanos) {
        this.budget = budget;
        ends = new long[partitionCount];
        earliest = new EarliestTime(nowNanos);
        askedNanos = nowNanos;
        sharingUntilNanos = nowNanos;
    }

    /** The parts with equal keys share their passes. */
    static HubFeed.Key keyOf(Part part) {
        HubFeed.Key key = HubFeed.Key.of(part.pull());
        return part.shardCount() == 1 ? key : new HubFeed.Key(key.whole(), part.shardCount(), key.incarnation());
    }

    boolean isIdle(long nowNanos) {
        return nowNanos - askedNanos > SHARING_NANOS;
    }

    /** The caller has made sure that the part's positions have survived. */
    Answer answer(Part part, PullLimit limit, Call call, Log log, long nowNanos) {
        askedNanos = nowNanos;
        earliest.note(part.pull().since(), nowNanos);
        Walk walk = new Walk(part, limit.through(), call);
        if (walk.wantsReadRows()) {
            sharingUntilNanos = nowNanos + SHARING_NANOS;
        }
        for (int stops = 0; !walk.isDone() && walk.hasRoom(); stops++) {
            long[] stop = stops < MAX_STOPS && isSharing(nowNanos) ? walk.takeKept() : walk.through;
            if (walk.isDone() || !walk.hasRoom() || !call.mayRead()) {
                break;
            }
            PositionRanges wanted = walk.upTo(stop);
            Pass pass = log.read(wanted, earliest.get());
            walk.take(pass);
            call.readBytes -= keep(pass, nowNanos);
            if (!pass.ranges().equals(wanted)) {
                call.backlogs++;
                break;
            }
        }
        return walk.answer(limit.proved());
    }

    private boolean isSharing(long nowNanos) {
        return sharingUntilNanos - nowNanos > 0;
    }

    /** Gives its size. */
    private long keep(Pass pass, long nowNanos) {
        PositionRanges ranges = pass.ranges();
        for (int range = 0; range < ranges.size(); range++) {
            ends[ranges.partition(range)] = Math.max(ends[ranges.partition(range)], ranges.through(range));
        }
        long bytes = PASS_BYTES + (long) ITEM_BYTES * ranges.size();
        for (byte[] entries : pass.byShard()) {
            bytes += ITEM_BYTES + entries.length;
        }
        if (isSharing(nowNanos)) {
            kept.add(pass);
            budget.add(kept, bytes, nowNanos);
        }
        return bytes;
    }

    /** One part's way from its positions to the proved ones. */
    private final class Walk {
        private final Part part;
        private final int[] partitions;
        private final int firstShard;
        private final Call call;
        private final List<Pass> taken = new ArrayList<>(1);

        // By partition. One that is not asked for is beyond every pass.
        private final long[] at = new long[ends.length];
        private final long[] through = new long[ends.length];

        private long sizeBytes;

        Walk(Part part, long[] limits, Call call) {
            this.part = part;
            this.call = call;
            partitions = part.span().partitions();
            firstShard = part.pull().encodedSubject().subject.shard();
            Arrays.fill(at, Long.MAX_VALUE);
            for (int index = 0; index < partitions.length; index++) {
                at[partitions[index]] = part.span().after()[index];
                through[partitions[index]] = limits[index];
            }
        }

        boolean isDone() {
            for (int partition : partitions) {
                if (at[partition] < through[partition]) {
                    return false;
                }
            }
            return true;
        }

        boolean hasRoom() {
            return sizeBytes < MAX_ANSWER_BYTES && call.replyBytes > 0;
        }

        PositionRanges upTo(long[] stop) {
            PositionRanges.Builder ranges = new PositionRanges.Builder();
            for (int partition : partitions) {
                ranges.add(partition, at[partition], stop[partition]);
            }
            return ranges.build();
        }

        boolean wantsReadRows() {
            for (int partition : partitions) {
                if (at[partition] < ends[partition] && isSound(partition, ends[partition])) {
                    return true;
                }
            }
            return false;
        }

        /** Where the rows end that some pass has read. */
        long[] readEnds() {
            long[] stop = new long[ends.length];
            for (int partition : partitions) {
                stop[partition] = isSound(partition, ends[partition]) ? ends[partition] : Position.NONE;
            }
            return stop;
        }

        /** Takes the kept passes that fit, and gives the positions up to which the log is to be read next. */
        long[] takeKept() {
            List<Pass> ahead = new ArrayList<>();
            for (Pass pass : kept) {
                if (isAhead(pass)) {
                    ahead.add(pass);
                }
            }
            // They are in order, but for those that were made for an asker that was behind.
            for (int count = -1; count < taken.size(); ) {
                count = taken.size();
                ahead.removeIf(pass -> hasRoom() && take(pass));
            }
            long[] stop = readEnds();
            for (Pass pass : ahead) {
                PositionRanges ranges = pass.ranges();
                for (int range = 0, size = isAhead(pass) ? ranges.size() : 0; range < size; range++) {
                    stop[ranges.partition(range)] = Math.min(stop[ranges.partition(range)], ranges.after(range));
                }
            }
            long[] meeting = call.backlogs == 0 ? null : nextMeeting();
            if (meeting != null) {
                Arrays.setAll(meeting, partition -> Math.min(meeting[partition], stop[partition]));
                if (!upTo(meeting).isEmpty()) {
                    return meeting;
                }
            }
            return upTo(stop).isEmpty() ? through : stop;
        }

        /** By partition, where the next of the call's unanswered parts waits that is ahead of this one. */
        private long @Nullable [] nextMeeting() {
            for (int index : call.nearestFirst.reversed()) {
                Part other = call.parts.get(index);
                if (Arrays.equals(other.span().partitions(), partitions)
                        && keyOf(other).equals(keyOf(part))) {
                    long[] meeting = new long[ends.length];
                    for (int place = 0; place < partitions.length; place++) {
                        long position = other.span().after()[place];
                        meeting[partitions[place]] = isSound(partitions[place], position) ? position : Position.NONE;
                    }
                    if (!upTo(meeting).isEmpty()) {
                        return meeting;
                    }
                }
            }
            return null;
        }

        /** False if the pass does not begin at just its positions. */
        boolean take(Pass pass) {
            if (!pass.ranges().advance(at)) {
                return false;
            }
            taken.add(pass);
            for (int shard = firstShard; shard < firstShard + part.shardCount(); shard++) {
                sizeBytes += pass.byShard().get(shard).length;
                call.replyBytes -= pass.byShard().get(shard).length;
            }
            return true;
        }

        Answer answer(BitSet proved) {
            long[] reached = new long[partitions.length];
            Arrays.setAll(reached, index -> at[partitions[index]]);
            boolean isWhole = isDone();
            return new Answer(
                    reached,
                    isWhole ? proved : new BitSet(),
                    !isWhole,
                    IntStream.range(firstShard, firstShard + part.shardCount())
                            .mapToObj(this::entriesOf)
                            .toList());
        }

        private boolean isAhead(Pass pass) {
            PositionRanges ranges = pass.ranges();
            for (int range = 0; range < ranges.size(); range++) {
                int partition = ranges.partition(range);
                if (ranges.after(range) < at[partition] || !isSound(partition, ranges.through(range))) {
                    return false;
                }
            }
            return pass.since() <= part.pull().since();
        }

        /** An operator's recovery can lose rows of an earlier epoch, so only what was read in this one is given again. */
        private boolean isSound(int partition, long position) {
            return position <= through[partition] && Position.epoch(position) == Position.epoch(through[partition]);
        }

        private byte[] entriesOf(int shard) {
            if (taken.size() == 1) {
                return taken.getFirst().byShard().get(shard);
            }
            byte[] all = new byte
                    [taken.stream()
                            .mapToInt(pass -> pass.byShard().get(shard).length)
                            .sum()];
            int filled = 0;
            for (Pass pass : taken) {
                byte[] entries = pass.byShard().get(shard);
                System.arraycopy(entries, 0, all, filled, entries.length);
                filled += entries.length;
            }
            return all;
        }
    }
}
