package io.tidewater.log.protocol;

/**
 * The sizes that a node's log works within.
 *
 * @param backlogBytes for records that are not durable yet, as leader or follower
 * @param backlogRecords for the same, since even a stored page of the index takes some heap
 * @param producers that the node's replicas remember in all, at up to 1 KB of heap each
 * @param unreplicatedBytes for records that this node has sequenced and no quorum has yet
 * @param windowBytes of durable records that are kept for queries and for followers that lag
 * @param residentBytes of the log's files that stay mapped in
 * @param unmergedFiles of one table, for each node in the cluster
 * @param messageBytes about the most that one message of a stream carries
 * @param rolloverIndex at which a leader asks for a new epoch
 */
public record Limits(
        long backlogBytes,
        long backlogRecords,
        long producers,
        long unreplicatedBytes,
        long windowBytes,
        long residentBytes,
        int segmentBytes,
        int unmergedFiles,
        int messageBytes,
        long rolloverIndex) {
    /** This many records are indexed on the heap, at 20 bytes each, and the rest at a hundredth of that. */
    long heapRecords() {
        return backlogRecords / 1024;
    }
}
