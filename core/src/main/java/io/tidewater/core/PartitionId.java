package io.tidewater.core;

import java.nio.charset.StandardCharsets;

/** One partition of one table. Partitions count from 0. */
public record PartitionId(long tableId, int partition) {
    /** The partition that takes all of a producer's batches. Stored producer state depends on it: it never changes. */
    public static int ofProducer(String producer, int partitionCount) {
        long hash = 0xcbf29ce484222325L;
        for (byte b : producer.getBytes(StandardCharsets.UTF_8)) {
            hash = (hash ^ (b & 0xFF)) * 0x100000001b3L;
        }
        // FNV-1a leaves names that differ in their last digit close together, so finish with a full mix.
        hash = (hash ^ hash >>> 33) * 0xff51afd7ed558ccdL;
        hash = (hash ^ hash >>> 33) * 0xc4ceb9fe1a85ec53L;
        return (int) Long.remainderUnsigned(hash ^ hash >>> 33, partitionCount);
    }
}
