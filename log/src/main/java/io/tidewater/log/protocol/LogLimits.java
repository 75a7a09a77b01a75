package io.tidewater.log.protocol;

/**
 * The sizes that a node's log works within.
 *
 * @param backlogBytes for records that are not durable yet, as leader or follower
 * @param backlogRecords for the same, since even a stored page of the index takes some heap
 * @param producers that the node's replicas keep on the heap, at up to 1 KB each. Others are in producer pages in the log
 * @param unreplicatedBytes for records that this node has sequenced and no quorum has yet
 * @param heldWriteBytes for writes that wait for a recovery, which are also within {@code unreplicatedBytes}
 * @param windowBytes of durable records that are kept for queries and for followers that lag
 * @param residentBytes of the log's files that stay mapped in
 * @param unmergedFiles of one table, for each node in the cluster
 * @param messageBytes about the most that one message of a stream carries
 * @param rolloverIndex at which a leader asks for a new epoch
 */
public record LogLimits(
        long backlogBytes,
        long backlogRecords,
        long producers,
        long unreplicatedBytes,
        long heldWriteBytes,
        long windowBytes,
        long residentBytes,
        int segmentBytes,
        int unmergedFiles,
        int messageBytes,
        long rolloverIndex) {
    /**
     * A page of stored producers splits beyond this size. One is read for each producer that is not in memory, and
     * rewritten whole.
     */
    int producerPageBytes() {
        return Math.min(8 << 10, segmentBytes / 8);
    }

    /** This many records are indexed on the heap, at 20 bytes each, and the rest at a hundredth of that. */
    long heapRecords() {
        return backlogRecords / 1024;
    }
}
