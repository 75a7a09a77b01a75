package io.tidewater.log.replica;

import io.tidewater.core.PositionRanges;
import io.tidewater.log.wal.Segment;
import io.tidewater.log.wal.Wal;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Rows that lie in the shared log, with a pin on each segment that holds any. One thread gathers them. */
final class PinnedRows implements HotRows {
    /** A record whose pages have not been touched yet, since that may wait for the disk and no lock must be held. */
    record Pinned(Segment segment, long location, int sizeBytes) {
        /** The page may have come back from the disk since it was written, so a reader calls this before it reads. */
        void verify() {
            segment.verify(location);
        }

        /** Brings its head into the cache. The result means nothing. */
        long touch() {
            return segment.touch(location, sizeBytes);
        }

        LogRecord read() {
            return new LogRecord(segment.payload(location, sizeBytes));
        }
    }

    private final Wal wal;
    private final Map<Integer, Segment> segments = new HashMap<>();
    private final List<HotBatch> batches = new ArrayList<>();
    private final PositionRanges.Builder ranges = new PositionRanges.Builder();
    private PositionRanges covered = PositionRanges.EMPTY;
    private @Nullable Segment latest;

    PinnedRows(Wal wal) {
        this.wal = wal;
    }

    /** The caller holds the lock of the index's replica. */
    Pinned pin(RecordIndex index, long number) {
        long location = index.location(number);
        if (latest == null || latest.number() != Wal.segmentOf(location)) {
            latest = segments.computeIfAbsent(Wal.segmentOf(location), segmentNumber -> {
                Segment segment = wal.segment(segmentNumber);
                segment.pin();
                return segment;
            });
        }
        return new Pinned(latest, location, index.sizeBytes(number));
    }

    /** Adds those of the records' rows that lie in {@code (after, through]}, which the records must span. */
    void add(int partition, List<Pinned> records, long after, long through) {
        for (Pinned pinned : records) {
            LogRecord record = pinned.read();
            if (record.kind() == LogRecord.Kind.ROWS) {
                long before = record.previous().position();
                long from = Math.max(after, before) - before;
                long to = Math.min(through, record.position()) - before;
                if (from < to) {
                    batches.add(new HotBatch(partition, before + 1, record.batch(), (int) from, (int) to));
                }
            }
        }
        if (after < through) {
            ranges.add(partition, after, through);
        }
    }

    HotRows finish() {
        covered = ranges.build();
        return this;
    }

    @Override
    public PositionRanges covered() {
        return covered;
    }

    @Override
    public List<HotBatch> batches() {
        return batches;
    }

    @Override
    public synchronized void close() {
        segments.values().forEach(Segment::unpin);
        segments.clear();
    }
}
