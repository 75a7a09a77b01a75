package io.tidewater.log.protocol;

/**
 * About how much of the backlog is due to one producer or table. It fades as the backlog drains, not as time passes, so
 * a flood is not forgiven by sitting out an outage.
 */
final class Usage {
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

    void raiseTo(Usage other, double turnover) {
        bytes = Math.max(bytes(turnover), other.bytes(turnover));
    }
}
