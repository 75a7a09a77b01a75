package io.tidewater.core.protocol;

import java.util.List;

/** What one node's process has used since it started. */
public record NodeUsage(String nodeId, long cpuNanos, long residentBytes) {
    /** The nodes that answered. */
    public record All(List<NodeUsage> nodes) {}
}
