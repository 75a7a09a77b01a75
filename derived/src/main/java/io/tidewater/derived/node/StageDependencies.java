package io.tidewater.derived.node;

import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.Engine;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.log.HotTier;
import io.tidewater.spi.log.PartitionLogs;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.sql.resolve.ResolveTools;

/** The other parts of a node that views and indexes depend on. */
public record StageDependencies(
        NodeContext node,
        Cluster cluster,
        PartitionLogs logs,
        HotTier hotTier,
        Catalog catalog,
        ObjectStore store,
        FileCache cache,
        Engine engine,
        Scans scans) {
    public ResolveTools resolveTools() {
        return new ResolveTools(engine, catalog);
    }
}
