package io.tidewater.core;

/** An allowance that fills with time, and starts full. It reads no clock and takes no lock. */
public final class TokenBucket {
    private static final double NANOS_PER_SECOND = 1e9;

    private final double capacity;
    private final double tokensPerSecond;
    private double tokens;
    private long filledNanos;

    public TokenBucket(double capacity, double tokensPerSecond, long nowNanos) {
        this.capacity = capacity;
        this.tokensPerSecond = tokensPerSecond;
        this.tokens = capacity;
        this.filledNanos = nowNanos;
    }

    /** Takes a token, if there is a whole one. */
    public boolean tryTake(long nowNanos) {
        if (nowNanos - filledNanos > 0) {
            add((nowNanos - filledNanos) * tokensPerSecond / NANOS_PER_SECOND);
            filledNanos = nowNanos;
        }
        boolean hasOne = tokens >= 1;
        tokens -= hasOne ? 1 : 0;
        return hasOne;
    }

    /** For tokens that are earned by something else than time. */
    public void add(double earned) {
        tokens = Math.min(capacity, tokens + earned);
    }

    /** As of the last attempt to take one. */
    public double tokens() {
        return tokens;
    }
}
