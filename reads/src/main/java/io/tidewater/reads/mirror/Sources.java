package io.tidewater.reads.mirror;

import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.log.HotTier;
import io.tidewater.spi.log.PartitionLogs;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.sql.plan.ViewCompiler;
import io.tidewater.sql.run.Readers;

/** The other parts of a node, as mirrors need them. */
public record Sources(
        NodeContext node, Cluster cluster, PartitionLogs logs, HotTier hotTier, Readers readers, ViewCompiler views) {}
