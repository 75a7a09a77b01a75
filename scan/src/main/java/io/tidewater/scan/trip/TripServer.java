package io.tidewater.scan.trip;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.trip.TripProtocol.Answer;
import io.tidewater.scan.trip.TripProtocol.Order;
import io.tidewater.scan.trip.TripProtocol.Stop;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.log.PartitionLogs;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.task.Threads;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers one route's trips on this node: it proves its positions, and reads up to them. */
public final class TripServer<S, P> implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TripServer.class);

    /** Coordinators send few trips each and wait for them, so this is reached only if they keep giving up. */
    private static final int MAX_TRIPS = 4_096;

    private record Pool(long tableId, boolean scans) {}

    private final Route<S, P> route;
    private final Cluster cluster;
    private final PartitionLogs logs;
    private final int threadCount;

    /** By table, since reads may wait for a stage that is behind. */
    private final Map<Pool, Threads> threads = new HashMap<>();

    /** Reads wait for the store on these, all of a trip's at once. */
    private final Threads fetchers = Threads.virtual("trip-fetch");

    private final Semaphore places = new Semaphore(MAX_TRIPS);
    private boolean closed;

    public TripServer(NodeContext node, Cluster cluster, PartitionLogs logs, Route<S, P> route) {
        this.route = route;
        this.cluster = cluster;
        this.logs = logs;
        this.threadCount = Math.max(4, node.cores());
        node.peers().fanout().serve(route.method(), (order, stop, _) -> answer(order, stop));
    }

    private CompletableFuture<Answer> answer(Order<S> order, Stop<P> stop) {
        Deadline deadline = Deadline.afterMillis(order.timeoutMillis());
        return stop.partitions().length == 0
                ? answer(order, stop, new long[0], deadline)
                : logs.provePositions(order.tableId())
                        .thenCompose(proved -> answer(order, stop, stop.through(proved), deadline));
    }

    private CompletableFuture<Answer> answer(Order<S> order, Stop<P> stop, long[] through, Deadline deadline) {
        // It is read after the positions are known, so no row up to them has a later schema.
        TablePlacement table = cluster.state().tables().get(order.tableId());
        int schemaVersion = table == null ? 0 : table.definition().schema().version();
        for (long position : through) {
            if (position == TripProtocol.UNPROVED) {
                return CompletableFuture.completedFuture(new Answer(schemaVersion, through, List.of()));
            }
        }
        PositionRanges fresh = stop.fresh(through);
        if (fresh.isEmpty() && !stop.hasStored()) {
            return CompletableFuture.completedFuture(
                    new Answer(schemaVersion, through, readAll(order, stop, fresh, deadline)));
        }
        Threads own = threadsOf(new Pool(order.tableId(), route.scans(order.shape())));
        if (!places.tryAcquire()) {
            return CompletableFuture.failedFuture(QueryErrors.overloaded("A node has too many reads waiting"));
        }
        return own.supply(() -> {
                    places.release();
                    return readAll(order.withoutFetching(), stop, fresh, deadline);
                })
                .thenCompose(rows -> order.fetches()
                        ? fetchRest(order, stop, fresh, rows, deadline)
                        : CompletableFuture.completedFuture(rows))
                .thenApply(rows -> new Answer(schemaVersion, through, rows));
    }

    /** Fills in the reads that have no rows, as far as the answer has room. */
    private CompletableFuture<List<@Nullable List<ColumnBatch>>> fetchRest(
            Order<S> order,
            Stop<P> stop,
            PositionRanges fresh,
            List<@Nullable List<ColumnBatch>> all,
            Deadline deadline) {
        AtomicLong leftBytes = new AtomicLong(
                order.maxBytes() - all.stream().mapToLong(TripServer::sizeBytes).sum());
        CompletableFuture<?>[] fetches = IntStream.range(0, all.size())
                .filter(index ->
                        all.get(index) == null && !stop.stored().get(index).isEmpty() && leftBytes.get() > 0)
                .mapToObj(index -> fetchers.supply(() -> {
                    List<ColumnBatch> rows = read(
                            order,
                            order.reads().get(index),
                            fresh,
                            stop.stored().get(index),
                            deadline);
                    all.set(index, leftBytes.getAndAdd(-sizeBytes(rows)) > 0 ? rows : null);
                    return index;
                }))
                .toArray(CompletableFuture[]::new);
        // A read that found no place among those that fetch is left without rows.
        return CompletableFuture.allOf(fetches).handle((_, _) -> all);
    }

    private static long sizeBytes(@Nullable List<ColumnBatch> rows) {
        long bytes = 0;
        for (int index = 0; rows != null && index < rows.size(); index++) {
            bytes += rows.get(index).sizeBytes();
        }
        return bytes;
    }

    private synchronized Threads threadsOf(Pool pool) {
        if (closed) {
            throw QueryErrors.of(ErrorCode.UNAVAILABLE, "A node is stopping");
        }
        if (!threads.containsKey(pool)) {
            // Those of a table that has gone end by themselves.
            threads.keySet().removeIf(old -> !cluster.state().tables().containsKey(old.tableId()));
        }
        return threads.computeIfAbsent(pool, _ -> Threads.platform("trip-read", threadCount));
    }

    private List<@Nullable List<ColumnBatch>> readAll(
            Order<S> order, Stop<P> stop, PositionRanges fresh, Deadline deadline) {
        List<@Nullable List<ColumnBatch>> all = new ArrayList<>();
        long leftBytes = order.maxBytes();
        for (Terms terms : order.reads()) {
            List<P> stored = stop.stored().get(all.size());
            List<ColumnBatch> rows = null;
            if (fresh.isEmpty() && stored.isEmpty()) {
                rows = List.of();
            } else if (leftBytes > 0 && !deadline.hasPassed()) {
                rows = read(order, terms, fresh, stored, deadline);
            }
            leftBytes -= sizeBytes(rows);
            all.add(rows);
        }
        return all;
    }

    private @Nullable List<ColumnBatch> read(
            Order<S> order, Terms terms, PositionRanges fresh, List<P> stored, Deadline deadline) {
        try {
            return route.read(order, terms, fresh, stored, deadline);
        } catch (TidewaterException e) {
            if (e.code() == ErrorCode.OVERLOADED) {
                throw e;
            }
            LOG.debug("A read is left to the general path", e);
            return null;
        }
    }

    /** It waits for the reads, since they use the log's memory. */
    @Override
    public void close() {
        List<Threads> all;
        synchronized (this) {
            closed = true;
            all = List.copyOf(threads.values());
        }
        all.forEach(Threads::close);
        fetchers.close();
    }
}
