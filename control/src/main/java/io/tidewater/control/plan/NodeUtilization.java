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

    /** A full machine on which the log's work gets less than this is compiling, is robbed by its host, or is full of reads. */
    private static final int OWN_WORK_PERCENT = 60;

    /** Whether a machine that is this busy has no CPU to spare, and mostly because of this work. */
    public boolean fills(int machinePercent) {
        return machinePercent > CpuLoad.SPARE_PERCENT && cpuPercent > OWN_WORK_PERCENT;
    }
}
