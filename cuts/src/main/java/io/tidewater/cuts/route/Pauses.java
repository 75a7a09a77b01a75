package io.tidewater.cuts.route;

import io.tidewater.core.Deadline;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.QueryResult;
import io.tidewater.spi.sql.SqlService;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Notices that this process has stood still. DDL goes on without such a node, and the requests that waited in its sockets would
 * be served before it has heard what their names now mean. Any thread may call.
 */
public final class Pauses {
    public static final long TICK_MILLIS = 250;

    /** Less than the controller takes to go on without a node. */
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

    private final Cluster cluster;
    private final LongSupplier clockNanos;
    private volatile long tickNanos;
    private volatile CompletableFuture<?> news = CompletableFuture.completedFuture(null);

    public Pauses(Cluster cluster, LongSupplier clockNanos) {
        this.cluster = cluster;
        this.clockNanos = clockNanos;
        this.tickNanos = clockNanos.getAsLong();
    }

    /** Call it every {@link #TICK_MILLIS}. */
    public synchronized void tick() {
        long nowNanos = clockNanos.getAsLong();
        if (nowNanos - tickNanos > PAUSE_NANOS) {
            news = cluster.refresh(Deadline.afterMillis(Tables.REFRESH_MILLIS)).exceptionally(_ -> cluster.state());
        }
        tickNanos = nowNanos;
    }

    /** Completes once this node has heard what it missed in its last pause, or has failed to reach the controller. */
    CompletableFuture<?> caughtUp() {
        if (clockNanos.getAsLong() - tickNanos > PAUSE_NANOS) {
            tick();
        }
        return news;
    }

    public boolean isCatchingUp() {
        return !caughtUp().isDone();
    }

    /** Makes each statement wait until this node has caught up. */
    public SqlService before(SqlService sql) {
        return new SqlService() {
            @Override
            public QueryResult execute(QueryRequest request, Access access, CompletableFuture<?> cancel) {
                caughtUp().join();
                return sql.execute(request, access, cancel);
            }

            @Override
            public Insertion evaluate(QueryRequest insert, Access access, CompletableFuture<?> cancel) {
                caughtUp().join();
                return sql.evaluate(insert, access, cancel);
            }

            @Override
            public Description describe(String text, Access access) {
                caughtUp().join();
                return sql.describe(text, access);
            }
        };
    }
}
