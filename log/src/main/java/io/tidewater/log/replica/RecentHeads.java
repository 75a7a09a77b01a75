package io.tidewater.log.replica;

import static io.tidewater.core.batch.ColumnBatch.INT;
import static io.tidewater.core.batch.ColumnBatch.LONG;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;

/**
 * A replica's last few records without their batches, until they are committed. With them it is indexed and committed without
 * reading the log back. They share one array, since with thousands of partitions every further object is a cache miss:
 *
 * <pre>
 * i64 location | i32 bytes of the record | i32 bytes of its head | head
 * </pre>
 */
final class RecentHeads {
    /** Beyond this, as while no quorum answers, records are read back from the log instead. */
    private static final int MAX_BYTES = 64 << 10;

    /** What a follower needs between two commits while it keeps up. */
    private static final int USUAL_BYTES = 8 << 10;

    private static final int PREFIX_BYTES = 16;
    private static final byte[] NONE = {};

    /** Hears where a record lies. */
    interface Indexer {
        void add(long position, long location, int sizeBytes);
    }

    private byte[] bytes = NONE;
    private int first;
    private int firstUnindexed;
    private int end;
    private int unindexed;
    private long firstNumber;
    private long lastNumber;
    private long lastPosition;

    int unindexed() {
        return unindexed;
    }

    int heapBytes() {
        return bytes.length;
    }

    boolean isEmpty() {
        return first == end;
    }

    boolean isFollowedBy(LogRecord record) {
        return record.number() == lastNumber + 1 && record.previous().position() == lastPosition;
    }

    /** Takes the record after its last one, or any if it is empty. */
    void add(LogRecord record, long location, int sizeBytes) {
        if (unindexed == 0 && end - first > MAX_BYTES) {
            clear();
        }
        if (isEmpty()) {
            firstNumber = record.number();
        }
        int headBytes = record.headBytes();
        makeRoom(PREFIX_BYTES + headBytes);
        MemorySegment all = MemorySegment.ofArray(bytes);
        all.set(LONG, end, location);
        all.set(INT, end + 8L, sizeBytes);
        all.set(INT, end + 12L, headBytes);
        MemorySegment.copy(record.bytes(), ValueLayout.JAVA_BYTE, 0, bytes, end + PREFIX_BYTES, headBytes);
        end += PREFIX_BYTES + headBytes;
        unindexed++;
        lastNumber = record.number();
        lastPosition = record.position();
    }

    /** Hands on the records that were added since the last call. */
    void index(Indexer indexer) {
        MemorySegment all = MemorySegment.ofArray(bytes);
        for (unindexed = 0; firstUnindexed < end; ) {
            LogRecord head = headAt(firstUnindexed);
            indexer.add(head.position(), all.get(LONG, firstUnindexed), all.get(INT, firstUnindexed + 8L));
            firstUnindexed += PREFIX_BYTES + head.sizeBytes();
        }
    }

    /** Removes an indexed record if it is the first, and returns a view of its head that lasts until the next is added. */
    @Nullable
    LogRecord poll(long number) {
        if (isEmpty() || number != firstNumber) {
            return null;
        }
        LogRecord head = headAt(first);
        first += PREFIX_BYTES + head.sizeBytes();
        firstNumber++;
        return head;
    }

    /** Gives back what a burst took. A node that catches up has one in each of its partitions. */
    void shrink() {
        int keptBytes = end - first;
        if (bytes.length > Math.max(USUAL_BYTES, 8 * keptBytes)) {
            moveTo(new byte[2 * keptBytes]);
        }
    }

    void clear() {
        bytes = NONE;
        first = 0;
        firstUnindexed = 0;
        end = 0;
        unindexed = 0;
    }

    private LogRecord headAt(int offset) {
        MemorySegment all = MemorySegment.ofArray(bytes);
        return new LogRecord(all.asSlice((long) offset + PREFIX_BYTES, all.get(INT, offset + 12L)));
    }

    private void makeRoom(int addedBytes) {
        int keptBytes = end - first;
        if (keptBytes > 0 && end + addedBytes <= bytes.length) {
            return;
        }
        moveTo(2 * keptBytes + addedBytes <= bytes.length ? bytes : new byte[2 * (keptBytes + addedBytes)]);
    }

    private void moveTo(byte[] next) {
        int keptBytes = end - first;
        System.arraycopy(bytes, first, next, 0, keptBytes);
        bytes = next;
        firstUnindexed -= first;
        end = keptBytes;
        first = 0;
    }
}
