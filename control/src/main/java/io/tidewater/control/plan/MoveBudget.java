package io.tidewater.control.plan;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The one budget of all moves but repairs. Each epoch costs two nodes a recovery, a seal and a save, so a round has only so many. Each
 * round also holds up every read, so rounds are the rarer the less they gain. A cluster without a load pays for neither. One
 * leadership of the controller owns it. See journal/a-budget-for-moves.md.
 */
public final class MoveBudget {
    /** What a move gains, most first. */
    enum Gain {
        /** It makes room on a node, or is safer. It may be made in any round. */
        RELIEF,
        /** It avoids a machine that its host robs, which mostly ends by itself. */
        SPEED,
        /** It only prepares for a load that has not come. */
        ORDER
    }

    static final int LEADER_PRICE = 1;
    static final int COPY_PRICE = 4;

    /** What a round may cost, for each log node. */
    private static final int PRICE_PER_NODE = 12;

    /** No rows are so dear that fewer could fill a node. Its machine is then busy with something else. */
    private static final long FILLING_ROWS_PER_SECOND = 500;

    /** A read waits for every log node, so a larger ring rests longer after a round for order. */
    private static final long REST_MILLIS_PER_NODE = 1_000;

    private static final long MAX_REST_MILLIS = 60_000;
    private static final int SPEED_ROUNDS_PER_REST = 4;

    /** A round for order begins only so long after any other, so that it collects what the others have left. */
    private static final long QUIET_MILLIS = 4_000;

    /** A full ring moves nothing while it takes less than this share of the rows that it took at a round of the last seconds. */
    private static final double KEPT_ROWS = 0.8;

    private static final long JUDGED_MILLIS = 30_000;

    /** The nodes' reports take this long to show a round. */
    private static final long SHOWN_MILLIS = 3_000;

    /** Moves that go on put off the next plan only this long. */
    private static final long PLAN_MILLIS = 10_000;

    /** A ring that has been full within this time, and takes under half of those rows, is working off what the surge has left. */
    private static final long RECOVERY_MILLIS = 60_000;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private record Round(long atMillis, long rowsPerSecond) {}

    /** The recent rounds that had moves, and those in which the ring was full. */
    private final Deque<Round> rounds = new ArrayDeque<>();

    private final Deque<Round> surges = new ArrayDeque<>();
    private long movedAtMillis = NEVER;
    private long plannedAtMillis = NEVER;
    private long speededAtMillis = NEVER;
    private long orderedAtMillis = NEVER;

    private Round round = new Round(NEVER, 0);

    private boolean isRecovering;
    private long priceLeft;
    private boolean allowsSpeed;
    private boolean allowsOrder;
    private boolean allowsPlans;

    /** Call it once a second, before anything is planned. */
    void beginRound(NodeEligibility nodes, long nowMillis) {
        int ringSize = nodes.draft().ring().size();
        long rows = nodes.health().weights().totalRowsPerSecond();
        boolean isFull = nodes.isRingFull() && rows >= FILLING_ROWS_PER_SECOND * ringSize;
        boolean hasWeight = nodes.health().weights().haveWeight();
        boolean isLoaded =
                isFull || hasWeight || nodes.draft().reads().readers().stream().anyMatch(nodes::isRead);
        round = new Round(nowMillis, rows);
        rounds.removeIf(past -> nowMillis - past.atMillis() >= JUDGED_MILLIS);
        surges.removeIf(past -> nowMillis - past.atMillis() >= RECOVERY_MILLIS);
        if (isFull && hasWeight) {
            surges.add(round);
        }
        isRecovering = hasWeight && surges.stream().anyMatch(past -> 2 * rows < past.rowsPerSecond());
        if (isRecovering
                || (isFull && hasWeight && rounds.stream().anyMatch(past -> rows < KEPT_ROWS * past.rowsPerSecond()))) {
            priceLeft = 0;
        } else {
            priceLeft = isFull || hasWeight ? (long) PRICE_PER_NODE * ringSize : Long.MAX_VALUE;
        }
        // Where no partition is heavy, only their count can spread a full ring's load.
        if (isFull && hasWeight) {
            orderedAtMillis = nowMillis;
        }
        allowsPlans =
                !isFull || nowMillis - movedAtMillis >= SHOWN_MILLIS || nowMillis - plannedAtMillis >= PLAN_MILLIS;
        plannedAtMillis = allowsPlans ? nowMillis : plannedAtMillis;
        long restMillis = isLoaded ? Math.min(REST_MILLIS_PER_NODE * ringSize, MAX_REST_MILLIS) : 0;
        allowsSpeed = nowMillis - speededAtMillis >= restMillis / SPEED_ROUNDS_PER_REST;
        allowsOrder = nowMillis - orderedAtMillis >= restMillis
                && (nowMillis - movedAtMillis >= QUIET_MILLIS || !(isLoaded || nodes.movesSparingly()));
    }

    /** Its backlog and its uneven weights will then pass by themselves. */
    boolean isRecovering() {
        return isRecovering;
    }

    /** A full ring first sees what its last plan did. So its plans also share their rounds. */
    boolean allowsPlanFor(Gain gain) {
        return allowsPlans && allows(gain);
    }

    boolean allows(Gain gain) {
        return priceLeft > 0
                && switch (gain) {
                    case RELIEF -> true;
                    case SPEED -> allowsSpeed;
                    case ORDER -> allowsOrder;
                };
    }

    /** For a move that it {@link #allows}. */
    void spend(Gain gain, int price) {
        priceLeft -= price;
        noteRepair();
        if (!round.equals(rounds.peekLast())) {
            rounds.add(round);
        }
        speededAtMillis = gain == Gain.SPEED ? round.atMillis() : speededAtMillis;
        orderedAtMillis = gain == Gain.ORDER ? round.atMillis() : orderedAtMillis;
    }

    /** A repair waits for no budget, but holds up reads like any move. */
    void noteRepair() {
        movedAtMillis = round.atMillis();
    }
}
