package io.tidewater.log.replica;

import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.log.replica.PinnedRows.Pinned;
import io.tidewater.log.wal.Wal;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.log.SealSource.Limit;
import io.tidewater.spi.log.UnsealedRecords;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads committed records for queries and seals, on their own threads. */
public final class HotReader {
    /** In place of a position that the followers may have passed, which only the log's thread can find out. */
    public static final long IN_DOUBT = -2;

    private static final AtomicReferenceArray<@Nullable Replica> NO_TABLE = new AtomicReferenceArray<>(0);

    /** What a pinned record takes on the heap, which is the least that it counts for. */
    private static final int RECORD_HEAP_BYTES = 256;

    /** A partition's index and its records are far apart and seldom in the cache, so the waits for so many overlap. */
    private static final int PARTITIONS_AT_ONCE = 32;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
    private static long readAhead;

    private final Wal wal;
    private final Map<Long, Integer> tallTurns = new ConcurrentHashMap<>();
    private final Map<Long, AtomicReferenceArray<@Nullable Replica>> tables = new ConcurrentHashMap<>();

    public HotReader(Wal wal) {
        this.wal = wal;
    }

    /** Shows a replica to readers, or hides the partition's if it is null. */
    public void publish(long tableId, int partitionCount, int partition, @Nullable Replica replica) {
        tables.computeIfAbsent(tableId, _ -> new AtomicReferenceArray<>(partitionCount))
                .set(partition, replica);
    }

    public void forget(long tableId) {
        tables.remove(tableId);
        tallTurns.remove(tableId);
    }

    /** See {@link io.tidewater.spi.log.HotTier#pin}. It throws if a record fails its checksum. */
    public HotRows pin(long tableId, PositionRanges wanted, long maxBytes) {
        AtomicReferenceArray<@Nullable Replica> replicas = tables.getOrDefault(tableId, NO_TABLE);
        PinnedRows rows = new PinnedRows(wal);
        long leftBytes = maxBytes;
        List<Wanted> group = new ArrayList<>();
        long touched = 0;
        for (int first = 0; first < wanted.size() && leftBytes > 0; first += PARTITIONS_AT_ONCE) {
            int end = Math.min(wanted.size(), first + PARTITIONS_AT_ONCE);
            for (int range = first; range < end; range++) {
                Replica replica = replicaOf(replicas, wanted.partition(range));
                touched += replica == null ? 0 : replica.index.touchEnd();
            }
            for (int range = first; range < end && leftBytes > 0; range++) {
                Replica replica = replicaOf(replicas, wanted.partition(range));
                // A partition with a backlog leaves half for the later ones, so that it delays only itself.
                long shareBytes = range == wanted.size() - 1 ? leftBytes : leftBytes / 2;
                Wanted found = replica == null
                        ? null
                        : take(replica, wanted.after(range), wanted.through(range), shareBytes, rows);
                if (found != null) {
                    group.add(found);
                    leftBytes -= found.part().bytes();
                }
            }
            for (Wanted found : group) {
                touched += touch(found.part().records());
            }
            for (Wanted found : group) {
                for (Pinned record : found.part().records()) {
                    record.segment().verifyRecordOnce(record.location());
                }
                rows.add(found.part().partition(), found.part().records(), found.after(), found.through());
            }
            group.clear();
        }
        readAhead = touched;
        return rows.finish();
    }

    /** Records, and the positions that are wanted of them. */
    private record Wanted(Taken part, long after, long through) {}

    private static @Nullable Replica replicaOf(AtomicReferenceArray<@Nullable Replica> replicas, int partition) {
        return partition < replicas.length() ? replicas.get(partition) : null;
    }

    /** Null if the log has trimmed them all. */
    private static @Nullable Wanted take(Replica replica, long after, long through, long maxBytes, PinnedRows rows) {
        long start;
        LogMark from;
        synchronized (replica) {
            start = Math.max(after, replica.index.base().position());
            from = replica.index.mark(replica.index.lastThroughPosition(start));
        }
        if (start >= through) {
            return null;
        }
        Taken part = take(replica, from, through, maxBytes, Scale.OF_HEAP, rows);
        return new Wanted(part, start, Math.min(through, part.through()));
    }

    private static long touch(List<Pinned> records) {
        long sum = 0;
        for (int at = 0; at < records.size(); at++) {
            sum += records.get(at).touch();
        }
        return sum;
    }

    /** See {@link io.tidewater.spi.log.HotTier#ledPositions}. */
    public long[] ledPositions(long tableId, int partitionCount) {
        long[] positions = new long[partitionCount];
        Arrays.fill(positions, -1);
        forEachLed(tableId, replica -> positions[replica.id().partition()] = replica.committedPosition());
        return positions;
    }

    /** See {@link io.tidewater.spi.log.HotTier#heldPositions}. */
    public long[] heldPositions(long tableId, int partitionCount) {
        AtomicReferenceArray<@Nullable Replica> replicas = tables.getOrDefault(tableId, NO_TABLE);
        long[] positions = new long[partitionCount];
        Arrays.setAll(positions, partition -> {
            Replica replica = partition < replicas.length() ? replicas.get(partition) : null;
            return replica == null ? -1 : replica.committedPosition();
        });
        return positions;
    }

    /** See {@link io.tidewater.spi.log.PartitionLogs#provePositions}, but any may be {@link #IN_DOUBT}. */
    public long[] provePositions(long tableId, LongSupplier clock) {
        AtomicReferenceArray<@Nullable Replica> replicas = tables.getOrDefault(tableId, NO_TABLE);
        long[] positions = new long[replicas.length()];
        @Nullable LeaderLease[] leases = new LeaderLease[positions.length];
        long askedMillis = clock.getAsLong();
        for (int partition = 0; partition < positions.length; partition++) {
            Replica replica = replicas.get(partition);
            LeaderLease lease = replica == null ? null : replica.lease();
            if (replica != null && lease != null) {
                leases[partition] = lease;
                positions[partition] = lease.isUnvouchedAt(askedMillis) ? replica.committedPosition() : IN_DOUBT;
            }
        }
        // The figures are read before the leases are checked, so that a pause in between cannot make an old one pass.
        long nowMillis = clock.getAsLong();
        for (int partition = 0; partition < positions.length; partition++) {
            LeaderLease lease = leases[partition];
            if (lease == null || !lease.holdsAt(nowMillis)) {
                positions[partition] = lease == null ? -1 : IN_DOUBT;
            }
        }
        return positions;
    }

    /** See {@link io.tidewater.spi.log.PartitionLogs#serves}. */
    public boolean isLed(long tableId, int partition) {
        AtomicReferenceArray<@Nullable Replica> replicas = tables.getOrDefault(tableId, NO_TABLE);
        Replica replica = partition >= 0 && partition < replicas.length() ? replicas.get(partition) : null;
        return replica != null && replica.isLed();
    }

    /** See {@link io.tidewater.spi.log.SealSource#backlogBytes}. */
    public long sealableBytes(long tableId, IntPredicate partitions) {
        long[] bytes = {0};
        forEachLed(tableId, partitions, replica -> bytes[0] += replica.sealableBytes());
        return bytes[0];
    }

    /** See {@link io.tidewater.spi.log.SealSource#unsealed}. It throws if a record fails its checksum. */
    public UnsealedRecords unsealed(long tableId, Map<Integer, LogMark> after, Limit limit) {
        List<Claim> claims = new ArrayList<>();
        forEachLed(tableId, limit.partitions(), replica -> {
            LogMark from = unsealedFrom(replica, after.get(replica.id().partition()));
            claims.add(new Claim(
                    replica, from, replica.sealableBytes(), recordsAfter(replica, from), nextRows(replica, from)));
        });
        claims.sort(Comparator.comparingLong(Claim::bytes));
        PinnedRows rows = new PinnedRows(wal);
        List<Taken> taken = new ArrayList<>();
        Claim tall = tallInTurn(tableId, claims, limit);
        if (tall != null) {
            taken.add(take(tall.replica(), tall.from(), Long.MAX_VALUE, 0, Scale.OF_HEAP, rows));
            claims.clear();
        }
        boolean isCutShort = tall != null;
        long leftBytes = Math.max(1, limit.bytes());
        Scale scale = Scale.of(limit, claims.stream().mapToLong(Claim::records).sum());
        // Smallest first, so what a partition leaves of its share goes to the larger ones.
        for (int at = 0; at < claims.size() && leftBytes > 0; at++) {
            Claim claim = claims.get(at);
            long shareBytes = leftBytes / (claims.size() - at);
            Taken part = take(claim.replica(), claim.from(), Long.MAX_VALUE, shareBytes, scale, rows);
            taken.add(part);
            leftBytes -= part.bytes();
            isCutShort |= part.isCutShort() || leftBytes <= 0;
        }
        taken.removeIf(part -> part.records().isEmpty());
        taken.sort(Comparator.comparingInt(Taken::partition));
        List<PartitionState> deltas = new ArrayList<>();
        for (Taken part : taken) {
            MutablePartitionState delta = MutablePartitionState.startingAt(part.partition(), part.from());
            readAhead = touch(part.records());
            for (Pinned record : part.records()) {
                record.verify();
                delta.apply(record.read(), wal.incarnation());
            }
            deltas.add(delta.toState());
            rows.add(
                    part.partition(),
                    part.records(),
                    part.from().position(),
                    delta.to().position());
        }
        return new UnsealedRecords(deltas, rows.finish(), isCutShort);
    }

    /** @param nextRows of the record after {@code from}, or -1 if there is none */
    private record Claim(Replica replica, LogMark from, long bytes, long records, long nextRows) {}

    /** @param bytes by the scale */
    private record Taken(
            int partition, LogMark from, long through, List<Pinned> records, long bytes, boolean isCutShort) {}

    /** Weighs a record in bytes, by whichever limit it takes the most of. It stops before one with over {@code maxRows}. */
    private record Scale(long leastBytes, double rowBytes, long maxRows) {
        static final Scale OF_HEAP = new Scale(RECORD_HEAP_BYTES, 0, Long.MAX_VALUE);

        /** While all the waiting records fit, few bytes in many records and many bytes in a few do not add up to a cut. */
        static Scale of(Limit limit, long waitingRecords) {
            double rowBytes = limit.rows() == Long.MAX_VALUE ? 0 : (double) limit.bytes() / limit.rows();
            return new Scale(
                    waitingRecords <= limit.records() ? 0 : limit.bytes() / limit.records(), rowBytes, limit.rows());
        }

        long bytesOf(int sizeBytes, long rows) {
            return Math.max(Math.max(sizeBytes, leastBytes), (long) (rowBytes * rows));
        }
    }

    /**
     * A record with too many rows to share a seal waits for its partition's turn, so that neither it nor the small ones
     * starve.
     */
    private @Nullable Claim tallInTurn(long tableId, List<Claim> claims, Limit limit) {
        if (claims.stream().noneMatch(claim -> claim.nextRows() > limit.rows())) {
            return null;
        }
        List<Claim> waiting =
                claims.stream().filter(claim -> claim.nextRows() >= 0).toList();
        Claim claim = waiting.get(Math.floorMod(tallTurns.merge(tableId, 1, Integer::sum), waiting.size()));
        return claim.nextRows() > limit.rows() ? claim : null;
    }

    private static long nextRows(Replica replica, LogMark from) {
        synchronized (replica) {
            return from.recordNumber() < replica.committed && replica.index.contains(from)
                    ? rowsBetween(from.position(), replica.index.position(from.recordNumber() + 1))
                    : -1;
        }
    }

    private static long recordsAfter(Replica replica, LogMark from) {
        synchronized (replica) {
            return Math.max(0, replica.committed - from.recordNumber());
        }
    }

    private static long rowsBetween(long position, long next) {
        return Position.epoch(position) == Position.epoch(next) ? next - position : 0;
    }

    private static LogMark unsealedFrom(Replica replica, @Nullable LogMark after) {
        synchronized (replica) {
            return after == null || after.recordNumber() < replica.durable
                    ? replica.index.mark(replica.durable)
                    : after;
        }
    }

    /**
     * Pins the committed records after a mark, until one reaches the position or the size. A page of the index may have to
     * come from the disk, so the lock, which the log's thread needs, is held for one page at a time.
     */
    private static Taken take(
            Replica replica, LogMark from, long throughPosition, long maxBytes, Scale scale, PinnedRows rows) {
        List<Pinned> records = new ArrayList<>();
        long number = from.recordNumber();
        long position = from.position();
        long bytes = 0;
        boolean isCutShort = false;
        for (boolean more = true; more; ) {
            synchronized (replica) {
                RecordIndex index = replica.index;
                more = number < replica.committed && index.contains(new LogMark(number, position));
                for (int count = 0; more && count < IndexPage.RECORDS; count++) {
                    long next = index.position(number + 1);
                    long rowCount = rowsBetween(position, next);
                    more = rowCount <= scale.maxRows();
                    if (more) {
                        records.add(rows.pin(index, ++number));
                        position = next;
                        bytes += scale.bytesOf(records.getLast().sizeBytes(), rowCount);
                    }
                    isCutShort = number < replica.committed;
                    more &= isCutShort && position < throughPosition && bytes < maxBytes;
                }
            }
        }
        return new Taken(replica.id().partition(), from, position, records, bytes, isCutShort);
    }

    private void forEachLed(long tableId, Consumer<Replica> action) {
        forEachLed(tableId, _ -> true, action);
    }

    private void forEachLed(long tableId, IntPredicate partitions, Consumer<Replica> action) {
        AtomicReferenceArray<@Nullable Replica> replicas = tables.getOrDefault(tableId, NO_TABLE);
        for (int partition = 0; partition < replicas.length(); partition++) {
            Replica replica = replicas.get(partition);
            if (replica != null && replica.isLed() && partitions.test(partition)) {
                action.accept(replica);
            }
        }
    }
}
