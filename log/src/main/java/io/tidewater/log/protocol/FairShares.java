package io.tidewater.log.protocol;

import io.tidewater.log.replica.LogBacklog;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * Keeps one flooding producer or table from taking the whole backlog, by saying how full it may be for each write still
 * to pass. Up to {@link #SHARED} it is open to all. The rest, the <em>reserve</em>, is kept for light users: the
 * smaller a producer's and its table's part of the backlog is beside the heaviest, the further they may go. So a flood
 * levels off where it starts to be refused, and quiet producers pass above it.
 *
 * <p>A flood fills its leader's followers too, where other leaders meet it. So pings name a node's own heaviest users, and
 * their answers name the heaviest of all who write to that node.
 *
 * <p>A node also gets records that were not admitted against its budget, as when it catches up or takes over another's
 * replicas. Those must not use up the reserve, so leaders count what they admit into it, and tell that in the same way.
 */
final class FairShares {
    static final double SHARED = 0.8;

    /** A user this many times lighter than the heaviest may use the whole budget. */
    private static final double LIGHTEST_RATIO = 16;

    /** Writers without a name can spread over partitions and look light in each, so they get this much of a producer's room. */
    private static final double UNNAMED_PART = 2.0 / 3;

    private record Heard(BacklogDemand demand, long atMillis) {}

    private final LogBacklog backlog;
    private final BacklogUsage heaviestProducer = new BacklogUsage();
    private final BacklogUsage heaviestTable = new BacklogUsage();
    private final Map<String, Heard> inPings = new HashMap<>();
    private final Map<String, Heard> inPongs = new HashMap<>();
    private long budgetBytes;

    /** Keeps the turnover from falling when the budget grows. */
    private double turnoverOffset;

    private long heaviestTableId;
    private double reserveUsed;
    private long seenDrainedBytes;
    private BacklogDemand ofLeaders = BacklogDemand.NONE;
    private BacklogDemand ofFollowers = BacklogDemand.NONE;

    FairShares(LogBacklog backlog, long budgetBytes) {
        this.backlog = backlog;
        this.budgetBytes = budgetBytes;
    }

    void setBudget(long bytes) {
        double before = turnover();
        budgetBytes = bytes;
        turnoverOffset += before - turnover();
    }

    /** Of the partitions that this node leads. */
    BacklogDemand own() {
        return new BacklogDemand(
                (float) heaviestProducer.bytes(turnover()),
                (float) heaviestTable.bytes(turnover()),
                heaviestTableId,
                (float) reserveUsed);
    }

    /** Of all the partitions that this node holds. */
    BacklogDemand held() {
        return own().plus(ofLeaders);
    }

    void heardInPing(String nodeId, BacklogDemand demand, long nowMillis) {
        inPings.put(nodeId, new Heard(demand, nowMillis));
    }

    void heardInPong(String nodeId, BacklogDemand demand, long nowMillis) {
        inPongs.put(nodeId, new Heard(demand, nowMillis));
    }

    void tick(long nowMillis) {
        ofLeaders = recent(inPings, nowMillis, BacklogDemand::plus);
        ofFollowers = recent(inPongs, nowMillis, BacklogDemand::max);
        long drainedBytes = backlog.drainedBytes() - seenDrainedBytes;
        if (drainedBytes > 0) {
            reserveUsed *= (double) backlog.bytes() / (backlog.bytes() + drainedBytes);
            seenDrainedBytes += drainedBytes;
        }
    }

    /** The fill of this node or of a follower, less the records that entered its reserve without passing admission. */
    double admittedFill(double fill) {
        return fill <= SHARED ? fill : Math.min(fill, SHARED + nearby().reserveUsed());
    }

    /** By this node's own leaders, as a share of the budget. */
    double reserveUsed() {
        return reserveUsed;
    }

    /** Counts a record that takes this share of a budget which is that full. */
    void useReserve(double fill, double share) {
        reserveUsed += Math.clamp(fill + share - SHARED, 0, share);
    }

    /** A light producer or a light table may use most of the reserve. Only a write that is both may use all of it. */
    double allowedFill(BacklogUsage producer, boolean named, LocalTable table, int bytes) {
        BacklogDemand heaviest = nearby();
        double asProducer =
                (named ? 1 : UNNAMED_PART) * lightness(heaviest.producerBytes() / (producer.bytes(turnover()) + bytes));
        // A table that has flooded another leader is not light here.
        double asTable = table.id == heaviest.tableId()
                ? 0
                : lightness(heaviest.tableBytes() / (table.usage.bytes(turnover()) + bytes));
        return SHARED + (1 - SHARED) * (0.75 * Math.max(asProducer, asTable) + 0.25 * Math.min(asProducer, asTable));
    }

    /** Also for what a producer wrote through earlier leaders. Without that, every move would make a flood look light. */
    void chargeProducer(BacklogUsage producer, double bytes) {
        producer.add(bytes, turnover());
        heaviestProducer.raiseTo(producer, turnover());
    }

    /** A partition's backlog counts against its table at whichever node leads it. Negative when this one stops. */
    void chargeTable(LocalTable table, long bytes) {
        table.usage.add((double) bytes, turnover());
        if (table.usage.bytes(turnover()) > heaviestTable.bytes(turnover())) {
            heaviestTable.raiseTo(table.usage, turnover());
            heaviestTableId = table.id;
        }
    }

    private BacklogDemand nearby() {
        return held().max(ofFollowers);
    }

    private double turnover() {
        return turnoverOffset + (double) backlog.drainedBytes() / budgetBytes;
    }

    /** From 0 for the heaviest user to 1. */
    private static double lightness(double timesLighter) {
        return Math.clamp(Math.log(timesLighter) / Math.log(LIGHTEST_RATIO), 0, 1);
    }

    private static BacklogDemand recent(Map<String, Heard> heard, long nowMillis, BinaryOperator<BacklogDemand> join) {
        heard.values().removeIf(each -> nowMillis - each.atMillis() > LogTiming.SILENCE_MILLIS);
        return heard.values().stream().map(Heard::demand).reduce(BacklogDemand.NONE, join);
    }
}
