package io.tidewater.derived.build;

import io.tidewater.core.PositionRanges;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.store.Manifest;
import io.tidewater.spi.cluster.Assignment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** What this node knows of one stage: the newest manifest, its own chain after that, and its progress. Any thread may call. */
public final class DerivationState {
    private Manifest manifest;
    private boolean loaded;
    private boolean closed;
    private final Chain chain;
    private final Executor closer;

    /** The furthest that the chain has ever reached. Reads stay exact while a chain that was cut back is made again. */
    private final long[] reached;

    private final LedPartitions leadership;

    /**
     * @param reachedBefore the progress of the stage that this one rebuilds, or zeros
     * @param closer closes pieces, which takes the disk, for callers that must not wait
     * @param handoverNanos see {@link LedPartitions}
     */
    DerivationState(long[] reachedBefore, Executor closer, long handoverNanos) {
        this.closer = closer;
        this.manifest = Manifest.empty(reachedBefore.length);
        this.chain = new Chain(manifest.boundary());
        this.reached = reachedBefore.clone();
        this.leadership = new LedPartitions(reachedBefore.length, handoverNanos);
    }

    public synchronized Manifest manifest() {
        return manifest;
    }

    /** Whether a manifest has been heard, even an empty one. Before that, work would only repeat what is saved. */
    public synchronized boolean isLoaded() {
        return loaded;
    }

    synchronized long[] ends() {
        return chain.ends();
    }

    public synchronized long[] reached() {
        return reached.clone();
    }

    /** The pieces may be closed at any moment: to read them, see {@link #retain}. */
    synchronized List<Chain.Link> links() {
        return chain.links();
    }

    synchronized long unsavedBytes() {
        return chain.links().stream()
                .mapToLong(link -> link.piece().sizeBytes())
                .sum();
    }

    /** Returns whether the manifest was news. */
    boolean learn(Manifest heard) {
        List<Piece> dropped;
        synchronized (this) {
            if (loaded && heard.version() <= manifest.version()) {
                return false;
            }
            loaded = true;
            manifest = heard;
            dropped = chain.rebase(heard.boundary());
            raiseReached();
        }
        release(dropped);
        return true;
    }

    /**
     * Lets go of unsaved pieces with rows of partitions that other nodes may have led meanwhile.
     *
     * @return whether this node has gained a partition
     */
    synchronized boolean follow(List<Assignment> assignments, long incarnation, String nodeId, long nowNanos) {
        LedPartitions.Change change = leadership.follow(assignments, incarnation, nodeId, nowNanos);
        if (!change.broken().isEmpty()) {
            release(chain.keepOnly(partition -> !change.broken().get(partition)));
        }
        return change.hasGained();
    }

    /** Lets go of damaged pieces, and of those that a handover did not save in time. Returns whether rows must be read again. */
    synchronized boolean dropStale(long nowNanos) {
        boolean ended = leadership.endHandoverIfDue(nowNanos);
        if (!ended && chain.links().stream().noneMatch(link -> link.piece().isDamaged())) {
            return false;
        }
        List<Piece> dropped = chain.keepOnly(partition -> !ended || leads(partition));
        release(dropped);
        return !dropped.isEmpty();
    }

    synchronized boolean isHandingOver() {
        return leadership.isHandingOver();
    }

    /** @param urgent the start of {@code all} up to the last piece with a partition that this node has given up */
    record Savable(List<Chain.Link> all, List<Chain.Link> urgent) {}

    /** The start of the chain, up to the first piece with a partition whose old leader may still be saving it. */
    synchronized Savable savable() {
        if (!leadership.isHandingOver()) {
            return new Savable(chain.links(), List.of());
        }
        List<Chain.Link> all = chain.links().stream()
                .takeWhile(link -> !leadership.hasTakenOverSome(link.piece().ranges()))
                .toList();
        int end = all.size();
        while (end > 0 && !leadership.hasGivenUpSome(all.get(end - 1).piece().ranges())) {
            end--;
        }
        return new Savable(all, all.subList(0, end));
    }

    synchronized boolean leads(int partition) {
        return leadership.leads(partition);
    }

    /** Takes over the caller's reference. A piece that no longer fits is dropped, and its rows are read again. */
    void append(Piece piece, long nowNanos) {
        synchronized (this) {
            IntPredicate foreign = partition -> !leads(partition);
            if (!closed && piece.ranges().onlyPartitions(foreign).isEmpty() && chain.append(piece, nowNanos)) {
                raiseReached();
                return;
            }
        }
        piece.close();
    }

    /** Takes over the caller's reference to the merged piece. */
    void replace(List<Chain.Link> run, Piece merged) {
        List<Piece> dropped;
        synchronized (this) {
            dropped = chain.replace(run, merged);
        }
        release(dropped);
    }

    /** The links' pieces for the caller to close, or null if some have left the chain. */
    synchronized @Nullable List<Piece> retain(List<Chain.Link> run) {
        if (!chain.links().containsAll(run)) {
            return null;
        }
        return run.stream().map(link -> link.piece().retain()).toList();
    }

    /** The unsaved pieces, for the caller to close, with the manifest that they follow on from. */
    public record Snapshot(Manifest manifest, List<Piece> unsaved, PositionRanges unsavedRanges) {}

    public synchronized Snapshot snapshot(boolean withUnsaved) {
        if (!withUnsaved) {
            return new Snapshot(manifest, List.of(), PositionRanges.EMPTY);
        }
        List<Piece> pieces = new ArrayList<>();
        chain.links().forEach(link -> pieces.add(link.piece().retain()));
        return new Snapshot(manifest, pieces, PositionRanges.between(manifest.boundary(), chain.ends()));
    }

    /** What remains to be done in the chosen partitions, up to these positions. */
    synchronized PositionRanges backlog(long[] replicated, IntPredicate partitions) {
        return PositionRanges.between(chain.ends(), replicated)
                .onlyPartitions(partition -> leads(partition) && partitions.test(partition));
    }

    private void release(List<Piece> dropped) {
        if (!dropped.isEmpty()) {
            closer.execute(() -> dropped.forEach(Piece::close));
        }
    }

    private void raiseReached() {
        long[] ends = chain.ends();
        for (int partition = 0; partition < ends.length; partition++) {
            reached[partition] = Math.max(reached[partition], ends[partition]);
        }
    }

    void close() {
        List<Piece> dropped;
        synchronized (this) {
            closed = true;
            dropped = chain.keepOnly(_ -> false);
        }
        release(dropped);
    }
}
