package io.tidewater.log.protocol;

import io.tidewater.log.replica.Backlog;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * Says how full a budget may be for a write still to pass. Up to {@link #SHARED} it is open to all. The rest is kept for
 * light users: the smaller a producer's and its table's part of the backlog is beside the heaviest, the further they may
 * go. So a flood levels off where it starts to be refused, and quiet producers pass above it.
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

    private record Heard(Demand demand, long atMillis) {}

    private final Backlog backlog;
    private final long budgetBytes;
    private final Usage heaviestProducer = new Usage();
    private final Usage heaviestTable = new Usage();
    private final Map<String, Heard> inPings = new HashMap<>();
    private final Map<String, Heard> inPongs = new HashMap<>();
    private long heaviestTableId;
    private double reserveUsed;
    private long seenDrainedBytes;
    private Demand ofLeaders = Demand.NONE;
    private Demand ofFollowers = Demand.NONE;

    FairShares(Backlog backlog, long budgetBytes) {
        this.backlog = backlog;
        this.budgetBytes = budgetBytes;
    }

    /** Of the partitions that this node leads. */
    Demand own() {
        return new Demand(
                (float) heaviestProducer.bytes(turnover()),
                (float) heaviestTable.bytes(turnover()),
                heaviestTableId,
                (float) reserveUsed);
    }

    /** Of all the partitions that this node holds. */
    Demand held() {
        return own().plus(ofLeaders);
    }

    void heardInPing(String nodeId, Demand demand, long nowMillis) {
        inPings.put(nodeId, new Heard(demand, nowMillis));
    }

    void heardInPong(String nodeId, Demand demand, long nowMillis) {
        inPongs.put(nodeId, new Heard(demand, nowMillis));
    }

    void tick(long nowMillis) {
        ofLeaders = recent(inPings, nowMillis, Demand::plus);
        ofFollowers = recent(inPongs, nowMillis, Demand::max);
        long drainedBytes = backlog.drainedBytes() - seenDrainedBytes;
        if (drainedBytes > 0) {
            reserveUsed *= (double) backlog.bytes() / (backlog.bytes() + drainedBytes);
            seenDrainedBytes += drainedBytes;
        }
    }

    /** The fill of this node or of a follower, without what has come into its reserve unadmitted. */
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

    /** Being light in either way earns most of the reserve, and the last of it takes both. */
    double allowedFill(Usage producer, boolean named, Table table, int bytes) {
        Demand heaviest = nearby();
        double asProducer =
                (named ? 1 : UNNAMED_PART) * lightness(heaviest.producerBytes() / (producer.bytes(turnover()) + bytes));
        // A table that has flooded another leader is not light here.
        double asTable = table.id == heaviest.tableId()
                ? 0
                : lightness(heaviest.tableBytes() / (table.usage.bytes(turnover()) + bytes));
        return SHARED + (1 - SHARED) * (0.75 * Math.max(asProducer, asTable) + 0.25 * Math.min(asProducer, asTable));
    }

    /** Also for what a producer wrote through earlier leaders. Without that, every move would make a flood look light. */
    void chargeProducer(Usage producer, double bytes) {
        producer.add(bytes, turnover());
        heaviestProducer.raiseTo(producer, turnover());
    }

    /** A partition's backlog counts against its table at whichever node leads it. Negative when this one stops. */
    void chargeTable(Table table, long bytes) {
        table.usage.add((double) bytes, turnover());
        if (table.usage.bytes(turnover()) > heaviestTable.bytes(turnover())) {
            heaviestTable.raiseTo(table.usage, turnover());
            heaviestTableId = table.id;
        }
    }

    private Demand nearby() {
        return held().max(ofFollowers);
    }

    private double turnover() {
        return (double) backlog.drainedBytes() / budgetBytes;
    }

    /** From 0 for the heaviest user to 1. */
    private static double lightness(double timesLighter) {
        return Math.clamp(Math.log(timesLighter) / Math.log(LIGHTEST_RATIO), 0, 1);
    }

    private static Demand recent(Map<String, Heard> heard, long nowMillis, BinaryOperator<Demand> join) {
        heard.values().removeIf(each -> nowMillis - each.atMillis() > Timing.SILENCE_MILLIS);
        return heard.values().stream().map(Heard::demand).reduce(Demand.NONE, join);
    }
}
