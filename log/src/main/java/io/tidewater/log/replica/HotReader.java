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
import org.jspecify.annotations.Nullable;

/** Reads committed records for queries and seals, on their own threads. */
public final class HotReader {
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
    public HotRows pin(long tableId, PositionRanges wanted) {
        AtomicReferenceArray<@Nullable Replica> replicas = tables.getOrDefault(tableId, NO_TABLE);
        PinnedRows rows = new PinnedRows(wal);
        List<Pinned> records = new ArrayList<>();
        for (int range = 0; range < wanted.size(); range++) {
            int partition = wanted.partition(range);
            Replica replica = partition < replicas.length() ? replicas.get(partition) : null;
            if (replica == null) {
                continue;
            }
            long after;
            long through;
            records.clear();
            synchronized (replica) {
                RecordIndex index = replica.index;
                after = Math.max(wanted.after(range), index.base().position());
                through = Math.min(wanted.through(range), index.position(replica.committed));
                for (long number = index.lastThroughPosition(after);
                        after < through && index.position(number) < through;
                        number++) {
                    records.add(rows.pin(index, number + 1));
                }
            }
            records.forEach(Pinned::verify);
            rows.add(partition, records, after, through);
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
            Taken part = take(replica, after.get(replica.id().partition()), leftBytes / (claims.size() - at), rows);
            if (part != null) {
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

    private record Taken(int partition, LogMark from, List<Pinned> records, long bytes) {}

    private static @Nullable Taken take(Replica replica, @Nullable LogMark after, long shareBytes, PinnedRows rows) {
        synchronized (replica) {
            RecordIndex index = replica.index;
            LogMark from =
                    after == null || after.recordNumber() < replica.durable ? index.mark(replica.durable) : after;
            if (from.recordNumber() >= replica.committed || !index.contains(from)) {
                return null;
            }
            List<Pinned> records = new ArrayList<>();
            long bytes = 0;
            for (long number = from.recordNumber() + 1; number <= replica.committed; number++) {
                if (!records.isEmpty() && bytes >= shareBytes) {
                    break;
                }
                records.add(rows.pin(index, number));
                bytes += index.sizeBytes(number);
            }
            return new Taken(replica.id().partition(), from, records, bytes);
        }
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
