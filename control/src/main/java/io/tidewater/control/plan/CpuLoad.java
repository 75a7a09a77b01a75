package io.tidewater.control.plan;

/**
 * How busy a node's machine is.
 *
 * @param percent it can pass 100 on a virtual machine whose host is short of CPU
 * @param saturated whether it has had none to spare for some seconds
 * @param latelySaturated whether it has been so within the last minute
 * @param spare whether it has had room for some seconds
 */
public record CpuLoad(int percent, boolean saturated, boolean latelySaturated, boolean spare) {
    public static final CpuLoad UNKNOWN = new CpuLoad(0, false, false, false);

    /** Between these, a node neither gains leaderships nor loses them. */
    public static final int SPARE_PERCENT = 80;

    public static final int SATURATED_PERCENT = 95;

    static final int BUSY_PERCENT = 50;
    private static final int NOISE_PERCENT = 5;

    boolean isBusy() {
        return percent > BUSY_PERCENT;
    }

    /** Whether it is mostly idle, or as well off as a machine that is this busy, as when the two are one. */
    boolean isSpareBeside(int otherPercent) {
        return (!isBusy() || percent <= otherPercent + NOISE_PERCENT)
                && (!latelySaturated || otherPercent >= SATURATED_PERCENT - NOISE_PERCENT);
    }

    /** Whether it has room, or at least no less than the other. */
    boolean mayTakeFrom(CpuLoad other) {
        return percent <= SPARE_PERCENT || percent <= other.percent + NOISE_PERCENT;
    }
}
