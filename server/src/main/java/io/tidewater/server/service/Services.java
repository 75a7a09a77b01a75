package io.tidewater.server.service;

import io.tidewater.core.Deadline;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.cuts.Stages;
import io.tidewater.cuts.route.Tables;
import io.tidewater.server.write.WriteGateway;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.PageResult;
import io.tidewater.spi.sql.QueryResult;
import io.tidewater.spi.sql.ShortReads;
import io.tidewater.spi.sql.SqlService;
import java.util.concurrent.CompletableFuture;

/** The services behind a node's interfaces. */
public record Services(
        Cluster cluster,
        Tables tables,
        WriteGateway writes,
        Stages stages,
        SqlService sql,
        ShortReads shortReads,
        Workers workers) {
    /** Runs a statement by the quickest path. It blocks. */
    public QueryResult execute(QueryRequest request, Access access, CompletableFuture<?> cancel) {
        access.requireValid();
        long beganNanos = System.nanoTime();
        return Deadline.awaitWithoutLimit(shortReads.answer(request, access))
                .<QueryResult>map(PageResult::new)
                .orElseGet(() -> workers.await(() -> sql.execute(request.begunAt(beganNanos), access, cancel)));
    }
}
