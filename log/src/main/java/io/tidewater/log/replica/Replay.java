package io.tidewater.log.replica;

import io.tidewater.core.PartitionId;
import io.tidewater.log.wal.EntryType;
import io.tidewater.log.wal.Wal;
import io.tidewater.spi.log.LogMark;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the replicas from the shared log, in one pass. The log's oldest segments are gone, so a partition's records
 * may come before its first snapshot. One that ends up without a snapshot, its shelves and all the records after it has no log here.
 */
public final class Replay {
    private final PartitionId id;
    private final Wal wal;
    private @Nullable RecordIndex index;
    private @Nullable RecordIndex moved;
    private @Nullable Ledger ledger;
    private Shelves shelves;
    private boolean needsShelves;

    /** Those that have come ahead of their snapshot. */
    private @Nullable Shelves arriving;

    private LogMark durable = LogMark.START;
    private LogMark notedDurable = LogMark.START;
    private long snapshotLocation;
    private long snapshotBytes;

    private Replay(PartitionId id, Wal wal) {
        this.id = id;
        this.wal = wal;
        this.shelves = new Shelves(id, wal, -1);
    }

    /** The notes of the reserve belong to no replica, and are handed on with their locations. */
    public static List<Replica> run(Wal wal, Backlog backlog, BiConsumer<Long, MemorySegment> onReserveNote) {
        Map<PartitionId, Replay> partitions = new LinkedHashMap<>();
        Function<PartitionId, Replay> replayOf = id -> partitions.computeIfAbsent(id, _ -> new Replay(id, wal));
        wal.replay((type, location, payload) -> {
            switch (type) {
                case RECORD, MOVED_RECORD -> {
                    LogRecord record = new LogRecord(payload);
                    replayOf.apply(record.partition()).onRecord(type, record, location);
                }
                case SNAPSHOT -> {
                    Snapshot snapshot = Snapshot.decode(payload);
                    replayOf.apply(snapshot.partition()).onSnapshot(snapshot, location, payload);
                }
                case INDEX_PAGE ->
                    replayOf.apply(IndexPage.partitionOf(payload)).onIndexPage(payload, location);
                case SHELF -> {
                    Shelf shelf = new Shelf(payload);
                    replayOf.apply(shelf.partition()).onShelf(shelf, location);
                }
                case RESERVE_NOTE -> onReserveNote.accept(location, payload);
                case DURABLE_NOTE -> {
                    DurableNote note = DurableNote.decode(payload);
                    replayOf.apply(note.partition()).notedDurable = note.mark();
                }
            }
        });
        List<Replica> replicas = new ArrayList<>();
        partitions.values().forEach(partition -> partition.finish(backlog, replicas));
        return replicas;
    }

    private void onRecord(EntryType type, LogRecord record, long location) {
        if (type == EntryType.MOVED_RECORD) {
            moved = extend(moved, record, location);
            return;
        }
        index = extend(index, record, location);
        // Applied as the scan passes, while the pages are at hand.
        applyThrough(record.committed());
    }

    private void onShelf(Shelf shelf, long location) {
        shelvesOf(shelf.lineage())
                .note(shelf.low(), shelf.high(), location, (int) shelf.bytes().byteSize());
        if (ledger != null && shelf.lineage() == shelves.lineage() && shelf.applied() > 0) {
            // The ledger must not be behind its shelves, or records that they reflect could still be replaced.
            applyThrough(shelf.applied());
            ledger.producers.forgetThoseOn(shelf);
        }
    }

    private Shelves shelvesOf(long lineage) {
        if (lineage == shelves.lineage()) {
            return shelves;
        }
        if (arriving == null || arriving.lineage() != lineage) {
            arriving = new Shelves(id, wal, lineage);
        }
        return arriving;
    }

    private void applyThrough(long committed) {
        while (ledger != null
                && index != null
                && ledger.to().recordNumber() < Math.min(committed, index.lastNumber())
                && index.contains(ledger.to())) {
            long next = ledger.to().recordNumber() + 1;
            ledger.apply(new LogRecord(wal.read(index.location(next), index.sizeBytes(next))), wal.incarnation());
        }
    }

    private void onSnapshot(Snapshot snapshot, long location, MemorySegment payload) {
        durable = snapshot.durable();
        shelves = shelvesOf(snapshot.lineage());
        needsShelves = snapshot.hasShelves();
        arriving = null;
        ledger = new Ledger(snapshot.state(), shelves);
        snapshotLocation = location;
        snapshotBytes = payload.byteSize();
        if (snapshot.movedRecords() != Snapshot.KEEPS_RECORDS) {
            index = snapshot.movedRecords() == 0 ? null : moved;
            moved = null;
        }
        if (index == null || index.lastNumber() < durable.recordNumber()) {
            index = new RecordIndex(wal, durable);
        }
    }

    private void onIndexPage(MemorySegment payload, long location) {
        if (index != null) {
            index.stored(IndexPage.decode(payload), location, (int) payload.byteSize());
        }
    }

    private void finish(Backlog backlog, List<Replica> replicas) {
        if (index != null
                && ledger != null
                && index.contains(durable)
                && index.contains(ledger.to())
                && (shelves.count() > 0 ? shelves.coverAll() : !needsShelves)) {
            Replica replica = new Replica(id, wal, backlog);
            replica.reset(index, durable.recordNumber(), ledger, shelves);
            replica.noteSnapshot(snapshotLocation, durable.recordNumber(), snapshotBytes);
            replica.restoreDurable(notedDurable);
            replicas.add(replica);
        }
    }

    private RecordIndex extend(@Nullable RecordIndex known, LogRecord record, long location) {
        LogMark previous = record.previous();
        RecordIndex records = known != null && known.contains(previous) ? known : new RecordIndex(wal, previous);
        records.truncateAfter(previous.recordNumber());
        records.add(record.position(), location, record.sizeBytes());
        return records;
    }
}
