package io.tidewater.log.replica;

/**
 * The size of a node's backlog: the records that are not durable yet, over all its replicas, as leader or follower.
 * Owned by the log's thread.
 */
public final class LogBacklog {
    /** In a backlog of more records than this, indexes keep their new pages in the shared log. */
    private final long heapRecords;

    private final ProducerBudget producers;

    /** Of records that are not durable yet. */
    private long bytes;

    /** Of the snapshots and producer pages that the log must keep. */
    private long snapshotBytes;

    /** No record in the backlog is larger. */
    private long largestRecordBytes;

    private long records;
    private long addedBytes;
    private long drainedBytes;

    public LogBacklog(long heapRecords, ProducerBudget producers) {
        this.producers = producers;
        this.heapRecords = heapRecords;
    }

    public long bytes() {
        return bytes;
    }

    public long largestRecordBytes() {
        return largestRecordBytes;
    }

    public long records() {
        return records;
    }

    public ProducerBudget producers() {
        return producers;
    }

    /** All that has entered the backlog in this run. */
    public long addedBytes() {
        return addedBytes;
    }

    /** All that has become durable in this run. */
    public long drainedBytes() {
        return drainedBytes;
    }

    long snapshotBytes() {
        return snapshotBytes;
    }

    Share newShare() {
        return new Share();
    }

    /** One replica's part of the totals, through which alone they change. */
    final class Share {
        private long ownBytes;
        private long ownRecords;
        private long ownSnapshotBytes;
        private long ownProducerPageBytes;
        private int ownProducers;
        private int ownProducerPages;

        private Share() {}

        long bytes() {
            return ownBytes;
        }

        /** Whether the whole backlog has more records than are indexed on the heap. */
        boolean isHeapFull() {
            return records > heapRecords;
        }

        void add(int recordBytes) {
            addedBytes += recordBytes;
            largestRecordBytes = Math.max(largestRecordBytes, recordBytes);
            set(ownBytes + recordBytes, ownRecords + 1);
        }

        /** These have become durable. */
        void drain(long sizeBytes, long recordCount) {
            drainedBytes += sizeBytes;
            remove(sizeBytes, recordCount);
        }

        void remove(long sizeBytes, long recordCount) {
            set(ownBytes - sizeBytes, ownRecords - recordCount);
        }

        void set(long sizeBytes, long recordCount) {
            bytes += sizeBytes - ownBytes;
            records += recordCount - ownRecords;
            ownBytes = sizeBytes;
            ownRecords = recordCount;
            largestRecordBytes = Math.min(largestRecordBytes, bytes);
        }

        void setSnapshotBytes(long sizeBytes) {
            snapshotBytes += sizeBytes - ownSnapshotBytes;
            ownSnapshotBytes = sizeBytes;
        }

        void setProducers(int onHeap, ProducerPages pages) {
            producers.count(onHeap - ownProducers, pages.count() - ownProducerPages);
            snapshotBytes += pages.sizeBytes() - ownProducerPageBytes;
            ownProducers = onHeap;
            ownProducerPages = pages.count();
            ownProducerPageBytes = pages.sizeBytes();
        }
    }
}
