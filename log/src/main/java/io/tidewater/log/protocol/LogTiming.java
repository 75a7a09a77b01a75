package io.tidewater.log.protocol;

/** The protocol's times. Safety rests on the two lease times and those for vouching, which all nodes must agree on. */
public final class LogTiming {
    /** How often a driver calls {@link LogNode#tick}. */
    public static final long TICK_MILLIS = 20;

    static final long PING_MILLIS = 100;

    /** For a peer that answers and has been sent no records lately. Pings are most of what an idle log costs. */
    static final long IDLE_PING_MILLIS = 240;

    /** How long a follower honours a lease that it has granted. After {@code kill -9}, writes stall about this long. */
    static final long LEASE_GRANTED_MILLIS = 600;

    /** How long a leader relies on one. The difference allows for clocks that run at different rates. */
    static final long LEASE_USED_MILLIS = 570;

    /** How long a follower has had a record before it vouches for it. */
    static final long VOUCHED_AGE_MILLIS = 25;

    /** How long after an append a leader relies on that. The difference allows for rounding and for clocks' rates. */
    static final long UNVOUCHED_MILLIS = 22;

    /**
     * How long followers stand in for a silent leader. Both might be cut off together, and the cluster go on without
     * fencing either: after a restore, which waits longer than this, or once both are declared gone.
     */
    static final long STAND_IN_MILLIS = 3_000;

    /** How long a follower's proof waits for other replicas, before it leaves their partitions out. */
    static final long EXCHANGE_MILLIS = 100;

    /** Longer than a garbage collection or a busy machine holds up a healthy node. */
    static final long SILENCE_MILLIS = 1_000;

    /** How long an outgoing leader that has a quorum may take to finish the writes that it has begun. */
    static final long HANDOVER_MILLIS = 5_000;

    /**
     * How long a recovery keeps waiting for a node that it needs, although its pings are late. A congested link drops
     * them.
     */
    static final long CONGESTION_MILLIS = 5_000;

    /** The longest pause of a stream that has rows to send, beyond what its round trip explains. TCP repeats a lost packet within it. */
    static final long STREAM_GAP_MILLIS = 500;

    /** How long a recovery that could go on waits for a live follower, which may hold accepted rows. */
    static final long STRAGGLER_MILLIS = 2_000;

    private LogTiming() {}
}
