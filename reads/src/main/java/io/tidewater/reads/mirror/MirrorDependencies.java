package io.tidewater.reads.mirror;

import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.log.HotTier;
import io.tidewater.spi.log.PartitionLogs;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.sql.plan.ViewCompiler;
import io.tidewater.sql.run.QueryReaders;

/** The other parts of a node, as mirrors need them. */
public record MirrorDependencies(
        NodeContext node,
        Cluster cluster,
        PartitionLogs logs,
        HotTier hotTier,
        QueryReaders readers,
        ViewCompiler views) {}
