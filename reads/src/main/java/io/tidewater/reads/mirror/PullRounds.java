package io.tidewater.reads.mirror;

import io.tidewater.reads.mirror.LedSets.Led;
import io.tidewater.reads.mirror.PullProtocol.Answer;
import io.tidewater.reads.mirror.PullProtocol.Span;
import io.tidewater.spi.cluster.Assignment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which hubs a mirror asks for new rows, and which answers it takes. A <i>round</i> ends when every partition's position
 * has been proved by an answer to a question of that round. So the positions are then a cut with all that was replicated
 * before the round began. It does no I/O and reads no clock, and one thread owns it.
 */
final class PullRounds {
    /** A hub that fails after this long has only waited for its leaders. */
    private static final long STUCK_NANOS = 3 * HeldQuestion.PARTIAL_NANOS / 2;

    /** So many hubs that are alive may have a partition's question. */
    private static final int MAX_HUBS = 2;

    /** A question that is under way. */
    static final class Ask {
        private final String hub;
        private final BitSet partitions;
        private final Span span;
        private final long atNanos;
        private boolean isOverdue;

        private Ask(String hub, BitSet partitions, Span span, long atNanos) {
            this.hub = hub;
            this.partitions = partitions;
            this.span = span;
            this.atNanos = atNanos;
        }

        String hub() {
            return hub;
        }

        Span span() {
            return span;
        }
    }

    private final PullCursor cursor;
    private final HubChoice hubs;
    private final LedSets leaders = new LedSets();

    /** This round's questions that have no answer yet. */
    private final List<Ask> pending = new ArrayList<>();

    /** Those that are to be asked for again although the round has their proof. */
    private final BitSet stale = new BitSet();

    /** Those whose rows are being read from files, and which no hub is asked for meanwhile. */
    private final BitSet suspended = new BitSet();

    private int answers;
    private boolean isSelfResting;

    PullRounds(long[] start, HubChoice hubs) {
        this.cursor = new PullCursor(start.clone());
        this.hubs = hubs;
    }

    boolean isOpen() {
        return !cursor.open.isEmpty();
    }

    boolean isHalfDone() {
        return 2 * cursor.open.cardinality() <= cursor.positions.length;
    }

    /** How far the entries go that have been taken. After a round whose questions needed proofs they are a fresh cut, of whole batches. */
    long[] positions() {
        return cursor.positions;
    }

    /** Whether any position has changed since this was last asked. */
    boolean takeMoved() {
        return cursor.takeMoved();
    }

    void begin() {
        pending.clear();
        answers = 0;
        isSelfResting = false;
        cursor.open.set(0, cursor.positions.length);
        stale.clear();
    }

    /** Lets this node's own hub be asked again after a failure. */
    void poll() {
        isSelfResting = false;
    }

    /** Has every partition asked for once more, so that the mirror keeps up with the others while the round waits for one. */
    void refresh() {
        stale.set(0, cursor.positions.length);
    }

    /** The questions to send now. Those of a hub that has been silent for this long go to others too. */
    List<Ask> due(List<Assignment> current, HubChoice.Team team, long nowNanos, long lateNanos) {
        markOverdue(nowNanos, lateNanos);
        BitSet wanted = (BitSet) cursor.open.clone();
        wanted.or(stale);
        stale.clear();
        wanted.andNot(suspended);
        for (Ask ask : pending) {
            if (!ask.isOverdue) {
                wanted.andNot(ask.partitions);
            }
        }
        if (wanted.isEmpty()) {
            return List.of();
        }
        Map<String, BitSet> byHub = new TreeMap<>();
        for (Led led : leaders.of(current)) {
            BitSet left = (BitSet) led.partitions().clone();
            left.and(wanted);
            int alive = 0;
            for (String hub : left.isEmpty() ? List.<String>of() : inTurn(team.orderFor(led.leader()), nowNanos)) {
                if (!hubs.isGone(hub, nowNanos) && alive++ < MAX_HUBS) {
                    assign(left, hub, byHub);
                }
            }
            // Each mirror that pulls for itself costs every leader a call, so none does while a hub is alive.
            if (alive == 0 && !isSelfResting) {
                assign(left, hubs.self, byHub);
            }
        }
        List<Ask> asks = new ArrayList<>(byHub.size());
        byHub.forEach((hub, some) -> asks.add(new Ask(hub, some, Span.of(some, cursor.positions), nowNanos)));
        pending.addAll(asks);
        return asks;
    }

    /** Whether the question is of this round, and the mirror is still at its positions. A refusal of any other says nothing. */
    boolean awaits(Ask ask) {
        return pending.contains(ask)
                && Arrays.equals(
                        ask.span.after(),
                        Span.of(ask.partitions, cursor.positions).after());
    }

    /**
     * Takes an answer, or null for a failure.
     *
     * @return whether its entries are to be added. None is if any was given by another hub
     */
    boolean take(Ask ask, @Nullable Answer answer, long nowNanos) {
        boolean isOfThisRound = pending.remove(ask);
        if (answer == null) {
            // Another hub would wait for the same leaders, and have them give their rows twice.
            if (nowNanos - ask.atNanos < STUCK_NANOS) {
                hubs.failed(ask.hub, nowNanos);
            }
            isSelfResting |= ask.hub.equals(hubs.self);
            return false;
        }
        hubs.answered(ask.hub, ask.atNanos, nowNanos);
        if (!isOfThisRound || !isOpen()) {
            return false;
        }
        answers++;
        return cursor.advance(ask.span, answer.through(), answer.proved(), answer.hasMore());
    }

    /** For a question whose rows have left the hot tier. It returns false if some of them are being read from files already. */
    boolean suspend(Ask ask) {
        pending.remove(ask);
        boolean isNew = !suspended.intersects(ask.partitions);
        if (isNew) {
            suspended.or(ask.partitions);
        }
        return isNew;
    }

    boolean isSuspended() {
        return !suspended.isEmpty();
    }

    /** Takes what the files had for a suspended question, and returns whether its entries are to be added. */
    boolean resume(Ask ask, Answer answer) {
        suspended.andNot(ask.partitions);
        return cursor.advance(ask.span, answer.through(), answer.proved(), answer.hasMore());
    }

    /** Those that are avoided come last. */
    private List<String> inTurn(List<String> order, long nowNanos) {
        return order.isEmpty() || !hubs.isAvoided(order.getFirst(), nowNanos)
                ? order
                : order.stream()
                        .sorted(Comparator.comparing(hub -> hubs.isAvoided(hub, nowNanos)))
                        .toList();
    }

    /** Gives a hub those of the partitions that it has not been asked for, and leaves the others. */
    private void assign(BitSet left, String hub, Map<String, BitSet> byHub) {
        BitSet given = (BitSet) left.clone();
        for (Ask ask : pending) {
            if (ask.hub.equals(hub)) {
                given.andNot(ask.partitions);
            }
        }
        if (!given.isEmpty()) {
            byHub.computeIfAbsent(hub, _ -> new BitSet()).or(given);
            left.andNot(given);
        }
    }

    private void markOverdue(long nowNanos, long lateNanos) {
        int silent = 0;
        for (Ask ask : pending) {
            hubs.check(ask.hub, ask.atNanos, nowNanos);
            silent += isSilent(ask, nowNanos, lateNanos) ? 1 : 0;
        }
        // If most are silent the cluster is busy, and more questions would make it busier.
        long patienceNanos = 2 * silent > answers + pending.size() ? 8 * lateNanos : lateNanos;
        for (Ask ask : pending) {
            if (!ask.isOverdue
                    && isSilent(ask, nowNanos, patienceNanos)
                    && hubs.tryAvoid(ask.hub, ask.atNanos, nowNanos)) {
                ask.isOverdue = true;
            }
        }
    }

    /** A hub's notices come ever more seldom while it holds a question. */
    private boolean isSilent(Ask ask, long nowNanos, long limitNanos) {
        long silentNanos = hubs.silentNanos(ask.hub, ask.atNanos, nowNanos);
        return silentNanos >= limitNanos + (nowNanos - silentNanos - ask.atNanos) / 4;
    }
}
