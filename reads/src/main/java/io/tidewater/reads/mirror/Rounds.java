package io.tidewater.reads.mirror;

import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.PartitionsByLeader;
import io.tidewater.spi.stage.ProvedPositions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whom a mirror asks for new rows, and which answers it takes. A <i>round</i> ends when every partition's position
 * has been proved by an answer to a question of that round. So the positions are then a cut with all that was replicated
 * before the round began. It does no I/O and reads no clock, and one thread owns it.
 */
final class Rounds {
    /** A position that the node could not give. */
    static final long NOT_GIVEN = ProvedPositions.UNPROVED;

    private static final int FEW_LEADERS = 8;

    /** A node, and the leader whose partitions it is asked for. It is that leader, or one of its followers. */
    record Source(String node, String leader) {
        boolean isLeader() {
            return node.equals(leader);
        }
    }

    /** Asks for the rows after some positions. */
    record Ask(long round, Source source, int[] partitions, long[] after) {}

    /**
     * @param through for each partition of the question, how far the entries go
     * @param proved whether those positions have all that was replicated when the question came. Otherwise there is more
     */
    record Answer(long[] through, boolean proved, byte[] entries) {
        static Answer nothing(int partitionCount) {
            long[] through = new long[partitionCount];
            Arrays.fill(through, NOT_GIVEN);
            return new Answer(through, true, new byte[0]);
        }
    }

    private final long[] positions;
    private final BitSet open = new BitSet();

    /** Those whose leaders are to be asked again although the round has their proof. */
    private final BitSet stale = new BitSet();

    /** A source has one question at a time, which bounds what waits for a frozen node. */
    private final Map<Source, Long> askedAtNanos = new HashMap<>();

    /** Those that have left this round's question open, and so wait for the next poll. */
    private final Set<Source> resting = new HashSet<>();

    private final PartitionsByLeader leaders = new PartitionsByLeader();
    private long round;
    private long beganNanos;
    private int polls;
    private boolean moved;

    Rounds(long[] start) {
        positions = start.clone();
    }

    boolean isOpen() {
        return !open.isEmpty();
    }

    boolean isHalfDone() {
        return 2 * open.cardinality() <= positions.length;
    }

    /** How far the entries go that have been taken. Between rounds they are a fresh cut, of whole batches. */
    long[] positions() {
        return positions;
    }

    /** Whether any position has changed since this was last asked. */
    boolean takeMoved() {
        boolean was = moved;
        moved = false;
        return was;
    }

    void begin(long nowNanos) {
        round++;
        beganNanos = nowNanos;
        resting.clear();
        open.set(0, positions.length);
        stale.clear();
    }

    boolean mayAskAgain(Source source) {
        return !resting.contains(source);
    }

    /** Lets the sources that gave nothing be asked again. */
    void poll() {
        polls++;
        resting.clear();
    }

    /** Has every leader asked once more, so that the mirror keeps up with the others while the round waits for one. */
    void refresh() {
        stale.set(0, positions.length);
        resting.clear();
    }

    /** The questions to send now. Followers are asked too once their leader, or the round, is later than this. */
    List<Ask> due(List<Assignment> current, long nowNanos, long lateNanos) {
        Map<String, int[]> byLeader = leaders.of(current);
        long awaited = byLeader.values().stream()
                .filter(led -> Arrays.stream(led).anyMatch(open::get))
                .count();
        // When many are late the cluster is busy, and questions to their followers would make it busier.
        long patienceNanos = awaited > Math.max(FEW_LEADERS, byLeader.size() / 16) ? 8 * lateNanos : lateNanos;
        List<Ask> asks = new ArrayList<>();
        byLeader.forEach((leader, led) -> {
            int[] ofLeader = only(led, partition -> open.get(partition) || stale.get(partition));
            if (ofLeader.length == 0) {
                return;
            }
            int[] wanted = only(ofLeader, open::get);
            Source own = new Source(leader, leader);
            long waitingSince = Math.min(beganNanos, askedAtNanos.getOrDefault(own, nowNanos));
            ask(own, ofLeader, nowNanos, asks);
            if (nowNanos - waitingSince >= patienceNanos) {
                Arrays.stream(wanted)
                        .mapToObj(partition -> follower(current.get(partition)))
                        .distinct()
                        .forEach(node -> ask(
                                new Source(node, leader),
                                only(
                                        wanted,
                                        partition ->
                                                follower(current.get(partition)).equals(node)),
                                nowNanos,
                                asks));
            }
        });
        return asks;
    }

    /**
     * Takes an answer, or null for a failure.
     *
     * @return whether its entries are to be added. They cannot be divided, so none is if any was given by another source
     */
    boolean take(Ask ask, @Nullable Answer answer) {
        askedAtNanos.remove(ask.source());
        if (ask.round() != round || !isOpen()) {
            return false;
        }
        if (answer == null) {
            resting.add(ask.source());
            return false;
        }
        int[] partitions = ask.partitions();
        for (int index = 0; index < partitions.length; index++) {
            if (answer.through()[index] > ask.after()[index] && positions[partitions[index]] != ask.after()[index]) {
                return false;
            }
        }
        for (int index = 0; index < partitions.length; index++) {
            int partition = partitions[index];
            long through = answer.through()[index];
            // An unproved answer can end within a batch. Only a proof from there on lets the round end.
            if (positions[partition] != ask.after()[index]) {
                continue;
            }
            if (through > positions[partition]) {
                positions[partition] = through;
                open.set(partition);
                moved = true;
            }
            if (through != NOT_GIVEN && answer.proved()) {
                open.clear(partition);
                stale.clear(partition);
            }
        }
        if (answer.proved()) {
            resting.add(ask.source());
        }
        return true;
    }

    private void ask(Source source, int[] partitions, long nowNanos, List<Ask> asks) {
        if (!resting.contains(source) && askedAtNanos.putIfAbsent(source, nowNanos) == null) {
            long[] after = new long[partitions.length];
            Arrays.setAll(after, index -> positions[partitions[index]]);
            asks.add(new Ask(round, source, partitions, after));
        }
    }

    /** They take turns, in case one is the node that is late. */
    private String follower(Assignment assignment) {
        List<String> others = assignment.replicas().stream()
                .filter(node -> !node.equals(assignment.leader()))
                .toList();
        return others.isEmpty() ? assignment.leader() : others.get(Math.floorMod(polls / 2, others.size()));
    }

    private static int[] only(int[] partitions, IntPredicate wanted) {
        int[] kept = new int[partitions.length];
        int count = 0;
        for (int partition : partitions) {
            if (wanted.test(partition)) {
                kept[count++] = partition;
            }
        }
        return count == kept.length ? partitions : Arrays.copyOf(kept, count);
    }
}
