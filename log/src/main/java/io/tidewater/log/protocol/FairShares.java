package io.tidewater.log.protocol;

import io.tidewater.log.replica.Backlog;
import java.util.HashMap;
import java.util.Map;

/**
 * Says how full a budget may be for a write still to pass. Up to {@link #SHARED} it is open to all. The rest is kept for
 * light users: the smaller a producer's and its table's part of the backlog is beside the heaviest, the further they may
 * go. So a flood levels off where it starts to be refused, and quiet producers pass above it.
 *
 * <p>A flood fills its leader's followers too, where other leaders meet it. So pings name a node's own heaviest users, and
 * their answers name the heaviest of all who write to that node.
 */
final class FairShares {
    static final double SHARED = 0.8;

    /** A user this many times lighter than the heaviest may use the whole budget. */
    private static final double LIGHTEST_RATIO = 16;

    private record Heard(Heaviest heaviest, long atMillis) {}

    private final Backlog backlog;
    private final long budgetBytes;
    private final Usage heaviestProducer = new Usage();
    private final Usage heaviestTable = new Usage();
    private final Map<String, Heard> inPings = new HashMap<>();
    private final Map<String, Heard> inPongs = new HashMap<>();
    private Heaviest ofLeaders = Heaviest.NONE;
    private Heaviest nearby = Heaviest.NONE;

    FairShares(Backlog backlog, long budgetBytes) {
        this.backlog = backlog;
        this.budgetBytes = budgetBytes;
    }

    /** Of the partitions that this node leads. */
    Heaviest own() {
        return new Heaviest((float) heaviestProducer.bytes(turnover()), (float) heaviestTable.bytes(turnover()));
    }

    /** Of all the partitions that this node holds. */
    Heaviest held() {
        return own().max(ofLeaders);
    }

    void heardInPing(String nodeId, Heaviest heaviest, long nowMillis) {
        inPings.put(nodeId, new Heard(heaviest, nowMillis));
    }

    void heardInPong(String nodeId, Heaviest heaviest, long nowMillis) {
        inPongs.put(nodeId, new Heard(heaviest, nowMillis));
    }

    void tick(long nowMillis) {
        ofLeaders = recent(inPings, nowMillis);
        nearby = recent(inPongs, nowMillis).max(ofLeaders);
    }

    /** Being light in either way earns most of the reserve, and the last of it takes both. */
    double allowedFill(Usage producer, Usage table, int bytes) {
        Heaviest heaviest = own().max(nearby);
        double asProducer = lightness(heaviest.producerBytes() / (producer.bytes(turnover()) + bytes));
        double asTable = lightness(heaviest.tableBytes() / (table.bytes(turnover()) + bytes));
        return SHARED + (1 - SHARED) * (0.75 * Math.max(asProducer, asTable) + 0.25 * Math.min(asProducer, asTable));
    }

    void charge(Usage producer, Usage table, int bytes) {
        double turnover = turnover();
        producer.add(bytes, turnover);
        table.add(bytes, turnover);
        heaviestProducer.raiseTo(producer, turnover);
        heaviestTable.raiseTo(table, turnover);
    }

    /** For what a producer wrote through earlier leaders. Without it, every move would make a flood look light. */
    void recallProducer(Usage producer, double bytes) {
        producer.add(bytes, turnover());
        heaviestProducer.raiseTo(producer, turnover());
    }

    /** A partition's backlog counts against its table at whichever node leads it. Negative when this one stops. */
    void moveTable(Usage table, long bytes) {
        table.add((double) bytes, turnover());
        heaviestTable.raiseTo(table, turnover());
    }

    private double turnover() {
        return (double) backlog.drainedBytes() / budgetBytes;
    }

    /** From 0 for the heaviest user to 1. */
    private static double lightness(double timesLighter) {
        return Math.clamp(Math.log(timesLighter) / Math.log(LIGHTEST_RATIO), 0, 1);
    }

    private static Heaviest recent(Map<String, Heard> heard, long nowMillis) {
        heard.values().removeIf(each -> nowMillis - each.atMillis() > Timing.SILENCE_MILLIS);
        return heard.values().stream().map(Heard::heaviest).reduce(Heaviest.NONE, Heaviest::max);
    }
}
