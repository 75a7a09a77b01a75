package io.tidewater.server;

import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.log.HotTier;
import io.tidewater.spi.log.PartitionLogs;

/** Lets a test stand between a node's parts, to delay what they hear or to break it. */
interface Interposer {
    Interposer NONE = new Interposer() {};

    default Catalog catalogForQueries(Catalog real) {
        return real;
    }

    /** Writes and cuts look their tables up in this one. */
    default Cluster clusterForTables(Cluster real) {
        return real;
    }

    /** Scans, views and indexes read this one. */
    default HotTier hotTierForQueries(HotTier real) {
        return real;
    }

    /** Watermarks, waits and cuts ask these. */
    default PartitionLogs logsForStages(PartitionLogs real) {
        return real;
    }
}
