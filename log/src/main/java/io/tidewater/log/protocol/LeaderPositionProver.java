package io.tidewater.log.protocol;

import io.tidewater.spi.log.LedPartition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Gives out a leader's replicated positions. They must not be lower than any that its followers have
 * {@linkplain FollowerVouching vouched} for, or a later read would see fewer rows than an earlier one. Followers never
 * vouch for a record that has just been appended, so usually there is nothing to check. While an older record is
 * uncommitted, the answer waits for its commit, or for either follower to say that it has vouched for nothing
 * uncommitted.
 *
 * <p>Such an answer also shows that the follower was not fenced when the call came. With a majority's, no later epoch had served
 * by then, so positions need no lease. Once a round trip outlasts the lease, that is the only proof there is.
 *
 * <p>In a planned move positions come from the former leader until it is fenced, and then from the next under a {@link InterimLease}.
 */
final class LeaderPositionProver {
    private static final int MAX_WAITING = 10_000;

    /** No caller waits for one leader any longer. */
    private static final long MAX_WAIT_MILLIS = 3_000;

    /** {@code ticket} is that of the first inquiry to be sent after the call. */
    private record Waiting(
            long sinceMillis,
            long ticket,
            Deque<Leadership> late,
            Deque<LocalPartition> arriving,
            boolean needsLease,
            Consumer<Predicate<Leadership>> answer) {
        boolean isProved(Leadership leadership, long nowMillis) {
            return leadership.coversVouched(sinceMillis, ticket)
                    && (leadership.leaseUntilMillis() > nowMillis || (!needsLease && leadership.isConfirmed(ticket)));
        }

        boolean mayBeProved(Leadership leadership, long nowMillis) {
            return (needsLease ? leadership.isServing() : leadership.givesPosition())
                    && (leadership.leaseUntilMillis() > nowMillis
                            || (!needsLease && leadership.mayBeConfirmed(nowMillis)));
        }
    }

    private final LogContext context;
    private final LocalPartitions partitions;
    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private long sentTicket;
    private long inquiredMillis;
    private boolean inquiring;
    private boolean askAgain;

    LeaderPositionProver(LogContext context, LocalPartitions partitions) {
        this.context = context;
        this.partitions = partitions;
    }

    /** Leaves out the partitions that would have to wait. */
    List<LedPartition> proveAtOnce(long tableId) {
        long now = context.now();
        return figures(tableId, leadership -> isProvedAtOnce(leadership, now));
    }

    /** These figures include accepted rows, which only a lease covers. */
    void prove(long tableId, Consumer<List<LedPartition>> answer) {
        prove(tableId, true, isProved -> answer.accept(figures(tableId, isProved)));
    }

    void provePositions(long tableId, Consumer<long[]> answer) {
        prove(tableId, false, isProved -> answer.accept(positions(tableId, isProved)));
    }

    private void prove(long tableId, boolean needsLease, Consumer<Predicate<Leadership>> answer) {
        long now = context.now();
        Waiting call = new Waiting(now, sentTicket + 1, new ArrayDeque<>(), new ArrayDeque<>(), needsLease, answer);
        for (LocalPartition partition : held(tableId)) {
            Leadership leadership = partition.leadership;
            if (leadership != null && call.mayBeProved(leadership, now) && !isProvedAtOnce(leadership, now)) {
                call.late().add(leadership);
            } else if (!needsLease && isArriving(partition, now)) {
                call.arriving().add(partition);
            }
        }
        if (isSettled(call, now) || waiting.size() >= MAX_WAITING) {
            answer.accept(leadership -> isProvedAtOnce(leadership, now));
        } else {
            waiting.add(call);
        }
    }

    /** The follower's side. One that does not count may have forgotten what it vouched for. */
    void onInquiry(String from, Message.Inquiry inquiry) {
        List<PartitionMessage> answers = new ArrayList<>();
        for (PartitionMessage item : inquiry.items()) {
            LocalPartition partition = partitions.find(item.partition());
            if (partition != null && partition.fence() == item.epoch() && partition.counts()) {
                answers.add(new PartitionMessage(
                        item.partition(), item.epoch(), new PartitionMessage.Through(partition.vouchedNumber())));
            }
        }
        context.send(from, new Message.Vouched(inquiry.ticket(), answers));
    }

    void onVouched(String from, Message.Vouched vouched) {
        inquiring &= vouched.ticket() != sentTicket;
        for (PartitionMessage item : vouched.items()) {
            LocalPartition partition = partitions.find(item.partition());
            Leadership leadership = partition == null ? null : partition.leadership;
            if (leadership != null
                    && leadership.epoch() == item.epoch()
                    && item.body() instanceof PartitionMessage.Through(long number)) {
                leadership.onVouched(from, vouched.ticket(), number);
            }
        }
    }

    /** An inquiry or its answer may have been lost. */
    void tick() {
        if (!inquiring || context.now() - inquiredMillis >= LogTiming.PING_MILLIS) {
            inquiring = false;
            askAgain = true;
        }
    }

    boolean isIdle() {
        return waiting.isEmpty();
    }

    void finishTurn() {
        if (waiting.isEmpty()) {
            return;
        }
        long now = context.now();
        for (int left = waiting.size(); left > 0; left--) {
            Waiting call = waiting.removeFirst();
            if (isSettled(call, now)) {
                call.answer().accept(leadership -> call.isProved(leadership, now));
            } else {
                waiting.addLast(call);
            }
        }
        if (!waiting.isEmpty() && !inquiring && (askAgain || waiting.getLast().ticket() > sentTicket)) {
            inquire();
        }
    }

    void abandon() {
        while (!waiting.isEmpty()) {
            waiting.removeFirst().answer().accept(_ -> false);
        }
    }

    private static boolean isProvedAtOnce(Leadership leadership, long nowMillis) {
        return leadership.leaseUntilMillis() > nowMillis && leadership.coversVouched(nowMillis, Long.MAX_VALUE);
    }

    private static boolean isSettled(Waiting call, long nowMillis) {
        Deque<Leadership> late = call.late();
        while (!late.isEmpty()
                && (!call.mayBeProved(late.getFirst(), nowMillis) || call.isProved(late.getFirst(), nowMillis))) {
            late.removeFirst();
        }
        Deque<LocalPartition> arriving = call.arriving();
        while (!arriving.isEmpty() && !isArriving(arriving.getFirst(), nowMillis)) {
            arriving.removeFirst();
        }
        // The next call would start afresh, so under steady writes a limit below the round trip would let none pass.
        return (late.isEmpty() && arriving.isEmpty()) || nowMillis - call.sinceMillis() >= MAX_WAIT_MILLIS;
    }

    private static boolean isArriving(LocalPartition partition, long nowMillis) {
        return partition.interim != null
                && partition.interim.isAwaitedAt(nowMillis)
                && (partition.leadership == null || !partition.leadership.givesPosition());
    }

    private void inquire() {
        Set<Leadership> late = new LinkedHashSet<>();
        waiting.forEach(call -> late.addAll(call.late()));
        if (late.isEmpty()) {
            return;
        }
        inquiring = true;
        askAgain = false;
        inquiredMillis = context.now();
        sentTicket++;
        Map<String, List<PartitionMessage>> asks = new TreeMap<>();
        for (Leadership leadership : late) {
            PartitionMessage item = new PartitionMessage(
                    leadership.partition.id(), leadership.epoch(), new PartitionMessage.Through(0));
            leadership.forEachFollower(nodeId ->
                    asks.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(item));
        }
        asks.forEach((nodeId, items) -> context.send(nodeId, new Message.Inquiry(sentTicket, items)));
    }

    /** Only this thread changes the figures, so they are the same when the lease is checked as when they are copied. */
    private List<LedPartition> figures(long tableId, Predicate<Leadership> isProved) {
        long now = context.now();
        List<LedPartition> figures = new ArrayList<>();
        for (LocalPartition partition : held(tableId)) {
            Leadership leadership = partition.leadership;
            if (leadership != null && leadership.isServing() && isProved.test(leadership)) {
                figures.add(leadership.figures(now));
            }
        }
        return figures;
    }

    private long[] positions(long tableId, Predicate<Leadership> isProved) {
        long now = context.now();
        LocalTable table = partitions.table(tableId);
        long[] positions = new long[table == null ? 0 : table.partitions.length];
        Arrays.fill(positions, -1);
        for (LocalPartition partition : held(tableId)) {
            Leadership leadership = partition.leadership;
            if ((leadership != null && leadership.givesPosition() && isProved.test(leadership))
                    || (partition.interim != null && partition.interim.holdsAt(now))) {
                positions[partition.id().partition()] = partition.replica.committedPosition();
            }
        }
        return positions;
    }

    private List<LocalPartition> held(long tableId) {
        LocalTable table = partitions.table(tableId);
        List<LocalPartition> held = new ArrayList<>();
        for (int number = 0; table != null && number < table.partitions.length; number++) {
            LocalPartition partition = table.partitions[number];
            if (partition != null) {
                held.add(partition);
            }
        }
        return held;
    }
}
