package io.tidewater.control;

/**
 * Detects a lagging voter: its Raft log lacks a change that its own node learned long ago was committed. It reads no
 * clock, and is not thread-safe.
 */
final class VoterLag {
    /** A follower learns of a commit with the next heartbeat at the latest. */
    static final long PATIENCE_MILLIS = 3_000;

    private long wantedVersion;
    private long wantedSinceMillis;

    boolean isBehind(long appliedVersion, long heardVersion, long nowMillis) {
        if (appliedVersion >= wantedVersion) {
            wantedVersion = heardVersion;
            wantedSinceMillis = nowMillis;
        }
        return nowMillis - wantedSinceMillis >= PATIENCE_MILLIS;
    }
}
