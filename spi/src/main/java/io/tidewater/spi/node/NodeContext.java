package io.tidewater.spi.node;

import io.tidewater.spi.task.Background;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What each part of a node starts with.
 *
 * @param runId names this run of this process, and is drawn at random
 * @param directory holds all the node's state; each part keeps to a folder of its own in it
 * @param cores what pools are sized from
 * @param memoryBytes the whole budget, with the heap and the SQL engine's process, which {@link MemoryPlan} divides
 * @param definitionBytes what the cluster's tables take of the heap now. See {@link MemoryShare#DEFINITIONS}
 */
public record NodeContext(
        String nodeId,
        long runId,
        Path directory,
        int cores,
        long memoryBytes,
        Settings settings,
        Metrics metrics,
        Peers peers,
        Background background,
        MemoryPool memory,
        AtomicLong definitionBytes) {
    public NodeContext(
            String nodeId,
            long runId,
            Path directory,
            int cores,
            long memoryBytes,
            Settings settings,
            Metrics metrics,
            Peers peers) {
        this(
                nodeId,
                runId,
                directory,
                cores,
                memoryBytes,
                settings,
                metrics,
                peers,
                new Background(),
                MemoryPool.ofNode(memoryBytes),
                new AtomicLong());
        metrics.gauge(
                "memory_reserved_bytes",
                "Heap that steps of work, requests and unread rows have reserved",
                () -> memory.reservedBytes() + memory.smallRequestBytes() + memory.lentBytes());
        metrics.gauge(
                "background_failures_total", "Attempts at background work that failed", background::failedAttempts);
        metrics.gauge(
                "background_failing",
                "Background tasks that keep failing; system.failures names them",
                () -> background.failing().size());
    }

    /** The shares that give way to definitions also do while the heap is tight, and then as far as they can. */
    public long bytesFor(MemoryShare share) {
        return share.of(memoryBytes, memory.overdraft().isHeapTight() ? memoryBytes : definitionBytes.get());
    }
}
