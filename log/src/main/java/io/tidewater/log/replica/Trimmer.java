package io.tidewater.log.replica;

import io.tidewater.log.wal.Wal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Frees the oldest segments of the shared log, once more than a window of it is no longer needed. First each replica that
 * a restart would rebuild from such a segment writes a snapshot, and producer pages and stragglers' records are moved.
 */
public final class Trimmer {
    /** A replica is moved in one go, so this bounds how long the log's thread is held up. A larger one is moved in steps. */
    private static final long MAX_MOVED_BYTES = 256L << 20;

    /** Writing more than this in one step would show in acknowledgments. */
    private static final long STEP_BYTES = 512L << 10;

    /** About 100 MB a second. */
    private static final long MOVE_STEP_BYTES = 2L << 20;

    /** Minutes of a node's log in a large cluster. A busy node's whole need would be several times its log, and the pages cached for it. */
    private static final int MAX_WANTED_ALLOWANCES = 3;

    /**
     * A node that cannot keep all the wanted rows keeps none for so long, since a view would have to read files anyway. A disk
     * with a write cache is much faster under a short ring of files. See journal/burst-tails.md.
     */
    private static final int ALLOWANCES_BETWEEN_TRIES = 64;

    private final Wal wal;
    private final LogBacklog backlog;
    private final long maxMovedBytes;
    private long budgetBytes;
    private long windowBytes;
    private long segmentBytes;

    /** By table, the positions beyond which views and indexes would like rows to be kept. */
    private final Map<Long, long[]> wanted = new HashMap<>();

    /** The oldest segment can go once the log is synced to here; -1 while it is still in use. */
    private long releasedAt = -1;

    /** The segment that {@link #hasWantedRows} last looked at, which takes a search in every replica; 0 for none. */
    private int searchedSegment;

    private boolean foundWantedRows;
    private long keepAgainAtBytes;

    /** The segments up to this one are freed whatever that costs, since they may hold erased rows. */
    private int forcedThrough;

    public Trimmer(Wal wal, LogBacklog backlog, long budgetBytes, long windowBytes, long segmentBytes) {
        this(wal, backlog, budgetBytes, windowBytes, segmentBytes, MAX_MOVED_BYTES);
    }

    Trimmer(Wal wal, LogBacklog backlog, long budgetBytes, long windowBytes, long segmentBytes, long maxMovedBytes) {
        this.maxMovedBytes = maxMovedBytes;
        this.wal = wal;
        this.backlog = backlog;
        setSizes(budgetBytes, windowBytes, segmentBytes);
    }

    public void setSizes(long budgetBytes, long windowBytes, long segmentBytes) {
        this.budgetBytes = budgetBytes;
        this.windowBytes = windowBytes;
        this.segmentBytes = segmentBytes;
    }

    /** How much of the log may be neither backlog nor snapshot. It grows with the snapshots, so they stay a small cost. */
    public long allowanceBytes() {
        return (wal.hasSlack() ? windowBytes : 0) + segmentBytes + 2 * backlog.snapshotBytes();
    }

    public void keepAfter(long tableId, long @Nullable [] positions) {
        wanted.compute(tableId, (_, _) -> positions);
        searchedSegment = 0;
    }

    public void freeThrough(int segment) {
        forcedThrough = Math.max(forcedThrough, segment);
    }

    public void step(Collection<Replica> replicas) {
        while (true) {
            if (releasedAt < 0) {
                int segment = wal.oldestClosedSegment();
                if (segment == 0
                        || (segment > forcedThrough
                                && (unneededBytes() <= toleratedBytes() || isWanted(segment, replicas)))
                        || !release(segment, replicas)) {
                    return;
                }
                replicas.forEach(replica -> replica.trimThrough(segment));
                releasedAt = wal.end();
            }
            if (wal.synced() < releasedAt) {
                return;
            }
            releasedAt = -1;
            wal.trimOldest();
        }
    }

    /** Only while the whole log is within half of its budget, so this never brings a refusal nearer. */
    private boolean isWanted(int segment, Collection<Replica> replicas) {
        boolean isWanted = !wanted.isEmpty()
                && backlog.addedBytes() >= keepAgainAtBytes
                && wal.hasSlack()
                && wal.sizeBytes() < budgetBytes / 2
                && hasWantedRows(segment, replicas);
        if (isWanted && unneededBytes() >= MAX_WANTED_ALLOWANCES * allowanceBytes()) {
            keepAgainAtBytes = backlog.addedBytes() + ALLOWANCES_BETWEEN_TRIES * allowanceBytes();
            return false;
        }
        return isWanted;
    }

    private boolean hasWantedRows(int segment, Collection<Replica> replicas) {
        if (segment != searchedSegment) {
            searchedSegment = segment;
            foundWantedRows = replicas.stream().anyMatch(replica -> {
                long[] positions = wanted.get(replica.id().tableId());
                return positions != null
                        && replica.hasRowsThrough(
                                segment, positions[replica.id().partition()]);
            });
        }
        return foundWantedRows;
    }

    /** A full disk gets back whatever is worth the snapshots, or a short log would refuse writes for good. */
    private long toleratedBytes() {
        return wal.hasSlack() ? allowanceBytes() : 2 * backlog.snapshotBytes();
    }

    private long unneededBytes() {
        return wal.sizeBytes() - backlog.bytes() - backlog.snapshotBytes();
    }

    private boolean release(int segment, Collection<Replica> replicas) {
        // Waiting for the seal is cheaper, until far more would be freed than copied or the disk's budget is at stake.
        int gain = wal.sizeBytes() > 2 * budgetBytes ? 2 : 16;
        List<Replica> stragglers = new ArrayList<>();
        long movedBytes = 0;
        for (Replica replica : replicas) {
            if (replica.holdsUp(segment)) {
                stragglers.add(replica);
                movedBytes += replica.backlogBytes();
                if (segment > forcedThrough && unneededBytes() < allowanceBytes() + segmentBytes + gain * movedBytes) {
                    return false;
                }
            }
        }
        // Half a move frees nothing, and takes the room that writes could have had until the seal.
        if (!stragglers.isEmpty()
                && !wal.hasRoomFor(
                        stragglers.stream().mapToLong(Replica::unmovedBytes).sum())) {
            return false;
        }
        long stopAtBytes = wal.sizeBytes() + STEP_BYTES;
        for (Replica straggler : stragglers) {
            long stepBytes = straggler.backlogBytes() > maxMovedBytes
                    ? Math.min(MOVE_STEP_BYTES, maxMovedBytes)
                    : Long.MAX_VALUE;
            if (wal.sizeBytes() > stopAtBytes || !wal.hasSlack() || !straggler.relocate(stepBytes)) {
                return false;
            }
        }
        for (Replica replica : replicas) {
            while (replica.hasProducerPageThrough(segment)) {
                if (wal.sizeBytes() > stopAtBytes || !replica.moveOldestProducerPage()) {
                    return false;
                }
            }
            if (replica.restartsFrom(segment) && (wal.sizeBytes() > stopAtBytes || !replica.checkpoint())) {
                return false;
            }
        }
        return true;
    }
}
