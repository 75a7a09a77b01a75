package io.tidewater.log.protocol;

/**
 * What some leaders have let into a backlog.
 *
 * @param producerBytes the largest part that is due to one producer
 * @param tableBytes the same for one table, which is {@code tableId}
 * @param reserveUsed the share of a budget that was admitted above {@link FairShares#SHARED}
 */
public record Demand(float producerBytes, float tableBytes, long tableId, float reserveUsed) {
    static final Demand NONE = new Demand(0, 0, 0, 0);

    /** Of different leaders that write to one node. */
    Demand plus(Demand other) {
        return join(other, reserveUsed + other.reserveUsed);
    }

    /** The worse of two nodes'. */
    Demand max(Demand other) {
        return join(other, Math.max(reserveUsed, other.reserveUsed));
    }

    private Demand join(Demand other, float reserve) {
        Demand byTable = other.tableBytes > tableBytes ? other : this;
        return new Demand(Math.max(producerBytes, other.producerBytes), byTable.tableBytes, byTable.tableId, reserve);
    }
}
