package io.tidewater.sql.run;

import com.github.benmanes.caffeine.cache.Cache;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.scan.QueryWait;
import io.tidewater.scan.ReadAdmission;
import io.tidewater.scan.ReadQueue;
import io.tidewater.scan.batch.BatchScheduler;
import io.tidewater.scan.cache.Caches;
import io.tidewater.scan.cache.Droppable;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.Task;
import io.tidewater.sql.plan.Literals;
import io.tidewater.sql.statement.CommandParser;
import io.tidewater.sql.statement.ParsedCommand;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes queries wait their turn on this coordinator, as {@link QueryLanes} decides, unless a {@link ReadQueue} refuses them. A query's cost is known only once it has a cut and a
 * plan, which are much of a short one's work. So a statement that was short last time takes its turn before all that, and holds no
 * thread while it waits. One that was long is refused before all that, if it would be afterwards. Any thread may call.
 */
final class QueryAdmission {
    private static final Setting<Integer> SHORT_PLACES = Setting.count(
            "query.short_concurrency",
            0,
            "Lookups, recent-time queries and view reads that a node coordinates at once; 0 is 4 for each core, from 16 to 64, and fewer in a cluster of over 24 nodes");
    private static final Setting<Integer> LONG_PLACES = Setting.count(
            "query.long_concurrency",
            0,
            "Long queries that a node coordinates at once; 0 is half its cores, from 2 to 8");
    private static final Setting<Integer> QUEUE_LENGTH = Setting.count(
            "query.queue_length", 128, "Short queries, and long ones, that may wait before more are refused");
    private static final Setting<Long> SHORT_MILLIS = Setting.millis(
            "query.short_time",
            "1s",
            "How long a query may keep a place among the short ones while another waits for it");
    static final List<Setting<?>> SETTINGS =
            List.of(SHORT_PLACES, LONG_PLACES, QUEUE_LENGTH, SHORT_MILLIS, ScanCosts.LONG_BYTES);

    /** Places also come free by overstaying, which no event announces. */
    private static final long RECHECK_MILLIS = 100;

    private static final int LEAST_SHORT_ROOM = 4;
    private static final int MAX_SHAPES = 4_096;
    private static final int MAX_SHAPE_CHARS = 8 << 10;

    /** One query's place, or its wait for one. */
    private static final class Ticket {
        /** False if its time ran out, or if the query has ended. */
        final CompletableFuture<Boolean> admitted = new CompletableFuture<>();

        /** Set once the query has been planned. Until then it may only be waiting, and is not ended for overstaying. */
        volatile @Nullable RunningQuery running;

        final ReadQueue.Pass pass;

        /** It throws if the queue refuses it. */
        Ticket(ReadQueue queue, Object caller, QueryRequest request, long patienceMillis) {
            long bytes = ReadAdmission.READ_BYTES + 2L * Math.min(request.sql().length(), MAX_SHAPE_CHARS);
            pass = queue.enter(caller, bytes, patienceMillis, admitted::completeExceptionally);
        }

        boolean isOf(Object connection) {
            RunningQuery query = running;
            return query != null
                    && query.state() != RunningQuery.State.FINISHED
                    && query.state() != RunningQuery.State.FAILED
                    && connection.equals(query.access().connection());
        }
    }

    /** What a statement read when it last ran, and in which lane. */
    private record LastRun(List<Long> tableIds, boolean wasLong) {}

    /** By a statement's text without its literals, like the next. */
    private final Droppable<Cache<String, Boolean>> wereQuick = new Droppable<>(() -> Caches.ofCount(MAX_SHAPES));

    private final Droppable<Cache<String, LastRun>> lastRuns = new Droppable<>(() -> Caches.ofCount(MAX_SHAPES));

    /** Of the queries that have taken their turn and are still being planned. */
    private final Map<RunningQuery, Ticket> early = new ConcurrentHashMap<>();

    private final ScanCosts costs;
    private final ReadAdmission reads;
    private final ReadQueue shortQueue;
    private final ReadQueue longQueue;
    private final long quickMicros;
    private final QueryLanes<Ticket> lanes;
    private final LongAdder refusals;
    private final Task recheck;

    QueryAdmission(NodeContext node, Cluster cluster) {
        costs = new ScanCosts(node.settings(), cluster);
        int shortPlaces = node.settings().get(SHORT_PLACES);
        int longPlaces = node.settings().get(LONG_PLACES);
        int queueLength = Math.max(1, node.settings().get(QUEUE_LENGTH));
        QueryLanes.Limits limits = new QueryLanes.Limits(
                shortPlaces == 0 ? Math.clamp(node.cores() * 4L, 16, 64) : shortPlaces,
                longPlaces == 0 ? Math.clamp(node.cores() / 2, 2, 8) : longPlaces,
                queueLength,
                node.settings().get(SHORT_MILLIS),
                true);
        lanes = new QueryLanes<>(limits);
        quickMicros = limits.shortMillis() * 1_000 / 2;
        reads = new ReadAdmission(node);
        shortQueue = reads.queue("short", "short queries", new ReadQueue.Limits(LEAST_SHORT_ROOM, queueLength));
        longQueue = reads.queue("long", "long queries", new ReadQueue.Limits(limits.longPlaces(), queueLength));
        if (shortPlaces == 0) {
            cluster.subscribe(
                    state -> resize(limits.sharedBy(BatchScheduler.coordinatorsBeside(node.nodeId(), state))));
        }
        recheck = node.background().task("Admitting queries", Background.NO_TABLE, Thread::startVirtualThread, () -> {
            decide();
            return waitingCount() > 0 ? RECHECK_MILLIS : Task.SLEEP;
        });
        refusals = node.metrics().counter("query_refusals_total", "Queries refused or ended because too many ran");
        node.metrics().gauge("queries_waiting", "Queries that wait for their turn", this::waitingCount);
    }

    ScanCosts costs() {
        return costs;
    }

    ReadAdmission reads() {
        return reads;
    }

    /** Whether the statement's last {@linkplain #time timed} run took under half of a short query's time. */
    boolean wasQuick(QueryRequest request) {
        String shape = shapeOf(request);
        return shape != null && Boolean.TRUE.equals(wereQuick.get().getIfPresent(shape));
    }

    /** For a query that has just got its turn, and may read far less than its files' sizes say. */
    void time(RunningQuery query) {
        String shape = shapeOf(query.request());
        if (shape != null) {
            query.hold(
                    query.elapsedMicros(),
                    began -> wereQuick
                            .get()
                            .put(shape, query.failure() == null && query.elapsedMicros() - began < quickMicros));
        }
    }

    /**
     * Begins a statement, and completes when it may be planned. It never blocks, and what follows must be short.
     *
     * @param begin is not called for a statement that is refused at once
     */
    CompletableFuture<RunningQuery> enter(QueryRequest request, Access access, Supplier<RunningQuery> begin) {
        String shape = shapeOf(request);
        LastRun last = shape == null ? null : lastRuns.get().getIfPresent(shape);
        Ticket ticket = null;
        try {
            if (last != null && !last.wasLong()) {
                ticket = addShort(last.tableIds(), request, access, request.timeoutMillis());
            } else if (last != null && !wasQuick(request)) {
                longQueue.check(access.principal(), request.timeoutMillis());
            }
        } catch (TidewaterException refusal) {
            return CompletableFuture.failedFuture(counted(refusal));
        }
        return ticket == null ? CompletableFuture.completedFuture(begin.get()) : enterEarly(ticket, begin);
    }

    private CompletableFuture<RunningQuery> enterEarly(Ticket ticket, Supplier<RunningQuery> begin) {
        RunningQuery query;
        try {
            query = begin.get();
        } catch (RuntimeException e) {
            leave(ticket);
            throw e;
        }
        early.put(query, ticket);
        query.hold(query, _ -> {
            early.remove(query);
            leave(ticket);
        });
        // One that waits for its cut, as through a failover, uses no CPU.
        query.beforeLongWait(() -> {
            if (early.remove(query, ticket)) {
                leave(ticket);
            }
        });
        query.beginStep(QueryWait.Cause.TURN);
        return awaitTurn(query, ticket, false).thenApply(_ -> {
            query.beginStep(QueryWait.Cause.OTHER);
            query.advance(RunningQuery.State.PLANNING);
            return query;
        });
    }

    /**
     * Blocks until the query may run. Its place is held until it ends.
     *
     * @return to be run if the query comes to wait for the store
     */
    Runnable admit(RunningQuery query, boolean isLong) {
        List<Long> tableIds = query.tables().stream().map(TableDefinition::id).toList();
        remember(query.request(), tableIds, isLong);
        if (!tableIds.isEmpty()) {
            query.hold(query.access().quota().takePlace(), Runnable::run);
        }
        Ticket held = early.remove(query);
        if (held != null && isLong) {
            leave(held);
        }
        Ticket ticket = held == null || isLong ? add(query, tableIds, isLong) : held;
        ticket.running = query;
        if (!ticket.equals(held)) {
            query.holdWhileReading(() -> leave(ticket));
            Deadline.awaitWithoutLimit(awaitTurn(query, ticket, isLong));
        }
        query.start(isLong);
        return () -> {
            synchronized (this) {
                lanes.noteFetching(ticket);
            }
            decide();
        };
    }

    /** Null for a statement that is not remembered. One that waits for tokens or new rows must do so without a place. */
    private static @Nullable String shapeOf(QueryRequest request) {
        return request.readsFreshly() && request.sql().length() <= MAX_SHAPE_CHARS
                ? Literals.extract(request.sql(), request.params()).sql()
                : null;
    }

    private void remember(QueryRequest request, List<Long> tableIds, boolean isLong) {
        String shape = shapeOf(request);
        // An INSERT's refusal must say what became of its rows, which only its own run does.
        if (shape == null || !(CommandParser.parse(request.sql()) instanceof ParsedCommand.Select)) {
            return;
        }
        if (tableIds.isEmpty()) {
            lastRuns.get().invalidate(shape);
        } else {
            lastRuns.get().put(shape, new LastRun(tableIds, isLong));
        }
    }

    private CompletableFuture<Void> awaitTurn(RunningQuery query, Ticket ticket, boolean isLong) {
        query.advance(RunningQuery.State.QUEUED);
        decide();
        if (!ticket.admitted.isDone()) {
            recheck.wakeAfter(RECHECK_MILLIS);

            ticket.admitted.completeOnTimeout(
                    false, patienceMillis(query.deadline().remainingMillis(), isLong), TimeUnit.MILLISECONDS);
        }
        return ticket.admitted.handle((isAdmitted, shed) -> {
            if (shed == null && isAdmitted) {
                return null;
            }
            if (query.failure() == null) {
                query.end(counted(shed == null ? ticket.pass.expire() : TidewaterException.from(shed)));
            }
            throw query.reasonOr(RunningQuery.cancelled());
        });
    }

    private synchronized void resize(QueryLanes.Limits limits) {
        lanes.resize(limits);
    }

    /** With less than a quarter of its time, a short query would probably keep all nodes busy and still fail. */
    private static int patienceMillis(int leftMillis, boolean isLong) {
        return isLong ? leftMillis : leftMillis - leftMillis / 4;
    }

    private Ticket add(RunningQuery query, List<Long> tableIds, boolean isLong) {
        int leftMillis = query.deadline().remainingMillis();
        if (isLong) {
            requireLongPlace(query.access().connection());
        }
        try {
            return isLong
                    ? addLong(query, leftMillis)
                    : addShort(tableIds, query.request(), query.access(), leftMillis);
        } catch (TidewaterException refusal) {
            throw counted(refusal);
        }
    }

    /** A caller has a share for each set of tables, so that trouble with one is not felt by its other reads. */
    private Ticket addShort(List<Long> tableIds, QueryRequest request, Access access, int leftMillis) {
        Ticket ticket =
                new Ticket(shortQueue, List.of(tableIds, access.caller()), request, patienceMillis(leftMillis, false));
        synchronized (this) {
            lanes.addShort(ticket, List.of(tableIds, access.principal()), access.caller(), Deadline.nowMillis());
        }
        return ticket;
    }

    private Ticket addLong(RunningQuery query, int leftMillis) {
        Ticket ticket = new Ticket(longQueue, query.access().principal(), query.request(), leftMillis);
        ticket.running = query;
        synchronized (this) {
            lanes.addLong(ticket, query.access().principal());
        }
        return ticket;
    }

    private synchronized void requireLongPlace(@Nullable Object connection) {
        if (connection != null && lanes.areLongPlacesHeldBy(other -> other.isOf(connection))) {
            throw new TidewaterException(
                    ErrorCode.TOO_LARGE,
                    "This connection's open cursors hold all places for long queries. Close one, or raise query.long_concurrency");
        }
    }

    private synchronized int waitingCount() {
        return lanes.waitingCount();
    }

    private void leave(Ticket ticket) {
        synchronized (this) {
            lanes.remove(ticket, Deadline.nowMillis());
        }
        ticket.pass.leave();
        ticket.admitted.complete(false);
        decide();
    }

    private void decide() {
        QueryLanes.Decisions<Ticket> decisions;
        synchronized (this) {
            decisions = lanes.decide(shortQueue.isShedding(), Deadline.nowMillis());
        }
        for (Ticket ticket : decisions.started()) {
            // One that has been shed meanwhile is failing, and then gives up its place.
            if (ticket.pass.serve()) {
                ticket.admitted.complete(true);
            }
        }
        for (Ticket ticket : decisions.evicted()) {
            RunningQuery query = ticket.running;
            if (query == null) {
                early.values().remove(ticket);
            } else {
                // Ending it may wait for DuckDB, and this may be a network thread.
                Thread.startVirtualThread(() -> query.end(counted(
                        QueryErrors.overloaded("The query ran long while this node was full of others that did"))));
            }
        }
    }

    private TidewaterException counted(TidewaterException refusal) {
        refusals.increment();
        return refusal;
    }
}
