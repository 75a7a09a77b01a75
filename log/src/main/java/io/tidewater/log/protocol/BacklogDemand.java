package io.tidewater.log.protocol;

/**
 * How much of a backlog is due to its heaviest producer and table, over some leaders. Nodes exchange it for
 * {@link FairShares}.
 *
 * @param producerBytes the largest part that is due to one producer
 * @param tableBytes the same for one table, which is {@code tableId}
 * @param reserveUsed the share of a budget that was admitted above {@link FairShares#SHARED}
 */
public record BacklogDemand(float producerBytes, float tableBytes, long tableId, float reserveUsed) {
    static final BacklogDemand NONE = new BacklogDemand(0, 0, 0, 0);

    /** Combines the demands of different leaders that write to one node. */
    BacklogDemand plus(BacklogDemand other) {
        return join(other, reserveUsed + other.reserveUsed);
    }

    /** The heavier of two nodes' demands. */
    BacklogDemand max(BacklogDemand other) {
        return join(other, Math.max(reserveUsed, other.reserveUsed));
    }

    private BacklogDemand join(BacklogDemand other, float reserve) {
        BacklogDemand byTable = other.tableBytes > tableBytes ? other : this;
        return new BacklogDemand(
                Math.max(producerBytes, other.producerBytes), byTable.tableBytes, byTable.tableId, reserve);
    }
}
