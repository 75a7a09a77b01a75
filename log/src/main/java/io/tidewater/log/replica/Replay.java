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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the replicas from the shared log, in one pass. The log's oldest segments are gone, so a partition's records
 * may come before its first snapshot. One that ends up without a snapshot and all the records after it has no log here.
 */
public final class Replay {
    private final PartitionId id;
    private final Wal wal;
    private @Nullable RecordIndex index;
    private @Nullable RecordIndex moved;
    private @Nullable Ledger ledger;
    private LogMark durable = LogMark.START;
    private LogMark notedDurable = LogMark.START;
    private long snapshotLocation;
    private long snapshotBytes;

    private Replay(PartitionId id, Wal wal) {
        this.id = id;
        this.wal = wal;
    }

    public static List<Replica> run(Wal wal, Backlog backlog) {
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
        moved = null;
        index = extend(index, record, location);
        // Applied as the scan passes, while the pages are at hand.
        while (ledger != null && ledger.to().recordNumber() < record.committed() && index.contains(ledger.to())) {
            long next = ledger.to().recordNumber() + 1;
            ledger.apply(new LogRecord(wal.read(index.location(next), index.sizeBytes(next))));
        }
    }

    private void onSnapshot(Snapshot snapshot, long location, MemorySegment payload) {
        durable = snapshot.durable();
        ledger = new Ledger(snapshot.state());
        snapshotLocation = location;
        snapshotBytes = payload.byteSize();
        if (snapshot.movedRecords() != Snapshot.KEEPS_RECORDS) {
            index = snapshot.movedRecords() == 0 ? null : moved;
        }
        moved = null;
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
        if (index != null && ledger != null && index.contains(durable) && index.contains(ledger.to())) {
            Replica replica = new Replica(id, wal, backlog);
            replica.reset(index, durable.recordNumber(), ledger);
            replica.noteSnapshot(snapshotLocation, durable.recordNumber(), snapshotBytes);
            replica.raiseDurable(notedDurable);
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
