package io.tidewater.check.history;

/**
 * Some rows of one partition, in brief. A row that is missing, doubled, changed or moved alters the sum.
 *
 * @param last the highest position among them
 */
public record Digest(long rows, long sum, long last) {
    public static final Digest EMPTY = new Digest(0, 0, 0);

    /** The same three figures in SQL. */
    public static final String SQL =
            "count(*) AS n, sum(amount * (_position % 1009 + 1)) AS total, max(_position) AS last_position";

    public static Digest ofRow(long amount, long position) {
        return new Digest(1, amount * (position % 1009 + 1), position);
    }

    public Digest plus(Digest other) {
        return new Digest(rows + other.rows, sum + other.sum, Math.max(last, other.last));
    }
}
