package io.tidewater.log.replica;

/** Totals over all of a node's replicas, as leader or follower. Owned by the log's thread. */
public final class Backlog {
    /** In a backlog of more records than this, indexes keep their new pages in the shared log. */
    final long heapRecords;

    /** Of records that are not durable yet. */
    long bytes;

    /** Of the snapshots that the log must keep. */
    long snapshotBytes;

    /** No record in the backlog is larger. */
    long largestRecordBytes;

    long records;
    long producers;
    long addedBytes;
    long drainedBytes;

    public Backlog(long heapRecords) {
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

    /** The producers that the replicas remember. */
    public long producers() {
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
}
