package io.tidewater.log.protocol;

import io.tidewater.core.Outcome;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Holds the writes for partitions that this node is recovering and is about to lead. If they were refused, their
 * producers would retry while the recovery needs the CPU, and would still be backing off when it ends.
 */
final class RecoveryWriteQueue {
    /** Longer than the lease that a recovery waits for. One that takes longer still is blocked, and the client is told. */
    private static final long MAX_WAIT_MILLIS = 1_000;

    private static final int WRITE_BYTES = 256;

    private record Held(Runnable write, PendingCall<?> call, long bytes, long untilMillis) {}

    private final LogContext context;
    private final Map<LocalPartition, Deque<Held>> byPartition = new LinkedHashMap<>();
    private long heldBytes;

    RecoveryWriteQueue(LogContext context) {
        this.context = context;
    }

    /** Runs the write now or later, in order of arrival. It must refuse if the partition is not being served then. */
    void enter(LocalPartition partition, long batchBytes, PendingCall<?> call, Runnable write) {
        long bytes = WRITE_BYTES + batchBytes;
        Deque<Held> line = byPartition.isEmpty() ? null : byPartition.get(partition);
        LogLimits limits = context.limits();
        if (isComing(partition) && heldBytes + bytes <= Math.min(limits.heldWriteBytes(), limits.unreplicatedBytes())) {
            long untilMillis =
                    Math.min(call.deadlineMillis() - 2 * LogTiming.TICK_MILLIS, context.now() + MAX_WAIT_MILLIS);
            if (line != null && !line.isEmpty() && untilMillis < line.getLast().untilMillis()) {
                // It would be answered after its timeout, so it is refused at once.
                write.run();
                return;
            }
            byPartition
                    .computeIfAbsent(partition, _ -> new ArrayDeque<>())
                    .add(new Held(write, call, bytes, untilMillis));
            heldBytes += bytes;
            return;
        }
        if (line != null) {
            release(line, Long.MAX_VALUE);
        }
        write.run();
    }

    /** Releases the writes whose recovery has ended, or that have waited as long as they may. */
    void advance() {
        if (!byPartition.isEmpty()) {
            long now = context.now();
            byPartition
                    .entrySet()
                    .removeIf(line -> release(line.getValue(), isComing(line.getKey()) ? now : Long.MAX_VALUE));
        }
    }

    /** The log has stopped, maybe in the middle of one of these writes. */
    void abandon() {
        byPartition.forEach((partition, line) -> line.forEach(held -> held.call()
                .refuse(LogNode.notLeader(context.nodeId(), partition.id().partition())
                        .withOutcome(Outcome.UNKNOWN))));
        byPartition.clear();
    }

    /** Returns whether the queue is empty. */
    private boolean release(Deque<Held> line, long dueMillis) {
        while (!line.isEmpty() && line.element().untilMillis() <= dueMillis) {
            Held held = line.element();
            held.write().run();
            line.remove();
            heldBytes -= held.bytes();
        }
        return line.isEmpty();
    }

    private boolean isComing(LocalPartition partition) {
        Leadership leadership = partition.leadership;
        return (leadership == null || !leadership.isServing())
                && partition.assignment().leaderRunId() == context.runId()
                && partition.fence() <= partition.assignment().epoch();
    }
}
