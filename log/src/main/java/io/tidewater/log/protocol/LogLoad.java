package io.tidewater.log.protocol;

/**
 * How full a node's log is.
 *
 * @param fill the share of the tightest budget that is in use
 * @param headroomSeconds until the first refusal, at the present rates
 */
public record LogLoad(
        long backlogBytes, long diskBytes, double fill, double drainBytesPerSecond, double headroomSeconds) {
    /** The headroom that is given when the backlog is not growing. */
    public static final double AMPLE_SECONDS = 86_400;

    public static final LogLoad IDLE = new LogLoad(0, 0, 0, 0, AMPLE_SECONDS);
}
