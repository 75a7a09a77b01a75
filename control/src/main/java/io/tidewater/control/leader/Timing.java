package io.tidewater.control.leader;

/**
 * @param failureTimeoutMillis how long a node may leave the leader unanswered before it is down
 * @param replaceAfterMillis how long a node may be down before its replicas go elsewhere
 * @param steadyAfterMillis how long a node must have answered before work is moved to it
 */
public record Timing(long failureTimeoutMillis, long replaceAfterMillis, long steadyAfterMillis) {
    /** How often the leader proves its quorum, which renews all leases at once. */
    static final long PROOF_MILLIS = 2_000;

    /** The same while a node's lease is overdue, as when it has just started or woken. */
    static final long HURRIED_PROOF_MILLIS = 50;

    /** A lease of this age has missed its renewal, and the node turns to the store. */
    public static final long LEASE_OVERDUE_MILLIS = 5_000;

    /** The longest pause between a node's looks at whether it should. */
    public static final long STORE_POLL_MILLIS = 1_000;

    public static final long STORE_READ_MILLIS = 3_000;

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
