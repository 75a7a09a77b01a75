package io.tidewater.spi.node;

import java.util.Arrays;

/**
 * How a node divides its memory: the sum of its {@link MemoryShare}s, and what that leaves for the SQL engine's process.
 *
 * @param sqlBytes what the engine keeps to by spilling
 */
public record MemoryPlan(long nodeBytes, long sqlBytes) {
    public static final Setting<Long> SQL_BYTES = Setting.bytes(
            "query.memory_bytes",
            "0",
            "Memory for running SQL, beyond which it spills; 0 is a quarter of node.memory, or less on a node under 4 GiB");

    /** The engine's process takes about 60 MiB when idle, and more once it has compiled its code. */
    private static final long ENGINE_BASE_BYTES = 96 << 20;

    private static final long MIN_SQL_BYTES = 32 << 20;

    public static MemoryPlan of(long nodeBytes, Settings settings) {
        long given = settings.get(SQL_BYTES);
        return new MemoryPlan(
                nodeBytes,
                given > 0 ? given : Math.max(MIN_SQL_BYTES, Math.min(nodeBytes / 4, mostSqlBytes(nodeBytes))));
    }

    /** Where the engine's process is killed: DuckDB counts neither its allocator's slack nor what one expression builds. */
    public long engineBytes() {
        return ENGINE_BASE_BYTES + sqlBytes + sqlBytes / 2;
    }

    /** @throws IllegalArgumentException if the shares do not fit, saying what to change */
    public void checkFits(long heapBytes) {
        long onHeap = sum(MemoryShare.Place.HEAP, nodeBytes);
        if (onHeap > heapBytes) {
            throw new IllegalArgumentException(
                    "With node.memory at %s MiB, the node may keep %s MiB on its heap, which has only %s. Lower node.memory or raise -Xmx"
                            .formatted(nodeBytes >> 20, onHeap >> 20, heapBytes >> 20));
        }
        if (ownBytes(nodeBytes) + engineBytes() > nodeBytes) {
            long mostSqlBytes = mostSqlBytes(nodeBytes);
            throw new IllegalArgumentException(
                    "node.memory is %s MiB, but the node may take %s and its SQL engine %s. Raise node.memory%s"
                            .formatted(
                                    nodeBytes >> 20,
                                    ownBytes(nodeBytes) >> 20,
                                    engineBytes() >> 20,
                                    mostSqlBytes < MIN_SQL_BYTES
                                            ? ""
                                            : ", or lower query.memory_bytes to %sMiB".formatted(mostSqlBytes >> 20)));
        }
    }

    private static long mostSqlBytes(long nodeBytes) {
        return (nodeBytes - ownBytes(nodeBytes) - ENGINE_BASE_BYTES) / 3 * 2;
    }

    private static long ownBytes(long nodeBytes) {
        return sum(MemoryShare.Place.HEAP, nodeBytes) + sum(MemoryShare.Place.NATIVE, nodeBytes);
    }

    private static long sum(MemoryShare.Place place, long nodeBytes) {
        return Arrays.stream(MemoryShare.values())
                .filter(share -> share.place() == place)
                .mapToLong(share -> share.of(nodeBytes))
                .sum();
    }
}
