package io.tidewater.log.protocol;

/**
 * An estimate of how much of the backlog is due to one producer or table. It decays as the backlog drains, not as time
 * passes, so a producer that has flooded the log still counts as heavy after an outage of the store.
 */
final class BacklogUsage {
    private double bytes;
    private double atTurnover;

    /** {@code turnover} is how many budgets' worth have drained in this run. */
    double bytes(double turnover) {
        if (turnover != atTurnover) {
            bytes *= Math.exp(atTurnover - turnover);
            atTurnover = turnover;
        }
        return bytes;
    }

    void add(double addedBytes, double turnover) {
        bytes = Math.max(0, bytes(turnover) + addedBytes);
    }

    void raiseTo(BacklogUsage other, double turnover) {
        bytes = Math.max(bytes(turnover), other.bytes(turnover));
    }
}
