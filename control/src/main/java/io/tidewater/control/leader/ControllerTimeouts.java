package io.tidewater.control.leader;

import io.tidewater.spi.cluster.DefinitionsLease;

/**
 * @param failureTimeoutMillis how long a node may leave the leader unanswered before it is down
 * @param replaceAfterMillis how long a node may be down before its replicas go elsewhere
 * @param steadyAfterMillis how long a node must have answered before work is moved to it
 */
public record ControllerTimeouts(long failureTimeoutMillis, long replaceAfterMillis, long steadyAfterMillis) {
    /** How often the leader proves its quorum, which renews all leases at once. */
    static final long PROOF_MILLIS = 2_000;

    /** The same while a node's lease is overdue, as when it has just started or woken. */
    static final long HURRIED_PROOF_MILLIS = 50;

    /** A lease of this age has missed its renewal, and the node turns to the store. */
    public static final long LEASE_OVERDUE_MILLIS = 5_000;

    /** The longest pause between a node's checks of whether it must renew its lease from the store. */
    public static final long STORE_POLL_MILLIS = 1_000;

    public static final long STORE_READ_MILLIS = 3_000;

    public static final long DEFAULT_FAILURE_TIMEOUT_MILLIS = 1_000;

    /** The longest that Raft waits for a leader. Voters that watch it mostly replace it sooner. */
    public static final long ELECTION_MILLIS = 2_000;

    private static final int MAX_MEMBERS_ON_TIME = 1_000;

    static {
        // A node asks with one heartbeat, waits for the next proof, and hears with another.
        long heartbeat = heartbeatMillis(MAX_MEMBERS_ON_TIME);
        long oldestLease = heartbeat + PROOF_MILLIS + changeGapMillis(MAX_MEMBERS_ON_TIME) + heartbeat;
        require(oldestLease < LEASE_OVERDUE_MILLIS, "a healthy cluster must not ask the store for leases");
        require(
                LEASE_OVERDUE_MILLIS + STORE_POLL_MILLIS + STORE_READ_MILLIS < DefinitionsLease.MILLIS,
                "the store must renew a lease before it ends");
        require(
                oldestLease + ELECTION_MILLIS + 2 * heartbeat < DefinitionsLease.MILLIS,
                "a lease must outlast the controller's failover without the store");
        require(
                oldestLease + heartbeat + DEFAULT_FAILURE_TIMEOUT_MILLIS < DefinitionsLease.MILLIS,
                "a node that is cut off must lose its partitions before it refuses their writes");
        require(
                DefinitionsLease.WAIT_OUT_MILLIS * 100 > DefinitionsLease.MILLIS * 105,
                "the wait must outlast a lease on a clock that is 5% slow");
    }

    private static void require(boolean holds, String relation) {
        if (!holds) {
            throw new IllegalStateException("The controller's times do not fit: " + relation);
        }
    }

    /** Heartbeats slow down as the cluster grows, so that the leader sends at most 1,000 a second. */
    public static long heartbeatMillis(int memberCount) {
        return Math.max(250, memberCount);
    }

    /** How long a sync's call lasts at least. A leader that has fallen behind has the answers of all members to read. */
    long syncMillis(int memberCount) {
        return Math.max(failureTimeoutMillis, 3 * heartbeatMillis(memberCount));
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
