package io.tidewater.control.plan;

import io.tidewater.spi.cluster.MirrorUsage;

/**
 * How much of a node is in use, by which each role gets more nodes or fewer.
 *
 * @param cpuPercent over the last seconds, without the compiler's
 * @param backlogPercent of its room for rows that are not durable
 */
public record Usage(int cpuPercent, int backlogPercent, MirrorUsage mirrors) {
    public static final Usage NONE = new Usage(0, 0, MirrorUsage.NONE);
}
