package io.tidewater.cli.local;

import com.sun.management.OperatingSystemMXBean;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.node.Settings;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** One node's share of the machine. */
record NodeSize(int cores, long memoryBytes) {
    private static final long MIN_MEMORY_BYTES = 512 << 20;
    private static final long MAX_MEMORY_BYTES = 4L << 30;

    static NodeSize of(ClusterSpec plan) {
        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        return of(plan, system.getAvailableProcessors(), system.getTotalMemorySize());
    }

    /** A fifth of the memory is left for the store, the clients and the system. The operator's figures win. */
    static NodeSize of(ClusterSpec plan, int machineCores, long machineBytes) {
        Settings given = new Settings(plan.settings());
        int cores = given.get(Setting.count("node.cores", 0, ""));
        long memoryBytes = given.get(Setting.bytes("node.memory", "0", ""));
        long shareBytes = Math.min(MAX_MEMORY_BYTES, machineBytes / 5 * 4 / plan.nodes());
        if (memoryBytes == 0 && shareBytes < MIN_MEMORY_BYTES) {
            throw new IllegalArgumentException(
                    "%s nodes do not fit in %s MiB of memory. Start fewer, or set node.memory"
                            .formatted(plan.nodes(), machineBytes >> 20));
        }
        return new NodeSize(
                cores > 0 ? cores : Math.ceilDiv(machineCores, plan.nodes()),
                memoryBytes > 0 ? memoryBytes : shareBytes);
    }

    long heapBytes() {
        return memoryBytes / 8 * 3;
    }

    /** With one processor the JVM would choose a collector whose pauses outlast a lease. */
    List<String> jvmFlags() {
        long heapBytes = heapBytes();
        List<String> flags = new ArrayList<>(
                List.of("-Xmx" + (heapBytes >> 20) + "m", "-XX:ActiveProcessorCount=" + Math.max(2, cores)));
        // Such a heap would get smaller regions, and each array of half a region starts a marking cycle. See
        // journal/burst-tails.md.
        if (heapBytes >= 1L << 30 && heapBytes <= 4L << 30) {
            flags.add("-XX:G1HeapRegionSize=4m");
        }
        if (Files.exists(Path.of("/sys/kernel/mm/transparent_hugepage"))) {
            flags.add("-XX:+UseTransparentHugePages");
        }
        return flags;
    }
}
