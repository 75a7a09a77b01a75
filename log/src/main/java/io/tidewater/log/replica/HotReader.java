package io.tidewater.log.replica;

import io.tidewater.core.PositionRanges;
import io.tidewater.log.replica.PinnedRows.Pinned;
import io.tidewater.log.wal.Wal;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.log.Unsealed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads committed records for queries and seals, on their own threads. */
public final class HotReader {
    /** In place of a position that the followers may have passed, which only the log's thread can find out. */
    public static final long IN_DOUBT = -2;

    private static final AtomicReferenceArray<@Nullable Replica> NO_TABLE = new AtomicReferenceArray<>(0);

    private final Wal wal;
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
    }

    /** See {@link io.tidewater.spi.log.HotTier#pin}. It throws if a record fails its checksum. */
    public HotRows pin(long tableId, PositionRanges wanted, long maxBytes) {
        AtomicReferenceArray<@Nullable Replica> replicas = tables.getOrDefault(tableId, NO_TABLE);
        PinnedRows rows = new PinnedRows(wal);
        long leftBytes = maxBytes;
        for (int range = 0; range < wanted.size() && leftBytes > 0; range++) {
            int partition = wanted.partition(range);
            Replica replica = partition < replicas.length() ? replicas.get(partition) : null;
            if (replica == null) {
                continue;
            }
            long after;
            LogMark from;
            synchronized (replica) {
                after = Math.max(wanted.after(range), replica.index.base().position());
                from = replica.index.mark(replica.index.lastThroughPosition(after));
            }
            if (after < wanted.through(range)) {
                // A partition with a backlog leaves half for the later ones, so that it delays only itself.
                long shareBytes = range == wanted.size() - 1 ? leftBytes : leftBytes / 2;
                Taken part = take(replica, from, wanted.through(range), shareBytes, rows);
                part.records().forEach(record -> wal.verifyUnlessJustDone(record.segment(), record.location()));
                rows.add(partition, part.records(), after, Math.min(wanted.through(range), part.through()));
                leftBytes -= part.bytes();
            }
        }
        return rows.finish();
    }

    /** See {@link io.tidewater.spi.log.HotTier#ledPositions}. */
    public long[] ledPositions(long tableId, int partitionCount) {
        long[] positions = new long[partitionCount];
        Arrays.fill(positions, -1);
        forEachLed(tableId, replica -> positions[replica.id().partition()] = replica.committedPosition());
        return positions;
    }

    /** See {@link io.tidewater.spi.log.PartitionLogs#provePositions}, but any may be {@link #IN_DOUBT}. */
    public long[] provePositions(long tableId, LongSupplier clock) {
        AtomicReferenceArray<@Nullable Replica> replicas = tables.getOrDefault(tableId, NO_TABLE);
        long[] positions = new long[replicas.length()];
        @Nullable Lease[] leases = new Lease[positions.length];
        long askedMillis = clock.getAsLong();
        for (int partition = 0; partition < positions.length; partition++) {
            Replica replica = replicas.get(partition);
            Lease lease = replica == null ? null : replica.lease();
            if (replica != null && lease != null) {
                leases[partition] = lease;
                positions[partition] = lease.isUnvouchedAt(askedMillis) ? replica.committedPosition() : IN_DOUBT;
            }
        }
        // The figures are read before the leases are checked, so that a pause in between cannot make an old one pass.
        long nowMillis = clock.getAsLong();
        for (int partition = 0; partition < positions.length; partition++) {
            Lease lease = leases[partition];
            if (lease == null || !lease.holdsAt(nowMillis)) {
                positions[partition] = -1;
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
    public long sealableBytes(long tableId) {
        long[] bytes = {0};
        forEachLed(tableId, replica -> bytes[0] += replica.sealableBytes());
        return bytes[0];
    }

    /** See {@link io.tidewater.spi.log.SealSource#unsealed}. It throws if a record fails its checksum. */
    public Unsealed unsealed(long tableId, Map<Integer, LogMark> after, long maxBytes) {
        record Claim(Replica replica, long bytes) {}
        List<Claim> claims = new ArrayList<>();
        forEachLed(tableId, replica -> claims.add(new Claim(replica, replica.sealableBytes())));
        claims.sort(Comparator.comparingLong(Claim::bytes));
        PinnedRows rows = new PinnedRows(wal);
        List<Taken> taken = new ArrayList<>();
        long leftBytes = maxBytes;
        // Smallest first, so what a partition leaves of its share goes to the larger ones.
        for (int at = 0; at < claims.size() && (leftBytes > 0 || taken.isEmpty()); at++) {
            Replica replica = claims.get(at).replica();
            LogMark from = unsealedFrom(replica, after.get(replica.id().partition()));
            Taken part = take(replica, from, Long.MAX_VALUE, leftBytes / (claims.size() - at), rows);
            if (!part.records().isEmpty()) {
                taken.add(part);
                leftBytes -= part.bytes();
            }
        }
        taken.sort(Comparator.comparingInt(Taken::partition));
        List<PartitionState> deltas = new ArrayList<>();
        for (Taken part : taken) {
            Ledger delta = Ledger.startingAt(part.partition(), part.from());
            for (Pinned record : part.records()) {
                record.verify();
                delta.apply(record.read());
            }
            deltas.add(delta.toState());
            rows.add(
                    part.partition(),
                    part.records(),
                    part.from().position(),
                    delta.to().position());
        }
        return new Unsealed(deltas, rows.finish());
    }

    private record Taken(int partition, LogMark from, long through, List<Pinned> records, long bytes) {}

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
    private static Taken take(Replica replica, LogMark from, long throughPosition, long maxBytes, PinnedRows rows) {
        List<Pinned> records = new ArrayList<>();
        long number = from.recordNumber();
        long position = from.position();
        long bytes = 0;
        for (boolean more = true; more; ) {
            synchronized (replica) {
                RecordIndex index = replica.index;
                more = number < replica.committed && index.contains(new LogMark(number, position));
                for (int count = 0; more && count < IndexPage.RECORDS; count++) {
                    records.add(rows.pin(index, ++number));
                    position = index.position(number);
                    bytes += records.getLast().sizeBytes();
                    more = number < replica.committed && position < throughPosition && bytes < maxBytes;
                }
            }
        }
        return new Taken(replica.id().partition(), from, position, records, bytes);
    }

    private void forEachLed(long tableId, Consumer<Replica> action) {
        AtomicReferenceArray<@Nullable Replica> replicas = tables.getOrDefault(tableId, NO_TABLE);
        for (int partition = 0; partition < replicas.length(); partition++) {
            Replica replica = replicas.get(partition);
            if (replica != null && replica.isLed()) {
                action.accept(replica);
            }
        }
    }
}
