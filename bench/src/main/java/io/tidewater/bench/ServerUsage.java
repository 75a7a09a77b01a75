package io.tidewater.bench;

import io.tidewater.client.TidewaterClient;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.NodeUsage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Adds up the nodes' CPU time from the first sample on, through restarts, and notes their highest memory. */
public final class ServerUsage {
    private final TidewaterClient client;
    private final Map<String, Long> lastCpuNanos = new HashMap<>();
    private volatile long cpuNanos;
    private volatile long peakResidentBytes;
    private volatile boolean current;

    public ServerUsage(TidewaterClient client) {
        this.client = client;
    }

    public synchronized void sample() {
        List<NodeUsage> nodes;
        try {
            nodes = client.usage();
        } catch (TidewaterException e) {
            current = false;
            return;
        }
        long total = cpuNanos;
        for (NodeUsage node : nodes) {
            Long before = lastCpuNanos.put(node.nodeId(), node.cpuNanos());
            if (before != null) {
                total += node.cpuNanos() >= before ? node.cpuNanos() - before : node.cpuNanos();
            }
            peakResidentBytes = Math.max(peakResidentBytes, node.residentBytes());
        }
        cpuNanos = total;
        current = nodes.size() == lastCpuNanos.size();
    }

    synchronized int nodeCount() {
        return lastCpuNanos.size();
    }

    public double cpuSeconds() {
        return cpuNanos / 1e9;
    }

    /** Of the node that had most. */
    long peakResidentBytes() {
        return peakResidentBytes;
    }

    /** Whether every node that has ever answered did so the last time. */
    boolean isCurrent() {
        return current;
    }
}
