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
 * may come before its first snapshot. One that ends up without a snapshot, its producer pages and all the records after it has no log here.
 */
public final class Replay {
    private final PartitionId id;
    private final Wal wal;
    private @Nullable RecordIndex index;
    private @Nullable RecordIndex moved;
    private @Nullable MutablePartitionState partitionState;
    private ProducerPages pages;
    private boolean needsProducerPages;

    /** Those that have come ahead of their snapshot. */
    private @Nullable ProducerPages arriving;

    private LogMark durable = LogMark.START;
    private LogMark notedDurable = LogMark.START;
    private long snapshotLocation;
    private long snapshotBytes;

    private Replay(PartitionId id, Wal wal) {
        this.id = id;
        this.wal = wal;
        this.pages = new ProducerPages(id, wal, -1);
    }

    /** The notes of the reserve belong to no replica, and are handed on with their locations. */
    public static List<Replica> run(Wal wal, LogBacklog backlog, BiConsumer<Long, MemorySegment> onReserveNote) {
        Map<PartitionId, Replay> partitions = new LinkedHashMap<>();
        Function<PartitionId, Replay> replayOf = id -> partitions.computeIfAbsent(id, _ -> new Replay(id, wal));
        wal.replay((type, location, payload) -> {
            switch (type) {
                case RECORD, MOVED_RECORD -> {
                    LogRecord record = new LogRecord(payload);
                    replayOf.apply(record.partition()).onRecord(type, record, location);
                }
                case SNAPSHOT -> {
                    ReplicaSnapshot snapshot = ReplicaSnapshot.decode(payload);
                    replayOf.apply(snapshot.partition()).onSnapshot(snapshot, location, payload);
                }
                case INDEX_PAGE ->
                    replayOf.apply(IndexPage.partitionOf(payload)).onIndexPage(payload, location);
                case PRODUCER_PAGE -> {
                    ProducerPage page = new ProducerPage(payload);
                    replayOf.apply(page.partition()).onProducerPage(page, location);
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

    private void onProducerPage(ProducerPage page, long location) {
        producerPagesOf(page.lineage())
                .note(page.low(), page.high(), location, (int) page.bytes().byteSize());
        if (partitionState != null && page.lineage() == pages.lineage() && page.applied() > 0) {
            // The partition state must not be behind its producer pages, or records that they reflect could still be
            // replaced.
            applyThrough(page.applied());
            partitionState.producers.forgetThoseOn(page);
        }
    }

    private ProducerPages producerPagesOf(long lineage) {
        if (lineage == pages.lineage()) {
            return pages;
        }
        if (arriving == null || arriving.lineage() != lineage) {
            arriving = new ProducerPages(id, wal, lineage);
        }
        return arriving;
    }

    private void applyThrough(long committed) {
        while (partitionState != null
                && index != null
                && partitionState.to().recordNumber() < Math.min(committed, index.lastNumber())
                && index.contains(partitionState.to())) {
            long next = partitionState.to().recordNumber() + 1;
            partitionState.apply(
                    new LogRecord(wal.read(index.location(next), index.sizeBytes(next))), wal.incarnation());
        }
    }

    private void onSnapshot(ReplicaSnapshot snapshot, long location, MemorySegment payload) {
        durable = snapshot.durable();
        pages = producerPagesOf(snapshot.lineage());
        needsProducerPages = snapshot.hasProducerPages();
        arriving = null;
        partitionState = new MutablePartitionState(snapshot.state(), pages);
        snapshotLocation = location;
        snapshotBytes = payload.byteSize();
        if (snapshot.movedRecords() != ReplicaSnapshot.KEEPS_RECORDS) {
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

    private void finish(LogBacklog backlog, List<Replica> replicas) {
        if (index != null
                && partitionState != null
                && index.contains(durable)
                && index.contains(partitionState.to())
                && (pages.count() > 0 ? pages.coverAll() : !needsProducerPages)) {
            Replica replica = new Replica(id, wal, backlog);
            replica.reset(index, durable.recordNumber(), partitionState, pages);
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
        ProducerRecords.add(wal, record, location);
        return records;
    }
}
