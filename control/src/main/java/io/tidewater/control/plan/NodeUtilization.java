package io.tidewater.control.plan;

import io.tidewater.spi.cluster.MirrorUsage;

/**
 * How much of a node's capacity is in use. The {@link Autoscaler} sizes each role by it.
 *
 * @param cpuPercent over the last seconds, without the compiler's
 * @param backlogPercent of its room for rows that are not durable
 */
public record NodeUtilization(int cpuPercent, int backlogPercent, MirrorUsage mirrors) {
    public static final NodeUtilization NONE = new NodeUtilization(0, 0, MirrorUsage.NONE);
}
