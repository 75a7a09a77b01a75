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
    /** Long enough to smooth out batches. The controller smooths further. */
    public static final long PERIOD_MILLIS = 2_000;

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

    /** Leaves out a partition whose leadership began or ended in the period, since its figure would mislead. */
    @Override
    public void run() {
        long nowNanos = System.nanoTime();
        Map<Long, long[]> now = new HashMap<>();
        cluster.state().tables().keySet().forEach(tableId -> now.put(tableId, hotTier.ledPositions(tableId)));
        Map<PartitionId, Long> rowsPerSecond = new HashMap<>();
        for (Map.Entry<Long, long[]> table : now.entrySet()) {
            long[] positions = table.getValue();
            long[] earlier = before.getOrDefault(table.getKey(), positions);
            for (int partition = 0; partition < Math.min(positions.length, earlier.length); partition++) {
                boolean steady = Position.epoch(positions[partition]) == Position.epoch(earlier[partition]);
                if (steady && positions[partition] > earlier[partition]) {
                    double rows = (double) (positions[partition] - earlier[partition]);
                    rowsPerSecond.put(
                            new PartitionId(table.getKey(), partition),
                            Math.round(rows * 1e9 / (nowNanos - beforeNanos)));
                }
            }
        }
        before = now;
        beforeNanos = nowNanos;
        report.accept(rowsPerSecond);
    }
}
