package io.tidewater.log.replica;

import io.tidewater.log.wal.Segment;
import io.tidewater.log.wal.Wal;
import io.tidewater.spi.log.LogMark;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where a partition's records lie in the shared log. Positions and locations both rise.
 *
 * <p>It takes 20 bytes of heap for each record. So in a long backlog, full pages are written to the shared log itself and
 * read from there. A page lies after its records, and therefore outlives them.
 */
final class RecordIndex {
    private final Wal wal;
    private final List<Slot> slots = new ArrayList<>(0);
    private LogMark base;
    private long lastNumber;

    /** No record lies beyond this. */
    private long highestLocation;

    /** The page of the last record, which is always on the heap. Null if there is no record. */
    private @Nullable IndexPage tail;

    /** The stored page that was read last. The log's thread and readers both set it, and neither changes the page. */
    private volatile @Nullable IndexPage loaded;

    /** A page on the heap, or else where it is stored and enough about it that most searches need not read it. */
    private static final class Slot {
        @Nullable
        IndexPage page;

        long storedAt;
        int storedBytes;
        long recordBytes;
        long lastPosition;
        long lastLocation;

        Slot(IndexPage page) {
            this.page = page;
        }
    }

    RecordIndex(Wal wal, LogMark base) {
        this.wal = wal;
        this.base = base;
        this.lastNumber = base.recordNumber();
    }

    /** The mark just before the first record held. */
    LogMark base() {
        return base;
    }

    long lastNumber() {
        return lastNumber;
    }

    /** Brings what a search among the last records reads into the cache. It needs no lock, and the result means nothing. */
    long touchEnd() {
        IndexPage page = tail;
        LogMark first = base;
        return (page == null ? 0 : page.touchEnd()) + (first == null ? 0 : first.position());
    }

    /** Whether this log passes through the mark. A position names its epoch, so the logs up to there are then the same. */
    boolean contains(LogMark mark) {
        long number = mark.recordNumber();
        return number >= base.recordNumber() && number <= lastNumber && position(number) == mark.position();
    }

    LogMark mark(long number) {
        return new LogMark(number, position(number));
    }

    long position(long number) {
        return number == base.recordNumber() ? base.position() : pageOf(number).position(number);
    }

    long location(long number) {
        return pageOf(number).location(number);
    }

    int sizeBytes(long number) {
        return pageOf(number).sizeBytes(number);
    }

    /** The bytes of the records in {@code (after, through]}. */
    long sizeBytes(long after, long through) {
        if (tail != null && after + 1 >= tail.firstNumber()) {
            return tail.sizeBytes(after, through);
        }
        long bytes = 0;
        for (long number = after + 1; number <= through; number = endOfPage(number) + 1) {
            Slot slot = slots.get(slotOf(number));
            boolean whole = slot.page == null && number % IndexPage.RECORDS == 0 && endOfPage(number) <= through;
            bytes += whole ? slot.recordBytes : pageOf(number).sizeBytes(after, through);
        }
        return bytes;
    }

    /** The last record whose position is at most the given one, or the base if there is none. */
    long lastThroughPosition(long position) {
        return lastAtMost(true, position);
    }

    /** See {@link Replica#numberHolding}. */
    long numberHolding(long position) {
        return position <= base.position() ? base.recordNumber() : lastThroughPosition(position - 1) + 1;
    }

    /** The last record that lies before the location, or the base if there is none. */
    long lastBeforeLocation(long location) {
        return location > highestLocation ? lastNumber : lastAtMost(false, location - 1);
    }

    void add(long position, long location, int sizeBytes) {
        lastNumber++;
        highestLocation = location;
        if (tail == null || lastNumber % IndexPage.RECORDS == 0) {
            tail = new IndexPage(lastNumber);
            slots.add(new Slot(tail));
        }
        tail.add(position, location, sizeBytes);
    }

    /** If the last record has opened a page, the one two before that, which the log's thread is done with by now. */
    @Nullable
    IndexPage pageToStore() {
        return lastNumber % IndexPage.RECORDS == 0 && slots.size() > 2 ? slots.get(slots.size() - 3).page : null;
    }

    /** Lets go of a page that can be read at this location, unless it is about other records than those held. */
    void stored(IndexPage page, long location, int payloadBytes) {
        long last = page.lastNumber();
        if (last <= base.recordNumber() || last >= lastNumber || location(last) != page.location(last)) {
            return;
        }
        if (page.firstNumber() <= Math.max(base.recordNumber() + 1, last + 1 - IndexPage.RECORDS)) {
            Slot slot = slots.get(slotOf(last));
            slot.storedAt = location;
            slot.storedBytes = payloadBytes;
            slot.recordBytes = page.sizeBytes(0, last);
            slot.lastPosition = page.position(last);
            slot.lastLocation = page.location(last);
            slot.page = null;
        }
    }

    void truncateAfter(long number) {
        if (number == lastNumber) {
            return;
        }
        int kept = number == base.recordNumber() ? 0 : slotOf(number) + 1;
        tail = kept == 0 ? null : pageOf(number);
        slots.subList(kept, slots.size()).clear();
        lastNumber = number;
        loaded = null;
        if (tail != null) {
            tail.truncateAfter(number);
            slots.getLast().page = tail;
        }
    }

    void trimThrough(long number) {
        LogMark next = mark(number);
        slots.subList(0, number == lastNumber ? slots.size() : slotOf(number + 1))
                .clear();
        base = next;
        loaded = null;
        if (slots.isEmpty()) {
            tail = null;
        }
    }

    /** Nearly every search ends among the last few records, so it works back from there. */
    private long lastAtMost(boolean byPosition, long value) {
        long low = base.recordNumber();
        long high = lastNumber;
        for (long step = 1; step <= IndexPage.RECORDS / 2 && high - step >= low; step *= 2) {
            if (valueOf(byPosition, high - step + 1) <= value) {
                return bisect(byPosition, value, high - step + 1, high);
            }
            high -= step;
        }
        // Whole pages are ruled out by their last records, so only one is read.
        while (low < high && slotOf(low + 1) < slotOf(high)) {
            long middle = endOfPage((low + 1 + high) / 2);
            middle -= middle >= high ? IndexPage.RECORDS : 0;
            if (valueOf(byPosition, middle) <= value) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return bisect(byPosition, value, low, high);
    }

    private long bisect(boolean byPosition, long value, long atLeast, long atMost) {
        long low = atLeast;
        long high = atMost;
        while (low < high) {
            long middle = (low + high + 1) >>> 1;
            if (valueOf(byPosition, middle) <= value) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private long valueOf(boolean byPosition, long number) {
        if (number == endOfPage(number)) {
            Slot slot = slots.get(slotOf(number));
            if (slot.page == null) {
                return byPosition ? slot.lastPosition : slot.lastLocation;
            }
        }
        return byPosition ? position(number) : location(number);
    }

    private IndexPage pageOf(long number) {
        if (number <= base.recordNumber() || number > lastNumber) {
            throw new IllegalStateException(
                    "Record %s is outside (%s, %s]".formatted(number, base.recordNumber(), lastNumber));
        }
        IndexPage page = Objects.requireNonNull(tail);
        if (number >= page.firstNumber()) {
            return page;
        }
        Slot slot = slots.get(slotOf(number));
        return slot.page != null ? slot.page : load(slot, number);
    }

    private IndexPage load(Slot slot, long number) {
        IndexPage page = loaded;
        if (page == null || page.lastNumber() != endOfPage(number)) {
            Segment segment = wal.segment(Wal.segmentOf(slot.storedAt));
            segment.verify(slot.storedAt);
            page = IndexPage.decode(segment.payload(slot.storedAt, slot.storedBytes));
            loaded = page;
        }
        return page;
    }

    private int slotOf(long number) {
        return (int) (number / IndexPage.RECORDS - (base.recordNumber() + 1) / IndexPage.RECORDS);
    }

    private static long endOfPage(long number) {
        return number | (IndexPage.RECORDS - 1);
    }
}
