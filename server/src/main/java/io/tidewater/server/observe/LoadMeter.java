package io.tidewater.server.observe;

import io.tidewater.core.PartitionId;
import io.tidewater.core.Position;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.log.HotTier;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Measures the rows a second in each partition that this node leads, from how far its position has moved. */
public final class LoadMeter implements Runnable {
    /** Long enough to smooth out batches and short bursts. */
    public static final long PERIOD_MILLIS = 5_000;

    private final Cluster cluster;
    private final HotTier hotTier;
    private final Consumer<Map<PartitionId, Long>> report;
    private Map<Long, long[]> before = Map.of();
    private long beforeNanos = System.nanoTime();

    public LoadMeter(Cluster cluster, HotTier hotTier, Consumer<Map<PartitionId, Long>> report) {
        this.cluster = cluster;
        this.hotTier = hotTier;
        this.report = report;
    }

    /** Reports nothing for a period in which a leadership here began or ended, since its figures would mislead. */
    @Override
    public void run() {
        long nowNanos = System.nanoTime();
        Map<Long, long[]> now = new HashMap<>();
        cluster.state().tables().keySet().forEach(tableId -> now.put(tableId, hotTier.ledPositions(tableId)));
        Map<PartitionId, Long> rowsPerSecond = new HashMap<>();
        boolean steady = true;
        for (Map.Entry<Long, long[]> table : now.entrySet()) {
            long[] positions = table.getValue();
            long[] earlier = before.getOrDefault(table.getKey(), positions);
            for (int partition = 0; partition < Math.min(positions.length, earlier.length); partition++) {
                steady &= Position.epoch(positions[partition]) == Position.epoch(earlier[partition]);
                if (positions[partition] > earlier[partition]) {
                    double rows = (double) (positions[partition] - earlier[partition]);
                    rowsPerSecond.put(
                            new PartitionId(table.getKey(), partition),
                            Math.round(rows * 1e9 / (nowNanos - beforeNanos)));
                }
            }
        }
        before = now;
        beforeNanos = nowNanos;
        if (steady) {
            report.accept(rowsPerSecond);
        }
    }
}
