package io.tidewater.log.replica;

import io.tidewater.core.PartitionId;
import io.tidewater.core.Position;
import io.tidewater.core.Token;
import io.tidewater.log.wal.EntryType;
import io.tidewater.log.wal.Wal;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import java.lang.foreign.MemorySegment;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One partition's log on this node. In record numbers:
 *
 * <pre>
 * base ....... durable ....... committed ....... last
 *   a recent window    to be sealed     may yet be replaced
 * </pre>
 *
 * The partition state is at {@code committed} whenever it is read, so replacing records never has to undo it. Only while a snapshot from another node
 * is being filled in is the partition state further on, and such a log is {@linkplain #isWhole not whole}.
 *
 * <p>The log's thread alone changes a replica, under its lock, which {@link HotReader} takes to read. Methods that append
 * return false if the disk is full, and then have changed nothing.
 *
 * <p>A follower indexes its records several at a time. So whatever looks beyond {@code committed} goes through {@link #records},
 * which first indexes the rest.
 */
public final class Replica {
    /**
     * With thousands of partitions an index or partition state is never in the cache, so it is given several records at
     * a time.
     */
    private static final int RECORDS_AT_ONCE = 16;

    private final PartitionId id;
    private final Wal wal;
    private final LogBacklog.Share share;
    private final ProducerBudget budget;

    final RecentHeads heads = new RecentHeads();
    RecordIndex index;
    long durable;
    long committed;

    private MutablePartitionState partitionState;
    private ProducerPages pages;
    private Consumer<String> spilled = _ -> {};
    private boolean hasLog;

    /**
     * The partition state has been shown the records through this one, which is from {@link #durable} to
     * {@link #committed}.
     */
    private long applied;

    private boolean stateGrew;
    private long heardCommitted;
    private long uncommittedBytes;

    /** How much of {@link #durable} the shared log says, and so a restart would know. */
    private long noted;

    /** The records after {@link #durable} that an unfinished {@link #relocate} has copied. */
    private @Nullable RecordIndex moved;

    /** A restart starts from the snapshot in this segment, and needs the records after {@link #snapshotDurable}. */
    private int snapshotSegment;

    private long snapshotDurable;

    private volatile @Nullable LeaderLease lease;
    private volatile @Nullable LeaderLease interim;
    private volatile long committedPosition;
    private volatile long sealableBytes;

    public Replica(PartitionId id, Wal wal, LogBacklog backlog) {
        this.id = id;
        this.wal = wal;
        this.share = backlog.newShare();
        this.index = new RecordIndex(wal, LogMark.START);
        this.budget = backlog.producers();
        this.pages = new ProducerPages(id, wal, wal.end());
        this.partitionState = new MutablePartitionState(PartitionState.empty(id.partition()), pages);
    }

    public PartitionId id() {
        return id;
    }

    public boolean isWhole() {
        return hasLog && lastNumber() >= partitionState.to().recordNumber();
    }

    public long baseNumber() {
        return index.base().recordNumber();
    }

    public long basePosition() {
        return index.base().position();
    }

    public long durableNumber() {
        return durable;
    }

    public long durablePosition() {
        return index.position(durable);
    }

    public long committedNumber() {
        return committed;
    }

    public long lastNumber() {
        return records().lastNumber();
    }

    public LogMark last() {
        return index.mark(lastNumber());
    }

    public LogMark mark(long number) {
        return records().mark(number);
    }

    public boolean contains(LogMark mark) {
        return hasLog && records().contains(mark);
    }

    /** The record that holds a position which lies in this log, or the base if that record has been trimmed. */
    public long numberHolding(long position) {
        return records().numberHolding(position);
    }

    /** The last record that is fsynced here. */
    public long syncedNumber() {
        return lastBefore(wal.synced());
    }

    /** The last record that lies before this location in the shared log. */
    public long lastBefore(long location) {
        return records().lastBeforeLocation(location);
    }

    /** Where a record lies in the shared log. */
    public long location(long number) {
        return records().location(number);
    }

    public long uncommittedBytes() {
        return uncommittedBytes;
    }

    /** Any thread may call. */
    public long committedPosition() {
        return committedPosition;
    }

    /** Whether a position of an epoch that a committed start record has closed is in the log. */
    public boolean survived(long position) {
        applyCommitted();
        return partitionState.survived(position);
    }

    /** See {@link Token#lastRows}. All logs that have a start record agree on what precedes it, committed or not. */
    public long lastRowBefore(long start) {
        applyCommitted();
        long inState = partitionState.to().position();
        boolean isHeld = start > inState
                ? index.position(records().lastThroughPosition(start)) == start
                : Position.proves(inState, start) || partitionState.survived(start);
        if (!hasLog || !isHeld) {
            return Token.UNKNOWN;
        }
        long position = start;
        while (position > inState && Position.isStart(position)) {
            position = index.position(index.lastThroughPosition(position - 1));
        }
        return Position.isStart(position) ? partitionState.lastRowBefore(position) : position;
    }

    /** A producer's committed state. */
    public ProducerStateEntry copyOfProducer(String name) {
        applyCommitted();
        return partitionState.producers.copyOf(name);
    }

    /** The number of a batch's record. If the batch is written and there is none, it lies before the base, provided that it {@link #findsAll}. */
    public OptionalLong findBatch(String producer, long sequence) {
        return ProducerRecords.find(wal, this, LogRecord.Kind.ROWS, new LogRecord.Origin(producer, sequence, 0, 0));
    }

    /** False for a while after a replay on a full disk. */
    public boolean findsAll() {
        return wal.keys().isComplete();
    }

    /** Likewise for the fence that raised a producer to a generation. */
    public OptionalLong findFence(String producer, int generation) {
        return ProducerRecords.find(wal, this, LogRecord.Kind.FENCE, new LogRecord.Origin(producer, 0, generation, 0));
    }

    /** The listener hears of each producer that leaves the heap, in place of the listener so far. */
    public void onSpilled(Consumer<String> listener) {
        spilled = listener;
    }

    /** Tells readers under which lease this node answers for the partition, or that it does not. */
    public void setLed(@Nullable LeaderLease value) {
        lease = value;
    }

    /** The same for a node that is about to lead, and gives only the committed position meanwhile. */
    public void setInterim(@Nullable LeaderLease value) {
        interim = value;
    }

    public LogSummary summary() {
        return hasLog ? LogSummary.of(records(), committed) : LogSummary.NO_LOG;
    }

    /** The last record that the other log shares with this one, or -1 if it has to start again from a snapshot. */
    public long sharedWith(LogSummary other) {
        return other.lastSharedWith(records());
    }

    /** A record's bytes, to use before the log's thread does anything else. It throws if they fail their checksum. */
    public LogRecord read(long number) {
        return new LogRecord(wal.read(index.location(number), index.sizeBytes(number)));
    }

    /**
     * For another node: the producer page that follows the one it was sent last, or 0. Once there is none it needs the
     * snapshot.
     */
    public @Nullable ProducerPageCopy producerPageAfter(long location) {
        applyCommitted();
        return pages.after(location);
    }

    /** For another node that has all producer pages, and then needs the records after {@link #durableNumber}. */
    public ReplicaSnapshot snapshot() {
        return snapshot(0);
    }

    /** Writes the next record, as leader. */
    public boolean append(LogRecord.Kind kind, long position, LogRecord.Origin origin, MemorySegment batch) {
        LogRecord head = LogRecord.head(kind, id, last(), position, committed, origin);
        if (!wal.makeRoom(head.sizeBytes() + batch.byteSize(), kind == LogRecord.Kind.START)) {
            return false;
        }
        add(head, wal.append(EntryType.RECORD, head.bytes(), batch), head.sizeBytes() + (int) batch.byteSize());
        return true;
    }

    /** Whether a record from another node follows the last one here. */
    public boolean isFollowedBy(LogRecord record) {
        return heads.isEmpty() ? hasLog && last().equals(record.previous()) : heads.isFollowedBy(record);
    }

    /** Takes a record that it {@link #isFollowedBy}, and that has this CRC32C. */
    public boolean follow(LogRecord record, int crc) {
        if (!makeRoomFor(record)) {
            return false;
        }
        add(record, wal.append(EntryType.RECORD, record.bytes(), Wal.NO_BYTES, crc), record.sizeBytes());
        heardCommitted = Math.max(heardCommitted, record.committed());
        return true;
    }

    /** Whether a record from another node follows one in this log, and would replace nothing that is committed. */
    public boolean fits(LogRecord record) {
        return contains(record.previous()) && (record.number() > committed || holds(record));
    }

    /** Takes a record that {@link #fits}. If another has its number, that one and all after it go. */
    public boolean accept(LogRecord record) {
        if (holds(record)) {
            return true;
        }
        if (!makeRoomFor(record)) {
            return false;
        }
        if (record.number() <= lastNumber()) {
            truncateAfter(record.number() - 1);
        }
        add(record, wal.append(EntryType.RECORD, record.bytes(), Wal.NO_BYTES), record.sizeBytes());
        heardCommitted = Math.max(heardCommitted, record.committed());
        return true;
    }

    /** Takes one of another node's producer pages, after {@link #discard}. */
    public boolean receive(ProducerPageCopy producerPage) {
        boolean added = pages.add(producerPage);
        share.setProducers(producersOnHeap(), pages);
        return added;
    }

    /** Starts the log from another node's snapshot, after {@link #discard} and all of that node's producer pages. */
    public boolean install(ReplicaSnapshot snapshot) {
        if (hasLog || (snapshot.hasProducerPages() ? !pages.coverAll() : pages.count() > 0)) {
            throw new IllegalStateException("A snapshot of %s has come without its shelves".formatted(id));
        }
        return install(snapshot.durable(), snapshot.state());
    }

    /** Takes the next piece of the catalog's state, after {@link #discard}. */
    public boolean receive(PartitionState delta) {
        partitionState.apply(delta);
        keepBudget();
        return wal.hasSlack() || !budget.isExceeded(producersOnHeap());
    }

    /** Starts a log that holds only the pieces of the catalog's state. */
    public boolean installReceived() {
        return install(partitionState.to(), partitionState.toState());
    }

    /** Forgets the log. A restart may find it again, as it would on an old disk. */
    public void discard() {
        ProducerPages none = new ProducerPages(id, wal, wal.end());
        reset(
                new RecordIndex(wal, LogMark.START),
                0,
                new MutablePartitionState(PartitionState.empty(id.partition()), none),
                none);
        noteSnapshot(0, 0, 0);
        hasLog = false;
        lease = null;
    }

    /** Whether enough records have come from other nodes to be worth a visit to the index and the partition state. */
    public boolean isDueToCommit() {
        return Math.max(heads.unindexed(), heardCommitted - committed) >= RECORDS_AT_ONCE;
    }

    /** If that is due, indexes the records, and commits as far as they say that their leader had. */
    public void commitHeard() {
        if (isDueToCommit()) {
            commit(Math.min(lastNumber(), heardCommitted));
        }
    }

    public void commit(long through) {
        commit(through, 1);
    }

    /**
     * Shows the records to readers at once, but applies them to the partition state only several at a time, or when
     * that is next read.
     */
    public void commitLazily(long through) {
        commit(through, RECORDS_AT_ONCE);
    }

    private void commit(long through, int recordsWorthApplying) {
        if (through > committed) {
            uncommittedBytes -= records().sizeBytes(committed, through);
            wal.flushThrough(index.location(through), index.sizeBytes(through));
            synchronized (this) {
                committed = through;
            }
            publish();
        }
        if (committed - applied >= recordsWorthApplying) {
            applyCommitted();
        }
        if (stateGrew) {
            keepBudget();
        }
    }

    /** It never spills producers, since that would take from a leader the producer that it is working on. */
    private void applyCommitted() {
        if (applied == committed) {
            return;
        }
        while (applied < committed) {
            LogRecord head = heads.poll(++applied);
            LogRecord record = head == null || head.kind() == LogRecord.Kind.TENURES ? read(applied) : head;
            if (applied > partitionState.to().recordNumber()) {
                partitionState.apply(record, wal.incarnation());
            }
        }
        heads.shrink();
        share.setProducers(producersOnHeap(), pages);
        stateGrew = true;
    }

    /** Hears that the catalog holds a log through this mark. It is ignored unless that proves something about this log. */
    public void learnDurable(LogMark mark) {
        raiseDurable(mark);
        noteDurable();
    }

    /** Writes down how far the log is durable, unless the disk is full. Returns the last record that is written down so. */
    public long noteDurable() {
        if (noted < durable && wal.makeRoom(DurableNote.BYTES, true)) {
            wal.append(EntryType.DURABLE_NOTE, new DurableNote(id, index.mark(durable)).encode(), Wal.NO_BYTES);
            noted = durable;
        }
        return noted;
    }

    /** For a replay, which has found this note. */
    void restoreDurable(LogMark mark) {
        raiseDurable(mark);
        noted = durable;
    }

    private void raiseDurable(LogMark mark) {
        LogMark last = last();
        boolean behindInSameEpoch = last.recordNumber() < mark.recordNumber()
                && Position.epoch(last.position()) == Position.epoch(mark.position());
        long through = behindInSameEpoch ? last.recordNumber() : mark.recordNumber();
        if (!hasLog || through <= durable || !(behindInSameEpoch || contains(mark))) {
            return;
        }
        commit(through);
        if (through == last.recordNumber()) {
            // An idle partition keeps no array.
            heads.clear();
        }
        share.drain(index.sizeBytes(durable, through), through - durable);
        synchronized (this) {
            durable = through;
        }
        if (moved != null && through < moved.lastNumber()) {
            moved.trimThrough(through);
        } else {
            moved = null;
        }
        publish();
    }

    boolean isLed() {
        return lease != null;
    }

    /** In a move each of the two is set before the other is cleared, so a reader finds one. */
    @Nullable
    LeaderLease lease() {
        LeaderLease found = lease;
        found = found != null ? found : interim;
        return found != null ? found : lease;
    }

    long sealableBytes() {
        return sealableBytes;
    }

    public long backlogBytes() {
        return share.bytes();
    }

    /** About how much of the backlog a producer wrote, judging by the batches that it is remembered for. */
    public double backlogBytesOf(ProducerStateEntry producer) {
        return producer.bytesAfter(durable, records());
    }

    /** Whether a record that is not durable lies in or before the segment. */
    boolean holdsUp(int segment) {
        return liesThrough(durable + 1, segment);
    }

    /** Whether a record beyond the position lies in or before the segment. */
    synchronized boolean hasRowsThrough(int segment, long position) {
        return liesThrough(baseNumber() + 1, segment)
                && index.position(index.lastBeforeLocation((segment + 1L) << 32)) > position;
    }

    /** Whether a restart would need something in or before the segment. */
    boolean restartsFrom(int segment) {
        return hasLog && (snapshotSegment <= segment || liesThrough(snapshotDurable + 1, segment));
    }

    int producersOnHeap() {
        return partitionState.producers.countOnHeap();
    }

    /** False if there is nothing to spill, or no room for it. */
    boolean spillSome() {
        boolean done = wal.hasSlack()
                && partitionState.producers.spillSome(
                        partitionState.to().recordNumber(), budget.maxPageBytes(), spilled);
        share.setProducers(producersOnHeap(), pages);
        return done;
    }

    boolean hasProducerPageThrough(int segment) {
        return pages.anyThrough(segment);
    }

    boolean moveOldestProducerPage() {
        return pages.moveOldest();
    }

    boolean checkpoint() {
        return write(snapshot(ReplicaSnapshot.KEEPS_RECORDS));
    }

    /**
     * Copies the records that are not durable to the end of the shared log, and lets go of the others. False if more than
     * about so many bytes were left, or the disk is full; the next call goes on from there.
     */
    boolean relocate(long maxBytes) {
        RecordIndex copies = moved != null ? moved : new RecordIndex(wal, index.mark(durable));
        moved = copies;
        for (long leftBytes = maxBytes; copies.lastNumber() < lastNumber(); ) {
            LogRecord record = read(copies.lastNumber() + 1);
            if (leftBytes <= 0 || !wal.hasSlack() || !wal.makeRoom(record.sizeBytes())) {
                return false;
            }
            long location = wal.append(EntryType.MOVED_RECORD, record.bytes(), Wal.NO_BYTES);
            copies.add(record.position(), location, record.sizeBytes());
            ProducerRecords.add(wal, record, location);
            leftBytes -= record.sizeBytes();
        }
        if (!write(snapshot((int) (lastNumber() - durable)))) {
            return false;
        }
        wal.flush();
        synchronized (this) {
            index = copies;
        }
        moved = null;
        return true;
    }

    /** What {@link #relocate} has still to copy. */
    long unmovedBytes() {
        return backlogBytes() - (moved == null ? 0 : records().sizeBytes(durable, moved.lastNumber()));
    }

    synchronized void trimThrough(int segment) {
        if (liesThrough(baseNumber() + 1, segment)) {
            index.trimThrough(index.lastBeforeLocation((segment + 1L) << 32));
        }
    }

    /** Starts from a partition state that may be ahead of the records, or behind them. */
    void reset(RecordIndex records, long durableNumber, MutablePartitionState state, ProducerPages stored) {
        synchronized (this) {
            index = records;
            durable = durableNumber;
            committed = Math.min(records.lastNumber(), state.to().recordNumber());
        }
        heads.clear();
        partitionState = state;
        pages = stored;
        hasLog = true;
        applied = committed;
        share.setProducers(producersOnHeap(), pages);
        heardCommitted = 0;
        noted = durableNumber;
        moved = null;
        uncommittedBytes = records.sizeBytes(committed, lastNumber());
        share.set(records.sizeBytes(durable, lastNumber()), lastNumber() - durable);
        publish();
    }

    void noteSnapshot(long location, long durableNumber, long sizeBytes) {
        snapshotSegment = Wal.segmentOf(location);
        snapshotDurable = durableNumber;
        share.setSnapshotBytes(sizeBytes);
    }

    private void keepBudget() {
        stateGrew = false;
        share.setProducers(producersOnHeap(), pages);
        boolean room = true;
        while (room && budget.isExceeded(producersOnHeap())) {
            room = spillSome();
        }
    }

    private boolean install(LogMark durableMark, PartitionState state) {
        if (!write(new ReplicaSnapshot(id.tableId(), durableMark, state, 0, pages.lineage(), pages.count() > 0))) {
            return false;
        }
        reset(
                new RecordIndex(wal, durableMark),
                durableMark.recordNumber(),
                new MutablePartitionState(state, pages),
                pages);
        keepBudget();
        return true;
    }

    private boolean makeRoomFor(LogRecord record) {
        return wal.makeRoom(record.sizeBytes(), record.kind() == LogRecord.Kind.START);
    }

    private boolean holds(LogRecord record) {
        return records().contains(new LogMark(record.number(), record.position()));
    }

    private boolean liesThrough(long number, int segment) {
        return number <= lastNumber() && Wal.segmentOf(index.location(number)) <= segment;
    }

    private ReplicaSnapshot snapshot(int movedRecords) {
        applyCommitted();
        return new ReplicaSnapshot(
                id.tableId(),
                index.mark(durable),
                partitionState.toState(),
                movedRecords,
                pages.lineage(),
                pages.count() > 0);
    }

    private boolean write(ReplicaSnapshot snapshot) {
        MemorySegment bytes = snapshot.encode();
        if (!wal.makeRoom(bytes.byteSize(), true)) {
            return false;
        }
        long location = wal.append(EntryType.SNAPSHOT, bytes, Wal.NO_BYTES);
        noteSnapshot(location, snapshot.durable().recordNumber(), bytes.byteSize());
        return true;
    }

    private void add(LogRecord record, long location, int sizeBytes) {
        heads.add(record, location, sizeBytes);
        ProducerRecords.add(wal, record, location);
        uncommittedBytes += sizeBytes;
        share.add(sizeBytes);
    }

    private RecordIndex records() {
        if (heads.unindexed() > 0) {
            heads.index(this::addToIndex);
        }
        return index;
    }

    private void addToIndex(long position, long location, int sizeBytes) {
        synchronized (this) {
            index.add(position, location, sizeBytes);
        }
        if (share.isHeapFull()) {
            storeIndexPage();
        }
    }

    private void storeIndexPage() {
        IndexPage page = index.pageToStore();
        MemorySegment bytes = page == null ? Wal.NO_BYTES : page.encode(id);
        if (page != null && wal.makeRoom(bytes.byteSize())) {
            long location = wal.append(EntryType.INDEX_PAGE, bytes, Wal.NO_BYTES);
            // Readers on other threads see only what has been flushed.
            wal.flush();
            synchronized (this) {
                index.stored(page, location, (int) bytes.byteSize());
            }
        }
    }

    private void truncateAfter(long number) {
        long bytes = index.sizeBytes(number, lastNumber());
        heads.clear();
        uncommittedBytes -= bytes;
        share.remove(bytes, lastNumber() - number);
        heardCommitted = Math.min(heardCommitted, number);
        if (moved != null && number < moved.lastNumber()) {
            moved.truncateAfter(number);
        }
        synchronized (this) {
            index.truncateAfter(number);
        }
    }

    private void publish() {
        committedPosition = index.position(committed);
        sealableBytes = share.bytes() - uncommittedBytes;
    }
}
