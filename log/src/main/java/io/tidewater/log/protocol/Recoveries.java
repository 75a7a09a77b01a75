package io.tidewater.log.protocol;

import io.tidewater.core.PartitionId;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.lake.StateReader;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Runs this node's recoveries side by side, with one message to each peer and one catalog read for each table. */
final class Recoveries {
    private final LogContext context;
    private final LocalPartitions partitions;
    private final Leaders leaders;
    private final Map<PartitionId, Recovery> running = new LinkedHashMap<>();
    private final Map<String, List<PartitionMessage>> asks = new TreeMap<>();
    private final Map<Long, List<Recovery>> awaitingCatalog = new TreeMap<>();
    private final Set<Long> catalogsBeingRead = new HashSet<>();
    private List<String> awaited = List.of();
    private boolean awake;
    private long tickets;

    Recoveries(LogContext context, LocalPartitions partitions, Leaders leaders) {
        this.context = context;
        this.partitions = partitions;
        this.leaders = leaders;
    }

    void begin(LocalPartition partition, @Nullable Assignment previous) {
        running.put(partition.id(), new Recovery(this, context, partition, previous));
        awake = true;
    }

    void onTell(String from, long runId, List<PartitionMessage> items) {
        for (PartitionMessage item : items) {
            Recovery recovery = running.get(item.partition());
            if (recovery != null && recovery.assignment.epoch() == item.epoch() && !recovery.isOvertaken()) {
                recovery.onItem(from, runId, item.body());
                awake = true;
            }
        }
    }

    boolean isIdle() {
        return running.isEmpty();
    }

    void wake() {
        awake = true;
    }

    void finishTurn() {
        if (!awake) {
            return;
        }
        awake = false;
        long now = context.now();
        running.values().removeIf(recovery -> finish(recovery, now));
        reportAwaited(now);
        asks.forEach((nodeId, items) -> {
            leaders.link(nodeId).noteAsked(items);
            context.send(nodeId, new Message.Ask(items));
        });
        asks.clear();
        for (long tableId : List.copyOf(awaitingCatalog.keySet())) {
            if (catalogsBeingRead.add(tableId)) {
                startReading(tableId, List.copyOf(awaitingCatalog.getOrDefault(tableId, List.of())));
                awaitingCatalog.remove(tableId);
            }
        }
    }

    void ask(String nodeId, PartitionMessage item) {
        asks.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(item);
    }

    /** A read that is under way began before this recovery's fence, so it waits for the next. */
    void readCatalog(Recovery recovery) {
        awaitingCatalog
                .computeIfAbsent(recovery.partition.table.id, _ -> new ArrayList<>())
                .add(recovery);
    }

    long nextTicket() {
        return ++tickets;
    }

    Member.State stateOf(String nodeId) {
        return partitions.stateOf(nodeId);
    }

    boolean isRegistered(String nodeId, long runId) {
        Member member = partitions.state().members().get(nodeId);
        return member != null && member.runId() == runId;
    }

    boolean answersPings(String nodeId) {
        return leaders.link(nodeId).isAlive(context.now());
    }

    boolean isSending(String nodeId) {
        return leaders.link(nodeId).isSending(context.now());
    }

    /** Whether the controller has found that the node's messages do not arrive, although its pings may. */
    boolean isCutOff(String nodeId) {
        Member member = partitions.state().members().get(nodeId);
        return member != null && member.state() == Member.State.UP && member.slowAt() == Member.Work.NETWORK;
    }

    boolean seemsAlive(String nodeId) {
        return stateOf(nodeId).isRunning() && !isCutOff(nodeId) && answersPings(nodeId);
    }

    /** For a node that may hold the only copy of accepted rows, and whose link may be full of them. */
    boolean mayBeAliveSince(String nodeId, long sinceMillis) {
        return stateOf(nodeId).isRunning()
                && !isCutOff(nodeId)
                && leaders.link(nodeId).mayBeAliveSince(sinceMillis, context.now());
    }

    private void reportAwaited(long now) {
        if (running.isEmpty() && awaited.isEmpty()) {
            return;
        }
        List<String> nodeIds = running.values().stream()
                .flatMap(recovery -> recovery.awaited(now).stream())
                .distinct()
                .toList();
        if (!nodeIds.equals(awaited)) {
            awaited = nodeIds;
            context.world().reportAwaited(nodeIds);
        }
    }

    private boolean finish(Recovery recovery, long now) {
        if (recovery.isOvertaken()) {
            recovery.partition.endInterim();
            return true;
        }
        boolean started = recovery.advance(now);
        if (started) {
            leaders.lead(recovery.partition, recovery.assignment, recovery.notBeforeMillis());
        }
        return started;
    }

    private void startReading(long tableId, List<Recovery> readers) {
        Reading reading = new Reading(readers);
        context.world().readCatalog(tableId, reading, whole -> {
            catalogsBeingRead.remove(tableId);
            awake = true;
            reading.current().forEach(reader -> reader.onCatalogRead(whole));
        });
    }

    /** Deals one table's durable state out to the recoveries that asked for it. */
    private final class Reading implements StateReader {
        private final Map<Integer, Recovery> readers = new TreeMap<>();

        Reading(List<Recovery> asked) {
            asked.forEach(reader -> readers.put(reader.partition.id().partition(), reader));
        }

        @Override
        public boolean onEnds(List<LogMark> ends) {
            awake = true;
            boolean wanted = false;
            for (Recovery reader : current()) {
                wanted |= reader.onCatalogEnd(ends.get(reader.partition.id().partition()));
            }
            return wanted;
        }

        @Override
        public boolean onDeltas(List<PartitionState> deltas) {
            for (PartitionState delta : deltas) {
                Recovery reader = readers.get(delta.partition());
                if (reader != null && isCurrent(reader)) {
                    reader.onCatalogDelta(delta);
                }
            }
            return readers.values().stream().anyMatch(reader -> reader.isTakingCatalog() && isCurrent(reader));
        }

        List<Recovery> current() {
            return readers.values().stream().filter(this::isCurrent).toList();
        }

        private boolean isCurrent(Recovery reader) {
            return reader.equals(running.get(reader.partition.id())) && !reader.isOvertaken();
        }
    }
}
