package io.tidewater.sql.run;

import io.tidewater.core.schema.Column;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.node.Settings;
import io.tidewater.sql.plan.Read;

/** Says from what size on a scan of a span of time makes its query long. */
final class ScanCosts {
    static final Setting<Long> LONG_BYTES = Setting.bytes(
            "query.long_bytes",
            "128MiB",
            "A query with a start time is long if the columns that it scans come to more, uncompressed; beyond six nodes this grows with the cluster");

    private static final int SMALL_CLUSTER_NODES = 6;

    /** Rollups are worked out in Java and kept, so most of their rows are read only once. */
    private static final int ROLLUP_DISCOUNT = 8;

    /** For a text or a blob. */
    private static final int GUESSED_VALUE_BYTES = 32;

    private final long longBytes;
    private final Cluster cluster;

    ScanCosts(Settings settings, Cluster cluster) {
        this.longBytes = settings.get(LONG_BYTES);
        this.cluster = cluster;
    }

    /** The most rows that the scan of a short query may read. */
    long shortRows(Read.Scan scan) {
        long rowBytes = scan.fields().stream().mapToLong(ScanCosts::bytesOf).sum();
        double scale = Math.max(1, (double) cluster.state().members().size() / SMALL_CLUSTER_NODES);
        boolean isRollup = scan.fragment() != null && scan.fragment().rollup() != null;
        return (long) (longBytes * scale * (isRollup ? ROLLUP_DISCOUNT : 1) / Math.max(1, rowBytes));
    }

    private static int bytesOf(Column column) {
        int width = column.type().widthBytes();
        return width == 0 ? GUESSED_VALUE_BYTES : width;
    }
}
