package io.tidewater.sql.run;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.Task;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Makes queries wait their turn on this coordinator, as {@link Lanes} decides. Any thread may call. */
final class Admission {
    private static final Setting<Integer> SHORT_PLACES = Setting.count(
            "query.short_concurrency",
            0,
            "Lookups, recent-time queries and view reads that a node coordinates at once; 0 is 4 for each core, from 16 to 64, and fewer in a cluster of over 24 nodes");
    private static final Setting<Integer> LONG_PLACES = Setting.count(
            "query.long_concurrency",
            0,
            "Scans of all of a large table that a node coordinates at once; 0 is half its cores, from 2 to 8");
    private static final Setting<Integer> QUEUE_LENGTH = Setting.count(
            "query.queue_length", 128, "Short queries, and long ones, that may wait before more are refused");
    private static final Setting<Long> SHORT_MILLIS = Setting.millis(
            "query.short_time",
            "1s",
            "How long a query may keep a place among the short ones while another waits for it");
    static final List<Setting<?>> SETTINGS = List.of(SHORT_PLACES, LONG_PLACES, QUEUE_LENGTH, SHORT_MILLIS);

    /** Places also come free by overstaying, which no event announces. */
    private static final long RECHECK_MILLIS = 100;

    private record Ticket(RunningQuery query, CompletableFuture<Boolean> admitted) {}

    private final Lanes<Ticket> lanes;
    private final LongAdder refusals;
    private final Task recheck;

    Admission(NodeContext node, Cluster cluster) {
        int shortPlaces = node.settings().get(SHORT_PLACES);
        int longPlaces = node.settings().get(LONG_PLACES);
        Lanes.Limits limits = new Lanes.Limits(
                shortPlaces == 0 ? Math.clamp(node.cores() * 4L, 16, 64) : shortPlaces,
                longPlaces == 0 ? Math.clamp(node.cores() / 2, 2, 8) : longPlaces,
                Math.max(1, node.settings().get(QUEUE_LENGTH)),
                node.settings().get(SHORT_MILLIS),
                true);
        lanes = new Lanes<>(limits);
        if (shortPlaces == 0) {
            cluster.subscribe(state -> resize(limits.sharedBy(state.members().size())));
        }
        recheck = node.background().task("Admitting queries", Background.NO_TABLE, Thread::startVirtualThread, () -> {
            decide();
            return waitingCount() > 0 ? RECHECK_MILLIS : Task.SLEEP;
        });
        refusals = node.metrics().counter("query_refusals_total", "Queries refused or ended because too many ran");
        node.metrics().gauge("queries_waiting", "Queries that wait for their turn", this::waitingCount);
    }

    /**
     * Blocks until the query may run. Its place is held until it ends.
     *
     * @return to be run if the query comes to wait for the store
     */
    Runnable admit(RunningQuery query, boolean isLong) {
        Ticket ticket = new Ticket(query, new CompletableFuture<>());
        query.advance(RunningQuery.State.QUEUED);
        if (!offer(ticket, isLong)) {
            throw refusal("Too many %s queries are waiting on this node".formatted(isLong ? "long" : "short"));
        }
        query.hold(ticket, this::leave);
        decide();
        if (!ticket.admitted().isDone()) {
            recheck.wakeAfter(RECHECK_MILLIS);
            try {
                // With less time than this, a short query would probably keep all nodes busy and still fail.
                int leftMillis = query.deadline().remainingMillis();
                Deadline.afterMillis(isLong ? leftMillis : leftMillis - leftMillis / 4)
                        .await(ticket.admitted());
            } catch (TidewaterException e) {
                throw e.code() == ErrorCode.TIMEOUT
                        ? refusal("The query's time ran out while it waited for others to end")
                        : e;
            }
        }
        if (!ticket.admitted().resultNow()) {
            throw query.reasonOr(RunningQuery.cancelled());
        }
        query.advance(RunningQuery.State.RUNNING);
        return () -> {
            synchronized (this) {
                lanes.noteFetching(ticket);
            }
            decide();
        };
    }

    private synchronized void resize(Lanes.Limits limits) {
        lanes.resize(limits);
    }

    private synchronized boolean offer(Ticket ticket, boolean isLong) {
        return isLong
                ? lanes.offerLong(ticket)
                : lanes.offerShort(
                        ticket,
                        ticket.query().tables().stream()
                                .map(TableDefinition::id)
                                .toList(),
                        Deadline.nowMillis());
    }

    private synchronized int waitingCount() {
        return lanes.waitingCount();
    }

    private void leave(Ticket ticket) {
        synchronized (this) {
            lanes.remove(ticket, Deadline.nowMillis());
        }
        ticket.admitted().complete(false);
        decide();
    }

    private void decide() {
        Lanes.Decisions<Ticket> decisions;
        synchronized (this) {
            decisions = lanes.decide(TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
        }
        decisions.started().forEach(ticket -> ticket.admitted().complete(true));
        for (Ticket ticket : decisions.evicted()) {
            ticket.query().end(refusal("The query ran long while this node was full of others that did"));
        }
    }

    private TidewaterException refusal(String message) {
        refusals.increment();
        return QueryErrors.overloaded(message);
    }
}
