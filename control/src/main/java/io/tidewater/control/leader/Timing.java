package io.tidewater.control.leader;

/**
 * @param failureTimeoutMillis how long a node may leave the leader unanswered before it is down
 * @param replaceAfterMillis how long a node may be down before its replicas go elsewhere
 * @param steadyAfterMillis how long a node must have answered before work is moved to it
 */
public record Timing(long failureTimeoutMillis, long replaceAfterMillis, long steadyAfterMillis) {
    /** Heartbeats slow down as the cluster grows, so that the leader sends at most 1,000 a second. */
    public static long heartbeatMillis(int memberCount) {
        return Math.max(250, memberCount);
    }

    /** How often whether nodes are caught up is published. It flickers under load, and each change goes to every node. */
    static long publishCaughtUpMillis(int memberCount) {
        return Math.min(3_000, memberCount * 10L);
    }

    /** Every change goes to every node, so a large cluster gathers more into each. */
    static long changeGapMillis(int memberCount) {
        return memberCount / 8;
    }
}
