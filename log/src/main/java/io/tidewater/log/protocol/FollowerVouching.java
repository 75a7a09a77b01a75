package io.tidewater.log.protocol;

import io.tidewater.core.PartitionId;
import io.tidewater.log.replica.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Lets a partition's two followers together give its replicated position while its leader is late, so that reads need
 * not wait for a failover. That is called <em>vouching</em>.
 *
 * <p>Every acknowledged record is on one of them, and no later epoch starts without fencing one of them. So the longer of
 * their logs is fresh, and once both have synced it, it is on a quorum and can be committed. Its last record must also be
 * old enough that the leader {@linkplain LeaderPositionProver asks} before it gives a lower figure.
 */
final class FollowerVouching {
    /** A call cannot join an exchange that began before it, and would take twice as long if it waited for that one's end. */
    private static final int MAX_EXCHANGES_OF_SUBJECT = 6;

    private record Subject(long tableId, String leaderId) {}

    /** One partition in one exchange. */
    private static final class Claim {
        final LocalPartition partition;
        final int epoch;

        /** The longer log's last record, once the other follower has been heard. */
        long target;

        /** The leader had appended the target by this time. */
        long knownMillis;

        boolean compared;

        Claim(LocalPartition partition) {
            this.partition = partition;
            this.epoch = partition.fence();
            this.target = partition.replica.lastNumber();
            this.knownMillis = partition.receivedMillis;
        }
    }

    private final class Exchange {
        final long startMillis = context.now();
        final Subject subject;
        final List<Consumer<long[]>> callers;
        final long[] positions;

        /** By ticket, the claims that wait for an answer. */
        final Map<Long, Map<PartitionId, Claim>> asked = new HashMap<>();

        /** The other follower has synced these. */
        final Deque<Claim> seconded = new ArrayDeque<>();

        Exchange(Subject subject, List<Consumer<long[]>> callers, int partitionCount) {
            this.subject = subject;
            this.callers = callers;
            this.positions = new long[partitionCount];
            Arrays.fill(positions, -1);
        }

        void answer() {
            callers.forEach(caller -> caller.accept(positions.clone()));
        }
    }

    private final LogContext context;
    private final LocalPartitions partitions;
    private final Leaders leaders;
    private final FollowerTailSync tailSync;
    private final List<Exchange> running = new ArrayList<>();

    /** These calls share the next exchange. */
    private final Map<Subject, List<Consumer<long[]>>> queued = new LinkedHashMap<>();

    FollowerVouching(LogContext context, LocalPartitions partitions, Leaders leaders, FollowerTailSync tailSync) {
        this.context = context;
        this.partitions = partitions;
        this.leaders = leaders;
        this.tailSync = tailSync;
    }

    void prove(long tableId, String leaderId, Consumer<long[]> answer) {
        queued.computeIfAbsent(new Subject(tableId, leaderId), _ -> new ArrayList<>())
                .add(answer);
    }

    void onCompared(String from, Message.Compared answer) {
        for (Exchange exchange : running) {
            Map<PartitionId, Claim> claims = exchange.asked.remove(answer.ticket());
            if (claims != null) {
                compare(exchange, claims, from, answer.items());
            }
        }
    }

    boolean isIdle() {
        return running.isEmpty() && queued.isEmpty();
    }

    void finishTurn() {
        if (isIdle()) {
            return;
        }
        running.removeIf(this::finish);
        for (Subject subject : List.copyOf(queued.keySet())) {
            if (running.stream().filter(one -> one.subject.equals(subject)).count() < MAX_EXCHANGES_OF_SUBJECT) {
                start(subject, queued.getOrDefault(subject, List.of()));
                queued.remove(subject);
            }
        }
    }

    void abandon() {
        running.forEach(Exchange::answer);
        running.clear();
        queued.forEach((subject, callers) -> new Exchange(subject, callers, 0).answer());
        queued.clear();
    }

    private void start(Subject subject, List<Consumer<long[]>> callers) {
        LocalTable table = partitions.table(subject.tableId());
        Exchange exchange = new Exchange(subject, callers, table == null ? 0 : table.partitions.length);
        Map<String, List<Claim>> byOther = new TreeMap<>();
        for (int number = 0; table != null && number < table.partitions.length; number++) {
            LocalPartition partition = table.partitions[number];
            if (partition == null
                    || !partition.assignment().leader().equals(subject.leaderId())
                    || !partition.mayVouch(partition.fence(), exchange.startMillis)) {
                continue;
            }
            for (String other : partition.assignment().replicas()) {
                if (!other.equals(context.nodeId())
                        && !other.equals(subject.leaderId())
                        && leaders.link(other).isAlive(exchange.startMillis)) {
                    byOther.computeIfAbsent(other, _ -> new ArrayList<>()).add(new Claim(partition));
                }
            }
        }
        byOther.forEach((other, claims) -> {
            FollowerTailSync.MessageBuilder messageBuilder = tailSync.newMessageBuilder();
            claims.forEach(claim -> messageBuilder.add(claim.partition, claim.target, claim.target));
            ask(exchange, other, claims, messageBuilder);
        });
        if (!finish(exchange)) {
            running.add(exchange);
        }
    }

    /** Tickets are random, so that an answer meant for an earlier run of this node matches none. */
    private void ask(
            Exchange exchange, String other, List<Claim> claims, FollowerTailSync.MessageBuilder messageBuilder) {
        long ticket = context.random().nextLong();
        Map<PartitionId, Claim> asked = new HashMap<>();
        claims.forEach(claim -> asked.put(claim.partition.id(), claim));
        exchange.asked.put(ticket, asked);
        context.send(other, new Message.Compare(ticket, messageBuilder.items));
    }

    private void compare(
            Exchange exchange, Map<PartitionId, Claim> claims, String other, List<PartitionMessage> items) {
        Map<Claim, Long> shorter = new LinkedHashMap<>();
        for (PartitionMessage item : items) {
            Claim claim = claims.get(item.partition());
            if (claim == null
                    || !claim.partition.equals(tailSync.take(item))
                    || !(item.body() instanceof PartitionMessage.Through(long theirs))) {
                continue;
            }
            if (!claim.compared && theirs > claim.target) {
                claim.target = theirs;
                claim.knownMillis = context.now();
            }
            if (theirs >= claim.target) {
                exchange.seconded.add(claim);
            } else if (!claim.compared) {
                shorter.put(claim, theirs);
            }
            claim.compared = true;
        }
        FollowerTailSync.MessageBuilder repair = tailSync.newMessageBuilder();
        shorter.entrySet()
                .removeIf(tail -> !repair.add(tail.getKey().partition, tail.getValue(), tail.getKey().target));
        if (!shorter.isEmpty()) {
            ask(exchange, other, List.copyOf(shorter.keySet()), repair);
        }
    }

    private boolean finish(Exchange exchange) {
        long now = context.now();
        exchange.seconded.removeIf(claim -> settle(claim, exchange.positions, now));
        boolean over = (exchange.asked.isEmpty() && exchange.seconded.isEmpty())
                || now - exchange.startMillis >= LogTiming.EXCHANGE_MILLIS;
        if (over) {
            exchange.answer();
        }
        return over;
    }

    /** False while it has to wait. */
    private boolean settle(Claim claim, long[] positions, long now) {
        Replica replica = claim.partition.replica;
        if (!claim.partition.mayVouch(claim.epoch, now)
                || claim.target > replica.lastNumber()
                || claim.target < replica.baseNumber()) {
            return true;
        }
        if (now - claim.knownMillis < LogTiming.VOUCHED_AGE_MILLIS || replica.syncedNumber() < claim.target) {
            return false;
        }
        claim.partition.vouch(claim.target);
        replica.commit(claim.target);
        positions[replica.id().partition()] = replica.mark(claim.target).position();
        return true;
    }
}
