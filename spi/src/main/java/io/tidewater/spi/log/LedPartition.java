package io.tidewater.spi.log;

/**
 * A leader's figures for one partition, proved current by its lease after they were read.
 *
 * @param recovered the highest position that an earlier leader can have replicated: the one before this epoch's start
 *     record. A stage that has not passed it has no watermark here yet
 * @param durable how far a quorum of the replicas knows it to be durable, and so every later leader will
 * @param unreplicatedMillis how long the oldest accepted row has waited to be replicated
 */
public record LedPartition(
        int partition,
        int epoch,
        long recovered,
        long accepted,
        long replicated,
        long durable,
        long unreplicatedMillis) {}
