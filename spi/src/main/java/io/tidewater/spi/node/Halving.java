package io.tidewater.spi.node;

/**
 * The size of the next piece of some work, in any unit: rows, bytes or files. A piece that did not fit its heap or disk is never tried
 * again at that size, unless it is the least. It does no I/O, and one thread owns it. Its owner reports each failure to a {@code
 * FailureTracker}.
 */
public final class Halving {
    private final long least;
    private final long most;
    private long size;

    /** It starts at the most. */
    public Halving(long least, long most) {
        this.least = Math.min(least, most);
        this.most = most;
        this.size = most;
    }

    /** The most that the next piece should take. */
    public long size() {
        return size;
    }

    /**
     * A piece of this size did not fit. It may have been smaller than was allowed.
     *
     * @return whether the next can be smaller than it
     */
    public boolean halve(long tried) {
        long failed = Math.min(size, tried);
        size = Math.max(least, failed / 2);
        return size < failed;
    }

    /** A piece has fitted, and the room may have grown. */
    public void relax() {
        size = size > most / 2 ? most : 2 * size;
    }
}
