package io.tidewater.server.service;

import io.tidewater.cuts.Stages;
import io.tidewater.cuts.route.Tables;
import io.tidewater.server.write.WriteGateway;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.sql.SqlService;

/** The services behind a node's interfaces. */
public record Services(
        Cluster cluster, Tables tables, WriteGateway writes, Stages stages, SqlService sql, Workers workers) {}
