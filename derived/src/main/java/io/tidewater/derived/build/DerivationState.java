package io.tidewater.derived.build;

import io.tidewater.core.Deadline;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.store.Manifest;
import io.tidewater.spi.cluster.Assignment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What this node knows of one stage: the newest manifest, its own chain and other nodes' handoffs beyond that, and its progress.
 * A <i>gap</i> is a range of a partition that it leads which the live builder has passed and none of those covers. Any thread
 * may call.
 */
public final class DerivationState {
    private final String self;
    private final UnsavedChain chain = new UnsavedChain();
    private final Executor closer;
    private final LedPartitions led;

    /** The furthest that all rows have ever been covered. Reads stay exact while lost pieces are made again. */
    private final long[] reached;

    private final BatchAlignedWatermark whole;

    /** By partition, the last epoch that is known to have all the chain's rows. See {@link SurvivalChecker}. */
    private final int[] provenEpochs;

    private Manifest manifest;
    private boolean loaded;
    private boolean closed;
    private long incarnation;
    private List<Handoff> taken = List.of();

    /** By partition, the live builder's last mark, or -1. */
    private long[] passed;

    // These follow from the rest.
    private PositionRanges awaited = PositionRanges.EMPTY;
    private PositionRanges vacant = PositionRanges.EMPTY;
    private PositionRanges gaps = PositionRanges.EMPTY;
    private List<Handoff> handoffs = List.of();

    /**
     * @param reachedBefore the watermark of the stage that this one rebuilds, or zeros
     * @param closer closes pieces, which takes the disk, for callers that must not wait
     */
    DerivationState(String self, long[] reachedBefore, Executor closer) {
        this.self = self;
        this.closer = closer;
        this.manifest = Manifest.empty(reachedBefore.length);
        this.reached = reachedBefore.clone();
        this.whole = new BatchAlignedWatermark(reachedBefore);
        this.led = new LedPartitions(reachedBefore.length, self);
        this.passed = everywhere(-1);
        this.provenEpochs = new int[reachedBefore.length];
    }

    public synchronized Manifest manifest() {
        return manifest;
    }

    /** Whether a manifest has been heard, even an empty one. Before that, work would only repeat what is saved. */
    public synchronized boolean isLoaded() {
        return loaded;
    }

    /** It may lie inside a batch, so it is not for clients. */
    synchronized long[] reached() {
        return reached.clone();
    }

    /** See {@link BatchAlignedWatermark}. */
    synchronized long[] watermark() {
        return whole.positions();
    }

    /** For the stage that rebuilds this one. This one may take further steps until it is closed, but reports none. */
    public synchronized long[] handOverWatermark() {
        whole.freeze();
        return whole.positions();
    }

    /** Takes replicated positions, and returns whether the watermark has risen. */
    synchronized boolean noteBatchEnds(long[] replicated) {
        whole.noteEnds(replicated);
        return advanceWatermark();
    }

    /** The pieces may be closed at any moment: to read them, see {@link #retain}. */
    synchronized List<UnsavedChain.Link> links() {
        return chain.links();
    }

    synchronized long era() {
        return led.era();
    }

    /** Returns whether the manifest was newer than the known one. */
    synchronized boolean learn(Manifest heard) {
        if (loaded && heard.version() <= manifest.version()) {
            return false;
        }
        loaded = true;
        manifest = heard;
        awaited = heard.awaited();
        led.onSaved(heard.boundary());
        changed(chain.rebase(heard.boundary()));
        return true;
    }

    /** A restore loses replicated rows, so no unsaved piece outlives one. Returns whether former leaders must be asked. */
    synchronized boolean follow(List<Assignment> assignments, long newIncarnation) {
        boolean isRestored = newIncarnation != incarnation;
        if (isRestored) {
            incarnation = newIncarnation;
            led.forget();
            taken = List.of();
            passed = everywhere(-1);
        }
        led.follow(assignments);
        changed(chain.drop(_ -> isRestored));
        return !led.unasked().isEmpty();
    }

    /** Answers {@link Handoff#ASK}. */
    public synchronized List<Handoff> giveHandoff(Map<Integer, Integer> epochs, String asker) {
        boolean isNews = false;
        for (Map.Entry<Integer, Integer> known : epochs.entrySet()) {
            if (known.getValue() > led.epoch(known.getKey())) {
                led.follow(known.getKey(), known.getValue(), asker);
                isNews = true;
            }
        }
        // Most questions are repeated ones, and this runs on a thread of the network's.
        if (isNews) {
            changed(List.of());
        }
        return Handoff.narrow(handoffs, ranges -> ranges.onlyPartitions(epochs::containsKey));
    }

    /**
     * By node, what to ask: possible former leaders of the partitions just gained, and holders whether their handoffs still
     * stand.
     */
    synchronized Map<String, Map<Integer, Integer>> inquiries() {
        Map<String, Map<Integer, Integer>> byNode = new HashMap<>();
        ObjIntConsumer<String> ask = (node, partition) ->
                byNode.computeIfAbsent(node, _ -> new HashMap<>()).put(partition, led.epoch(partition));
        led.unasked().forEach((partition, nodes) -> nodes.forEach(node -> ask.accept(node, partition)));
        for (Handoff handoff : taken) {
            IntStream.range(0, handoff.ranges().size())
                    .forEach(range ->
                            ask.accept(handoff.holder(), handoff.ranges().partition(range)));
        }
        return byNode;
    }

    /** Whether a former leader has the pieces of some of these rows. */
    public synchronized boolean isHandedOff(PositionRanges ranges) {
        return taken.stream()
                .anyMatch(handoff -> !handoff.ranges().intersect(ranges).isEmpty());
    }

    synchronized List<Handoff> taken() {
        return taken;
    }

    /**
     * Replaces all the handoffs that it has taken. What is left of the partitions that were asked about may now be
     * filled, unless one of their former leaders is still awaited.
     */
    synchronized void takeHandoffs(List<Handoff> heard, Collection<Map<Integer, Integer>> asked, Set<String> awaited) {
        asked.forEach(epochs -> epochs.forEach((partition, epoch) -> {
            if (Collections.disjoint(led.formerLeadersOf(partition), awaited)) {
                led.asked(partition, epoch);
            }
        }));
        taken = heard.stream().filter(handoff -> !handoff.holder().equals(self)).toList();
        changed(List.of());
    }

    /** By leader, the chain's ranges that its epoch may have lost. */
    synchronized Map<String, PositionRanges> doubts() {
        PositionRanges doubted = chain.held().onlyPartitions(this::isInDoubt);
        return IntStream.range(0, doubted.size())
                .mapToObj(range -> led.leader(doubted.partition(range)))
                .distinct()
                .collect(Collectors.toMap(
                        leader -> leader,
                        leader -> doubted.onlyPartitions(
                                partition -> led.leader(partition).equals(leader))));
    }

    private boolean isInDoubt(int partition) {
        return provenEpochs[partition] < led.epoch(partition);
    }

    /** Takes a {@link SurvivalChecker.Answer}, and returns whether it changed anything. */
    synchronized boolean prove(PositionRanges ranges, int[] epochs) {
        PositionRanges unasked = chain.held().minus(ranges);
        boolean isNews = false;
        for (int range = 0; range < ranges.size(); range++) {
            int partition = ranges.partition(range);
            PositionRanges before =
                    PositionRanges.of(partition, Position.NONE, Position.of(Math.max(0, epochs[range]), 0));
            if (epochs[range] > provenEpochs[partition] && !UnsavedChain.overlap(before, unasked)) {
                provenEpochs[partition] = epochs[range];
                isNews = true;
            }
        }
        notifyAll();
        return isNews;
    }

    /** Whether the chain's rows in these ranges' partitions are known to be among those up to the positions. */
    synchronized boolean isProven(PositionRanges ranges, long[] positions) {
        for (int range = 0; range < ranges.size(); range++) {
            if (provenEpochs[ranges.partition(range)] < Position.epoch(positions[ranges.partition(range)])) {
                return false;
            }
        }
        return true;
    }

    /** Returns when no leader has yet to prove these ranges' partitions, or at the deadline. */
    synchronized void awaitProof(PositionRanges ranges, Deadline deadline) throws InterruptedException {
        while (!closed
                && !deadline.hasPassed()
                && !ranges.onlyPartitions(this::isInDoubt).isEmpty()) {
            TimeUnit.NANOSECONDS.timedWait(this, deadline.nanos() - System.nanoTime());
        }
    }

    /** The rows since the last mark that nothing covers. A partition's earlier rows, and those of other epochs, are a gap. */
    synchronized PositionRanges slice(long[] mark) {
        PositionRanges.Builder slice = new PositionRanges.Builder();
        for (int partition = 0; partition < Math.min(mark.length, passed.length); partition++) {
            if (led.leads(partition) && Position.epoch(passed[partition]) == Position.epoch(mark[partition])) {
                slice.add(partition, passed[partition], mark[partition]);
            }
        }
        return slice.build().intersect(vacant);
    }

    /** Whether the last mark was of the same epochs. Otherwise some rows up to this one are a gap, and in no slice. */
    synchronized boolean hasPassedEpochsOf(long[] mark) {
        return mark.length == passed.length
                && IntStream.range(0, mark.length)
                        .allMatch(at -> Position.epoch(mark[at]) == Position.epoch(passed[at]));
    }

    /** Returns whether there are gaps. */
    synchronized boolean pass(long[] mark) {
        passed = mark.length == reached.length ? mark : everywhere(-1);
        findGaps();
        return !gaps.isEmpty();
    }

    synchronized PositionRanges gaps() {
        return gaps;
    }

    /** All but those that a former leader may turn out to hold, or that may follow rows that are lost. */
    synchronized PositionRanges certainGaps() {
        return gaps.onlyPartitions(partition -> !led.unasked().containsKey(partition) && !isInDoubt(partition));
    }

    /** The first of those in each partition. */
    synchronized PositionRanges gapsToFill() {
        return firstOfEach(certainGaps());
    }

    static PositionRanges firstOfEach(PositionRanges all) {
        PositionRanges.Builder first = new PositionRanges.Builder();
        for (int range = 0; range < all.size(); range++) {
            if (range == 0 || all.partition(range - 1) != all.partition(range)) {
                first.add(all.partition(range), all.after(range), all.through(range));
            }
        }
        return first.build();
    }

    /** Divides gaps into the {@linkplain GapGroup parts} that one piece may fill, oldest first. */
    synchronized List<PositionRanges> byGroup(PositionRanges some) {
        return groups(some).values().stream().map(PositionRanges.Builder::build).toList();
    }

    private SortedMap<GapGroup, PositionRanges.Builder> groups(PositionRanges some) {
        long[] freeUntil = everywhere(Long.MAX_VALUE);
        Stream.concat(
                        taken.stream().map(Handoff::ranges),
                        chain.links().stream()
                                .filter(link ->
                                        !GapGroup.FIRST.equals(link.series().gaps()))
                                .map(link -> link.piece().ranges()))
                .forEach(ranges -> {
                    for (int at = 0; at < ranges.size(); at++) {
                        freeUntil[ranges.partition(at)] = Math.min(freeUntil[ranges.partition(at)], ranges.after(at));
                    }
                });
        SortedMap<GapGroup, PositionRanges.Builder> groups = new TreeMap<>();
        int gap = 0;
        for (int at = 0; at < some.size(); at++) {
            int partition = some.partition(at);
            while (gap < gaps.size()
                    && (gaps.partition(gap) < partition
                            || (gaps.partition(gap) == partition && gaps.through(gap) <= some.after(at)))) {
                gap++;
            }
            // A step may take only a part of its gap.
            long end = gap < gaps.size() && gaps.partition(gap) == partition
                    ? Math.max(gaps.through(gap), some.through(at))
                    : some.through(at);
            GapGroup group = some.after(at) <= freeUntil[partition] ? GapGroup.FIRST : led.groupOf(partition, end);
            groups.computeIfAbsent(group, _ -> new PositionRanges.Builder())
                    .add(partition, some.after(at), some.through(at));
        }
        return groups;
    }

    /** Returns once it is known which of these rows from before a move are gaps, or at the deadline. */
    synchronized void awaitFirstMark(PositionRanges ranges, Deadline deadline) throws InterruptedException {
        while (loaded && !closed && !deadline.hasPassed() && lacksFirstMark(ranges)) {
            TimeUnit.NANOSECONDS.timedWait(this, deadline.nanos() - System.nanoTime());
        }
    }

    private boolean lacksFirstMark(PositionRanges ranges) {
        for (int range = 0; range < ranges.size() && ranges.partition(range) < passed.length; range++) {
            int partition = ranges.partition(range);
            int epoch = Position.epoch(ranges.through(range));
            boolean isUnmarked = passed[partition] < 0 || Position.epoch(passed[partition]) < epoch;
            if (isUnmarked
                    && (led.leads(partition) || led.epoch(partition) < epoch)
                    && UnsavedChain.overlap(
                            vacant, PositionRanges.of(partition, ranges.after(range), ranges.through(range)))) {
                return true;
            }
        }
        return false;
    }

    /** Returns true when these ranges have no gap that is worth waiting for, or false at the deadline. */
    synchronized boolean awaitFilled(PositionRanges ranges, IntPredicate isWorthWaiting, Deadline deadline)
            throws InterruptedException {
        while (!closed && UnsavedChain.overlap(gaps.onlyPartitions(isWorthWaiting), ranges)) {
            if (deadline.hasPassed()) {
                return false;
            }
            TimeUnit.NANOSECONDS.timedWait(this, deadline.nanos() - System.nanoTime());
        }
        return true;
    }

    /** Takes over the caller's reference. A piece that no longer fits is dropped, and its rows are read again. */
    void append(Piece piece, boolean fillsGaps, long nowNanos) {
        synchronized (this) {
            if (!closed
                    && foreign(piece.ranges()).isEmpty()
                    && chain.append(
                            piece,
                            new UnsavedChain.Series(
                                    led.era(),
                                    fillsGaps ? groups(piece.ranges()).lastKey() : null),
                            nowNanos)) {
                changed(List.of());
                return;
            }
        }
        piece.close();
    }

    /** Takes over the caller's reference to the merged piece. */
    synchronized void replace(List<UnsavedChain.Link> run, Piece merged) {
        release(chain.replace(run, merged));
    }

    /** Leaves gaps in the place of some pieces, and returns whether there were any. */
    synchronized boolean drop(Predicate<Piece> unwanted) {
        List<Piece> dropped = chain.drop(unwanted);
        if (!dropped.isEmpty()) {
            changed(dropped);
        }
        return !dropped.isEmpty();
    }

    /** The links' pieces for the caller to close, or null if some have left the chain. */
    synchronized @Nullable List<Piece> retain(List<UnsavedChain.Link> run) {
        if (!chain.links().containsAll(run)) {
            return null;
        }
        return run.stream().map(link -> link.piece().retain()).toList();
    }

    /**
     * The unsaved pieces, for the caller to close, with the manifest that they lie beyond.
     *
     * @param handoffs those that this node has given or taken
     */
    public record Snapshot(
            Manifest manifest, List<Piece> unsaved, PositionRanges unsavedRanges, List<Handoff> handoffs) {}

    /** @param cut the positions of the partitions that the tail has */
    public synchronized Snapshot snapshot(PositionRanges tail, long[] cut) {
        if (tail.isEmpty()) {
            return new Snapshot(manifest, List.of(), PositionRanges.EMPTY, handoffs);
        }
        boolean isAllProven = isProven(tail, cut);
        List<UnsavedChain.Link> links = chain.links().stream()
                .filter(link -> isAllProven || isProven(link.piece().ranges(), cut))
                .toList();
        List<Piece> pieces = links.stream().map(link -> link.piece().retain()).toList();
        return new Snapshot(manifest, pieces, isAllProven ? chain.held() : UnsavedChain.rangesOf(links), handoffs);
    }

    synchronized void close() {
        closed = true;
        changed(chain.drop(_ -> true));
    }

    private void changed(List<Piece> dropped) {
        release(dropped);
        BitSet older = new BitSet();
        PositionRanges held = chain.held();
        for (int range = 0; range < held.size(); range++) {
            if (Position.epoch(held.through(range)) < led.epoch(held.partition(range))) {
                older.set(held.partition(range));
            }
        }
        for (int partition = older.nextClearBit(0);
                partition < reached.length;
                partition = older.nextClearBit(partition + 1)) {
            provenEpochs[partition] = Math.max(provenEpochs[partition], led.epoch(partition));
        }
        PositionRanges open = PositionRanges.between(manifest.boundary(), everywhere(Long.MAX_VALUE))
                .minus(chain.held());
        taken = Handoff.narrow(taken, open::intersect);
        vacant = taken.stream().map(Handoff::ranges).reduce(open, PositionRanges::minus);
        for (int range = 0; range < vacant.size(); range++) {
            int partition = vacant.partition(range);
            if (range == 0 || vacant.partition(range - 1) != partition) {
                reached[partition] = Math.max(reached[partition], vacant.after(range));
            }
        }
        advanceWatermark();
        PositionRanges given = foreign(chain.held());
        handoffs = given.isEmpty()
                ? taken
                : Stream.concat(Stream.of(new Handoff(self, given)), taken.stream())
                        .toList();
        findGaps();
    }

    /** The watermark does not pass a layer that has yet to be made. */
    private boolean advanceWatermark() {
        long[] made = awaited.isEmpty() ? reached : reached.clone();
        for (int range = 0; range < awaited.size() && awaited.partition(range) < made.length; range++) {
            made[awaited.partition(range)] = Math.min(made[awaited.partition(range)], awaited.after(range));
        }
        return whole.advanceTo(made);
    }

    private void findGaps() {
        PositionRanges.Builder found = new PositionRanges.Builder();
        for (int range = 0; range < vacant.size(); range++) {
            int partition = vacant.partition(range);
            if (led.leads(partition)) {
                found.add(partition, vacant.after(range), Math.min(vacant.through(range), passed[partition]));
            }
        }
        gaps = found.build();
        notifyAll();
    }

    private PositionRanges foreign(PositionRanges ranges) {
        return ranges.onlyPartitions(partition -> !led.leads(partition));
    }

    private long[] everywhere(long position) {
        long[] positions = new long[reached.length];
        Arrays.fill(positions, position);
        return positions;
    }

    private void release(List<Piece> dropped) {
        if (!dropped.isEmpty()) {
            closer.execute(() -> dropped.forEach(Piece::close));
        }
    }
}
